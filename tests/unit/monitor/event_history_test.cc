#include "monitor/state/event_history.h"

#include <gmock/gmock.h>

#include "unit/monitor/monitor_fixture.h"
#include "unit/monitor/test_states.h"

namespace dodeca {
namespace {

using testing::ElementsAre;

class EventHistoryTest : public MonitorTest {
 protected:
  void SetUp() override { create_cluster(2); }

  std::vector<ClusterEvent> fetch_events(std::string subject, std::string code_prefix = "") {
    return call_leader(ListEventsRequest{1000, std::move(subject), std::move(code_prefix)}).events;
  }
  // Returns "CODE/ACTOR/REASON" for each event.
  std::vector<std::string> describe_events(std::string subject, std::string code_prefix = "") {
    std::vector<std::string> descriptions;
    for (const ClusterEvent& event : fetch_events(std::move(subject), std::move(code_prefix))) {
      descriptions.push_back(
          fmt::format("{}/{}/{}", event.code, event.origin.actor, event.origin.reason));
    }
    return descriptions;
  }
  HealthCheck get_check(std::string_view code) {
    const std::vector<HealthCheck> checks = get_status().health_checks;
    const auto check = std::ranges::find(checks, code, &HealthCheck::code);
    return check == checks.end() ? HealthCheck{} : *check;
  }
};

TEST_F(EventHistoryTest, LeaseHistorySurvivesALeaderChange) {
  const NodeSelector rack{.racks = {"r7"}};
  const RequestMaintenanceRequest request{
      .selector = rack, .duration = 1h, .reason = "kernel", .origin = {"ada@host"}};
  call_leader(request);
  call_leader(request);
  call_leader(ExtendMaintenanceRequest{.selector = rack, .duration = 2h, .origin = {"ada@host"}});
  crash_leader();
  call_leader(ReleaseMaintenanceRequest{.selector = rack, .origin = {"bob@host", "done"}});
  EXPECT_THAT(
      describe_events("r7n1", "LEASE"),
      ElementsAre("LEASE_REQUESTED/ada@host/kernel",
                  "LEASE_GRANTED//other nodes hold at least 10 pieces", "LEASE_EXTENDED/ada@host/",
                  "LEASE_EXTENDED/ada@host/", "LEASE_RELEASED/bob@host/done"));
  for (const ClusterEvent& event : fetch_events("", "LEASE")) {
    EXPECT_THAT(event.subjects, ElementsAre("r7n0", "r7n1"));
  }
  const auto last = call_leader(ListEventsRequest{1});
  EXPECT_TRUE(last.is_truncated);
  EXPECT_EQ(last.events.at(0).code, "LEASE_RELEASED");
}

TEST_F(EventHistoryTest, AutomaticChangesNameTheirCause) {
  set_setting("down_out_timeout", "10s");
  stop_nodes({"r5n0"});
  simulator_.run_for(30s);
  nodes_["r5n0"].is_running = true;
  simulator_.run_for(2s);
  EXPECT_THAT(describe_events("r5n0"),
              ElementsAre("NODE_ADDED/node/its first start",
                          "NODE_DOWN//no heartbeat within heartbeat_timeout",
                          "NODE_OUT//it is down after down_out_timeout",
                          "NODE_UP//its heartbeats have resumed", "NODE_IN//it is up again"));
  EXPECT_THAT(fetch_events("", "SLOTS"),
              ElementsAre(testing::Field(&ClusterEvent::slot_count, 16)));
  EXPECT_EQ(fetch_events("down_out_timeout").at(0).detail, "from 30m to 10s");
}

TEST_F(EventHistoryTest, RebalanceAndMonitorChangesNameTheirOperator) {
  add_rack(12, 1);
  nodes_["r12n0"].completes_copies = false;
  using enum RebalanceAction;
  for (const RebalanceAction action : {kStart, kPause, kPause, kResume, kCancel, kStart}) {
    call_leader(ControlRebalanceRequest{.action = action, .origin = {"ada@host"}});
  }
  nodes_["r12n0"].completes_copies = true;
  simulator_.run_for(10s);
  EXPECT_THAT(describe_events("", "REBALANCE"),
              ElementsAre("REBALANCE_STARTED/ada@host/", "REBALANCE_PAUSED/ada@host/",
                          "REBALANCE_RESUMED/ada@host/", "REBALANCE_CANCELLED/ada@host/",
                          "REBALANCE_STARTED/ada@host/", "REBALANCE_FINISHED//no move remains"));
  const std::string leader = make_member(find_leader_index()).name;
  call_leader(RemoveMonitorRequest{.name = leader, .origin = {"ada@host", "old disk"}});
  EXPECT_THAT(describe_events(leader), ElementsAre("MONITOR_REMOVED/ada@host/old disk"));
}

TEST_F(EventHistoryTest, HealthChecksHaveTheTimeOfTheNextAction) {
  const auto get_minutes = [&](std::string_view code) {
    return (get_check(code).next_action_time.value() - get_status().time) / 1.0min;
  };
  stop_nodes({"r5n0"});
  simulator_.run_for(1min);
  EXPECT_EQ(get_check("NODE_DOWN").next_action, "r5n0: marked out and rebuilt");
  EXPECT_NEAR(get_minutes("NODE_DOWN"), 29, 0.2);
  stop_nodes({"r6n0", "r7n0"});
  EXPECT_EQ(get_check("NODE_DOWN").next_action, "r5n0: rebuilt in its groups below 10 pieces");
  EXPECT_NEAR(get_minutes("NODE_DOWN"), 4, 0.2);
  EXPECT_NEAR(get_minutes("WRITES_AT_RISK"), 4, 0.2);
  get_monitor_process((find_leader_index() + 1) % kMonitorCount).crash(CrashMode::kKill);
  simulator_.run_for(5s);
  EXPECT_NE(get_check("MONITOR_DOWN").remedy, "");
  EXPECT_EQ(get_check("MONITOR_DOWN").next_action, "");
}

TEST(EventBoundTest, FlappingNodeEvictsOnlyEventsOfItsCodes) {
  MonitorState state = make_test_state(12, 4);
  apply_batch(state, {{}, {command::SetThrottle{1}}, {std::string(10'000, 'a')}});
  for (int index = 0; index < 3000; ++index) {
    apply_batch(state, {WallTime(index * 1s),
                        {command::SetLiveness{get_process(state.map, NodeId{0}), index % 2 == 1}}});
  }
  ASSERT_EQ(state.events.size(), 1 + 2 * kMaxEventsPerCode);
  EXPECT_EQ(state.events.front().code, "THROTTLE_CHANGED");
  EXPECT_EQ(state.events.front().origin.actor.size(), 255);
  EXPECT_EQ(state.events.back().epoch, state.map.epoch);
}

}  // namespace
}  // namespace dodeca
