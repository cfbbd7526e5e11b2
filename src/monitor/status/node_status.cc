#include "monitor/status/node_status.h"

#include <fmt/format.h>

#include <algorithm>

namespace dodeca {
namespace {

NodeState get_node_state(const NodeInfo& node, bool is_catching_up) {
  if (node.lease) return NodeState::kMaintenance;
  if (node.membership == NodeMembership::kOut) return NodeState::kOut;
  if (!node.is_up) return NodeState::kDown;
  if (is_catching_up) return NodeState::kCatchingUp;
  return node.membership == NodeMembership::kDraining ? NodeState::kDraining : NodeState::kUp;
}

std::vector<Transition> make_transitions(const LeaderContext& context, NodeId node) {
  const NodeDeadlines deadlines = context.timers.get_deadlines(context.state, node);
  std::vector<Transition> transitions;
  if (deadlines.lease_expiry && *deadlines.lease_expiry > context.get_time()) {
    transitions.push_back({"lease expires", context.get_wall_time(*deadlines.lease_expiry)});
  }
  if (context.awaits_acceptance()) return transitions;
  if (deadlines.urgent_rebuild > context.get_time() &&
      deadlines.urgent_rebuild < deadlines.mark_out && context.needs_urgent_rebuild(node)) {
    transitions.push_back({"rebuilt in its groups below 10 pieces",
                           context.get_wall_time(*deadlines.urgent_rebuild)});
  }
  if (deadlines.mark_out) {
    transitions.push_back({"marked out and rebuilt", context.get_wall_time(*deadlines.mark_out)});
  }
  return transitions;
}

}  // namespace

NodeStatus make_node_status(const LeaderContext& context, const FailureDetector& detector,
                            NodeId id) {
  NodeInfo node = context.map.get_node(id);
  const bool is_marked_down = !std::exchange(node.is_up, detector.is_node_up(id));
  const NodeRoles& roles = context.role_index.get_roles(id);
  const HeartbeatRequest* heartbeat = detector.find_heartbeat(id);
  NodeStatus status{
      .name = node.name,
      .rack = node.rack,
      .address = node.address,
      .is_up = node.is_up,
      .is_in = node.membership != NodeMembership::kOut,
      .is_leased = node.lease.has_value(),
      .is_catching_up = node.is_up && roles.slot_count > 0 &&
                        (!has_caught_up(node) || roles.rebuilding_slot_count > 0),
      .used_bytes = detector.get_usage(id).used_bytes,
      .capacity_bytes = detector.get_space(id).capacity_bytes,
      .slot_count = roles.slot_count,
      .backlog_pieces = heartbeat != nullptr && node.is_up ? heartbeat->backlog_pieces : 0,
      .transitions = make_transitions(context, id),
      .garbage_items = heartbeat != nullptr ? heartbeat->garbage.item_count : 0,
      .version = heartbeat != nullptr ? heartbeat->version : "",
      .awaits_admission = !node.is_up && context.awaits_admission(id)};
  status.reclaimable_bytes = status.used_bytes - detector.get_live_bytes(id);
  status.state = get_node_state(node, status.is_catching_up);
  if (node.lease) {
    status.state_time = context.state.get_record(id).lease_time;
  } else if (is_marked_down) {
    status.state_time = context.state.get_record(id).down_time;
  }
  // A recovery has lost the time.
  if (status.state_time == WallTime()) status.state_time.reset();
  return status;
}

std::optional<Transition> find_next_transition(const LeaderContext& context, const NodeSet& nodes) {
  std::optional<Transition> next;
  for (const NodeId id : nodes) {
    const std::vector<Transition> transitions = make_transitions(context, id);
    if (transitions.empty() || (next && next->time <= transitions.front().time)) continue;
    next = transitions.front();
    next->description = fmt::format("{}: {}", context.map.get_node(id).name, next->description);
  }
  return next;
}

void add_node_check(const LeaderContext& context, HealthCode code, const NodeSet& nodes,
                    HealthChecks& checks) {
  checks.add_list_check(code, get_node_names(context.map, nodes),
                        find_next_transition(context, nodes));
}

std::vector<LeaseStatus> make_lease_statuses(const LeaderContext& context, const NodeSet& nodes) {
  std::vector<LeaseStatus> leases;
  for (const NodeId id : nodes) {
    const NodeInfo& node = context.map.get_node(id);
    if (!node.lease) continue;
    LeaseStatus lease{.node = node.name,
                      .rack = node.rack,
                      .state = node.lease->state,
                      .reason = node.lease->reason,
                      .covers_rack = node.lease->covers_rack,
                      .is_up = node.is_up,
                      .duration = node.lease->duration,
                      .holder = node.lease->holder,
                      .is_process_only = node.lease->is_process_only};
    const NodeDeadlines deadlines = context.timers.get_deadlines(context.state, id);
    if (deadlines.lease_expiry) {
      lease.is_overrun = !node.is_up && *deadlines.lease_expiry <= context.get_time();
      // The map's time is late if the wall clock of the granting leader was ahead.
      lease.expiry_time =
          std::min(node.lease->expiry_time, context.get_wall_time(*deadlines.lease_expiry));
      lease.rebuild_time = lease.expiry_time + context.get_settings().lease_grace_period;
    }
    leases.push_back(std::move(lease));
  }
  std::ranges::sort(leases, {}, &LeaseStatus::node);
  return leases;
}

}  // namespace dodeca
