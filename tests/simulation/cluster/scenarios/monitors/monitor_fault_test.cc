// Monitors that fail in part, fail during a change of their membership, or are overloaded.

#include "simulation/cluster/harness/scripted_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

template <class Request>
using PendingResult = std::optional<Result<typename Request::Response>>;

template <class Request>
Task<> store_leader_reply(Machine& client, Request request, PendingResult<Request>& result) {
  result =
      co_await client.connection->call_leader(std::move(request), client.process->get_time() + 30s);
}

template <class Request>
std::vector<PendingResult<Request>> call_concurrently(SimulatedCluster& cluster,
                                                      const std::vector<Request>& requests) {
  std::vector<PendingResult<Request>> results(requests.size());
  Machine& client = cluster.get_operator();
  for (std::size_t index = 0; index < requests.size(); ++index) {
    client.process->spawn(store_leader_reply(client, requests[index], results[index]));
  }
  EXPECT_TRUE(cluster.wait_until(
      [&] { return std::ranges::all_of(results, &PendingResult<Request>::has_value); }, 1min));
  return results;
}

MachineList list_followers(SimulatedCluster& cluster) {
  MachineList followers = cluster.get_monitors();
  std::erase(followers, &cluster.get_leader());
  return followers;
}

class LeaderPartitionTest : public testing::Test {
 protected:
  LeaderPartitionTest() {
    cluster_.simulator.run_for(5s);
    cluster_.add_map_observer([](const ClusterMap& /*previous*/, const ClusterMap& map) {
      for (const NodeInfo& node : map.nodes) EXPECT_TRUE(node.is_up) << node.name;
    });
  }

  ScriptedCluster cluster_{{.node_count = 13}};
};

TEST_F(LeaderPartitionTest, NodeWithoutALinkToTheLeaderStaysUpAndCanRestart) {
  Machine& leader = cluster_.get_leader();
  Machine& node = *cluster_.get_nodes()[7];
  cluster_.add_partition({{&leader}, {&node}});
  cluster_.simulator.run_for(20s);
  cluster_.crash_machine(node, CrashMode::kKill);
  cluster_.start_machine(node);
  cluster_.simulator.run_for(20s);
  EXPECT_TRUE(cluster_.wait_for_all_pieces(10s));
  EXPECT_EQ(&cluster_.get_leader(), &leader);
}

TEST_F(LeaderPartitionTest, LeaderThatReachesNoNodeResigns) {
  Machine& leader = cluster_.get_leader();
  cluster_.add_partition({{&leader}, cluster_.get_nodes()});
  cluster_.simulator.run_for(20s);
  ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"late", 2}));
  EXPECT_NE(&cluster_.get_leader(), &leader);
}

TEST(StalledLeaderTest, StepsDownAlthoughItsFollowersAreAQuorum) {
  ScriptedCluster cluster({});
  Machine& leader = cluster.get_leader();
  cluster.set_disk_stalled(leader, true);
  ASSERT_TRUE(cluster.call_leader(CreateBucketRequest{"first", 2}));
  cluster.simulator.run_for(8s);
  ASSERT_TRUE(cluster.call_leader(CreateBucketRequest{"second", 3}));
  EXPECT_NE(&cluster.get_leader(), &leader);
}

TEST(StalledLeaderTest, DoesNotCountTowardALease) {
  ScriptedCluster cluster({.monitor_count = 3});
  ASSERT_TRUE(cluster.wait_for_all_pieces(10s));
  cluster.simulator.run_for(5s);
  cluster.set_disk_stalled(cluster.get_leader(), true);
  RequestMaintenanceRequest request;
  request.selector.racks = {list_followers(cluster)[0]->rack};
  request.duration = 1h;
  std::ignore = cluster.call_leader(request);
  for (const NodeInfo& node : cluster.get_map().nodes) {
    EXPECT_FALSE(node.lease && node.lease->state == LeaseState::kGranted) << node.name;
  }
  for (Machine* monitor : cluster.get_monitors()) cluster.set_disk_stalled(*monitor, false);
  cluster.simulator.run_for(20s);
  EXPECT_FALSE(cluster.call_leader(request).value().refusal);
}

// The follower hears the leader, which stops sending entries to it after 8 unacknowledged batches.
TEST(StalledFollowerTest, HidesNoRevocationFromItsSubscribers) {
  ScriptedCluster cluster({.monitor_count = 3, .gateway_count = 24});
  const std::string key = cluster.call_leader(CreateKeyRequest{1}).value().access_key;
  cluster.set_disk_stalled(*list_followers(cluster)[0], true);
  for (std::uint64_t request_id = 2; request_id < 14; ++request_id)
    ASSERT_TRUE(cluster.call_leader(CreateKeyRequest{request_id}));
  ASSERT_TRUE(cluster.call_leader(RevokeKeyRequest{key}));
  cluster.simulator.run_for(3s);
  for (const Machine* gateway : cluster.get_gateways())
    EXPECT_FALSE(gateway->connection->get_map()->access_keys.contains(key)) << gateway->name;
}

