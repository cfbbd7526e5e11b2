#include "cli/roll/disk_copy.h"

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

}  // namespace

Status copy_slots_from_node(LongOperation& operation, const std::string& name) {
  const Result<MapPointer> map = operation.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const std::optional<NodeId> id = find_node_by_name(**map, name);
  if (!id) return {};  // The swap reports it.
  const auto progress = operation.call_leader(GetNodeProgressRequest{{*id}});
  DODECA_RETURN_IF_ERROR(progress);
  const NodeProgress& node = progress->progress_by_node.at(*id);
  // A lease or a refill belongs to a swap that has begun.
  if (!node.is_serving || node.info.lease || node.is_refilling) return {};
  if (node.slot_count > 0) {
    const Result<ChangeResponse> drain =
        operation.call_leader(ChangeNodeRequest{NodeAction::kDrain, name});
    if (has_error_code(drain, ErrorCode::kFailedPrecondition)) {
      operation.print_line("The new disk will be refilled by decoding: {}", drain.error().message);
      return {};
    }
    DODECA_RETURN_IF_ERROR(drain);
    operation.print_line("Copying the slots of {} to other nodes; keep it running", name);
  }
  DODECA_RETURN_IF_ERROR(wait_for_moves(operation, name, "from", count_outgoing_slots));
  const Result<MapPointer> last_map = operation.fetch_map();
  DODECA_RETURN_IF_ERROR(last_map);
  if ((*last_map)->get_node(*id).membership != NodeMembership::kDraining ||
      !build_role_index(**last_map).get_roles(*id).holds_slots()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the rebalance ended while node={} still holds slots; run the command again, "
                    "or pass --no-copy",
                    name);
}

Status copy_slots_to_node(LongOperation& operation, const std::string& name) {
  DODECA_RETURN_IF_ERROR(operation.call_leader(ChangeNodeRequest{NodeAction::kUndrain, name}));
  DODECA_RETURN_IF_ERROR(operation.call_leader(ControlRebalanceRequest{RebalanceAction::kStart}));
  operation.print_line("Copying slots to the new disk of {}", name);
  return wait_for_moves(operation, name, "to", count_incoming_slots);
}

}  // namespace dodeca
