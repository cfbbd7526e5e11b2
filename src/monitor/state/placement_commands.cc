#include <algorithm>
#include <bit>

#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/map_changes.h"
#include "map/reopening.h"
#include "map/role_index.h"
#include "map/slot_holders.h"
#include "monitor/state/command_handlers.h"

namespace dodeca {
namespace {

Failure make_shard_error(std::string_view action, ShardId shard) {
  return make_error(ErrorCode::kUnsafe, "cannot {} group={} slot={} now", action,
                    to_integer(shard.group), shard.slot);
}

Status validate_owners(const ClusterMap& map, const std::array<NodeId, kSlotCount>& owners) {
  for (const NodeId id : owners) {
    DODECA_RETURN_IF_ERROR(check_node(map, id));
    const NodeInfo& node = map.get_node(id);
    if (node.lease || node.membership != NodeMembership::kIn ||
        std::ranges::count(owners, id) > 1) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "node={} cannot receive a slot: it has a lease, is not in, or is repeated",
                        node.name);
    }
  }
  return {};
}

bool can_become_destination(const ClusterMap& map, GroupId group, NodeId node) {
  return contains_node(map, node) && map.get_node(node).membership == NodeMembership::kIn &&
         !has_role(map.get_group(group), node);
}

void cancel_moves(MonitorState& state) {
  for (const ShardId shard : get_shard_ids(state.map)) {
    state.map.get_slot(shard).destination = kNoNode;
  }
  state.rebalance.interrupted_shards.clear();
}

// Cancels the moves that would bring a further piece into the rack that has just received one.
void cancel_moves_into_rack(ClusterMap& map, GroupId group, const std::string& rack) {
  for (SlotAssignment& slot : map.get_group(group).slots) {
    if (slot.destination != kNoNode && map.get_node(slot.destination).rack == rack &&
        map.get_node(slot.owner).rack != rack) {
      slot.destination = kNoNode;
    }
  }
}

// The previous holder of a slot that was switched back is the destination of its move.
bool can_repeat_move(const ClusterMap& map, ShardId shard, NodeId destination) {
  return map.header.rebalance_state != RebalanceState::kIdle &&
         map.get_node(destination).membership == NodeMembership::kIn &&
         map.get_slot(shard).destination == kNoNode && keeps_rack_spread(map, shard, destination);
}

// An owner that is down is treated as if it had failed after the activation.
bool can_activate_without_down_owners(const ClusterMap& map) {
  return std::ranges::all_of(get_group_ids(map), [&](GroupId group) {
    const SlotSet synced_slots = get_synced_slots(map, group);
    return synced_slots == get_up_slots(map, group) && synced_slots.size() >= kReadQuorum;
  });
}

}  // namespace

bool has_every_owner_reported(const ClusterMap& map) {
  const RoleIndex index = build_role_index(map);
  for (const NodeId id : get_node_ids(map)) {
    const NodeInfo& node = map.get_node(id);
    if (index.get_roles(id).slot_count > 0 &&
        (!node.has_reported || !node.incomplete_groups.empty())) {
      return false;
    }
  }
  return true;
}

void cancel_moves_to_node(ClusterMap& map, NodeId node) {
  for (const ShardId shard : get_shard_ids(map)) {
    if (map.get_slot(shard).destination == node) map.get_slot(shard).destination = kNoNode;
  }
}

void advance_placement(MonitorState& state) {
  MapHeader& header = state.map.header;
  if (header.placement_state == PlacementState::kInitializing &&
      (has_every_owner_reported(state.map) || can_activate_without_down_owners(state.map))) {
    header.placement_state = PlacementState::kActive;
  }
  if (header.rebalance_state != RebalanceState::kIdle &&
      std::ranges::none_of(state.map.groups, [](const PlacementGroup& group) {
        return std::ranges::any_of(group.slots, is_slot_moving);
      })) {
    header.rebalance_state = RebalanceState::kIdle;
  }
  finish_reopening(state.map);
}

bool is_present_ownership(const ClusterMap& map, const ShardOwnership& ownership) {
  return map.contains_shard(ownership.shard) &&
         map.get_slot(ownership.shard).ownership_epoch == ownership.ownership_epoch;
}

