// A disk stops accepting writes while no client writes to it.

#include <gtest/gtest.h>

#include "node/background/write_prober.h"
#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {
namespace {

struct WriteFault {
  const char* name;
  void (*inject_fault)(SimulatedDiskOptions&);
  const char* expected_code;
};

void PrintTo(const WriteFault& fault, std::ostream* stream) { *stream << fault.name; }  // NOLINT

constexpr WriteFault kFaults[] = {
    {"ReadOnlyFileSystem",
     [](SimulatedDiskOptions& disk) {
       disk.creation_error = ErrorCode::kIoError;
       disk.write_failure_probability = 1;
     },
     "DISK_FAILED"},
    {"ReadOnlyDirectory",
     [](SimulatedDiskOptions& disk) { disk.creation_error = ErrorCode::kIoError; }, "DISK_FAILED"},
    {"FailedWrite", [](SimulatedDiskOptions& disk) { disk.write_failure_probability = 1; },
     "DISK_FAILED"},
    {"FailedSync", [](SimulatedDiskOptions& disk) { disk.sync_failure_probability = 1; },
     "DISK_FAILED"},
    {"NoFreeInode", [](SimulatedDiskOptions& disk) { disk.creation_error = ErrorCode::kNoSpace; },
     "DISK_FULL"},
    {"NoFreeBlock", [](SimulatedDiskOptions& disk) { disk.capacity_bytes = 1; }, "DISK_FULL"},
    {"FrozenFileSystem", [](SimulatedDiskOptions& disk) { disk.is_stalled = true; },
     "DISK_STALLED"}};

class WriteProbeTest : public testing::TestWithParam<WriteFault> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(put_object());
    // The map archives are written lazily, which would reveal some of the faults.
    cluster_.simulator.run_for(1min);
    victim_.has_disk_failed = true;
    GetParam().inject_fault(victim_.disk->get_options());
  }
  void TearDown() override {
    victim_.disk->get_options() = healthy_options_;
    cluster_.crash_machine(victim_, CrashMode::kKill);
    victim_.has_disk_failed = false;
    cluster_.start_machine(victim_);
    EXPECT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{.racks = {"r07", "r08"}}}));
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  bool put_object() {
    return cluster_.run_operation({OperationKind::kPut, cluster_.get_gateways()[0], 0, 1000});
  }
  bool has_health_code(std::string_view code) {
    const ClusterStatus status = cluster_.call_leader(GetStatusRequest{}).value();
    return std::ranges::count(status.health_checks, code, &HealthCheck::code) > 0;
  }
  bool is_granted(std::vector<std::string> racks, std::uint32_t min_piece_count) {
    const RequestMaintenanceRequest request{.selector = {.racks = std::move(racks)},
                                            .duration = 1h,
                                            .min_piece_count = min_piece_count};
    return !cluster_.call_leader(request).value().refusal;
  }

  CheckedCluster cluster_{1, {}};
  Machine& victim_ = *cluster_.get_nodes().back();
  const SimulatedDiskOptions healthy_options_ = victim_.disk->get_options();
};

TEST_P(WriteProbeTest, LeaseThatNeedsTheDiskNeverBecomesPending) {
  const auto has_barrier = std::make_shared<bool>(false);
  cluster_.add_map_observer([has_barrier](const ClusterMap&, const ClusterMap& map) {
    *has_barrier |= map.barrier.has_value();
  });
  EXPECT_FALSE(is_granted({"r07", "r08"}, 10));
  EXPECT_FALSE(*has_barrier);
  EXPECT_TRUE(has_health_code(GetParam().expected_code));
  EXPECT_TRUE(is_granted({"r07"}, 10));
  EXPECT_TRUE(put_object());
}

TEST_P(WriteProbeTest, DiskIsNoSparePiece) { EXPECT_FALSE(is_granted({"r07"}, 11)); }

TEST_P(WriteProbeTest, IdleNodeIsReported) {
  cluster_.simulator.run_for(3 * WriteProber::kInterval);
  EXPECT_TRUE(has_health_code(GetParam().expected_code));
}

INSTANTIATE_TEST_SUITE_P(Faults, WriteProbeTest, testing::ValuesIn(kFaults),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace dodeca
