// Each function calls the present handler, and adds the stricter checks of the retired versions or
// undoes the effects that they lacked.

#include "monitor/state/replay/retired_versions.h"

#include "map/availability.h"
#include "map/map_changes.h"
#include "map/role_index.h"

namespace dodeca {
namespace {

bool is_version_1(const ClusterMap& map) { return map.header.feature_version < kFeatureVersion2; }

Failure make_rejection() {
  return make_error(ErrorCode::kUnsafe, "a retired feature version rejects the command");
}

// While it exists, all nodes are in one rack, which disables the rules for the rack spread.
class RackEraser {
 public:
  explicit RackEraser(ClusterMap& map) : map_(map) {
    for (NodeInfo& node : map.nodes) racks_.push_back(std::exchange(node.rack, ""));
  }
  RackEraser(const RackEraser&) = delete;
  ~RackEraser() {
    for (std::size_t index = 0; index < racks_.size(); ++index)
      map_.nodes[index].rack = std::move(racks_[index]);
  }

 private:
  ClusterMap& map_;
  std::vector<std::string> racks_;
};

bool can_switch_back_to_any_rack(ClusterMap& map, ShardId shard) {
  const RackEraser eraser(map);
  return can_switch_back(map, shard);
}

// A slot had no holder besides its owner and its previous holder.
Status execute_switch(CommandContext context, const auto& command) {
  DODECA_RETURN_IF_ERROR(execute_command(context, command));
  context.map.get_group(command.ownership.shard.group).retained_holders.clear();
  return {};
}

Status replay_alternative(CommandContext context, const auto& command) {
  return execute_command(context, command);
}

// A new disk turned no switch into a rebuild. At version 1, no node took the address of another.
Status replay_alternative(CommandContext context, const command::RegisterNode& command) {
  ClusterMap& map = context.map;
  if (is_version_1(map)) {
    DODECA_RETURN_IF_ERROR(validate_address(map, command.request.address,
                                            find_node_by_name(map, command.request.name)));
  }
  std::vector<ShardId> moving_shards = build_role_index(map).switching_shards;
  std::erase_if(moving_shards, [&](ShardId shard) { return map.get_slot(shard).is_rebuild; });
  const Status status = execute_command(context, command);
  for (const ShardId shard : moving_shards) map.get_slot(shard).is_rebuild = false;
  return status;
}

// At version 1, no lease counted against the monitors of its machine.
Status replay_alternative(CommandContext context, command::BeginLease command) {
  if (is_version_1(context.map)) {
    command.is_process_only = true;
    for (NodeInfo& node : context.map.nodes) {
      if (node.lease) node.lease->is_process_only = true;
    }
  }
  return execute_command(context, command);
}

// A repeated barrier fenced all of its groups again.
Status replay_alternative(CommandContext context, const command::FinishBarrier& command) {
  ClusterMap& map = context.map;
  ClusterMap previous_map = map;
  DODECA_RETURN_IF_ERROR(execute_command(context, command));
  if (!map.barrier) return {};
  std::optional<Barrier> barrier = std::exchange(map, std::move(previous_map)).barrier;
  for (const NodeId node : get_pending_nodes(map)) map.get_node(node).fence_epoch = map.epoch;
  set_barrier(map, std::move(barrier));
  return {};
}

// Full owners with a backlog never counted toward the quorum of a switch.
Status replay_alternative(CommandContext context, const command::SwitchSlot& command) {
  const ShardId shard = command.ownership.shard;
  if (!context.map.contains_shard(shard)) return make_rejection();
  SlotSet other_slots = get_available_slots(context.map, shard.group);
  other_slots.erase(shard.slot);
  if (other_slots.size() < kWriteQuorum) return make_rejection();
  return execute_switch(context, command);
}

// It ignored the racks, and was never a rebuild.
Status replay_alternative(CommandContext context, const command::SwitchBack& command) {
  const RackEraser eraser(context.map);
  DODECA_RETURN_IF_ERROR(execute_switch(context, command));
  context.map.get_slot(command.ownership.shard).is_rebuild = false;
  return {};
}

// The destination had no other role in the group. At version 1, stalled owners were no sources.
Status replay_alternative(CommandContext context, command::RebuildSlot command) {
  ClusterMap& map = context.map;
  const ShardId shard = command.ownership.shard;
  if (!map.contains_shard(shard) || can_switch_back_to_any_rack(map, shard) ||
      (map.get_slot(shard).destination != command.destination &&
       has_role(map.get_group(shard.group), command.destination))) {
    return make_rejection();
  }
  if (is_version_1(map)) command.stalled_slots = {};
  return execute_switch(context, command);
}

// An interrupted move was repeated regardless of the racks and of the rebalance state.
Status replay_alternative(CommandContext context, const command::ReleaseSlot& command) {
  ClusterMap& map = context.map;
  if (!can_release_slot(map, command)) return make_rejection();
  const ShardId shard = command.ownership.shard;
  SlotAssignment& slot = map.get_slot(shard);
  const NodeId previous_holder = slot.previous_holder;
  drop_previous_holder(map, shard);
  if (context.state.rebalance.interrupted_shards.erase(shard) > 0 && slot.destination == kNoNode &&
      map.get_node(previous_holder).membership == NodeMembership::kIn) {
    slot.destination = previous_holder;
  }
  return {};
}

void reset_later_fields(MonitorState& state, bool has_version_1) {
  for (NodeRecord& record : state.node_records) record.has_returned_under_lease = false;
  if (!has_version_1) return;
  for (NodeInfo& node : state.map.nodes) {
    node.is_declared_lost = false;
    if (!node.lease) continue;
    node.lease->is_process_only = false;
    node.lease->holder.clear();
  }
}

}  // namespace

Status replay_command(CommandContext context, const Command& command) {
  const bool has_version_1 = is_version_1(context.map);
  const Status status =
      std::visit([&](const auto& value) { return replay_alternative(context, value); }, command);
  reset_later_fields(context.state, has_version_1);
  return status;
}

// The activation waited for the owners that were down, too.
void replay_placement_advance(MonitorState& state) {
  PlacementState& placement_state = state.map.header.placement_state;
  const bool keeps_initializing =
      placement_state == PlacementState::kInitializing && !has_every_owner_reported(state.map);
  advance_placement(state);
  if (keeps_initializing) placement_state = PlacementState::kInitializing;
}

}  // namespace dodeca