bool can_release_slot(const ClusterMap& map, const command::ReleaseSlot& command) {
  if (!check_process(map, command.owner) || !is_present_ownership(map, command.ownership))
    return false;
  const SlotAssignment& slot = map.get_slot(command.ownership.shard);
  const NodeInfo& owner = map.get_node(command.owner.node);
  const ShardId shard = command.ownership.shard;
  const bool has_effect =
      slot.previous_holder != kNoNode ||
      std::ranges::any_of(list_former_owners(map.get_group(shard.group), shard.slot),
                          [&](NodeId node) { return !command.needed_holders.contains(node); });
  return slot.owner == command.owner.node && has_effect && owner.is_up &&
         command.map_epoch >= owner.catch_up_epoch;
}

Status execute_command(CommandContext context, const command::InitializePlacement& command) {
  ClusterMap& map = context.map;
  if (map.header.placement_state != PlacementState::kNone) return {};
  if (!std::has_single_bit(command.owners_by_group.size())) {
    return make_error(ErrorCode::kInvalidArgument, "group_count={} must be a power of two",
                      command.owners_by_group.size());
  }
  for (const auto& owners : command.owners_by_group) {
    DODECA_RETURN_IF_ERROR(validate_owners(map, owners));
  }
  for (const auto& owners : command.owners_by_group) {
    PlacementGroup& group = map.groups.emplace_back();
    group.min_changed_epoch = map.epoch;
    for (int slot = 0; slot < kSlotCount; ++slot) {
      group.slots[slot] = {.owner = owners[slot], .ownership_epoch = map.epoch};
    }
  }
  for (NodeInfo& node : map.nodes) {
    node.catch_up_epoch = map.epoch;
    node.has_reported = false;
  }
  map.header.placement_state = PlacementState::kInitializing;
  map.header.placement_id = command.placement_id;
  return {};
}

Status execute_command(CommandContext context, const command::PlanMoves& command) {
  ClusterMap& map = context.map;
  if (map.header.placement_state != PlacementState::kActive) {
    return make_error(ErrorCode::kFailedPrecondition, "the placement is not active");
  }
  RebalanceProgress& progress = context.state.rebalance;
  if (map.header.rebalance_state == RebalanceState::kIdle) {
    progress = {};
    map.header.rebalance_state = RebalanceState::kRunning;
  } else {
    const auto is_moving = [&](ShardId shard) {
      return map.get_slot(shard).destination != kNoNode;
    };
    progress.total_move_count -= std::min<std::uint32_t>(
        progress.total_move_count,
        std::ranges::count_if(build_role_index(map).moving_shards, is_moving));
  }
  cancel_moves(context.state);
  for (const auto& [shard, source, destination] : command.moves) {
    if (map.contains_shard(shard) && map.get_slot(shard).owner == source &&
        map.get_slot(shard).destination == kNoNode &&
        can_become_destination(map, shard.group, destination)) {
      map.get_slot(shard).destination = destination;
      ++progress.total_move_count;
    }
  }
  progress.start_epoch = map.epoch;
  progress.total_bytes = progress.moved_bytes + command.total_bytes;
  progress.planned_capacities = get_placement_capacities(map);
  return {};
}

Status execute_command(CommandContext context, const command::SetRebalanceState& command) {
  const RebalanceState state = context.map.header.rebalance_state;
  if (state == RebalanceState::kIdle || state == command.state) return {};
  context.state.rebalance.start_epoch = context.map.epoch;
  if (command.state == RebalanceState::kIdle) cancel_moves(context.state);
  context.map.header.rebalance_state = command.state;
  return {};
}

Status execute_command(CommandContext context, const command::SetThrottle& command) {
  context.state.throttle_bytes_per_second = command.bytes_per_second;
  return {};
}

Status execute_command(CommandContext context, const command::SwitchSlot& command) {
  ClusterMap& map = context.map;
  const ShardId shard = command.ownership.shard;
  DODECA_RETURN_IF_ERROR(check_process(map, command.destination));
  if (!is_present_ownership(map, command.ownership) ||
      map.get_slot(shard).destination != command.destination.node ||
      !can_switch_to_destination(map, shard)) {
    return make_shard_error("switch", shard);
  }
  switch_slot(map, shard, command.destination.node, map.get_slot(shard).owner, false);
  return {};
}

