#include "monitor/leader/refusals.h"

#include "common/units.h"
#include "map/id_ranges.h"
#include "map/lease_owner.h"
#include "monitor/status/node_status.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxListedGroups = 32;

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

// Describes why the node is unavailable in `group_count` groups.
Blocker make_node_blocker(const LeaderContext& context, const FailureDetector& detector, NodeId id,
                          std::uint32_t group_count, const HostSet& reserved_hosts = {}) {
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
  if (is_switching && get_leased_scope(context.map).hosts.contains(node.address.host)) {
    blocker.state = get_node_state_name(NodeState::kMaintenance);
    blocker.action = "wait until the other nodes of its machine are released";
  } else if (is_switching && reserved_hosts.contains(node.address.host)) {
    blocker.state = get_node_state_name(NodeState::kMaintenance);
    blocker.action =
        "wait for the roll of its machine's monitor, or restart that monitor if the roll has ended";
  }
  if (!status.transitions.empty()) blocker.transition = status.transitions.front();
  if (node.lease) blocker.lease_reason = node.lease->reason;
  return blocker;
}

Blocker make_unreachable_blocker(const ClusterMap& map, const Reachability& reachability, NodeId id,
                                 std::uint32_t group_count) {
  return {map.get_node(id).name, "unreachable", group_count,
          fmt::format("repair the network between it and the gateways {}, or stop those gateways",
                      format_names(reachability.list_affected_gateways(id)))};
}

void add_unreachable_cause(const ClusterMap& map, const NodeSet& nodes, Refusal& refusal) {
  if (nodes.empty()) return;
  add_cause(refusal, "TOO_FEW_PIECES",
            fmt::format("Gateways cannot reach {}.", format_names(get_node_names(map, nodes))));
}

}  // namespace

void add_piece_refusal(const LeaderContext& context, const FailureDetector& detector,
                       const MaintenanceDecision& decision, const HostSet& reserved_hosts,
                       Refusal& refusal) {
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
  add_unreachable_cause(context.map, decision.unreachable_nodes, refusal);
  for (const auto& [id, group_count] : decision.group_count_by_needed_holder) {
    const std::string& name = context.map.get_node(id).name;
    if (context.map.get_node(id).is_up) {
      add_cause(refusal, "TOO_FEW_PIECES",
                fmt::format("{} may have pieces that restore lost objects.", name));
      refusal.blockers.push_back({name, std::string(get_node_state_name(NodeState::kMaintenance)),
                                  group_count, "keep it running until its pieces are copied"});
      continue;
    }
    add_cause(refusal, "TOO_FEW_PIECES",
              fmt::format("{} is down, and may have pieces that restore lost objects.", name));
    refusal.blockers.push_back(
        {name, "down", group_count, "restart the node, or run: dodeca node declare-lost " + name});
  }
  refusal.unsafe_group_count = groups.size();
  refusal.unsafe_groups.assign(groups.begin(),
                               groups.begin() + std::min(groups.size(), kMaxListedGroups));
  const Reachability reachability = detector.get_reachability();
  for (const auto& [node, group_count] : decision.group_count_by_blocking_node) {
    refusal.blockers.push_back(
        decision.unreachable_nodes.contains(node)
            ? make_unreachable_blocker(context.map, reachability, node, group_count)
            : make_node_blocker(context, detector, node, group_count, reserved_hosts));
  }
  std::ranges::sort(refusal.blockers, [](const Blocker& left, const Blocker& right) {
    return std::tie(right.group_count, left.name) < std::tie(left.group_count, right.name);
  });
}

void add_lost_object_refusal(const ClusterMap& map, const LostObjectHolders& holders,
                             Refusal& refusal) {
  add_cause(
      refusal, "OBJECTS_LOST",
      fmt::format("{} may have pieces of lost objects, which the return of {} could restore. "
                  "Start those nodes, or delete the objects that dodeca audit names. If the "
                  "work erases no disk, or the objects are given up, pass --ignore-lost-objects.",
                  format_names(get_node_names(map, holders.requested_nodes)),
                  format_names(get_node_names(map, holders.absent_nodes))));
}

void add_foreign_lease_refusal(const LeaderContext& context, const FailureDetector& detector,
                               const NodeSet& leased_nodes, Refusal& refusal) {
  std::set<std::string> owners;
  for (const NodeId id : leased_nodes) {
    owners.insert(get_lease_owner(*context.map.get_node(id).lease));
    refusal.blockers.push_back(make_node_blocker(context, detector, id, 0));
  }
  add_cause(refusal, "LEASE_HELD",
            fmt::format("The lease of {} belongs to {}, who may end it at any time.",
                        format_names(get_node_names(context.map, leased_nodes)),
                        format_names({owners.begin(), owners.end()})));
}

void add_monitor_refusal(const LeaderContext& context, const MonitorDecision& decision,
                         Refusal& refusal, std::optional<MonitorId> reserved_monitor) {
  add_cause(
      refusal, "MONITOR_MAJORITY",
      fmt::format("{} of {} monitors would be available; a majority is {}.",
                  decision.available_count, decision.voter_count, decision.voter_count / 2 + 1));
  for (const MonitorInfo& monitor : decision.colocated_monitors) {
    refusal.message += fmt::format(
        " Monitor {} runs on {}, the machine of a selected node; if that machine keeps running, "
        "pass --process-only.",
        monitor.name, format_host(monitor.address));
  }
  const auto ids = get_node_ids(context.map);
  for (const MonitorInfo& monitor : decision.blocking_monitors) {
    const auto node = std::ranges::find_if(ids, [&](NodeId id) {
      return get_leased_scope(context.map, {id}).contains_monitor(monitor);
    });
    if (reserved_monitor == monitor.id) {
      refusal.blockers.push_back({monitor.name,
                                  std::string(get_node_state_name(NodeState::kMaintenance)), 0,
                                  "wait for its roll, or restart it if that roll has ended"});
    } else if (node == ids.end()) {
      refusal.blockers.push_back({monitor.name, std::string(get_node_state_name(NodeState::kDown)),
                                  0, "restart the monitor"});
    } else {
      refusal.blockers.push_back(
          {monitor.name, std::string(get_node_state_name(NodeState::kMaintenance)), 0,
           get_node_action(context.map.get_node(*node), NodeState::kMaintenance)});
    }
  }
}

Refusal make_barrier_timeout(const LeaderContext& context, const FailureDetector& detector,
                             const NodeSet& nodes, Duration duration) {
  Refusal refusal{
      "BARRIER_TIMEOUT",
      fmt::format("{} nodes did not confirm within {} that they hold every piece and can write.",
                  nodes.size(),
                  format_duration(std::chrono::round<std::chrono::seconds>(duration)))};
  const Reachability reachability =
      detector.get_gateways().get_pessimistic_reachability(context.get_time());
  NodeSet unreachable_nodes;
  for (const NodeId id : nodes) {
    const std::uint32_t slot_count = context.role_index.get_roles(id).slot_count;
    if (reachability.is_unreachable(id) && detector.find_recent_heartbeat(id) != nullptr) {
      unreachable_nodes.insert(id);
      refusal.blockers.push_back(
          make_unreachable_blocker(context.map, reachability, id, slot_count));
    } else {
      refusal.blockers.push_back(
          {context.map.get_node(id).name, std::string(get_node_state_name(NodeState::kCatchingUp)),
           slot_count, "check the node's log and disk, then repeat the request"});
    }
  }
  add_unreachable_cause(context.map, unreachable_nodes, refusal);
  return refusal;
}

}  // namespace dodeca
