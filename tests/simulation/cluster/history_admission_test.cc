// What the monitors accept while too few nodes confirm their history.

#include "simulation/cluster/scripted_cluster.h"

namespace dodeca {
namespace {

TEST(RestoredMonitorTest, RefusesASettingWhileItReachesNoNode) {
  SimulatedCluster cluster(1, {.monitor_count = 1});
  ASSERT_TRUE(cluster.bootstrap_cluster());
  Machine& monitor = *cluster.get_monitors()[0];
  const SimulatedDisk::Snapshot old_disk = monitor.disk->take_snapshot();
  ASSERT_TRUE(cluster.call_leader(CreateBucketRequest{"later", 77}));
  cluster.simulator.run_for(5s);
  for (Machine* machine : cluster.get_nodes()) cluster.crash_machine(*machine, CrashMode::kKill);
  // Like a new `dodeca config set` process, the restarted client has no map.
  Machine& client = *cluster.get_gateways()[0];
  for (Machine* machine : cluster.get_gateways()) cluster.crash_machine(*machine, CrashMode::kKill);
  cluster.replace_disk(monitor, old_disk);
  cluster.start_machine(monitor);
  cluster.start_machine(client);
  const auto response = cluster.simulator.run_task(
      *client.process, client.connection->call_leader(SetSettingRequest{"scrub_period", "20d"},
                                                      client.process->get_time() + 30s));
  ASSERT_FALSE(response);
  EXPECT_NE(response.error().message.find("start the nodes"), std::string::npos);
}

TEST(ColdStartTest, AdmitsNodesOnceEightOwnersRunOrAreDeclaredLost) {
  ScriptedCluster cluster({});
  ASSERT_TRUE(cluster.wait_for_all_pieces(10s));
  const MachineList& nodes = cluster.get_nodes();
  for (Machine* machine : cluster.list_machines())
    cluster.crash_machine(*machine, CrashMode::kPowerLoss);
  const Epoch crash_epoch = cluster.get_map().epoch;
  const auto count_registered_nodes = [&] {
    cluster.simulator.run_for(15s);
    return std::ranges::count_if(cluster.get_map().nodes, [&](const NodeInfo& node) {
      return node.start_epoch > crash_epoch;
    });
  };
  const SetSettingRequest setting{"scrub_period", "20d"};
  for (Machine* monitor : cluster.get_monitors()) cluster.start_machine(*monitor);
  for (Machine* node : std::span(nodes).first(3)) cluster.start_machine(*node);
  EXPECT_EQ(count_registered_nodes(), 0);
  for (Machine* node : std::span(nodes).last(4))
    ASSERT_TRUE(cluster.change_node(NodeAction::kDeclareLost, *node));
  EXPECT_EQ(count_registered_nodes(), 0);
  EXPECT_FALSE(cluster.call_leader(setting));
  cluster.start_machine(*nodes[3]);
  EXPECT_EQ(count_registered_nodes(), 4);
  EXPECT_TRUE(cluster.call_leader(setting));
  // The 8 other owners may have been sealed by a recovery.
  EXPECT_FALSE(cluster.call_leader(CreateBucketRequest{"later", 77}));
}

TEST(LeaderChangeTest, AdmitsANodeWhileOnlyOneOtherRuns) {
  ScriptedCluster cluster({});
  ASSERT_TRUE(cluster.wait_for_all_pieces(10s));
  for (Machine* node : std::span(cluster.get_nodes()).first(11))
    cluster.crash_machine(*node, CrashMode::kKill);
  cluster.crash_machine(cluster.get_leader(), CrashMode::kKill);
  cluster.simulator.run_for(15s);
  Machine& node = *cluster.get_nodes()[0];
  const NodeId id = find_node_by_name(cluster.get_map(), node.name).value();
  ASSERT_FALSE(cluster.get_map().get_node(id).is_up);
  cluster.start_machine(node);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_map().get_node(id).is_up; }, 2s));
}

}  // namespace
}  // namespace dodeca
