#include "fake_cluster.h"

namespace dodeca {
namespace {

class ClusterConnectionTest : public testing::Test, public FakeCluster {
 protected:
  FakeMonitor& find_polled_monitor() {
    return *std::ranges::max_element(monitors, {}, &FakeMonitor::map_request_count);
  }
  int sum_counter(int FakeMonitor::* counter) {
    int sum = 0;
    for (const FakeMonitor& monitor : monitors) sum += monitor.*counter;
    return sum;
  }
  bool wait_for_latest_map(Duration timeout) {
    return simulator.run_until([&] { return connection->get_map()->epoch == map.epoch; }, timeout);
  }
  Status run_probe() { return run_task(connection->probe_majority(get_deadline(1s))); }
  Result<EpochResponse> run_leader_call(Duration timeout = 30s) {
    return run_task(connection->call_leader(GetEpochRequest{}, get_deadline(timeout)));
  }
  static Task<> store_status(Task<Status> task, std::vector<Status>& statuses) {
    Status status = co_await task;
    statuses.push_back(std::move(status));
  }
};

TEST_F(ClusterConnectionTest, FollowsTheMapWithFewIdleRequests) {
  simulator.run_for(60s);
  EXPECT_LE(sum_counter(&FakeMonitor::map_request_count), 45);
  EXPECT_EQ(sum_counter(&FakeMonitor::probe_count), 0);
  map.nodes[3].is_up = false;
  commit_map();
  ASSERT_TRUE(wait_for_latest_map(5ms));
  EXPECT_EQ(*connection->get_map(), map);
}

TEST_F(ClusterConnectionTest, LeavesAFrozenMonitor) {
  find_polled_monitor().process.pause();
  commit_map();
  EXPECT_TRUE(wait_for_latest_map(2100ms));
}

TEST_F(ClusterConnectionTest, LeavesADeadMonitorForOneThatOnlyTheMapNames) {
  ConnectionOptions options = make_connection_options();
  options.monitor_addresses.resize(1);
  connection = &gateway.create_object<ClusterConnection>(gateway, options);
  ASSERT_TRUE(wait_for_latest_map(100ms));
  monitors[0].process.crash(CrashMode::kKill);
  commit_map();
  EXPECT_TRUE(wait_for_latest_map(100ms));
}

TEST_F(ClusterConnectionTest, FetchesAnEpochAroundAFrozenMonitor) {
  find_polled_monitor().process.pause();
  commit_map();
  EXPECT_THAT(run_task(connection->fetch_epoch(map.epoch, get_deadline(20ms))), Succeeds());
  EXPECT_THAT(run_task(connection->fetch_epoch(map.epoch + 1, get_deadline(1s))),
              HasErrorCode(ErrorCode::kUnavailable));
}

TEST_F(ClusterConnectionTest, SharesOneFetchFromAPeer) {
  fence_groups();
  std::vector<Status> statuses;
  for (int index = 0; index < 50; ++index) {
    gateway.spawn(store_status(
        connection->fetch_epoch(map.epoch, get_deadline(1s), map.nodes[2].address), statuses));
  }
  simulator.run_for(50ms);
  EXPECT_THAT(statuses, testing::AllOf(testing::SizeIs(50), testing::Each(Succeeds())));
  EXPECT_EQ(nodes[2].count_requests<GetMapRequest>(), 1);
}

TEST_F(ClusterConnectionTest, RefreshesOnlyWithARoundThatStartsAfterTheCall) {
  FakeMonitor& polled_monitor = find_polled_monitor();
  const int leader_index = &polled_monitor == &monitors.front() ? 1 : 0;
  polled_monitor.process.pause();
  set_leader(leader_index);
  monitors[leader_index].leader_delay = 100ms;
  std::vector<Status> statuses;
  gateway.spawn(store_status(connection->refresh_map(get_deadline(1s)), statuses));
  simulator.run_for(50ms);
  commit_map();
  for (int index = 0; index < 20; ++index) {
    gateway.spawn(store_status(connection->refresh_map(get_deadline(1s)), statuses));
  }
  ASSERT_TRUE(simulator.run_until([&] { return statuses.size() > 1; }, 1s));
  EXPECT_EQ(connection->get_map()->epoch, map.epoch);
  EXPECT_THAT(statuses, testing::Each(Succeeds()));
  EXPECT_EQ(monitors[leader_index].leader_request_count, 2);
}

TEST_F(ClusterConnectionTest, ProbesTheFastestQuorum) {
  monitors[0].process.pause();
  monitors[1].process.crash(CrashMode::kKill);
  ASSERT_THAT(run_probe(), Succeeds());
  for (int index = 0; index < 100; ++index) {
    ASSERT_THAT(run_probe(), Succeeds());
    EXPECT_LE(elapsed_time, 2ms);  // Two round trips of the simulated network.
  }
  monitors[0].process.resume();
  simulator.run_for(10ms);
  EXPECT_LE(monitors[0].probe_count, 1);
}

TEST_F(ClusterConnectionTest, ProbesOnlyAQuorumWhileItAnswersInTime) {
  simulator.get_network().get_options().latency = {100us, 100us};
  for (int index = 0; index < 100; ++index) ASSERT_THAT(run_probe(), Succeeds());
  EXPECT_LE(sum_counter(&FakeMonitor::probe_count), 3 * 100 + 10);
  std::ranges::max_element(monitors, {}, &FakeMonitor::probe_count)->process.pause();
  ASSERT_THAT(run_probe(), Succeeds());
  EXPECT_LT(elapsed_time, 3ms);
}

TEST_F(ClusterConnectionTest, SharesProbesBetweenConcurrentCalls) {
  std::vector<Status> statuses;
  for (int index = 0; index < 100; ++index) {
    gateway.spawn(store_status(connection->probe_majority(get_deadline(1s)), statuses));
  }
  simulator.run_for(50ms);
  EXPECT_THAT(statuses, testing::AllOf(testing::SizeIs(100), testing::Each(Succeeds())));
  EXPECT_LE(sum_counter(&FakeMonitor::probe_count), 10);
}

TEST_F(ClusterConnectionTest, IgnoresRepliesToAProbeSentBeforeTheCall) {
  simulator.get_network().get_options().latency = {10ms, 10ms};
  ASSERT_THAT(run_probe(), Succeeds());
  simulator.run_for(100ms);
  std::vector<Status> statuses;
  gateway.spawn(store_status(connection->probe_majority(get_deadline(1s)), statuses));
  simulator.run_for(15ms);  // The replies are in flight.
  for (int index = 0; index < 3; ++index) monitors[index].process.pause();
  EXPECT_THAT(run_probe(), HasErrorCode(ErrorCode::kNoMajority));
  EXPECT_THAT(statuses, testing::ElementsAre(Succeeds()));
}

TEST_F(ClusterConnectionTest, NeedsAFourthReplyWithARecoveringMonitor) {
  monitors[0].is_recovered = false;
  monitors[4].process.pause();
  EXPECT_THAT(run_probe(), Succeeds());
  monitors[3].process.pause();
  EXPECT_THAT(run_probe(), HasErrorCode(ErrorCode::kNoMajority));
}

TEST_F(ClusterConnectionTest, CountsOnlyVoters) {
  map.header.monitors[3].is_voter = map.header.monitors[4].is_voter = false;
  commit_map();
  ASSERT_TRUE(wait_for_latest_map(1s));
  monitors[0].process.pause();
  EXPECT_THAT(run_probe(), Succeeds());
  monitors[1].process.pause();
  EXPECT_THAT(run_probe(), HasErrorCode(ErrorCode::kNoMajority));
}

TEST_F(ClusterConnectionTest, FollowsALeaderChange) {
  ASSERT_THAT(run_leader_call(), Succeeds());
  set_leader(2);
  EXPECT_THAT(run_leader_call(50ms), Succeeds());
  monitors[2].process.crash(CrashMode::kKill);
  simulator.schedule_event(2s, [&] { set_leader(3); });
  EXPECT_THAT(run_leader_call(2500ms), Succeeds());
}

TEST_F(ClusterConnectionTest, AbandonsAFrozenLeaderDuringACall) {
  ASSERT_THAT(run_leader_call(), Succeeds());
  monitors[0].process.pause();
  simulator.schedule_event(2s, [&] { set_leader(1); });
  EXPECT_THAT(run_leader_call(2500ms), Succeeds());
}

TEST_F(ClusterConnectionTest, AbandonsADeposedLeaderThatKeepsItsClaim) {
  monitors[0].leader_delay = 1h;
  simulator.schedule_event(2s, [&] {
    set_leader(1);
    monitors[0].leader = map.header.monitors[0].address;
  });
  EXPECT_THAT(run_leader_call(2500ms), Succeeds());
}

TEST_F(ClusterConnectionTest, WaitsForASlowRequestWithoutRepeatingIt) {
  monitors[0].leader_delay = 20s;
  EXPECT_THAT(run_leader_call(), Succeeds());
  EXPECT_EQ(monitors[0].leader_request_count, 1);
  EXPECT_THAT(run_leader_call(2s), HasErrorCode(ErrorCode::kTimeout));
}

TEST_F(ClusterConnectionTest, ReportsALeaderThatHasLostItsQuorum) {
  monitors[0].leader_delay = 20s;
  monitors[1].process.pause();
  monitors[2].process.pause();
  EXPECT_THAT(run_leader_call(200ms), HasErrorCode(ErrorCode::kTimeout));
  monitors[3].process.pause();
  for (const Duration timeout : {100ms, 1000ms, 3000ms}) {
    connection = &gateway.create_object<ClusterConnection>(gateway, make_connection_options());
    EXPECT_THAT(run_leader_call(timeout), HasErrorCode(ErrorCode::kNoMajority));
  }
}

TEST_F(ClusterConnectionTest, RepeatsALeaderCallAfterEachConnectionReset) {
  monitors[0].leader_delay = 1s;
  for (const Duration delay : {500ms, 1000ms, 1500ms}) {
    simulator.schedule_event(delay, [this] {
      simulator.get_network().reset_connections(map.header.monitors[0].address.host);
    });
  }
  EXPECT_THAT(run_leader_call(), Succeeds());
}

TEST_F(ClusterConnectionTest, ReturnsTheErrorOfTheHandler) {
  for (const ErrorCode code : {ErrorCode::kUnavailable, ErrorCode::kUnsafe}) {
    monitors[0].leader_error = Error{code, "refused"};
    EXPECT_THAT(run_leader_call(100ms), HasErrorCode(code));
  }
}

TEST_F(ClusterConnectionTest, ReportsAMissingLeader) {
  for (FakeMonitor& monitor : monitors) monitor.leader.reset();
  EXPECT_THAT(run_leader_call(), HasErrorCode(ErrorCode::kNoMajority));
  EXPECT_THAT(run_task(connection->refresh_map(get_deadline(1s))),
              HasErrorCode(ErrorCode::kNoMajority));
}

TEST_F(ClusterConnectionTest, ReportsWrongCredentialsBeforeTheDeadline) {
  ConnectionOptions options = make_connection_options();
  options.credentials.cluster_id = ClusterId{8};
  connection = &gateway.create_object<ClusterConnection>(gateway, options);
  monitors[1].process.crash(CrashMode::kKill);
  EXPECT_THAT(run_leader_call(), HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_LT(elapsed_time, 100ms);
}

}  // namespace
}  // namespace dodeca
