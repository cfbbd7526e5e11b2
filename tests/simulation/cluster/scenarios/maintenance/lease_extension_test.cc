#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

TEST(LeaseExtensionTest, KeepsALeaseAboveALoweredMaximumWhateverTheClockOfTheLeader) {
  ScriptedCluster cluster({.group_count = 1});
  cluster.simulator.run_for(5s);
  const Machine& node = *cluster.get_nodes()[0];
  const NodeSelector selector{.nodes = {node.name}};
  ASSERT_FALSE(cluster.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  ASSERT_TRUE(cluster.call_leader(SetSettingRequest{"max_lease_duration", "10s"}));
  for (Machine* monitor : cluster.get_monitors()) monitor->process->shift_wall_clock(2h);
  ASSERT_TRUE(cluster.call_leader(ExtendMaintenanceRequest{selector, 10s}));
  EXPECT_FALSE(cluster.call_leader(ExtendMaintenanceRequest{selector, 2h}));
  cluster.simulator.run_for(20s);
  const std::vector<NodeInfo>& nodes = cluster.get_map().nodes;
  const std::optional<Lease>& lease = std::ranges::find(nodes, node.name, &NodeInfo::name)->lease;
  ASSERT_TRUE(lease);
  EXPECT_GT(lease->duration, 59min);
}

}  // namespace
}  // namespace dodeca
