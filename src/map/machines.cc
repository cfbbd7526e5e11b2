#include "map/machines.h"

#include <algorithm>

#include "map/id_ranges.h"

namespace dodeca {
namespace {

void add_lease(const NodeInfo& node, MaintenanceScope& scope) {
  if (!node.lease) return;
  if (node.lease->covers_rack) scope.racks.insert(node.rack);
  if (!node.lease->is_process_only) scope.hosts.insert(node.address.host);
}

MonitorDecision evaluate_request(const ClusterMap& map, const std::set<MonitorId>& down_monitors,
                                 const MaintenanceScope& leased_scope,
                                 const MaintenanceScope& requested_scope) {
  if (std::ranges::none_of(map.header.monitors, [&](const MonitorInfo& monitor) {
        return monitor.is_voter && requested_scope.contains_monitor(monitor);
      })) {
    return {};
  }
  return evaluate_monitor_majority(map.header.monitors, down_monitors, leased_scope,
                                   requested_scope);
}

// Of the leased machines and of `hosts`.
NodeSet find_unleased_running_nodes(const ClusterMap& map, HostSet hosts) {
  hosts.merge(get_leased_scope(map).hosts);
  NodeSet nodes = find_nodes_on_hosts(map, hosts);
  std::erase_if(nodes,
                [&](NodeId id) { return !map.get_node(id).is_up || map.get_node(id).lease; });
  return nodes;
}

}  // namespace

HostSet get_hosts(const ClusterMap& map, const NodeSet& nodes) {
  HostSet hosts;
  for (const NodeId id : nodes) hosts.insert(map.get_node(id).address.host);
  return hosts;
}

NodeSet find_nodes_on_hosts(const ClusterMap& map, const HostSet& hosts) {
  NodeSet nodes;
  for (const NodeId id : get_node_ids(map)) {
    if (contains_node(map, id) && hosts.contains(map.get_node(id).address.host)) nodes.insert(id);
  }
  return nodes;
}

NodeSet add_colocated_nodes(const ClusterMap& map, NodeSet nodes) {
  nodes.merge(find_nodes_on_hosts(map, get_hosts(map, nodes)));
  return nodes;
}

MaintenanceScope get_leased_scope(const ClusterMap& map, const NodeSet& nodes) {
  MaintenanceScope scope;
  for (const NodeId id : nodes) add_lease(map.get_node(id), scope);
  return scope;
}

MaintenanceScope get_leased_scope(const ClusterMap& map) {
  MaintenanceScope scope;
  for (const NodeInfo& node : map.nodes) add_lease(node, scope);
  return scope;
}

ClusterMap assume_machine_leases(ClusterMap map, const NodeSet& requested_nodes,
                                 const HostSet& reserved_hosts) {
  for (const NodeId id : find_unleased_running_nodes(map, reserved_hosts)) {
    if (!requested_nodes.contains(id)) map.get_node(id).lease = Lease{};
  }
  return map;
}

MaintenanceDecision evaluate_as_new_request(const ClusterMap& map, const NodeSet& requested_nodes,
                                            int min_piece_count, const HostSet& reserved_hosts,
                                            const Reachability& reachability) {
  const auto has_lease = [&](NodeId id) { return map.get_node(id).lease.has_value(); };
  if (std::ranges::none_of(requested_nodes, has_lease) &&
      find_unleased_running_nodes(map, reserved_hosts).empty()) {
    return evaluate_maintenance(map, requested_nodes, min_piece_count, reachability);
  }
  ClusterMap assumed_map = assume_machine_leases(map, requested_nodes, reserved_hosts);
  for (const NodeId id : requested_nodes) assumed_map.get_node(id).lease.reset();
  return evaluate_maintenance(assumed_map, requested_nodes, min_piece_count, reachability);
}

MonitorDecision evaluate_monitor_majority(const std::vector<MonitorInfo>& monitors,
                                          const std::set<MonitorId>& down_monitors,
                                          const MaintenanceScope& leased_scope,
                                          const MaintenanceScope& requested_scope) {
  MonitorDecision decision;
  for (const MonitorInfo& monitor : monitors) {
    if (!monitor.is_voter) continue;
    ++decision.voter_count;
    if (requested_scope.racks.contains(monitor.rack)) continue;
    if (requested_scope.contains_monitor(monitor)) {
      decision.colocated_monitors.push_back(monitor);
    } else if (down_monitors.contains(monitor.id) || leased_scope.contains_monitor(monitor)) {
      decision.blocking_monitors.push_back(monitor);
    } else {
      ++decision.available_count;
    }
  }
  decision.is_safe = decision.available_count > decision.voter_count / 2;
  return decision;
}

MonitorDecision evaluate_monitor_maintenance(const ClusterMap& map,
                                             const std::set<MonitorId>& down_monitors,
                                             const MaintenanceScope& requested_scope) {
  return evaluate_request(map, down_monitors, get_leased_scope(map), requested_scope);
}

}  // namespace dodeca
