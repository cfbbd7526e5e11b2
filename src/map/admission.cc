#include "map/admission.h"

#include <algorithm>

#include "map/availability.h"
#include "map/id_ranges.h"

namespace dodeca {
namespace {

bool is_usable(const NodeInfo& node) { return node.is_up && !node.lease; }

bool can_receive_slot(const NodeInfo& node) {
  return is_usable(node) && node.membership == NodeMembership::kIn;
}

int count_other_slots(SlotSet slots, SlotIndex slot) {
  slots.erase(slot);
  return slots.size();
}

// A new owner must be able to sync from the others, and a barrier relies on constant owners.
bool can_replace_failed_owner(const ClusterMap& map, ShardId shard) {
  return map.header.placement_state == PlacementState::kActive &&
         !map.get_node(map.get_slot(shard).owner).is_up &&
         get_barrier_slots(map, shard.group).empty() &&
         count_other_slots(get_synced_slots(map, shard.group), shard.slot) >= kReadQuorum;
}

class MaintenanceEvaluator {
 public:
  MaintenanceEvaluator(const ClusterMap& map, const NodeSet& requested_nodes)
      : map_(map), is_requested_(map.nodes.size()) {
    for (const NodeId node : requested_nodes) is_requested_.at(to_integer(node)) = true;
    decision_.slots_by_group.resize(map.groups.size());
  }

  MaintenanceDecision evaluate_groups() && {
    for (const GroupId group : get_group_ids(map_)) {
      if (std::ranges::any_of(map_.get_group(group).slots, [&](const SlotAssignment& slot) {
            return is_requested(slot.owner) || is_requested(slot.previous_holder);
          })) {
        evaluate_group(group);
      }
    }
    return std::move(decision_);
  }

 private:
  bool is_requested(NodeId node) const {
    return node != kNoNode && is_requested_[to_integer(node)];
  }

  void evaluate_group(GroupId group) {
    SlotSet available = get_available_slots(map_, group);
    SlotSet switching;
    SlotSet unreported;
    for (int index = 0; index < kSlotCount; ++index) {
      const SlotAssignment& slot = map_.get_group(group).slots[index];
      const NodeInfo& owner = map_.get_node(slot.owner);
      const bool is_switching = slot.previous_holder != kNoNode && !slot.is_rebuild && owner.is_up;
      decision_.has_running_switch |= is_switching;
      if (is_requested(slot.owner) || !is_usable(owner)) {
        available.erase(index);
      } else if (!owner.has_reported) {
        unreported.insert(index);
      } else if (is_switching) {
        switching.insert(index);
      }
    }
    ++decision_.affected_group_count;
    decision_.min_available_count = std::min(decision_.min_available_count, available.size());
    decision_.slots_by_group[to_integer(group)] = available;
    if (available.size() >= kWriteQuorum) return;

    MaintenanceVerdict verdict = MaintenanceVerdict::kUnsafe;
    if ((available | switching).size() >= kWriteQuorum) {
      verdict = MaintenanceVerdict::kAwaitsSwitches;
    } else if ((available | switching | unreported).size() >= kWriteQuorum) {
      verdict = MaintenanceVerdict::kAwaitsReports;
    }
    decision_.verdict = std::max(decision_.verdict, verdict);
    record_unsafe_group(group, available);
  }

  void record_unsafe_group(GroupId group, SlotSet available) {
    decision_.unsafe_groups.push_back(group);
    for (int index = 0; index < kSlotCount; ++index) {
      const SlotAssignment& slot = map_.get_group(group).slots[index];
      if (is_requested(slot.previous_holder)) decision_.unsafe_nodes.insert(slot.previous_holder);
      if (is_requested(slot.owner)) {
        decision_.unsafe_nodes.insert(slot.owner);
      } else if (!available.contains(index)) {
        ++decision_.group_count_by_blocking_node[slot.owner];
      }
    }
  }