Status execute_command(CommandContext context, const command::RedirectMove& command) {
  ClusterMap& map = context.map;
  const ShardId shard = command.shard;
  DODECA_RETURN_IF_ERROR(check_node(map, command.previous_destination));
  if (!map.contains_shard(shard) ||
      map.get_slot(shard).destination != command.previous_destination ||
      !can_become_destination(map, shard.group, command.destination) ||
      map.get_node(command.destination).rack != map.get_node(command.previous_destination).rack) {
    return make_shard_error("redirect", shard);
  }
  map.get_slot(shard).destination = command.destination;
  return {};
}

// The failed owner becomes the previous holder: it may have acknowledged writes, so its pieces must
// stay until the returning owner has verified its own.
Status execute_command(CommandContext context, const command::SwitchBack& command) {
  ClusterMap& map = context.map;
  const ShardId shard = command.ownership.shard;
  const std::optional<NodeId> holder = is_present_ownership(map, command.ownership)
                                           ? find_switch_back_holder(map, shard)
                                           : std::nullopt;
  if (!holder) return make_shard_error("switch back", shard);
  const SlotAssignment slot = map.get_slot(shard);
  std::set<ShardId>& interrupted_shards = context.state.rebalance.interrupted_shards;
  // A second switch back returns the slot to the destination of the move.
  if (interrupted_shards.erase(shard) == 0 && !slot.is_rebuild &&
      map.header.rebalance_state != RebalanceState::kIdle) {
    interrupted_shards.insert(shard);
  }
  switch_slot(map, shard, *holder, slot.owner, slot.is_rebuild);
  const std::string& rack = map.get_node(*holder).rack;
  if (rack != map.get_node(slot.owner).rack) {
    cancel_moves_into_rack(map, shard.group, rack);
  }
  return {};
}

Status execute_command(CommandContext context, const command::RebuildSlot& command) {
  ClusterMap& map = context.map;
  const ShardId shard = command.ownership.shard;
  DODECA_RETURN_IF_ERROR(check_version(map, command.owner));
  DODECA_RETURN_IF_ERROR(check_node(map, command.destination));
  if (!is_present_ownership(map, command.ownership) ||
      !can_rebuild_shard(map, shard, command.stalled_slots) ||
      !can_receive_rebuild(map, shard, command.destination)) {
    return make_shard_error("rebuild", shard);
  }
  SlotAssignment& slot = map.get_slot(shard);
  // An owner that failed before its verification holds fewer pieces than its previous holder.
  const bool was_switched_back = context.state.rebalance.interrupted_shards.erase(shard) > 0;
  const bool keeps_previous_holder = slot.previous_holder != kNoNode && !was_switched_back &&
                                     slot.previous_holder != command.destination;
  const NodeId previous_holder = keeps_previous_holder ? slot.previous_holder : slot.owner;
  slot.destination = kNoNode;
  for (SlotAssignment& other : map.get_group(shard.group).slots) {
    if (other.destination == command.destination) other.destination = kNoNode;
  }
  switch_slot(map, shard, command.destination, previous_holder, true);
  cancel_moves_into_rack(map, shard.group, map.get_node(command.destination).rack);
  return {};
}

Status execute_command(CommandContext context, const command::ReleaseSlot& command) {
  ClusterMap& map = context.map;
  const ShardId shard = command.ownership.shard;
  if (!can_release_slot(map, command)) return make_shard_error("release", shard);
  const NodeId previous_holder = map.get_slot(shard).previous_holder;
  drop_previous_holder(map, shard, command.needed_holders);
  if (context.state.rebalance.interrupted_shards.erase(shard) > 0 && previous_holder != kNoNode &&
      can_repeat_move(map, shard, previous_holder)) {
    map.get_slot(shard).destination = previous_holder;
  }
  return {};
}

Status execute_command(CommandContext context, const command::AcceptLoss& command) {
  for (const GroupId group : command.groups) {
    if (context.map.contains_shard({group})) context.map.header.reopening_groups.insert(group);
  }
  // No write announces the disappearance of a version that a gateway has cached.
  advance_witness_epoch(context.map);
  return {};
}

}  // namespace dodeca
