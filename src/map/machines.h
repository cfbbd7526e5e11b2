#pragma once

// A machine is the processes that have one IP address. A reboot stops all of them, so leases and
// rolls treat them together unless they are process-only.

#include "map/admission.h"

namespace dodeca {

using HostSet = std::set<std::uint32_t>;

HostSet get_hosts(const ClusterMap& map, const NodeSet& nodes);
// Without the removed nodes.
NodeSet find_nodes_on_hosts(const ClusterMap& map, const HostSet& hosts);
// Returns `nodes` and the other nodes of their machines.
NodeSet add_colocated_nodes(const ClusterMap& map, NodeSet nodes);

// The racks and machines that leases permit to stop.
struct MaintenanceScope {
  std::set<std::string> racks;
  HostSet hosts;

  bool contains_monitor(const MonitorInfo& monitor) const {
    return racks.contains(monitor.rack) || hosts.contains(monitor.address.host);
  }
};

// Of the pending and granted leases of `nodes`.
MaintenanceScope get_leased_scope(const ClusterMap& map, const NodeSet& nodes);
// Of all pending and granted leases.
MaintenanceScope get_leased_scope(const ClusterMap& map);

// A node that has come up on a leased machine, or on one of `reserved_hosts`, has no lease but
// stops with that machine. Returns `map` with a lease for each such node outside `requested_nodes`.
ClusterMap assume_machine_leases(ClusterMap map, const NodeSet& requested_nodes,
                                 const HostSet& reserved_hosts);
// Like evaluate_maintenance after assume_machine_leases, as if `requested_nodes` had no leases.
MaintenanceDecision evaluate_as_new_request(const ClusterMap& map, const NodeSet& requested_nodes,
                                            int min_piece_count, const HostSet& reserved_hosts = {},
                                            const Reachability& reachability = {});

struct MonitorDecision {
  bool is_safe = true;
  int voter_count = 0;
  int available_count = 0;
  // Down or in the leased scope, and not in the requested one.
  std::vector<MonitorInfo> blocking_monitors;
  // In the requested scope by their machine alone.
  std::vector<MonitorInfo> colocated_monitors;
};

// Decides whether a majority of `monitors` remains without those in `down_monitors`, in
// `leased_scope` and in `requested_scope`.
MonitorDecision evaluate_monitor_majority(const std::vector<MonitorInfo>& monitors,
                                          const std::set<MonitorId>& down_monitors,
                                          const MaintenanceScope& leased_scope,
                                          const MaintenanceScope& requested_scope);
// The same for a new lease, which is safe if `requested_scope` contains no voter.
MonitorDecision evaluate_monitor_maintenance(const ClusterMap& map,
                                             const std::set<MonitorId>& down_monitors,
                                             const MaintenanceScope& requested_scope);

}  // namespace dodeca
