#include "monitor/leader/lease_evaluation.h"

#include "common/name_list.h"
#include "map/id_ranges.h"
#include "map/lease_owner.h"
#include "map/wave_planner.h"
#include "monitor/leader/monitor_reservation.h"
#include "monitor/leader/refusals.h"
#include "monitor/leader/restoration_sources.h"
#include "monitor/leader/slow_members.h"
#include "monitor/services/node_selector.h"
#include "monitor/state/command_handlers.h"
#include "monitor/status/node_status.h"

namespace dodeca {
namespace {

// A request can wait long for its turn, so a heartbeat after its arrival is not evidence enough.
constexpr Duration kMaxHeartbeatAge = kHeartbeatInterval + 250ms;

// Returns selected nodes that could get a lease by name now, whole machines unless process-only.
NodeSet find_safe_nodes(const ClusterMap& map, const LeaseSelection& selection,
                        const LeaseEvaluation& evaluation) {
  const auto is_refused = [&](NodeId id) {
    return evaluation.foreign_nodes.contains(id) ||
           evaluation.lost_objects.requested_nodes.contains(id) ||
           evaluation.pieces.group_count_by_needed_holder.contains(id);
  };
  NodeSet candidates = selection.nodes;
  std::erase_if(candidates, is_refused);
  ClusterMap assumed_map = assume_machine_leases(map, candidates, selection.reserved_hosts);
  for (const NodeId id : evaluation.reachability.list_unreachable_nodes()) {
    assumed_map.get_node(id).has_reported = false;  // Its slots are then unavailable.
  }
  NodeSet nodes = find_largest_safe_subset(assumed_map, candidates, selection.min_piece_count);
  if (selection.is_process_only) return nodes;
  HostSet unsafe_hosts;
  for (const NodeId id : add_colocated_nodes(map, nodes)) {
    const NodeInfo& node = map.get_node(id);
    if (!nodes.contains(id) && (!node.lease || is_refused(id))) {
      unsafe_hosts.insert(node.address.host);
    }
  }
  for (const MonitorInfo& monitor : map.header.monitors) {
    if (!evaluation.monitors.is_safe) unsafe_hosts.insert(monitor.address.host);
  }
  std::erase_if(nodes,
                [&](NodeId id) { return unsafe_hosts.contains(map.get_node(id).address.host); });
  return nodes;
}

void warn_about_slow_owners(const LeaderContext& context, const MaintenanceDecision& decision,
                            MaintenanceResponse& response) {
  const SymptomMap symptoms = find_slow_nodes(context);
  if (symptoms.empty()) return;
  int group_count = 0;
  SymptomMap needed_owners;
  for (const GroupId group : get_group_ids(context.map)) {
    const SlotSet slots = decision.slots_by_group[to_integer(group)];
    SymptomMap slow_owners;
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      const auto entry =
          symptoms.find(context.map.get_node(context.map.get_slot({group, slot}).owner).name);
      if (slots.contains(slot) && entry != symptoms.end()) slow_owners.insert(*entry);
    }
    if (slow_owners.empty() || slots.size() - std::ssize(slow_owners) >= kWriteQuorum) continue;
    ++group_count;
    needed_owners.merge(slow_owners);
  }
  if (group_count == 0) return;
  response.warnings.push_back(
      fmt::format("Under this lease, the writes of {} placement groups wait for a slow node: {}.",
                  group_count, format_names(format_symptoms(needed_owners))));
}

}  // namespace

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
  MaintenanceScope scope{{selector.racks.begin(), selector.racks.end()},
                         selector.is_process_only ? HostSet() : get_hosts(map, *nodes)};
  return LeaseSelection{.nodes = std::move(*nodes),
                        .scope = std::move(scope),
                        .is_process_only = selector.is_process_only,
                        .min_piece_count = static_cast<int>(min_piece_count)};
}

NodeSet select_nodes_to_admit(const ClusterMap& map, NodeSet nodes) {
  std::erase_if(nodes, [&](NodeId id) {
    const NodeInfo& node = map.get_node(id);
    return !node.is_up && node.lease && node.lease->state == LeaseState::kGranted;
  });
  return nodes;
}

LeaseEvaluation evaluate_leases(const LeaderContext& context, const FailureDetector& detector,
                                const LeaseSelection& selection) {
  const ClusterMap& map = context.map;
  LeaseEvaluation evaluation{.new_nodes = select_unleased_nodes(map, selection.nodes)};
  for (const NodeId id : selection.nodes) {
    if (selection.lease_owner && has_foreign_lease(map.get_node(id), *selection.lease_owner)) {
      evaluation.foreign_nodes.insert(id);
    }
  }
  evaluation.is_pending = std::ranges::any_of(
      get_pending_nodes(map), [&](NodeId node) { return selection.nodes.contains(node); });
  const MaintenanceScope leased_scope = get_leased_scope(map, selection.nodes);
  evaluation.is_granted = evaluation.new_nodes.empty() && !evaluation.is_pending &&
                          std::ranges::includes(leased_scope.racks, selection.scope.racks) &&
                          std::ranges::includes(leased_scope.hosts, selection.scope.hosts);
  evaluation.evaluated_nodes = selection.has_admitted_leases
                                   ? evaluation.new_nodes
                                   : select_nodes_to_admit(map, selection.nodes);
  evaluation.reachability = detector.get_reachability();
  evaluation.pieces =
      evaluate_as_new_request(map, evaluation.evaluated_nodes, selection.min_piece_count,
                              selection.reserved_hosts, evaluation.reachability);
  for (const auto& source : find_restoration_sources(context, detector, selection.nodes)) {
    evaluation.pieces.group_count_by_needed_holder.insert(source);
    evaluation.pieces.outcome = AdmissionOutcome::kUnsafe;
  }
  if (!selection.ignores_lost_objects)
    evaluation.lost_objects = find_lost_object_holders(map, detector, evaluation.evaluated_nodes);
  if (!evaluation.lost_objects.requested_nodes.empty())
    evaluation.pieces.outcome = AdmissionOutcome::kUnsafe;
  evaluation.monitors = evaluate_monitor_maintenance(
      map, add_reserved_monitor(context.get_down_monitors(), selection.reserved_monitor),
      selection.scope);
  return evaluation;
}

