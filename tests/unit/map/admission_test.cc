#include "map/admission.h"

#include <gtest/gtest.h>

#include <functional>

#include "map/availability.h"
#include "map/machines.h"
#include "unit/map/test_maps.h"

namespace dodeca {
namespace {

using Change = std::function<void(ClusterMap&)>;
using enum AdmissionOutcome;

constexpr ShardId kShard{GroupId{0}, 0};
constexpr NodeId kSpareNode{12};

Change mark_down(int node) {
  return [=](ClusterMap& map) { map.nodes[node].is_up = false; };
}
Change mark_out(int node) {
  return [=](ClusterMap& map) {
    map.nodes[node].is_up = false;
    map.nodes[node].membership = NodeMembership::kOut;
  };
}
Change mark_unreported(int node) {
  return [=](ClusterMap& map) { map.nodes[node].has_reported = false; };
}
Change mark_incomplete(int node) {
  return [=](ClusterMap& map) { map.nodes[node].incomplete_groups = {GroupId{0}}; };
}
Change mark_full(int node) {
  return [=](ClusterMap& map) { map.nodes[node].is_disk_full = true; };
}
Change add_lease(int node, LeaseState state = LeaseState::kGranted) {
  return [=](ClusterMap& map) { map.nodes[node].lease = Lease{.state = state}; };
}
Change add_switch(int slot, bool is_rebuild = false) {
  return [=](ClusterMap& map) {
    map.groups[0].slots[slot].previous_holder = NodeId{13};
    map.groups[0].slots[slot].is_rebuild = is_rebuild;
  };
}
void add_barrier(ClusterMap& map) { map.barrier = Barrier{1, {SlotSet::make_full()}}; }
void pause_rebalance(ClusterMap& map) { map.header.rebalance_state = RebalanceState::kPaused; }

// One group in which node i owns slot i, and slot 0 is moving to kSpareNode.
ClusterMap make_map(const std::vector<Change>& changes) {
  ClusterMap map = make_test_map(14, 1);
  map.header.rebalance_state = RebalanceState::kRunning;
  map.get_slot(kShard).destination = kSpareNode;
  for (const Change& change : changes) change(map);
  return map;
}

struct PredicateCase {
  const char* name;
  std::vector<Change> changes;
  bool expected_result;
};

void expect_results(bool (*predicate)(const ClusterMap&, ShardId),
                    const std::vector<PredicateCase>& cases) {
  for (const auto& [name, changes, expected_result] : cases) {
    EXPECT_EQ(predicate(make_map(changes), kShard), expected_result) << name;
  }
}

TEST(AvailabilityTest, EachCauseRemovesOnlyItsSlot) {
  SlotSet expected_slots = SlotSet::make_full();
  expected_slots.erase(3);
  for (const Change& change : {mark_down(3), mark_out(3), mark_unreported(3), mark_incomplete(3),
                               add_lease(3), add_lease(3, LeaseState::kPending), add_switch(3)}) {
    EXPECT_EQ(get_available_slots(make_map({change}), GroupId{0}), expected_slots);
  }
  EXPECT_EQ(get_synced_slots(make_map({add_lease(3)}), GroupId{0}), SlotSet::make_full());
  EXPECT_EQ(get_counted_slots(make_map({add_lease(3), mark_down(4)}), GroupId{0}), expected_slots);
}

TEST(EvaluateMaintenanceTest, RequiresTenAvailablePieces) {
  const struct {
    const char* name;
    std::vector<Change> changes;
    int requested_node;
    AdmissionOutcome expected_outcome;
  } cases[] = {
      {"10 remain", {mark_down(1)}, 0, kSafe},
      {"9 remain", {mark_down(1), mark_down(2)}, 0, kUnsafe},
      {"requested node is down", {mark_down(0), mark_down(1)}, 0, kSafe},
      {"leases count", {add_lease(1), add_lease(2, LeaseState::kPending)}, 0, kUnsafe},
      {"backlog counts", {mark_down(1), mark_incomplete(2)}, 0, kUnsafe},
      {"switch leaves 10", {add_switch(1)}, 0, kSafe},
      {"switch leaves 9", {mark_down(1), add_switch(2)}, 0, kAwaitsSwitches},
      {"rebuild leaves 9", {mark_down(1), add_switch(2, true)}, 0, kUnsafe},
      {"switch to a down node", {mark_down(1), add_switch(2), mark_down(2)}, 0, kUnsafe},
      {"first report is missing", {mark_down(1), mark_unreported(2)}, 0, kAwaitsReports},
      {"10 with space remain", {mark_full(1)}, 0, kSafe},
      {"9 with space remain", {mark_full(1), mark_full(2)}, 0, kUnsafe},
      {"full and down", {mark_full(1), mark_down(2)}, 0, kUnsafe},
      {"full and leased", {mark_full(1), add_lease(2)}, 0, kUnsafe},
      {"full and switching", {mark_full(1), add_switch(2)}, 0, kAwaitsSwitches},
      {"requested node is full", {mark_full(0), mark_full(1)}, 0, kSafe},
      {"unwritable with 3 full", {mark_full(1), mark_full(2), mark_full(3)}, 0, kSafe},
      {"unwritable with 1 down", {mark_full(1), mark_full(2), mark_down(3)}, 0, kSafe},
      {"unwritable, 9 remain", {mark_full(1), mark_down(2), mark_down(3)}, 0, kUnsafe},
      {"writable after a lease", {mark_full(1), mark_full(2), add_lease(3)}, 0, kUnsafe},
      {"previous holder", {mark_down(1), mark_down(2), add_switch(3, true)}, 13, kUnsafe},
      {"destination", {mark_down(1), mark_down(2), mark_down(3)}, 12, kSafe},
  };
  for (const auto& [name, changes, requested_node, expected_outcome] : cases) {
    EXPECT_EQ(evaluate_maintenance(make_map(changes), {NodeId(requested_node)}).outcome,
              expected_outcome)
        << name;
  }
}

TEST(EvaluateMaintenanceTest, NamesBlockingNodesAndUnsafeGroups) {
  ClusterMap map = make_test_map(32, 32);
  map.nodes[10].is_up = map.nodes[11].is_up = false;
  const MaintenanceDecision decision = evaluate_maintenance(map, {NodeId{1}, NodeId{25}});
  EXPECT_EQ(decision.unsafe_groups, (std::vector{GroupId{0}, GroupId{1}}));
  EXPECT_EQ(decision.group_count_by_blocking_node,
            (std::map<NodeId, std::uint32_t>{{NodeId{10}, 2}, {NodeId{11}, 2}}));
  EXPECT_EQ(decision.min_available_count, 9);
  EXPECT_EQ(decision.affected_group_count, 20);
}

TEST(EvaluateMaintenanceTest, KeepsTheMonitorMajority) {
  ClusterMap map = make_map({add_lease(1), add_lease(3)});
  map.nodes[1].lease->covers_rack = true;
  for (int index = 0; index < 5; ++index) {
    map.header.monitors.push_back({.id = MonitorId(index + 1), .rack = map.nodes[index].rack});
  }
  const std::set down_monitors{MonitorId{3}};
  EXPECT_TRUE(evaluate_monitor_maintenance(map, {}, {{"r0"}}).is_safe);
  EXPECT_TRUE(evaluate_monitor_maintenance(map, down_monitors, {{"r2"}}).is_safe);
  EXPECT_TRUE(evaluate_monitor_maintenance(map, {MonitorId{3}, MonitorId{4}}, {{"r9"}}).is_safe);
  const MonitorDecision decision = evaluate_monitor_maintenance(map, down_monitors, {{"r0"}});
  EXPECT_FALSE(decision.is_safe);
  EXPECT_EQ(decision.blocking_monitors.size(), 2);
}

TEST(EvaluateMaintenanceTest, CountsTheMonitorsOnLeasedMachines) {
  ClusterMap map = make_map({add_lease(1)});
  for (int index = 0; index < 5; ++index) {
    map.header.monitors.push_back({MonitorId(index + 1), "", "other", map.nodes[index].address});
  }
  const MaintenanceScope scope{.hosts = get_hosts(map, {NodeId{0}})};
  const std::set down_monitors{MonitorId{5}};
  EXPECT_TRUE(evaluate_monitor_maintenance(map, {}, scope).is_safe);
  const MonitorDecision decision = evaluate_monitor_maintenance(map, down_monitors, scope);
  EXPECT_FALSE(decision.is_safe);
  EXPECT_EQ(decision.colocated_monitors, std::vector{map.header.monitors[0]});
  map.nodes[1].lease->is_process_only = true;
  EXPECT_TRUE(evaluate_monitor_maintenance(map, down_monitors, scope).is_safe);
}

TEST(SwitchAdmissionTest, SwitchRequiresTenOtherAvailableSlots) {
  expect_results(can_switch_to_destination, {{"healthy", {}, true},
                                             {"10 others", {add_lease(1)}, true},
                                             {"9 others", {add_lease(1), mark_down(2)}, false},
                                             {"source is down", {mark_down(0)}, false},
                                             {"source is leased", {add_lease(0)}, false},
                                             {"destination is down", {mark_down(12)}, false},
                                             {"destination is leased", {add_lease(12)}, false},
                                             {"another switch", {add_switch(1)}, false},
                                             {"barrier", {add_barrier}, false},
                                             {"paused", {pause_rebalance}, false}});
}

TEST(SwitchAdmissionTest, SwitchFromAFullDiskTakesNoAvailableSlotOfTheLastTen) {
  expect_results(
      [](const ClusterMap& initial_map, ShardId shard) {
        ClusterMap map = initial_map;
        for (const int node : {1, 2}) {
          mark_full(node)(map);
          mark_incomplete(node)(map);
        }
        return can_switch_to_destination(map, shard);
      },
      {{"source is available", {mark_full(0)}, false},
       {"source has a backlog", {mark_full(0), mark_incomplete(0)}, true},
       {"source has space for its backlog", {mark_incomplete(0)}, false},
       {"9 others are up", {mark_full(0), mark_incomplete(0), mark_down(3), mark_down(4)}, false}});
}

TEST(SwitchAdmissionTest, SwitchBackRequiresAUsablePreviousHolder) {
  expect_results(can_switch_back,
                 {{"owner is down", {add_switch(0), mark_down(0)}, true},
                  {"owner is up", {add_switch(0)}, false},
                  {"no switch", {mark_down(0)}, false},
                  {"holder is leased", {add_switch(0), mark_down(0), add_lease(13)}, false},
                  {"holder is down", {add_switch(0), mark_down(0), mark_down(13)}, false},
                  {"barrier", {add_switch(0), mark_down(0), add_barrier}, false}});
}

TEST(SwitchAdmissionTest, RebuildRequiresEightSyncedOwners) {
  expect_results(
      [](const ClusterMap& map, ShardId shard) { return can_rebuild_shard(map, shard); },
      {{"out", {mark_out(0)}, true},
       {"down with 10 available", {mark_down(0), mark_down(1)}, false},
       {"down with 9 available", {mark_down(0), mark_down(1), add_lease(2)}, true},
       {"leased with 9 available", {mark_down(0), add_lease(0), mark_down(1), mark_down(2)}, false},
       {"8 synced", {mark_out(0), mark_down(1), mark_down(2), mark_down(3), add_lease(4)}, true},
       {"7 synced",
        {mark_out(0), mark_down(1), mark_down(2), mark_down(3), mark_unreported(4)},
        false},
       {"barrier", {mark_out(0), add_barrier}, false}});
  EXPECT_TRUE(can_receive_rebuild(make_map({}), kShard, kSpareNode));
  EXPECT_TRUE(can_receive_rebuild(make_map({}), {GroupId{0}, 1}, kSpareNode)) << "cancels its move";
  EXPECT_FALSE(can_receive_rebuild(make_map({}), kShard, NodeId{1}));
  EXPECT_FALSE(can_receive_rebuild(make_map({add_lease(13)}), kShard, NodeId{13}));
}

}  // namespace
}  // namespace dodeca