TEST(SoleFounderTest, RejoinsAfterAStartOnAnEmptyDiskInAPartition) {
  ScriptedCluster cluster({.monitor_count = 1});
  MachineList added_monitors;
  for (std::uint32_t id = 2; id <= 3; ++id) {
    Machine& added = *added_monitors.emplace_back(&cluster.add_monitor(MonitorId{id}));
    cluster.start_machine(added);
    ASSERT_TRUE(cluster.call_leader(
        AddMonitorRequest{MonitorId{id}, added.name, added.rack, added.address}));
  }
  cluster.simulator.run_for(2s);
  Machine& founder = *cluster.get_monitors()[0];
  const auto partition = cluster.add_partition({{&founder}, added_monitors});
  cluster.replace_disk(founder, {});
  cluster.start_machine(founder);
  cluster.simulator.run_for(5s);
  cluster.remove_partition(partition);
  cluster.simulator.run_for(20s);
  EXPECT_KNOWN_BUG("H112", cluster.get_health_check("MONITOR_DOWN").code.empty());
}

TEST(CutOffGatewayTest, LearnsOfARevocationAfterOnePollTimeout) {
  ScriptedCluster cluster({.gateway_count = 8});
  const std::string key = cluster.call_leader(CreateKeyRequest{1}).value().access_key;
  cluster.simulator.run_for(1s);
  cluster.add_partition({cluster.get_gateways(), cluster.get_monitors()});
  ASSERT_TRUE(cluster.call_leader(RevokeKeyRequest{key}));
  cluster.simulator.run_for(2500ms);
  for (const Machine* gateway : cluster.get_gateways())
    EXPECT_FALSE(gateway->connection->get_map()->access_keys.contains(key)) << gateway->name;
}

TEST(MonitorRemovalTest, DoesNotCountAMonitorThatHasJustFailed) {
  ScriptedCluster cluster({});
  const MachineList followers = list_followers(cluster);
  cluster.crash_machine(*followers[0], CrashMode::kKill);
  cluster.simulator.run_for(3s);
  cluster.crash_machine(*followers[1], CrashMode::kKill);
  const Result<ChangeResponse> response =
      cluster.call_leader(RemoveMonitorRequest{followers[2]->name});
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_TRUE(response->refusal);
  EXPECT_EQ(cluster.get_map().header.monitors.size(), 5);
}

TEST(MonitorRemovalTest, DoesNotCountAnIdleMonitorWithAStalledDisk) {
  ScriptedCluster cluster({.monitor_count = 3});
  cluster.simulator.run_for(20s);
  const MachineList followers = list_followers(cluster);
  cluster.set_disk_stalled(*followers[0], true);
  const Result<ChangeResponse> response =
      cluster.call_leader(RemoveMonitorRequest{followers[1]->name});
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_TRUE(response->refusal);
}

TEST(MonitorRemovalTest, DoesNotCountTheMonitorThatARollRestarts) {
  ScriptedCluster cluster({.monitor_count = 3});
  cluster.simulator.run_for(5s);
  ASSERT_TRUE(cluster.call_leader(RenewMaintenanceRequest{1, MonitorId{1}}));
  EXPECT_TRUE(cluster.call_leader(RemoveMonitorRequest{"mon2"}).value().refusal);
}

Task<Result<ProbeResponse>> probe_monitor(Machine& client, Address address) {
  co_return co_await client.connection->get_rpc_client().call(address, ProbeRequest{}, 1s);
}

WallTime fetch_start_time(SimulatedCluster& cluster, const Machine& monitor) {
  Machine& client = cluster.get_operator();
  return cluster.simulator.run_task(*client.process, probe_monitor(client, monitor.address))
      .value()
      .start_time;
}

TEST(MonitorReservationTest, EndsAfterARestartWithAnEarlierWallClock) {
  ScriptedCluster cluster({});
  Machine& monitor = *cluster.get_monitors()[0];
  const WallTime previous_start_time = fetch_start_time(cluster, monitor) + 1h;
  cluster.crash_machine(monitor, CrashMode::kKill);
  ASSERT_TRUE(
      cluster.call_leader(RenewMaintenanceRequest{1, MonitorId{1}, 1h, previous_start_time}));
  cluster.start_machine(monitor);
  cluster.simulator.run_for(10s);
  EXPECT_FALSE(cluster.get_status().monitor_reservation);
}