bool awaits_gateways(const LeaderContext& context, const FailureDetector& detector,
                     const LeaseEvaluation& evaluation, TimePoint min_time) {
  const bool depends_on_gateways = evaluation.pieces.outcome == AdmissionOutcome::kUnsafe
                                       ? !evaluation.pieces.unreachable_nodes.empty()
                                       : evaluation.pieces.affected_group_count > 0 &&
                                             evaluation.monitors.is_safe &&
                                             evaluation.foreign_nodes.empty();
  return depends_on_gateways && detector.get_gateways().awaits_probe(min_time, context.get_time());
}

// A pending lease already stops its nodes from counting toward writes. Beside a failure that is not
// yet detected, it would make writes fail until it is withdrawn.
NodeSet find_unconfirmed_nodes(const LeaderContext& context, const FailureDetector& detector,
                               const LeaseSelection& selection, const LeaseEvaluation& evaluation,
                               std::optional<TimePoint> min_probe_time) {
  if (evaluation.pieces.outcome != AdmissionOutcome::kSafe || evaluation.evaluated_nodes.empty()) {
    return {};
  }
  const TimePoint now = context.get_time();
  NodeSet nodes;
  if (min_probe_time) {
    nodes = select_unleased_nodes(
        context.map, detector.find_unconfirmed_nodes(*min_probe_time, now - kMaxHeartbeatAge));
    std::erase_if(nodes, [&](NodeId id) { return evaluation.new_nodes.contains(id); });
  }
  const Reachability reachability = detector.get_gateways().get_pessimistic_reachability(now);
  if (nodes.empty() && !reachability.has_unreachable_nodes()) return {};
  NodeSet absent_nodes = evaluation.evaluated_nodes;
  absent_nodes.insert(nodes.begin(), nodes.end());
  MaintenanceDecision decision = evaluate_as_new_request(
      context.map, absent_nodes, selection.min_piece_count, selection.reserved_hosts, reachability);
  if (decision.outcome == AdmissionOutcome::kSafe) return {};
  nodes.merge(decision.unreachable_nodes);
  return nodes;
}

MaintenanceResponse check_leases(const LeaderContext& context, const FailureDetector& detector,
                                 const LeaseSelection& selection) {
  const LeaseEvaluation evaluation = evaluate_leases(context, detector, selection);
  if (evaluation.pieces.outcome > AdmissionOutcome::kAwaitsSwitches ||
      !evaluation.monitors.is_safe || !evaluation.foreign_nodes.empty()) {
    return make_lease_refusal(context, detector, selection, evaluation, {});
  }
  MaintenanceResponse response = make_lease_response(context, detector, selection);
  response.was_already_granted = evaluation.is_granted;
  if (evaluation.pieces.outcome == AdmissionOutcome::kAwaitsSwitches) {
    response.min_available_pieces = evaluation.pieces.required_count;
    response.warnings.emplace_back("A request would wait for running switches of the rebalance.");
  }
  return response;
}

MaintenanceResponse make_lease_response(const LeaderContext& context,
                                        const FailureDetector& detector,
                                        const LeaseSelection& selection) {
  const MaintenanceDecision decision =
      evaluate_maintenance(context.map, selection.nodes, kWriteQuorum, detector.get_reachability());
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
  warn_about_slow_owners(context, decision, response);
  return response;
}

MaintenanceResponse make_lease_refusal(const LeaderContext& context,
                                       const FailureDetector& detector,
                                       const LeaseSelection& selection,
                                       const LeaseEvaluation& evaluation, Refusal default_refusal) {
  Refusal refusal;
  if (evaluation.pieces.outcome != AdmissionOutcome::kSafe) {
    add_piece_refusal(context, detector, evaluation.pieces, selection.reserved_hosts, refusal);
  }
  if (!evaluation.monitors.is_safe)
    add_monitor_refusal(context, evaluation.monitors, refusal, selection.reserved_monitor);
  if (!evaluation.foreign_nodes.empty()) {
    add_foreign_lease_refusal(context, detector, evaluation.foreign_nodes, refusal);
  }
  if (!evaluation.lost_objects.requested_nodes.empty())
    add_lost_object_refusal(context.map, evaluation.lost_objects, refusal);
  if (refusal.code.empty()) {
    refusal = std::move(default_refusal);
  } else {
    const NodeSet safe_nodes = find_safe_nodes(context.map, selection, evaluation);
    NodeSet unsafe_nodes = selection.nodes;
    for (const NodeId node : safe_nodes) unsafe_nodes.erase(node);
    refusal.safe_nodes = get_node_names(context.map, safe_nodes);
    refusal.unsafe_nodes = get_node_names(context.map, unsafe_nodes);
  }
  MaintenanceResponse response = make_lease_response(context, detector, selection);
  response.warnings.clear();
  response.refusal = std::move(refusal);
  return response;
}

}  // namespace dodeca
