#include "monitor/leader/client_load.h"

#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

void add_requests(ClientTraffic& traffic, RequestClass id, int count, Duration latency) {
  for (int index = 0; index < count; ++index) {
    traffic.get_statistics(id).latency.add_sample(latency);
  }
}

// Runs one window per entry, with 1,000 reads and `count` further requests of that latency.
std::vector<std::uint32_t> list_rate_percents(RequestClass id, int count,
                                              const std::vector<Duration>& latencies) {
  TimePoint now;
  ClientLoadTracker tracker(now);
  std::vector<std::uint32_t> percents;
  for (const Duration latency : latencies) {
    ClientTraffic traffic;
    add_requests(traffic, RequestClass::kRead, 1000, 2ms);
    add_requests(traffic, id, count, latency);
    tracker.add_report(traffic);
    tracker.advance_time(now += kClientLoadWindow, 100ms, /*has_background_work=*/true);
    percents.push_back(tracker.get_rebalance_percent());
  }
  return percents;
}

TEST(ClientLoadTrackerTest, SlowsOnlyAfterTwoWindowsOfSlowSmallRequests) {
  using enum RequestClass;
  const struct {
    const char* name;
    RequestClass id;
    int count;
    std::vector<Duration> latencies;
    std::vector<std::uint32_t> expected_percents;
  } cases[] = {
      {"at the target", kWrite, 200, {100ms, 100ms, 100ms}, {100, 100, 100}},
      {"single slow windows", kWrite, 200, {1s, 5ms, 1s, 5ms}, {100, 100, 100, 100}},
      {"under 1% of the reads", kRead, 9, {1s, 1s, 1s}, {100, 100, 100}},
      {"2% of the reads", kRead, 20, {1s, 1s, 1s}, {100, 50, 25}},
      {"too few writes", kWrite, 99, {1s, 1s, 1s}, {100, 100, 100}},
      {"large reads", kLargeRead, 200, {1s, 1s, 1s}, {100, 100, 100}},
      {"listings", kOther, 200, {1s, 1s, 1s}, {100, 100, 100}},
      {"minimum and recovery",
       kWrite,
       200,
       {1s, 1s, 1s, 1s, 1s, 1s, 5ms, 5ms},
       {100, 50, 25, 12, 10, 10, 20, 30}},
  };
  for (const auto& [name, id, count, latencies, expected_percents] : cases) {
    EXPECT_EQ(list_rate_percents(id, count, latencies), expected_percents) << name;
  }
}

TEST(ClientLoadTrackerTest, SlowsOnlyIfMostRequestsGoThroughSlowGateways) {
  struct Gateways {
    int gateway_count;
    int fast_write_count;  // Of each gateway.
    int slow_write_count;
  };
  const struct {
    const char* name;
    std::vector<Gateways> sets;
    std::uint32_t expected_percent;
  } cases[] = {
      {"1 of 20 is slow", {{19, 1000, 0}, {1, 0, 1000}}, 100},
      {"1 of 2 is slow", {{1, 1000, 0}, {1, 0, 1100}}, 100},
      {"13 of 20 are slow", {{7, 1000, 0}, {13, 0, 1000}}, 100},
      {"14 of 20 are slow", {{6, 1000, 0}, {14, 0, 1000}}, 25},
      {"2% are slow on all", {{20, 980, 20}}, 25},
      {"the fast ones are nearly idle", {{10, 100, 0}, {1, 9000, 1000}}, 25},
      {"each has few requests", {{20, 9, 1}}, 25},
      {"more than the limit of gateways", {{2000, 0, 10}}, 25},
  };
  for (const auto& [name, sets, expected_percent] : cases) {
    TimePoint now;
    ClientLoadTracker tracker(now);
    for (int window = 0; window < 3; ++window) {
      int gateway_index = 0;
      std::uint64_t write_count = 0;
      for (const auto& [gateway_count, fast_write_count, slow_write_count] : sets) {
        ClientTraffic traffic;
        add_requests(traffic, RequestClass::kWrite, fast_write_count, 5ms);
        add_requests(traffic, RequestClass::kWrite, slow_write_count, 500ms);
        for (int index = 0; index < gateway_count; ++index) {
          tracker.add_report(traffic, std::to_string(gateway_index++));
          write_count += fast_write_count + slow_write_count;
        }
      }
      tracker.advance_time(now += kClientLoadWindow, 100ms, /*has_background_work=*/true);
      EXPECT_EQ(tracker.get_load().writes.request_count, write_count) << name;
    }
    EXPECT_EQ(tracker.get_rebalance_percent(), expected_percent) << name;
  }
}

