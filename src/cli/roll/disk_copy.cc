#include "cli/roll/disk_copy.h"

#include "map/admission.h"
#include "map/id_ranges.h"
#include "map/role_index.h"
#include "protocol/admin_protocol.h"
#include "report/admin_reports.h"

namespace dodeca {
namespace {

// Returns the number of slots that have yet to move, or 0 to end the wait.
using SlotCounter = std::size_t (*)(const ClusterMap& map, NodeId node);

std::size_t count_outgoing_slots(const ClusterMap& map, NodeId node) {
  const NodeInfo& info = map.get_node(node);
  // A reboot does not end the copy. Once the node is out, its slots are rebuilt.
  if (info.membership != NodeMembership::kDraining ||
      map.header.rebalance_state == RebalanceState::kIdle) {
    return 0;
  }
  const NodeRoles roles = build_role_index(map).get_roles(node);
  return roles.slot_count + roles.previous_slot_count;
}

std::size_t count_incoming_slots(const ClusterMap& map, NodeId node) {
  return std::ranges::count_if(build_role_index(map).moving_shards, [&](ShardId shard) {
    const SlotAssignment& slot = map.get_slot(shard);
    return slot.destination == node || (slot.destination == kNoNode && slot.owner == node);
  });
}

Status wait_for_moves(LongOperation& operation, const std::string& name, std::string_view direction,
                      SlotCounter count_slots) {
  operation.begin_wait();
  while (true) {
    const Result<MapPointer> map = operation.fetch_map();
    DODECA_RETURN_IF_ERROR(map);
    const std::optional<NodeId> id = find_node_by_name(**map, name);
    if (!id) return make_error(ErrorCode::kNotFound, "node={} was removed", name);
    const std::size_t count = count_slots(**map, *id);
    if (count == 0) return {};
    const std::string progress =
        fmt::format("{} to copy {} {}", format_count(count, "slot"), direction, name);
    const Status status =
        check_interrupts().and_then([&] { return operation.check_timeout(progress); });
    if (!status) {
      return make_error(status.error().code,
                        "{}\nThe copy goes on. To continue the swap, run the same command again.",
                        status.error().message);
    }
    if (operation.is_progress_due()) {
      const Result<RebalanceStatus> rebalance = operation.call_leader(GetRebalanceStatusRequest{});
      DODECA_RETURN_IF_ERROR(rebalance);
      operation.print_line("{}; rebalance {}", progress, format_rebalance(*rebalance));
    }
    operation.sleep_for(250ms);
  }
}

// Returns what the node has yet to do, or the empty string.
using NodeCondition = std::function<std::string(const NodeProgress&)>;

Result<NodeProgress> wait_for_node(LongOperation& operation, NodeId id,
                                   const NodeCondition& find_missing_step) {
  for (operation.begin_wait();; operation.sleep_for(250ms)) {
    const auto response = operation.call_leader(GetNodeProgressRequest{{id}});
    DODECA_RETURN_IF_ERROR(response);
    const NodeProgress& node = response->progress_by_node.at(id);
    const std::string missing_step = find_missing_step(node);
    if (missing_step.empty()) return node;
    const std::string progress = fmt::format("{} has yet to {}", node.info.name, missing_step);
    DODECA_RETURN_IF_ERROR(check_interrupts());
    DODECA_RETURN_IF_ERROR(operation.check_timeout(progress));
    if (operation.is_progress_due()) operation.print_line("{}", progress);
  }
}

// A node that has been marked up since `previous_map` may have been out meanwhile.
bool may_node_have_gone_out(const ClusterMap& previous_map, const ClusterMap& map) {
  return std::ranges::any_of(get_node_ids(previous_map), [&](NodeId id) {
    return previous_map.get_node(id).membership < NodeMembership::kOut &&
           (map.get_node(id).membership >= NodeMembership::kOut ||
            map.get_node(id).catch_up_epoch > previous_map.epoch);
  });
}

bool has_swap_begun(const NodeProgress& node, const RollState& state) {
  const auto entry = state.nodes.find(node.info.name);
  const bool has_readable_slots = node.info.is_up && node.slot_count > 0 &&
                                  !state.has_phase(node.info.name, NodePhase::kExecuted);
  return (node.is_refilling && !state.replaces_refilling_disk) ||
         (state.owns_lease(node.info) && !has_readable_slots) ||
         (entry != state.nodes.end() && entry->second.disk_id != node.info.disk_id);
}

// Whether `id` holds a shard of a group in which a retained holder may restore lost objects.
bool may_hold_lost_objects(const ClusterMap& map, NodeId id) {
  return std::ranges::any_of(map.groups, [&](const PlacementGroup& group) {
    return is_holder(group, id) &&
           std::ranges::any_of(group.retained_holders, [&](const RetainedHolder& holder) {
             return is_retained_for_lost_objects(group, holder.node);
           });
  });
}

Status make_lost_objects_error(const std::string& name) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "node={} may have pieces of lost objects that cannot be copied; "
                    "delete the objects that dodeca audit names, or pass --no-copy",
                    name);
}

}  // namespace

