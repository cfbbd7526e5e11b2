#include "map/admission.h"

#include <algorithm>

#include "common/units.h"
#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/settings.h"
#include "map/slot_holders.h"

namespace dodeca {
namespace {

bool is_usable(const NodeInfo& node) { return node.is_up && !node.lease; }

bool can_receive_slot(const NodeInfo& node) {
  return is_usable(node) && node.membership == NodeMembership::kIn;
}

bool serves_after_lease(const NodeInfo& node) {
  return (node.is_up || node.lease) && node.membership != NodeMembership::kOut;
}

bool is_switch_running(const SlotAssignment& slot, const NodeInfo& owner) {
  return slot.previous_holder != kNoNode && !slot.is_rebuild && owner.is_up;
}

int count_other_slots(SlotSet slots, SlotIndex slot) {
  slots.erase(slot);
  return slots.size();
}

// A new owner must be able to sync from the others, and a barrier relies on constant owners.
bool can_replace_failed_owner(const ClusterMap& map, ShardId shard, SlotSet stalled_slots = {}) {
  return map.header.placement_state == PlacementState::kActive &&
         !map.get_node(map.get_slot(shard).owner).is_up &&
         get_barrier_slots(map, shard.group).empty() &&
         has_rebuild_sources(map, shard, stalled_slots);
}

class MaintenanceEvaluator {
 public:
  MaintenanceEvaluator(const ClusterMap& map, const NodeSet& requested_nodes, int min_piece_count,
                       const Reachability& reachability)
      : map_(map),
        reachability_(reachability),
        min_piece_count_(min_piece_count),
        is_requested_(map.nodes.size()) {
    for (const NodeId node : requested_nodes) is_requested_.at(to_integer(node)) = true;
    decision_.slots_by_group.resize(map.groups.size());
  }

  MaintenanceDecision evaluate_groups() && {
    for (const GroupId group : get_group_ids(map_)) {
      if (has_requested_holder(map_.get_group(group))) evaluate_group(group);
      record_down_retained_holders(map_.get_group(group));
    }
    return std::move(decision_);
  }

 private:
  bool is_requested(NodeId node) const {
    return node != kNoNode && is_requested_[to_integer(node)];
  }

  // After the release of its slot, a retained holder adds a piece only to lost objects. If it is
  // up, the barrier makes the owners restore those first.
  bool has_requested_holder(const PlacementGroup& group) const {
    for (const auto& [slot, node] : group.retained_holders) {
      if (is_requested(node) &&
          (group.slots[slot].previous_holder != kNoNode || map_.get_node(node).is_up)) {
        return true;
      }
    }
    return std::ranges::any_of(group.slots, [&](const SlotAssignment& slot) {
      return is_requested(slot.owner) || is_requested(slot.previous_holder);
    });
  }

  // No barrier can fetch their pieces, and they may only be stalled.
  void record_down_retained_holders(const PlacementGroup& group) {
    for (const auto& [slot, id] : group.retained_holders) {
      const NodeInfo& node = map_.get_node(id);
      if (is_requested(id) && is_retained_for_lost_objects(group, id) && !node.is_up &&
          !node.is_declared_lost) {
        ++decision_.group_count_by_needed_holder[id];
        decision_.outcome = AdmissionOutcome::kUnsafe;
      }
    }
  }

  void evaluate_group(GroupId group) {
    SlotSet available = get_available_slots(map_, group);
    SlotSet switching;
    SlotSet unreported;
    const SlotSet expected = get_expected_slots(map_, group);
    int required_count = kWriteQuorum;
    for (int index = 0; index < kSlotCount; ++index) {
      const SlotAssignment& slot = map_.get_group(group).slots[index];
      const NodeInfo& owner = map_.get_node(slot.owner);
      const bool is_switching = is_switch_running(slot, owner);
      decision_.has_running_switch |= is_switching;
      // The lease of an unreachable node may be for its repair, like that of a node that is down.
      if (is_requested(slot.owner) && expected.contains(index) &&
          !reachability_.is_unreachable(slot.owner)) {
        required_count = min_piece_count_;
      }
      if (is_requested(slot.owner) || !is_usable(owner)) {
        available.erase(index);
      } else if (!owner.has_reported) {
        unreported.insert(index);
      } else if (is_switching) {
        switching.insert(index);
      }
    }
    const auto select_reachable = [&](SlotSet slots) {
      return reachability_.select_reachable_slots(map_.get_group(group), slots);
    };
    const SlotSet reachable = select_reachable(available);
    ++decision_.affected_group_count;
    decision_.min_available_count = std::min(decision_.min_available_count, reachable.size());
    decision_.slots_by_group[to_integer(group)] = reachable;
    const SlotSet full = get_full_slots(map_, group);
    const auto is_sufficient = [&](SlotSet slots) {
      return select_reachable(slots - full).size() >= required_count;
    };
    if (is_sufficient(available)) return;

    AdmissionOutcome outcome = AdmissionOutcome::kUnsafe;
    if (is_sufficient(available | switching)) {
      outcome = AdmissionOutcome::kAwaitsSwitches;
    } else if (is_sufficient(available | switching | unreported)) {
      outcome = AdmissionOutcome::kAwaitsReports;
    }
    decision_.outcome = std::max(decision_.outcome, outcome);
    decision_.required_count = std::max(decision_.required_count, required_count);
    decision_.full_group_count += reachable.size() >= required_count;
    record_unsafe_group(group, available - full, select_reachable(available - full));
  }