TEST(MonitorReservationTest, AwaitsTheRestartOfAMonitorWithAnUnknownStartTime) {
  ScriptedCluster cluster({});
  Machine& monitor = *cluster.get_monitors()[0];
  cluster.set_paused(monitor, true);
  cluster.simulator.run_for(5s);
  ASSERT_TRUE(cluster.call_leader(RenewMaintenanceRequest{1, MonitorId{1}, 1h}));
  cluster.set_paused(monitor, false);
  cluster.simulator.run_for(1min);
  EXPECT_TRUE(cluster.get_status().monitor_reservation);
  cluster.crash_machine(monitor, CrashMode::kKill);
  cluster.start_machine(monitor);
  cluster.simulator.run_for(10s);
  EXPECT_FALSE(cluster.get_status().monitor_reservation);
}

TEST(MonitorReservationTest, LastsForItsDurationWithoutRenewals) {
  ScriptedCluster cluster({.monitor_count = 3});
  const WallTime start_time = fetch_start_time(cluster, *cluster.get_monitors()[0]);
  ASSERT_TRUE(cluster.call_leader(RenewMaintenanceRequest{1, MonitorId{1}, 30s, start_time}));
  const RenewMaintenanceRequest second_roll{2, MonitorId{2}};
  cluster.simulator.run_for(25s);
  EXPECT_TRUE(has_error_code(cluster.call_leader(second_roll), ErrorCode::kUnsafe));
  cluster.simulator.run_for(10s);
  EXPECT_TRUE(cluster.call_leader(second_roll));
}

TEST(MonitorReservationTest, OutlastsARepeatedRollThatRunsNoCommand) {
  ScriptedCluster cluster({.monitor_count = 3});
  const WallTime start_time = fetch_start_time(cluster, *cluster.get_monitors()[0]);
  ASSERT_TRUE(cluster.call_leader(RenewMaintenanceRequest{1, MonitorId{1}, 1h, start_time}));
  cluster.simulator.run_for(10s);
  ASSERT_TRUE(cluster.call_leader(RenewMaintenanceRequest{2, MonitorId{1}}));
  ASSERT_TRUE(cluster.call_leader(RenewMaintenanceRequest{.renewal_id = 2, .is_withdrawal = true}));
  cluster.simulator.run_for(10s);
  const RenewMaintenanceRequest other_roll{3, MonitorId{2}};
  EXPECT_TRUE(has_error_code(cluster.call_leader(other_roll), ErrorCode::kUnsafe));

  ASSERT_TRUE(cluster.call_leader(RenewMaintenanceRequest{4, MonitorId{1}}));
  ASSERT_TRUE(cluster.call_leader(RenewMaintenanceRequest{4}));
  ASSERT_TRUE(cluster.call_leader(other_roll));
  ASSERT_TRUE(cluster.call_leader(RenewMaintenanceRequest{.renewal_id = 3, .is_withdrawal = true}));
  EXPECT_TRUE(cluster.call_leader(RenewMaintenanceRequest{5, MonitorId{3}}));
}

TEST(MonitorRemovalTest, ConcurrentRemovalsKeepAMajorityOutsideOfLeases) {
  ScriptedCluster cluster({.monitor_count = 6});
  ASSERT_TRUE(cluster.wait_for_all_pieces(10s));
  const MachineList followers = list_followers(cluster);
  RequestMaintenanceRequest request;
  request.selector.racks = {followers[0]->rack, followers[1]->rack};
  request.duration = 1h;
  ASSERT_FALSE(cluster.call_leader(request).value().refusal);
  const auto results = call_concurrently<RemoveMonitorRequest>(
      cluster, {{followers[2]->name}, {followers[3]->name}});
  EXPECT_FALSE(results[0].value().value().refusal);
  EXPECT_TRUE(results[1].value().value().refusal);
}

TEST(BucketBurstTest, IsAppliedInSmallStepsAndItsExcessIsRefused) {
  ScriptedCluster cluster({.disk_latency = {20ms, 20ms}});
  std::map<TimePoint, int> map_counts_by_time;
  cluster.add_map_observer([&](const ClusterMap& /*previous*/, const ClusterMap& /*map*/) {
    ++map_counts_by_time[cluster.simulator.get_time()];
  });
  std::vector<CreateBucketRequest> requests;
  for (std::uint64_t id = 2; id < 1000; ++id) requests.push_back({fmt::format("bucket{}", id), id});
  std::size_t refused_count = 0;
  for (const auto& result : call_concurrently(cluster, requests)) {
    refused_count += has_error_code(result.value(), ErrorCode::kOverloaded);
  }
  EXPECT_GT(refused_count, 0);
  EXPECT_GT(cluster.get_map().buckets.size(), 100);
  EXPECT_EQ(cluster.get_map().buckets.size() + refused_count, requests.size() + 1);
  for (const auto& [time, map_count] : map_counts_by_time) EXPECT_LE(map_count, 10);
}

}  // namespace
}  // namespace dodeca
