#include "map/availability.h"
#include "map/role_index.h"
#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

class DataMovementTest : public MonitorTest {
 protected:
  void SetUp() override { create_cluster(2); }

  RebalanceStatus control_rebalance(RebalanceAction action) {
    return call_leader(ControlRebalanceRequest{action});
  }
  bool wait_for_idle_rebalance() {
    simulator_.run_for(100ms);
    return wait_until([&] { return get_map().header.rebalance_state == RebalanceState::kIdle; });
  }
  // Adds rack r12, whose nodes complete no copy.
  void add_slow_rack() {
    add_rack(12, 2);
    nodes_["r12n0"].completes_copies = nodes_["r12n1"].completes_copies = false;
  }
  std::uint64_t get_move_rate(const std::string& name) {
    return nodes_[name].last_response.move_bytes_per_second.value();
  }
};

TEST_F(DataMovementTest, RebalanceFillsANewRackAcrossALeaderChange) {
  add_slow_rack();
  simulator_.run_for(1s);
  const RebalancePlan plan = call_leader(PlanRebalanceRequest{});
  EXPECT_EQ(plan.total_bytes, plan.move_count * kBytesPerSlot);
  EXPECT_EQ(get_status().epoch, plan.epoch);
  EXPECT_EQ(control_rebalance(RebalanceAction::kStart).total_bytes, plan.total_bytes);
  nodes_["r12n0"].completes_copies = true;
  nodes_["r12n0"].traffic.moved_bytes = 1000;
  simulator_.run_for(3s);
  crash_leader();
  const RebalanceStatus status = control_rebalance(RebalanceAction::kStart);
  EXPECT_EQ(status.moved_bytes, 1000);
  EXPECT_EQ(status.total_bytes, plan.total_bytes);
  EXPECT_EQ(status.remaining_move_count, plan.move_count - count_slots("r12n0"));
  nodes_["r12n1"].completes_copies = true;
  ASSERT_TRUE(wait_for_idle_rebalance());
  EXPECT_EQ(count_slots("r12n0") + count_slots("r12n1"), plan.move_count);
  EXPECT_EQ(control_rebalance(RebalanceAction::kStart).state, RebalanceState::kIdle);
}

TEST_F(DataMovementTest, ThrottleIsDividedAmongTheDestinationsThatCanCopy) {
  constexpr std::uint64_t kRate = 1'000'000;
  add_slow_rack();
  call_leader(ThrottleRebalanceRequest{kRate});
  control_rebalance(RebalanceAction::kStart);
  call_leader(RequestMaintenanceRequest{{.racks = {"r5"}}, 1h});
  simulator_.run_for(2s);
  EXPECT_NEAR(get_move_rate("r12n0") + get_move_rate("r12n1"), kRate, 1);
  nodes_["r12n1"].is_running = false;
  simulator_.run_for(2s);
  EXPECT_EQ(get_move_rate("r12n0"), kRate);
}

TEST_F(DataMovementTest, FirstDestinationToReportGetsOnlyItsShare) {
  add_slow_rack();
  simulator_.run_for(1s);
  nodes_["r12n1"].is_running = false;
  call_leader(ThrottleRebalanceRequest{1000});
  control_rebalance(RebalanceAction::kStart);
  simulator_.run_for(1s);
  EXPECT_NEAR(get_move_rate("r12n0"), 500, 50);
}

TEST_F(DataMovementTest, LateHeartbeatHoldsTheSwitchesOfItsGroups) {
  set_setting("heartbeat_timeout", "1m");
  add_rack(12, 1);
  nodes_["r5n0"].is_running = nodes_["r5n1"].is_running = false;
  simulator_.run_for(2s);
  control_rebalance(RebalanceAction::kStart);
  simulator_.run_for(5s);
  EXPECT_EQ(count_slots("r12n0"), 0);
  nodes_["r5n0"].is_running = nodes_["r5n1"].is_running = true;
  EXPECT_TRUE(wait_for_idle_rebalance());
}

TEST_F(DataMovementTest, CopiesOfACancelledPlanStartNoSwitch) {
  add_slow_rack();
  control_rebalance(RebalanceAction::kStart);
  control_rebalance(RebalanceAction::kPause);
  ScriptedNode& node = nodes_["r12n0"];
  node.completes_copies = true;
  simulator_.run_for(3s);
  node.is_running = false;
  control_rebalance(RebalanceAction::kCancel);
  control_rebalance(RebalanceAction::kStart);
  EXPECT_FALSE(wait_until([&] { return count_slots("r12n0") > 0; }, 1s));
  node.is_running = true;
  EXPECT_TRUE(wait_until([&] { return count_slots("r12n0") > 0; }));
}