  void record_unsafe_group(GroupId group, SlotSet available, SlotSet reachable) {
    decision_.unsafe_groups.push_back(group);
    for (int index = 0; index < kSlotCount; ++index) {
      const SlotAssignment& slot = map_.get_group(group).slots[index];
      if (is_requested(slot.owner) || reachable.contains(index)) continue;
      ++decision_.group_count_by_blocking_node[slot.owner];
      if (available.contains(index)) decision_.unreachable_nodes.insert(slot.owner);
    }
  }

  const ClusterMap& map_;
  const Reachability& reachability_;
  const int min_piece_count_;
  std::vector<bool> is_requested_;
  MaintenanceDecision decision_;
};

// Returns the slots that `request` would leave in `group` once all leases have ended and their
// nodes have caught up, or nothing if the group is not affected.
std::optional<SlotSet> find_slots_after_leases(const ClusterMap& map, GroupId group,
                                               const QueuedRequest& request) {
  SlotSet slots;
  bool is_affected = false;
  for (int index = 0; index < kSlotCount; ++index) {
    const NodeId owner = map.get_group(group).slots[index].owner;
    if (request.nodes.contains(owner)) {
      is_affected = true;
    } else if (serves_after_lease(map.get_node(owner)) &&
               (map.get_node(owner).lease || !request.unreachable_nodes.contains(owner))) {
      slots.insert(index);
    }
  }
  return is_affected ? std::optional(slots - get_full_slots(map, group)) : std::nullopt;
}

}  // namespace

std::vector<std::string> get_node_names(const ClusterMap& map, const NodeSet& nodes) {
  std::vector<std::string> names;
  for (const NodeId id : nodes) names.push_back(map.get_node(id).name);
  std::ranges::sort(names);
  return names;
}

Status validate_lease_duration(const ClusterMap& map, Duration duration) {
  const Duration max_duration = parse_settings(map.header).max_lease_duration;
  if (duration >= 1s && duration <= max_duration) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "duration={} must be in [1s, max_lease_duration={}]", format_duration(duration),
                    format_duration(max_duration));
}

Status check_granted_lease(const NodeInfo& node) {
  if (node.lease && node.lease->state == LeaseState::kGranted) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "node={} has no granted lease; use: dodeca maintenance request", node.name);
}

MaintenanceDecision evaluate_maintenance(const ClusterMap& map, const NodeSet& requested_nodes,
                                         int min_piece_count, const Reachability& reachability) {
  return MaintenanceEvaluator(map, requested_nodes, min_piece_count, reachability)
      .evaluate_groups();
}

SlotSet get_full_slots(const ClusterMap& map, GroupId group) {
  SlotSet full;
  SlotSet serving;
  for (int index = 0; index < kSlotCount; ++index) {
    const NodeInfo& owner = map.get_node(map.get_group(group).slots[index].owner);
    if (owner.is_disk_full) full.insert(index);
    if (serves_after_lease(owner)) serving.insert(index);
  }
  return (serving - full).size() >= kWriteQuorum ? full : SlotSet{};
}

SlotSet get_expected_slots(const ClusterMap& map, GroupId group) {
  SlotSet slots = get_available_slots(map, group);
  for (int index = 0; index < kSlotCount; ++index) {
    const SlotAssignment& slot = map.get_group(group).slots[index];
    const NodeInfo& owner = map.get_node(slot.owner);
    if (is_switch_running(slot, owner) && !owner.lease && owner.has_reported) slots.insert(index);
  }
  return slots;
}

bool is_safe_after_leases(const ClusterMap& map, const QueuedRequest& request) {
  return std::ranges::all_of(get_group_ids(map), [&](GroupId group) {
    const std::optional<SlotSet> slots = find_slots_after_leases(map, group, request);
    return !slots || slots->size() >= request.min_piece_count;
  });
}

bool would_delay_request(const ClusterMap& map, const NodeSet& nodes,
                         const QueuedRequest& request) {
  return std::ranges::any_of(get_group_ids(map), [&](GroupId group) {
    const SlotSet slots = find_slots_after_leases(map, group, request).value_or(SlotSet{});
    int remaining_count = 0;
    bool is_reduced = false;
    for (int index = 0; index < kSlotCount; ++index) {
      if (!slots.contains(index)) continue;
      const NodeId owner = map.get_group(group).slots[index].owner;
      if (nodes.contains(owner)) {
        is_reduced |= get_expected_slots(map, group).contains(index);
      } else if (!map.get_node(owner).lease || request.earlier_leased_nodes.contains(owner)) {
        ++remaining_count;
      }
    }
    return is_reduced && remaining_count < request.min_piece_count;
  });
}