Status copy_slots_from_node(LongOperation& operation, NodeId id, const RollState& saved_state) {
  // Neither a stop under another lease nor a new leader's lack of heartbeats shows a failed disk.
  const Result<NodeProgress> node = wait_for_node(operation, id, [&](const NodeProgress& progress) {
    if (has_swap_begun(progress, saved_state)) return "";
    if (progress.info.lease && !saved_state.owns_lease(progress.info))
      return "be released from another lease";
    if (progress.info.is_up && progress.is_refilling) return "finish refilling its present disk";
    return progress.info.is_up && !progress.is_serving ? "send a heartbeat or be marked down" : "";
  });
  DODECA_RETURN_IF_ERROR(node);
  // As in wait_for_moves, a reboot does not end a copy that has begun.
  const bool has_failed = !node->info.is_up && node->info.membership != NodeMembership::kDraining;
  if (has_swap_begun(*node, saved_state)) return {};
  const std::string& name = node->info.name;
  const Result<MapPointer> first_map = operation.fetch_map();
  DODECA_RETURN_IF_ERROR(first_map);
  // The disk of a node that is down may be intact.
  if (has_failed)
    return may_hold_lost_objects(**first_map, id) ? make_lost_objects_error(name) : Status();
  if (node->slot_count > 0) {
    const Result<ChangeResponse> drain =
        operation.call_leader(ChangeNodeRequest{NodeAction::kDrain, name});
    if (has_error_code(drain, ErrorCode::kFailedPrecondition)) {
      if (may_hold_lost_objects(**first_map, id)) return make_lost_objects_error(name);
      operation.print_line("The new disk will be refilled by decoding: {}", drain.error().message);
      return {};
    }
    DODECA_RETURN_IF_ERROR(drain);
    operation.print_line("Copying the slots of {} to other nodes; keep it running", name);
    if (saved_state.owns_lease(node->info)) {
      operation.print_line(
          "The copy waits until the lease of the earlier run expires. If nothing that it has begun "
          "can still stop the machine, run: dodeca maintenance release --force --node {}",
          name);
    }
  }
  DODECA_RETURN_IF_ERROR(wait_for_moves(operation, name, "from", count_outgoing_slots));
  const Result<MapPointer> last_map = operation.fetch_map();
  DODECA_RETURN_IF_ERROR(last_map);
  if ((*last_map)->get_node(id).membership == NodeMembership::kOut ||
      !build_role_index(**last_map).get_roles(id).holds_slots()) {
    return {};
  }
  // The monitors drop the moves to a destination that is out.
  if ((*last_map)->get_node(id).membership == NodeMembership::kDraining &&
      may_node_have_gone_out(**first_map, **last_map)) {
    const Result<RebalanceStatus> rebalance = operation.call_leader(GetRebalanceStatusRequest{});
    DODECA_RETURN_IF_ERROR(rebalance);
    if (!rebalance->was_cancelled) return copy_slots_from_node(operation, id, saved_state);
  }
  if (build_role_index(**last_map).get_roles(id).slot_count == 0 &&
      may_hold_lost_objects(**last_map, id)) {
    return make_lost_objects_error(name);
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the drain ended while node={} still holds slots; run the command again, "
                    "or pass --no-copy",
                    name);
}

bool awaits_copy_to_node(const ClusterMap& map, NodeId id) {
  return map.get_node(id).membership == NodeMembership::kDraining ||
         count_incoming_slots(map, id) > 0;
}

Status copy_slots_to_node(LongOperation& operation, NodeId id) {
  const std::string name = operation.get_client().get_connection().get_map()->get_node(id).name;
  DODECA_RETURN_IF_ERROR(operation.call_leader(ChangeNodeRequest{NodeAction::kUndrain, name}));
  DODECA_RETURN_IF_ERROR(operation.call_leader(ControlRebalanceRequest{RebalanceAction::kStart}));
  operation.print_line("Copying slots to the new disk of {}", name);
  DODECA_RETURN_IF_ERROR(wait_for_moves(operation, name, "to", count_incoming_slots));
  const Result<NodeProgress> node = wait_for_node(operation, id, [](const NodeProgress& progress) {
    if (progress.info.membership >= NodeMembership::kOut) return "";
    if (!progress.is_serving) return "come up";
    return has_caught_up(progress.info) ? "" : "catch up";
  });
  DODECA_RETURN_IF_ERROR(node);
  if (node->info.membership < NodeMembership::kOut) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "node={} was marked out while its new disk was filled; to replace that disk "
                    "too, run the command again",
                    name);
}

}  // namespace dodeca
