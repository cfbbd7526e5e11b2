#pragma once

// Whether a lease is safe now, and the answer to the operator. Nothing here changes the state.

#include "map/machines.h"
#include "monitor/leader/restoration_sources.h"

namespace dodeca {

struct LeaseSelection {
  NodeSet nodes;
  MaintenanceScope scope;  // Has no hosts if the selection is process-only.
  bool is_process_only = false;
  int min_piece_count = kWriteQuorum;
  std::optional<std::string> lease_owner;  // If it is empty, every lease counts as the caller's.
  // A barrier of this request has just admitted the existing leases of `nodes`.
  bool has_admitted_leases = false;
  std::optional<MonitorId> reserved_monitor;  // See MonitorReservation.
  HostSet reserved_hosts;
  bool ignores_lost_objects = false;
};

struct LeaseEvaluation {
  NodeSet new_nodes;        // The selected nodes that have no lease.
  NodeSet foreign_nodes;    // The selected nodes that another owner has leased.
  NodeSet evaluated_nodes;  // See select_nodes_to_admit.
  Reachability reachability;
  MaintenanceDecision pieces;
  MonitorDecision monitors;
  LostObjectHolders lost_objects;  // If it has nodes, `pieces` is unsafe.
  bool is_pending = false;         // A selected node has a pending lease.
  bool is_granted = false;         // Leases cover the whole selection.
};

Result<LeaseSelection> resolve_lease_selection(const ClusterMap& map, const NodeSelector& selector,
                                               std::uint32_t min_piece_count = kWriteQuorum);
// Returns `nodes` without those that are already stopped under a granted lease. An earlier grant
// says nothing about a stop now, because other nodes may have failed since.
NodeSet select_nodes_to_admit(const ClusterMap& map, NodeSet nodes);
LeaseEvaluation evaluate_leases(const LeaderContext& context, const FailureDetector& detector,
                                const LeaseSelection& selection);
// Returns whether a gateway has yet to ping the nodes after `min_time`, and its result matters. A
// refusal waits for it too, because the gateway may have stopped since its last report.
bool awaits_gateways(const LeaderContext& context, const FailureDetector& detector,
                     const LeaseEvaluation& evaluation, TimePoint min_time);
// Returns the nodes that have not answered a gateway and, if `min_probe_time` is set, those without
// a recent heartbeat that proves a later write. Returns none unless the evaluation is safe, and
// would be unsafe if these nodes had failed.
NodeSet find_unconfirmed_nodes(const LeaderContext& context, const FailureDetector& detector,
                               const LeaseSelection& selection, const LeaseEvaluation& evaluation,
                               std::optional<TimePoint> min_probe_time);
// The answer of `maintenance check`, which the dashboard shows too.
MaintenanceResponse check_leases(const LeaderContext& context, const FailureDetector& detector,
                                 const LeaseSelection& selection);

MaintenanceResponse make_lease_response(const LeaderContext& context,
                                        const FailureDetector& detector,
                                        const LeaseSelection& selection);
// `default_refusal` is used if the evaluation shows no cause.
MaintenanceResponse make_lease_refusal(const LeaderContext& context,
                                       const FailureDetector& detector,
                                       const LeaseSelection& selection,
                                       const LeaseEvaluation& evaluation, Refusal default_refusal);

}  // namespace dodeca
