#include <gtest/gtest.h>

#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {
namespace {

// The parameter is WitnessOptions::min_concurrency. The check of the history finds a stale read.
class CacheScenarioTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(run_operation(OperationKind::kPut, writer_));
    cluster_.simulator.run_for(1s);
    // The first reads fill the cache, start the feeds and make the version clean.
    for (int index = 0; index < 5; ++index) {
      ASSERT_TRUE(run_operation(OperationKind::kGet, reader_));
    }
  }
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  bool run_operation(OperationKind kind, Machine& gateway) {
    return cluster_.run_operation({kind, &gateway, 0, 4000});
  }
  MachineList list_owners() { return cluster_.list_owners(cluster_.workload.get_key(0)); }

  CheckedCluster cluster_{1,
                          {.node_count = 24,
                           .group_count = 2,
                           .settings = {{"down_out_timeout", "10s"},
                                        {"urgent_down_out_timeout", "5s"},
                                        {"rack_down_out_timeout", "10s"},
                                        {"max_write_duration", "3s"}},
                           .cache_bytes = 1 << 20,
                           .witness = {GetParam(), 0ns}}};
  Machine& reader_ = *cluster_.get_gateways()[0];
  Machine& writer_ = *cluster_.get_gateways()[1];
};

INSTANTIATE_TEST_SUITE_P(WitnessConcurrency, CacheScenarioTest, testing::Values(1, 100));

// They never learn that they were replaced, and still report the cached version as synced owners.
TEST_P(CacheScenarioTest, ReplacedOwnersBehindAPartitionValidateNothing) {
  const MachineList owners = list_owners();
  Partition partition{{&reader_, owners[0], owners[1], owners[2], owners[3]}};
  for (Machine* machine : cluster_.list_machines()) {
    if (std::ranges::count(partition.victims, machine) == 0) partition.peers.push_back(machine);
  }
  const auto handle = cluster_.add_partition(partition);
  ASSERT_TRUE(cluster_.wait_until(
      [&] {
        return std::ranges::find_first_of(partition.victims, list_owners()) ==
               partition.victims.end();
      },
      60s));
  ASSERT_TRUE(run_operation(OperationKind::kPut, writer_));
  EXPECT_FALSE(run_operation(OperationKind::kGet, reader_));
  cluster_.remove_partition(handle);
}

TEST_P(CacheScenarioTest, CollectedTombstoneDoesNotReviveTheCachedVersion) {
  ASSERT_TRUE(run_operation(OperationKind::kDelete, writer_));
  cluster_.simulator.run_for(5s);
  ASSERT_TRUE(cluster_.wait_until([&] { return check_no_garbage(cluster_).has_value(); }, 60s));
  EXPECT_TRUE(run_operation(OperationKind::kGet, reader_));
}

}  // namespace
}  // namespace dodeca