TEST_F(DataMovementTest, RebalanceFinishesAfterANewPlanWithTheSameMoves) {
  add_slow_rack();
  control_rebalance(RebalanceAction::kStart);
  // This node makes a new plan necessary, but is too small for a slot.
  call_leader(RegisterNodeRequest{
      "small", "r12", {make_host(2000), 7000}, 1 << 20, DiskId{99}, BootId{99}});
  ASSERT_TRUE(wait_until([&] { return !get_map().nodes.back().is_up; }));
  simulator_.run_for(1s);
  const Epoch epoch = get_map().epoch;
  control_rebalance(RebalanceAction::kStart);
  simulator_.run_for(1s);
  ASSERT_EQ(get_map().epoch, epoch);
  nodes_["r12n0"].completes_copies = nodes_["r12n1"].completes_copies = true;
  EXPECT_TRUE(wait_for_idle_rebalance());
}

TEST_F(DataMovementTest, PauseAndCancelStartNoSwitch) {
  add_slow_rack();
  const std::vector<PlacementGroup> groups = get_map().groups;
  control_rebalance(RebalanceAction::kStart);
  EXPECT_EQ(control_rebalance(RebalanceAction::kPause).state, RebalanceState::kPaused);
  nodes_["r12n0"].completes_copies = true;
  simulator_.run_for(3s);
  EXPECT_EQ(count_slots("r12n0"), 0);
  control_rebalance(RebalanceAction::kCancel);
  EXPECT_EQ(control_rebalance(RebalanceAction::kResume).state, RebalanceState::kIdle);
  simulator_.run_for(1s);
  EXPECT_EQ(get_map().groups, groups);
}

TEST_F(DataMovementTest, SlotsSwitchBackWhileTheNewOwnerIsDown) {
  add_rack(12, 1);
  nodes_["r12n0"].verifies_slots = false;
  const std::uint32_t move_count = control_rebalance(RebalanceAction::kStart).total_move_count;
  ASSERT_TRUE(wait_until([&] { return count_slots("r12n0") > 0; }));
  stop_nodes({"r12n0"});
  simulator_.run_for(2s);
  EXPECT_EQ(get_status().group_count_by_available_pieces.at(12), 32);
  nodes_["r12n0"].is_running = nodes_["r12n0"].verifies_slots = true;
  ASSERT_TRUE(wait_for_idle_rebalance());
  EXPECT_EQ(count_slots("r12n0"), move_count);
}

TEST_F(DataMovementTest, DrainedNodeCanBeRemoved) {
  const ChangeNodeRequest removal{NodeAction::kRemove, "r5n0"};
  EXPECT_EQ(call_leader(removal).refusal.value().code, "NODE_HAS_SLOTS");
  call_leader(ChangeNodeRequest{NodeAction::kDrain, "r5n0"});
  ASSERT_TRUE(wait_for_idle_rebalance());
  EXPECT_FALSE(call_leader(removal).refusal);
  EXPECT_FALSE(call_leader(removal).refusal);
  EXPECT_EQ(get_status().nodes.size(), 23);
}

// node replace-disk repeats its drain after kUnavailable, and omits the copy after
// kFailedPrecondition.
TEST_F(DataMovementTest, DrainIsOnlyPostponedWhileItsDestinationIsAPreviousHolder) {
  nodes_["r5n1"].verifies_slots = false;
  const std::uint32_t slot_count = count_slots("r5n1");
  call_leader(ChangeNodeRequest{NodeAction::kDrain, "r5n0"});
  ASSERT_TRUE(wait_until([&] { return count_slots("r5n1") > slot_count; }));
  call_leader(ChangeNodeRequest{NodeAction::kUndrain, "r5n0"});
  const ChangeNodeRequest drain{NodeAction::kDrain, "r5n1"};
  const Result<ChangeResponse> response = try_call(drain);
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kUnavailable) << response.error().message;
  nodes_["r5n1"].verifies_slots = true;
  ASSERT_TRUE(wait_until([&] { return build_role_index(get_map()).switching_shards.empty(); }));
  call_leader(drain);
  ASSERT_TRUE(wait_for_idle_rebalance());
  EXPECT_EQ(count_slots("r5n1"), 0);
}