  const ClusterMap& map_;
  std::vector<bool> is_requested_;
  MaintenanceDecision decision_;
};

}  // namespace

MaintenanceDecision evaluate_maintenance(const ClusterMap& map, const NodeSet& requested_nodes) {
  return MaintenanceEvaluator(map, requested_nodes).evaluate_groups();
}

std::set<std::string> get_leased_racks(const ClusterMap& map) {
  std::set<std::string> racks;
  for (const NodeInfo& node : map.nodes) {
    if (node.lease && node.lease->covers_rack) racks.insert(node.rack);
  }
  return racks;
}

MonitorDecision evaluate_monitor_majority(const std::vector<MonitorInfo>& monitors,
                                          const std::set<MonitorId>& down_monitors,
                                          const std::set<std::string>& leased_racks,
                                          const std::set<std::string>& requested_racks) {
  MonitorDecision decision;
  for (const MonitorInfo& monitor : monitors) {
    if (!monitor.is_voter) continue;
    ++decision.voter_count;
    if (requested_racks.contains(monitor.rack)) continue;
    if (down_monitors.contains(monitor.id) || leased_racks.contains(monitor.rack)) {
      decision.blocking_monitors.push_back(monitor);
    } else {
      ++decision.available_count;
    }
  }
  decision.is_safe = decision.available_count > decision.voter_count / 2;
  return decision;
}

MonitorDecision evaluate_rack_maintenance(const ClusterMap& map,
                                          const std::set<MonitorId>& down_monitors,
                                          const std::set<std::string>& requested_racks) {
  if (std::ranges::none_of(map.header.monitors, [&](const MonitorInfo& monitor) {
        return monitor.is_voter && requested_racks.contains(monitor.rack);
      })) {
    return {};
  }
  return evaluate_monitor_majority(map.header.monitors, down_monitors, get_leased_racks(map),
                                   requested_racks);
}

bool is_holder(const PlacementGroup& group, NodeId node) {
  return std::ranges::any_of(group.slots, [&](const SlotAssignment& slot) {
    return slot.owner == node || slot.previous_holder == node;
  });
}

bool has_role(const PlacementGroup& group, NodeId node) {
  return is_holder(group, node) ||
         std::ranges::count(group.slots, node, &SlotAssignment::destination) > 0;
}

bool is_move_runnable(const ClusterMap& map, const SlotAssignment& slot) {
  return slot.destination != kNoNode && is_usable(map.get_node(slot.owner)) &&
         can_receive_slot(map.get_node(slot.destination));
}

bool can_switch_to_destination(const ClusterMap& map, ShardId shard) {
  return map.header.rebalance_state == RebalanceState::kRunning &&
         is_move_runnable(map, map.get_slot(shard)) &&
         get_barrier_slots(map, shard.group).empty() &&
         std::ranges::count(map.get_group(shard.group).slots, kNoNode,
                            &SlotAssignment::previous_holder) == kSlotCount &&
         count_other_slots(get_available_slots(map, shard.group), shard.slot) >= kWriteQuorum;
}

bool can_switch_back(const ClusterMap& map, ShardId shard) {
  const NodeId previous_holder = map.get_slot(shard).previous_holder;
  return previous_holder != kNoNode && is_usable(map.get_node(previous_holder)) &&
         can_replace_failed_owner(map, shard);
}

bool can_rebuild_shard(const ClusterMap& map, ShardId shard) {
  if (!can_replace_failed_owner(map, shard) || can_switch_back(map, shard)) return false;
  const NodeInfo& owner = map.get_node(map.get_slot(shard).owner);
  return owner.membership == NodeMembership::kOut ||
         (!owner.lease && get_available_slots(map, shard.group).size() < kWriteQuorum);
}

bool can_receive_rebuild(const ClusterMap& map, ShardId shard, NodeId destination) {
  return can_receive_slot(map.get_node(destination)) &&
         (map.get_slot(shard).destination == destination ||
          !has_role(map.get_group(shard.group), destination));
}

}  // namespace dodeca
