// What the monitors accept while too few nodes confirm their history.

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

using testing::HasSubstr;
using testing::Not;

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

// The monitor runs on an old copy of its disk. The first node has been running, cut off, since
// before the copy, and the other nodes, which have later maps, are stopped. The cluster reports a
// violation if an epoch gets a second content.
class RestoredMonitorWithCutOffNodeTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_for_all_pieces(10s));
    access_key_ = cluster_.call_leader(CreateKeyRequest{}).value().access_key;
    const auto partition = cluster_.add_partition({{nodes_[0]}});
    const SimulatedDisk::Snapshot old_disk = monitor_.disk->take_snapshot();
    ASSERT_TRUE(cluster_.call_leader(RevokeKeyRequest{access_key_}));
    for (Machine* machine : cluster_.list_machines()) {
      if (machine != nodes_[0]) cluster_.crash_machine(*machine, CrashMode::kKill);
    }
    original_disk_ = monitor_.disk->take_snapshot();
    cluster_.replace_disk(monitor_, old_disk);
    cluster_.start_machine(monitor_);
    cluster_.start_machine(client_);
    cluster_.remove_partition(partition);
    cluster_.simulator.run_for(20s);
  }

  // Like a new command, the restarted client has no later map.
  template <class Request>
  Result<typename Request::Response> call_leader(Request request) {
    return cluster_.simulator.run_task(
        *client_.process,
        client_.connection->call_leader(std::move(request), client_.process->get_time() + 30s));
  }

  template <class Request>
  void expect_remedy(Request request) {
    const auto response = call_leader(std::move(request));
    EXPECT_THAT(response ? "success" : response.error().message, HasSubstr("start the nodes"))
        << "method=" << to_integer(Request::kMethod);
  }

  ScriptedCluster cluster_{{.monitor_count = 1}};
  const MachineList& nodes_ = cluster_.get_nodes();
  Machine& monitor_ = *cluster_.get_monitors()[0];
  Machine& client_ = *cluster_.get_gateways()[0];
  SimulatedDisk::Snapshot original_disk_;
  std::string access_key_;
};

TEST_F(RestoredMonitorWithCutOffNodeTest, NodesRejoinTheTrueMonitor) {
  for (Machine* node : nodes_) cluster_.start_machine(*node);
  cluster_.simulator.run_for(20s);
  cluster_.replace_disk(monitor_, original_disk_);
  cluster_.start_machine(monitor_);
  cluster_.simulator.run_for(20s);
  EXPECT_TRUE(cluster_.wait_for_all_pieces(10s));
}

TEST_F(RestoredMonitorWithCutOffNodeTest, CommandsAndQueriesNameTheRemedy) {
  expect_remedy(ChangeNodeRequest{NodeAction::kDeclareLost, nodes_[1]->name});
  expect_remedy(ListKeysRequest{});
  expect_remedy(RevokeKeyRequest{access_key_});
  expect_remedy(GetSettingsRequest{});
  expect_remedy(GetRebalanceStatusRequest{});
  expect_remedy(ListMaintenanceRequest{});
  expect_remedy(CheckMaintenanceRequest{{{nodes_[0]->name}}, 1h});
  expect_remedy(RequestMaintenanceRequest{{{nodes_[0]->name}}, 1h});
}

TEST_F(RestoredMonitorWithCutOffNodeTest, StatusSaysThatItIsUnconfirmed) {
  const ClusterStatus status = call_leader(GetStatusRequest{}).value();
  ASSERT_FALSE(status.health_checks.empty());
  EXPECT_EQ(status.health_checks[0].code, "MONITORS_UNCONFIRMED");
  EXPECT_THAT(status.summary, HasSubstr("may be outdated"));
  EXPECT_EQ(std::ranges::count(status.nodes, true, &NodeStatus::is_up), 1);
  EXPECT_EQ(status.group_count_by_available_pieces.at(1), status.group_count);
  EXPECT_TRUE(call_leader(ListEventsRequest{}).value().is_unconfirmed);
}

TEST(ColdStartTest, WaitingNodesAreNamedAndNeverMarkedOut) {
  ScriptedCluster cluster({.rack_count = 13,
                           .node_count = 13,
                           .settings = {{"down_out_timeout", "20s"},
                                        {"urgent_down_out_timeout", "10s"},
                                        {"rack_down_out_timeout", "20s"}}});
  ASSERT_TRUE(cluster.wait_for_all_pieces(10s));
  const MachineList& nodes = cluster.get_nodes();
  const std::span waiting_nodes = std::span(nodes).first(7);
  // These are down in the last map, so their timers run from the start of the monitors.
  for (Machine* node : waiting_nodes.first(2)) cluster.stop_node(*node);
  cluster.simulator.run_for(2s);
  for (Machine* machine : cluster.list_machines())
    cluster.crash_machine(*machine, CrashMode::kPowerLoss);
  std::set<std::string> out_nodes;
  cluster.add_map_observer([&](const ClusterMap&, const ClusterMap& map) {
    for (const NodeInfo& node : map.nodes) {
      if (node.membership == NodeMembership::kOut) out_nodes.insert(node.name);
    }
  });
  for (Machine* monitor : cluster.get_monitors()) cluster.start_machine(*monitor);
  for (Machine* node : waiting_nodes) cluster.start_machine(*node);
  cluster.simulator.run_for(60s);
  const std::string message = cluster.get_health_check("MONITORS_UNCONFIRMED").message;
  EXPECT_THAT(message, HasSubstr("8 owners"));
  EXPECT_THAT(message, HasSubstr(nodes[0]->name));
  EXPECT_THAT(cluster.get_health_check("NODE_DOWN").message, Not(HasSubstr(nodes[0]->name)));

  for (Machine* node : nodes) cluster.start_machine(*node);
  cluster.simulator.run_for(5s);
  EXPECT_TRUE(cluster.wait_for_all_pieces(20s));
  for (const Machine* node : waiting_nodes) EXPECT_FALSE(out_nodes.contains(node->name));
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
  const auto declare_lost = [&](const Machine& node) {
    return cluster.call_leader(ChangeNodeRequest{
        .action = NodeAction::kDeclareLost, .name = node.name, .trusts_monitors = true});
  };
  EXPECT_TRUE(has_error_code(declare_lost(*nodes[0]), ErrorCode::kFailedPrecondition));
  for (Machine* node : std::span(nodes).last(4)) ASSERT_TRUE(declare_lost(*node));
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
