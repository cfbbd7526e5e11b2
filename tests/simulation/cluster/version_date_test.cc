#include <gtest/gtest.h>

#include "object/write/version_time.h"
#include "simulation/cluster/checked_cluster.h"

namespace dodeca {
namespace {

// The parameter is the offset of the first gateway's clock.
class VersionDateTest : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override { get_gateway(0).process->shift_wall_clock(GetParam()); }
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  Machine& get_gateway(int index) { return *cluster_.get_gateways()[index]; }
  void run_operation(OperationKind kind, int gateway_index) {
    ASSERT_TRUE(cluster_.run_operation({kind, &get_gateway(gateway_index), 0, 100}));
  }
  WriteRecord read_record() {
    Machine& gateway = get_gateway(0);
    return cluster_.simulator
        .run_task(*gateway.process, gateway.client->get_record(cluster_.workload.get_key(0)))
        .value();
  }
  void revise_metadata(int gateway_index) {
    Machine& gateway = get_gateway(gateway_index);
    const WriteRecord base = read_record();
    const auto update = [&](ObjectAttributes& attributes) {
      attributes.modification_time = gateway.process->get_wall_time();
      return true;
    };
    ASSERT_TRUE(cluster_.simulator.run_task(
        *gateway.process, gateway.client->revise_version(base, RevisionKind::kMetadata, update)));
  }
  void expect_modification() {
    const WallTime time = read_record().version->attributes.modification_time;
    EXPECT_TRUE(is_modified_since(time, date_));
    date_ = std::chrono::floor<std::chrono::seconds>(time);
  }

  CheckedCluster cluster_{1, {}};
  std::chrono::sys_seconds date_;
};

TEST_P(VersionDateTest, EveryChangeIsModifiedSinceThePreviousDate) {
  for (const int index : {0, 1, 1, 0, 1}) {
    run_operation(OperationKind::kPut, index);
    expect_modification();
    for (const int reviser_index : {1 - index, index, index}) {
      revise_metadata(reviser_index);
      expect_modification();
    }
    if (index == 0) run_operation(OperationKind::kDelete, 1);
    cluster_.simulator.run_for(700ms);
  }
}

TEST_P(VersionDateTest, FrequentOverwritesStayWithinTheFastestClock) {
  for (int index = 0; index < 200; ++index) {
    run_operation(OperationKind::kPut, index % 2);
    run_operation(OperationKind::kHead, 0);
    expect_modification();
  }
  EXPECT_LE(date_, std::max(get_gateway(0).process->get_wall_time(),
                            get_gateway(1).process->get_wall_time()));
}

TEST_P(VersionDateTest, VersionWithADateOfItsOwnIsNotModifiedSinceIt) {
  for (int index = 0; index < 2; ++index) {
    run_operation(OperationKind::kPut, 0);
    expect_modification();
    EXPECT_FALSE(is_modified_since(read_record().version->attributes.modification_time, date_));
    cluster_.simulator.run_for(1s);
  }
}

INSTANTIATE_TEST_SUITE_P(Offsets, VersionDateTest, testing::Values(0s, 10min, -10min, 365 * 24h));

}  // namespace
}  // namespace dodeca