TEST_F(DataMovementTest, DrainIncludesTheSlotsOfUncommittedSwitches) {
  for (int index = 0; index < kMonitorCount; ++index)
    get_monitor_disk(index).get_options().latency = {20ms, 20ms};
  for (Duration delay = 0ms; delay < 600ms; delay += 20ms) {
    call_leader(ControlRebalanceRequest{RebalanceAction::kStart});
    simulator_.run_for(delay);
    // r5n0 is the destination of the rebalance. The call is repeated as the commands repeat it.
    const ChangeNodeRequest drain{NodeAction::kDrain, "r5n0"};
    for (int attempt = 0; has_error_code(try_call(drain), ErrorCode::kUnavailable); ++attempt) {
      ASSERT_LT(attempt, 60);
      simulator_.run_for(500ms);
    }
    ASSERT_TRUE(wait_for_idle_rebalance());
    ASSERT_EQ(count_slots("r5n0"), 0) << "delay_ms=" << delay / 1ms;
    call_leader(ChangeNodeRequest{NodeAction::kUndrain, "r5n0"});
  }
}

TEST_F(DataMovementTest, RebuildIsAbandonedWhenTheNodeReturns) {
  set_setting("down_out_timeout", "20s");
  nodes_["r5n1"].verifies_slots = false;
  stop_nodes({"r5n0"});
  simulator_.run_for(19s);
  EXPECT_EQ(count_slots("r5n0"), 16);
  simulator_.run_for(5s);
  EXPECT_EQ(count_slots("r5n0"), 12);
  EXPECT_EQ(nodes_["r5n1"].last_response.rebuild_bytes_per_second, 1 << 30);
  nodes_["r5n0"].is_running = true;
  ASSERT_TRUE(wait_until([&] { return get_node("r5n0").is_up; }));
  nodes_["r5n1"].verifies_slots = true;
  simulator_.run_for(5s);
  EXPECT_EQ(count_slots("r5n0"), 12);
  EXPECT_EQ(get_status().health, Health::kOk);
}

TEST_F(DataMovementTest, GroupsWithFewestPiecesAreRebuiltFirst) {
  nodes_["r5n1"].verifies_slots = false;
  stop_nodes({"r5n0", "r6n0"});
  call_leader(ChangeNodeRequest{NodeAction::kDeclareLost, "r5n0"});
  simulator_.run_for(2s);
  const std::vector<ShardId> shards = build_role_index(get_map()).switching_shards;
  EXPECT_EQ(shards.size(), 4);
  for (const ShardId shard : shards) {
    EXPECT_TRUE(get_map().get_slot(shard).is_rebuild);
    EXPECT_EQ(get_available_slots(get_map(), shard.group).size(), 10);
  }
}

TEST_F(DataMovementTest, UrgentTimerRebuildsOnlyGroupsBelowTenPieces) {
  set_setting("urgent_down_out_timeout", "10s");
  stop_nodes({"r5n0", "r6n0", "r7n0"});
  const std::uint32_t urgent_count = get_status().group_count_by_available_pieces.at(9);
  EXPECT_EQ(get_status().health, Health::kCritical);
  simulator_.run_for(20s);
  EXPECT_FALSE(get_status().group_count_by_available_pieces.contains(9));
  const std::uint32_t slot_count = count_slots("r5n0") + count_slots("r6n0") + count_slots("r7n0");
  EXPECT_LE(slot_count, 48 - urgent_count);
  EXPECT_GE(slot_count, 48 - 3 * urgent_count);
}

TEST_F(DataMovementTest, LostRackIsRebuiltOnlyOnCommand) {
  set_setting("down_out_timeout", "5s");
  set_setting("rack_down_out_timeout", "20s");
  stop_nodes({"r5n0", "r5n1"});
  simulator_.run_for(15s);
  EXPECT_TRUE(has_health_code("RACK_DOWN"));
  simulator_.run_for(15s);
  EXPECT_TRUE(has_health_code("REBUILD_BLOCKED"));
  EXPECT_EQ(count_slots("r5n0"), 16);
  call_leader(ChangeNodeRequest{NodeAction::kDeclareLost, "r5n0", true});
  EXPECT_TRUE(wait_until([&] { return count_slots("r5n0") == 0; }));
  EXPECT_EQ(count_slots("r5n1"), 16);
}

}  // namespace
}  // namespace dodeca
