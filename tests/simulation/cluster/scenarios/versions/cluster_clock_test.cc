// The dates of writes beside wrong clocks.

#include "object/versioning/version_client.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr Duration kDay = 24h;

Task<Result<Version>> write_version(Machine& gateway, ObjectKey key, WriteCondition condition) {
  const std::unique_ptr<ObjectWriter> writer =
      gateway.client->begin_write(std::move(key), std::move(condition));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer::copy_from("content")));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->commit({"etag", gateway.process->get_wall_time()}));
  co_return writer->get_version();
}

// The parameter is the error of the wrong clocks. That of the operator's machine is right.
class ClusterClockTest : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override { cluster_.simulator.run_for(5s); }

  Version put_version(Machine& gateway, WriteCondition condition = {}) {
    return cluster_.simulator
        .run_task(*gateway.process, write_version(gateway, key_, std::move(condition)))
        .value();
  }
  void expect_present_time(WallTime time) {
    EXPECT_LE(std::chrono::abs(time - machine_.process->get_wall_time()) / 1ms, 1000);
  }
  // The second write shows whether the tag of the first holds a wrong time.
  void expect_present_dates(WriteCondition condition = {}) {
    expect_present_time(put_version(gateway_, std::move(condition)).attributes.modification_time);
    expect_present_time(put_version(machine_).attributes.modification_time);
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& machine_ = cluster_.get_operator();
  Machine& gateway_ = *cluster_.get_gateways()[0];
  const ObjectKey key_ = cluster_.make_key("key");
};

TEST_P(ClusterClockTest, FirstWriteOfAGatewayHasTheDateOfTheOwners) {
  gateway_.process->shift_wall_clock(GetParam());
  expect_present_dates();
}

TEST_P(ClusterClockTest, StepOfAGatewayClockChangesNoDate) {
  for (const Duration change : {Duration(), GetParam(), -GetParam()}) {
    gateway_.process->shift_wall_clock(change);
    expect_present_dates();
    expect_present_dates([](const ObjectAttributes*) { return true; });
  }
}

TEST_P(ClusterClockTest, GatewayAMonitorAndFourOwnersChangeNoDate) {
  cluster_.get_monitors()[0]->process->shift_wall_clock(GetParam());
  gateway_.process->shift_wall_clock(GetParam());
  for (int slot = 0; slot < 4; ++slot)
    cluster_.list_owners(key_)[slot]->process->shift_wall_clock(GetParam());
  expect_present_dates();
}

// Both clocks of a suspended virtual machine stop, so it notices no step.
TEST_P(ClusterClockTest, GatewayWhoseClocksHaveStoppedUsesTheTimeOfItsStage) {
  put_version(gateway_);
  machine_.process->shift_wall_clock(std::chrono::abs(GetParam()));
  for (Machine* machine : cluster_.list_machines()) {
    if (machine != &gateway_) machine->process->shift_wall_clock(std::chrono::abs(GetParam()));
  }
  expect_present_dates();
}

TEST_P(ClusterClockTest, IdleGatewayLearnsThatAllOtherClocksWereCorrected) {
  ASSERT_TRUE(cluster_.simulator.run_task(*gateway_.process,
                                          write_version(gateway_, cluster_.make_key("other"), {})));
  machine_.process->shift_wall_clock(-GetParam());
  for (Machine* machine : cluster_.list_machines()) {
    if (machine != &gateway_) machine->process->shift_wall_clock(-GetParam());
  }
  cluster_.simulator.run_for(1s);
  expect_present_dates();
}

TEST_P(ClusterClockTest, DefaultRetentionCountsFromTheTimeOfTheOwners) {
  VersionClient& versions = machine_.process->adopt_object(
      std::make_unique<VersionClient>(*machine_.connection, *machine_.client));
  ASSERT_TRUE(cluster_.simulator.run_task(
      *machine_.process,
      versions.set_versioning(
          {key_.bucket, true, DefaultRetention{RetentionMode::kCompliance, 3}})));
  gateway_.process->shift_wall_clock(GetParam());
  expect_present_time(put_version(gateway_).attributes.lock->retention.retain_until - 3 * kDay);
}

INSTANTIATE_TEST_SUITE_P(Errors, ClusterClockTest, testing::Values(-5 * kDay, 3s, 3650 * kDay));

}  // namespace
}  // namespace dodeca
