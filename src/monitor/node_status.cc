#include "monitor/node_status.h"

#include <fmt/format.h>

#include <algorithm>

namespace dodeca {
namespace {

constexpr std::size_t kMaxListedGroups = 32;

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
  if (deadlines.mark_out) {
    transitions.push_back({"marked out and rebuilt", context.get_wall_time(*deadlines.mark_out)});
  }
  return transitions;
}

std::string get_release_action(std::string_view flag, const std::string& name) {
  return fmt::format("finish the work, then: dodeca maintenance release --{} {}", flag, name);
}

std::string get_node_action(const NodeInfo& node, NodeState state) {
  switch (state) {
    case NodeState::kMaintenance:
      return node.lease->covers_rack ? get_release_action("rack", node.rack)
                                     : get_release_action("node", node.name);
    case NodeState::kOut:
      return "wait for its rebuild, or restart the node";
    case NodeState::kDown:
      return "restart the node, or wait for its rebuild";
    case NodeState::kCatchingUp:
      return "wait until it has caught up";
    case NodeState::kDraining:
    case NodeState::kUp:
      break;
  }
  return "wait until it has verified its new slots";
}

void add_cause(Refusal& refusal, std::string_view code, const std::string& message) {
  if (refusal.code.empty()) refusal.code = code;
  refusal.message += (refusal.message.empty() ? "" : " ") + message;
}

}  // namespace

NodeStatus make_node_status(const LeaderContext& context, const FailureDetector& detector,
                            NodeId id) {
  const NodeInfo& node = context.map.get_node(id);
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
                        (!node.has_reported || !node.incomplete_groups.empty() ||
                         roles.rebuilding_slot_count > 0),
      .used_bytes = detector.get_usage(id).used_bytes,
      .capacity_bytes = node.capacity_bytes,
      .slot_count = roles.slot_count,
      .backlog_pieces = heartbeat != nullptr && node.is_up ? heartbeat->backlog_pieces : 0,
      .transitions = make_transitions(context, id),
      .garbage_items = heartbeat != nullptr ? heartbeat->garbage.item_count : 0,
      .version = heartbeat != nullptr ? heartbeat->version : ""};
  status.state = get_node_state(node, status.is_catching_up);
  if (node.lease) {
    status.state_time = context.state.get_record(id).lease_time;
  } else if (!node.is_up) {
    status.state_time = context.state.get_record(id).down_time;
  }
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
                      .duration = node.lease->duration};
    const NodeDeadlines deadlines = context.timers.get_deadlines(context.state, id);
    if (deadlines.lease_expiry) {
      lease.is_overrun = !node.is_up && *deadlines.lease_expiry <= context.get_time();
      lease.expiry_time = node.lease->expiry_time;
      lease.rebuild_time = lease.expiry_time + context.get_settings().lease_grace_period;
    }
    leases.push_back(std::move(lease));
  }
  std::ranges::sort(leases, {}, &LeaseStatus::node);
  return leases;
}

Blocker make_node_blocker(const LeaderContext& context, const FailureDetector& detector, NodeId id,
                          std::uint32_t group_count) {
  const NodeInfo& node = context.map.get_node(id);
  const NodeStatus status = make_node_status(context, detector, id);
  const bool is_switching = status.state == NodeState::kUp || status.state == NodeState::kDraining;
  Blocker blocker{node.name,
                  std::string(is_switching ? "switching" : get_node_state_name(status.state)),
                  group_count, get_node_action(node, status.state)};
  if (is_switching && node.is_disk_full) {
    blocker.state = "full";
    blocker.action = fmt::format("free space on it, or run: dodeca node drain {}", node.name);
  }
  if (!status.transitions.empty()) blocker.transition = status.transitions.front();
  if (node.lease) blocker.lease_reason = node.lease->reason;
  return blocker;
}

void add_piece_refusal(const LeaderContext& context, const FailureDetector& detector,
                       const MaintenanceDecision& decision, Refusal& refusal) {
  const std::vector<GroupId>& groups = decision.unsafe_groups;
  if (groups.size() > decision.full_group_count) {
    add_cause(
        refusal, "TOO_FEW_PIECES",
        fmt::format("{} placement groups would have {}{} available pieces; the minimum is {}.",
                    groups.size() - decision.full_group_count,
                    decision.min_available_count < decision.required_count - 1 ? "as few as " : "",
                    decision.min_available_count, decision.required_count));
  }
  if (decision.full_group_count > 0) {
    add_cause(refusal, "DISK_FULL",
              fmt::format("{} placement groups would have fewer than {} available nodes with free "
                          "space for writes.",
                          decision.full_group_count, decision.required_count));
  }
  refusal.unsafe_group_count = groups.size();
  refusal.unsafe_groups.assign(groups.begin(),
                               groups.begin() + std::min(groups.size(), kMaxListedGroups));
  for (const auto& [node, group_count] : decision.group_count_by_blocking_node) {
    refusal.blockers.push_back(make_node_blocker(context, detector, node, group_count));
  }
  std::ranges::sort(refusal.blockers, [](const Blocker& left, const Blocker& right) {
    return std::tie(right.group_count, left.name) < std::tie(left.group_count, right.name);
  });
}

void add_monitor_refusal(const LeaderContext& context, const MonitorDecision& decision,
                         Refusal& refusal) {
  add_cause(
      refusal, "MONITOR_MAJORITY",
      fmt::format("{} of {} monitors would be available; a majority is {}.",
                  decision.available_count, decision.voter_count, decision.voter_count / 2 + 1));
  const std::set<std::string> leased_racks = get_leased_racks(context.map);
  for (const MonitorInfo& monitor : decision.blocking_monitors) {
    const bool is_leased = leased_racks.contains(monitor.rack);
    refusal.blockers.push_back(
        {monitor.name,
         std::string(get_node_state_name(is_leased ? NodeState::kMaintenance : NodeState::kDown)),
         0, is_leased ? get_release_action("rack", monitor.rack) : "restart the monitor"});
  }
}

}  // namespace dodeca
