// A node freezes while the new owner of a moved slot syncs from it, and a rack is leased.

#include <gtest/gtest.h>

#include "map/role_index.h"
#include "simulation/cluster/workloads/workload.h"

namespace dodeca {
namespace {

// Returns the longest duration of an operation, in virtual time.
Duration freeze_node_after_switch(std::uint64_t seed) {
  SimulatedCluster cluster(seed, {.group_count = 16});
  EXPECT_TRUE(cluster.bootstrap_cluster());
  Duration max_latency{};
  Workload workload(cluster,
                    {.key_count = 64,
                     .hot_key_probability = 0,
                     .write_probability = 0.8,
                     .large_object_probability = 0,
                     .mean_burst_interval = 10ms},
                    [&](const Operation& operation, const Status& status) {
                      EXPECT_TRUE(status) << status.error().message;
                      max_latency = std::max(max_latency,
                                             cluster.simulator.get_time() - operation.start_time);
                    });
  cluster.start_machine(cluster.add_node("r13"));
  cluster.simulator.run_for(3s);
  EXPECT_FALSE(
      cluster.call_leader(RequestMaintenanceRequest{{.racks = {"r12"}}, 1h}).value().refusal);
  cluster.stop_node(*cluster.get_nodes()[11]);
  workload.set_enabled(true);
  EXPECT_TRUE(cluster.call_leader(ControlRebalanceRequest{RebalanceAction::kStart}));
  EXPECT_TRUE(cluster.wait_until(
      [&] { return !build_role_index(cluster.get_map()).switching_shards.empty(); }, 30s));
  cluster.simulator.run_for(500us * (seed % 20));
  cluster.set_paused(*cluster.get_nodes()[seed % 11], true);
  cluster.simulator.run_for(500ms);
  workload.set_enabled(false);
  EXPECT_TRUE(cluster.wait_until([&] { return workload.get_pending_count() == 0; }, 30s));
  return max_latency;
}

class FrozenSourceTest : public testing::TestWithParam<int> {};

TEST_P(FrozenSourceTest, DelaysNoOperationUntilThePullTimesOut) {
  EXPECT_LT(freeze_node_after_switch(GetParam()) / 1ms, 250);
}

// About a quarter of the seeds freeze a source during its pull.
INSTANTIATE_TEST_SUITE_P(Seeds, FrozenSourceTest, testing::Range(360, 400));

}  // namespace
}  // namespace dodeca
