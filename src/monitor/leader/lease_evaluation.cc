#include "monitor/leader/lease_evaluation.h"

#include "map/id_ranges.h"
#include "map/wave_planner.h"
#include "monitor/leader/refusals.h"
#include "monitor/services/node_selector.h"
#include "monitor/state/command_handlers.h"
#include "monitor/status/node_status.h"

namespace dodeca {

Result<LeaseSelection> resolve_lease_selection(const ClusterMap& map, const NodeSelector& selector,
                                               std::uint32_t min_piece_count) {
  if (min_piece_count < kWriteQuorum || min_piece_count >= kSlotCount) {
    return make_error(ErrorCode::kInvalidArgument, "min_piece_count={} must be in [{}, {}]",
                      min_piece_count, kWriteQuorum, kSlotCount - 1);
  }
  Result<NodeSet> nodes = resolve_node_selector(map, selector);
  DODECA_RETURN_IF_ERROR(nodes);
  if (nodes->empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the selector names no node and no rack");
  }
  return LeaseSelection{.nodes = std::move(*nodes),
                        .racks = {selector.racks.begin(), selector.racks.end()},
                        .min_piece_count = static_cast<int>(min_piece_count)};
}

LeaseEvaluation evaluate_leases(const LeaderContext& context, const LeaseSelection& selection) {
  const ClusterMap& map = context.map;
  LeaseEvaluation evaluation{.new_nodes = select_unleased_nodes(map, selection.nodes)};
  evaluation.is_pending = std::ranges::any_of(
      get_pending_nodes(map), [&](NodeId node) { return selection.nodes.contains(node); });
  evaluation.is_granted = evaluation.new_nodes.empty() && !evaluation.is_pending &&
                          std::ranges::includes(get_leased_racks(map), selection.racks);
  if (evaluation.is_granted) return evaluation;
  evaluation.pieces = evaluate_maintenance(map, evaluation.new_nodes, selection.min_piece_count);
  evaluation.monitors =
      evaluate_rack_maintenance(map, context.get_down_monitors(), selection.racks);
  return evaluation;
}

MaintenanceResponse make_lease_response(const LeaderContext& context,
                                        const LeaseSelection& selection) {
  const MaintenanceDecision decision = evaluate_maintenance(context.map, selection.nodes);
  MaintenanceResponse response{
      .epoch = context.map.epoch,
      .nodes = get_node_names(context.map, selection.nodes),
      .affected_group_count = decision.affected_group_count,
      .min_available_pieces = static_cast<std::uint32_t>(decision.min_available_count),
      .leases = make_lease_statuses(context, selection.nodes)};
  int count = 0;
  bool has_full_disk = false;
  for (const GroupId group : get_group_ids(context.map)) {
    const SlotSet slots = decision.slots_by_group[to_integer(group)];
    if (slots.empty()) continue;
    const SlotSet writable_slots = slots - get_full_slots(context.map, group);
    if (writable_slots.size() != kWriteQuorum) continue;
    ++count;
    has_full_disk |= writable_slots != slots;
  }
  if (count > 0) {
    response.warnings.push_back(
        fmt::format("{} placement groups have exactly {} available pieces{} under this lease, so "
                    "writes have no slack: one more stalled or failed node stops them.",
                    count, kWriteQuorum, has_full_disk ? " on disks that are not full" : ""));
  }
  return response;
}

MaintenanceResponse make_lease_refusal(const LeaderContext& context,
                                       const FailureDetector& detector,
                                       const LeaseSelection& selection,
                                       const LeaseEvaluation& evaluation, Refusal default_refusal) {
  Refusal refusal;
  if (evaluation.pieces.outcome != AdmissionOutcome::kSafe) {
    add_piece_refusal(context, detector, evaluation.pieces, refusal);
  }
  if (!evaluation.monitors.is_safe) add_monitor_refusal(context, evaluation.monitors, refusal);
  if (refusal.code.empty()) {
    refusal = std::move(default_refusal);
  } else {
    const NodeSet safe_nodes =
        find_largest_safe_subset(context.map, selection.nodes, selection.min_piece_count);
    NodeSet unsafe_nodes = selection.nodes;
    for (const NodeId node : safe_nodes) unsafe_nodes.erase(node);
    refusal.safe_nodes = get_node_names(context.map, safe_nodes);
    refusal.unsafe_nodes = get_node_names(context.map, unsafe_nodes);
  }
  MaintenanceResponse response = make_lease_response(context, selection);
  response.warnings.clear();
  response.refusal = std::move(refusal);
  return response;
}

}  // namespace dodeca