std::set<std::string> get_leased_racks(const ClusterMap& map) {
  std::set<std::string> racks;
  for (const NodeInfo& node : map.nodes) {
    if (node.lease && node.lease->covers_rack) racks.insert(node.rack);
  }
  return racks;
}

bool has_caught_up(const NodeInfo& node) {
  return node.is_up && node.has_reported && node.incomplete_groups.empty();
}

bool is_holder(const PlacementGroup& group, NodeId node) {
  if (std::ranges::count(group.retained_holders, node, &RetainedHolder::node) > 0) return true;
  return std::ranges::any_of(group.slots, [&](const SlotAssignment& slot) {
    return slot.owner == node || slot.previous_holder == node;
  });
}

bool is_retained_for_lost_objects(const PlacementGroup& group, NodeId node) {
  const auto holder = std::ranges::find(group.retained_holders, node, &RetainedHolder::node);
  return holder != group.retained_holders.end() &&
         group.slots[holder->slot].previous_holder == kNoNode;
}

bool has_role(const PlacementGroup& group, NodeId node) {
  return is_holder(group, node) ||
         std::ranges::count(group.slots, node, &SlotAssignment::destination) > 0;
}

bool is_node_refilling(const ClusterMap& map, NodeId node) {
  const auto entry = map.header.archived_records.find(node);
  return entry != map.header.archived_records.end() && entry->second.is_refilling;
}

bool is_move_runnable(const ClusterMap& map, ShardId shard) {
  const SlotAssignment& slot = map.get_slot(shard);
  const NodeInfo& owner = map.get_node(slot.owner);
  if (slot.destination == kNoNode || !is_usable(owner) ||
      !can_receive_slot(map.get_node(slot.destination))) {
    return false;
  }
  // What the source lacks is decoded after the switch, without a budget. The refill of a full disk
  // may need that switch to end.
  return !is_node_refilling(map, slot.owner) || owner.is_disk_full ||
         get_synced_slots(map, shard.group).contains(shard.slot);
}

bool can_switch_to_destination(const ClusterMap& map, ShardId shard) {
  SlotSet slots = get_available_slots(map, shard.group);
  // Only a switch may free the space for a full owner's backlog. Its slot is already unavailable,
  // so the switch does not reduce the available slots.
  const SlotSet full_slots = get_slots_on_full_disks(map, shard.group);
  if ((full_slots - slots).contains(shard.slot)) slots = slots | full_slots;
  return map.header.rebalance_state == RebalanceState::kRunning && is_move_runnable(map, shard) &&
         get_barrier_slots(map, shard.group).empty() &&
         std::ranges::count(map.get_group(shard.group).slots, kNoNode,
                            &SlotAssignment::previous_holder) == kSlotCount &&
         count_other_slots(slots, shard.slot) >= kWriteQuorum;
}

std::optional<NodeId> find_switch_back_holder(const ClusterMap& map, ShardId shard) {
  if (map.get_slot(shard).previous_holder == kNoNode || !can_replace_failed_owner(map, shard)) {
    return std::nullopt;
  }
  for (const NodeId node : list_former_owners(map.get_group(shard.group), shard.slot)) {
    // Another slot may have taken the holder's rack since the switch.
    if (is_usable(map.get_node(node)) && keeps_rack_spread(map, shard, node)) return node;
  }
  return std::nullopt;
}

bool can_switch_back(const ClusterMap& map, ShardId shard) {
  return find_switch_back_holder(map, shard).has_value();
}

bool has_rebuild_sources(const ClusterMap& map, ShardId shard, SlotSet stalled_slots) {
  // Seven owners decode nothing, but they have every record, so the group can reopen.
  const bool is_declared_lost = map.get_node(map.get_slot(shard).owner).is_declared_lost;
  if (is_declared_lost && map.header.reopening_groups.contains(shard.group)) return true;
  const SlotSet slots =
      get_synced_slots(map, shard.group) | (stalled_slots & get_up_slots(map, shard.group));
  return count_other_slots(slots, shard.slot) >= (is_declared_lost ? kReadQuorum - 1 : kReadQuorum);
}

bool can_rebuild_shard(const ClusterMap& map, ShardId shard, SlotSet stalled_slots) {
  if (!can_replace_failed_owner(map, shard, stalled_slots) || can_switch_back(map, shard))
    return false;
  const NodeInfo& owner = map.get_node(map.get_slot(shard).owner);
  return owner.membership == NodeMembership::kOut ||
         (!owner.lease && get_available_slots(map, shard.group).size() < kWriteQuorum);
}

bool can_receive_rebuild(const ClusterMap& map, ShardId shard, NodeId destination) {
  if (!can_receive_slot(map.get_node(destination))) return false;
  const PlacementGroup& group = map.get_group(shard.group);
  return !is_holder(group, destination) || is_former_owner(group, shard.slot, destination);
}

}  // namespace dodeca