TEST(ClientLoadTrackerTest, NeverSlowsARebalanceBelowAThirtySecondOfTheClientsBytes) {
  TimePoint now;
  ClientLoadTracker tracker(now);
  ClientTraffic traffic;
  add_requests(traffic, RequestClass::kWrite, 1000, 1s);
  traffic.get_statistics(RequestClass::kWrite).body_bytes = 12'000 * (kClientLoadWindow / 1s);
  traffic.get_statistics(RequestClass::kLargeRead).body_bytes = 20'000 * (kClientLoadWindow / 1s);
  for (int window = 0; window < 5; ++window) {
    tracker.add_report(traffic);
    tracker.advance_time(now += kClientLoadWindow, 100ms, /*has_background_work=*/true);
  }
  EXPECT_EQ(tracker.limit_rebalance_rate(500), 500);
  EXPECT_EQ(tracker.limit_rebalance_rate(5'000), 1'000);
  EXPECT_EQ(tracker.limit_rebalance_rate(50'000), 5'000);
  EXPECT_EQ(tracker.get_rebuild_percent(), 25);
}

TEST(ClientLoadTrackerTest, DiscardsTheReportsOfAPauseAndBoundsItsHistory) {
  TimePoint now;
  ClientLoadTracker tracker(now);
  ClientTraffic traffic;
  add_requests(traffic, RequestClass::kRead, 1000, 2ms);
  tracker.add_report(traffic);
  tracker.advance_time(now += 1min, 100ms, /*has_background_work=*/true);
  EXPECT_EQ(tracker.get_load().reads.request_count, 0);
  for (int index = 0; index < 1000; ++index)
    tracker.advance_time(now += kClientLoadWindow, 100ms, /*has_background_work=*/true);
  EXPECT_EQ(tracker.get_history().size(), 120);
}

class LatencyFeedbackTest : public MonitorTest {
 protected:
  void SetUp() override { create_cluster(2); }

  // Reports 500 writes per second.
  void run_clients(Duration duration, Duration latency) {
    ClientTraffic traffic;
    add_requests(traffic, RequestClass::kWrite, 500, latency);
    for (int index = 0; index < duration / 1s; ++index) {
      std::ignore = start_call(ReportTrafficRequest{traffic});
      simulator_.run_for(1s);
    }
  }
};

TEST_F(LatencyFeedbackTest, RebalanceKeepsItsThrottleUpToTheTargetAndRecovers) {
  add_rack(12, 1);
  ScriptedNode& destination = nodes_["r12n0"];
  destination.completes_copies = false;
  call_leader(ThrottleRebalanceRequest{1000});
  run_clients(30s, 1s);  // Before the rebalance, such as a bulk upload.
  call_leader(ControlRebalanceRequest{RebalanceAction::kStart});
  for (int second = 0; second < 30; ++second) {
    run_clients(1s, 50ms);
    ASSERT_EQ(get_status().rebalance.rate_percent, 100);
  }
  EXPECT_EQ(destination.last_response.move_bytes_per_second, 1000);
  const RequestLoad writes = get_status().clients.writes;
  EXPECT_NEAR(writes.get_request_rate(), 500, 100);
  EXPECT_NEAR(writes.p99_latency.value() / 1ms, 50, 1);

  set_setting("client_latency_target", "30ms");
  run_clients(40s, 50ms);
  EXPECT_EQ(destination.last_response.move_bytes_per_second, 100);
  EXPECT_EQ(get_status().rebalance.rate_percent, 10);
  call_leader(ThrottleRebalanceRequest{RebalanceStatus::kUnlimitedRate});
  run_clients(2s, 50ms);
  EXPECT_EQ(destination.last_response.move_bytes_per_second, 70 << 20);

  simulator_.run_for(60s);
  EXPECT_EQ(destination.last_response.move_bytes_per_second, std::nullopt);
  EXPECT_EQ(get_status().clients.writes.request_count, 0);
}

TEST_F(LatencyFeedbackTest, OneSlowGatewayShowsInTheStatusAndDoesNotSlowTheRebalance) {
  add_rack(12, 1);
  nodes_["r12n0"].completes_copies = false;
  call_leader(ControlRebalanceRequest{RebalanceAction::kStart});
  ClientTraffic slow_traffic;
  add_requests(slow_traffic, RequestClass::kWrite, 25, 500ms);
  for (int second = 0; second < 30; ++second) {
    std::ignore = start_call(ReportTrafficRequest{slow_traffic, "slow"});
    run_clients(1s, 5ms);
  }
  EXPECT_GT(get_status().clients.writes.p99_latency, 250ms);
  EXPECT_EQ(get_status().rebalance.rate_percent, 100);
}

TEST_F(LatencyFeedbackTest, RebuildSlowsDownUnlessItsGroupHasNoSlack) {
  ScriptedNode& destination = nodes_["r5n1"];
  destination.verifies_slots = false;
  stop_nodes({"r5n0"});
  call_leader(ChangeNodeRequest{NodeAction::kDeclareLost, "r5n0"});
  run_clients(40s, 1s);
  EXPECT_EQ(destination.last_response.rebuild_bytes_per_second, 256 << 20);
  nodes_["r6n0"].is_running = nodes_["r6n1"].is_running = false;
  run_clients(10s, 1s);
  EXPECT_EQ(destination.last_response.rebuild_bytes_per_second, 1 << 30);
  EXPECT_EQ(get_status().rebalance.rate_percent, 10);
}

}  // namespace
}  // namespace dodeca
