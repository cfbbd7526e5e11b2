#pragma once

#include "map/machines.h"
#include "monitor/leader/restoration_sources.h"

namespace dodeca {

// Add a cause and its blockers to `refusal`. Require: the decision is not safe.
void add_piece_refusal(const LeaderContext& context, const FailureDetector& detector,
                       const MaintenanceDecision& decision, const HostSet& reserved_hosts,
                       Refusal& refusal);
void add_lost_object_refusal(const ClusterMap& map, const LostObjectHolders& holders,
                             Refusal& refusal);
void add_foreign_lease_refusal(const LeaderContext& context, const FailureDetector& detector,
                               const NodeSet& leased_nodes, Refusal& refusal);
void add_monitor_refusal(const LeaderContext& context, const MonitorDecision& decision,
                         Refusal& refusal,
                         std::optional<MonitorId> reserved_monitor = std::nullopt);

// For `nodes`, which have not completed a barrier or a probe within `duration`.
Refusal make_barrier_timeout(const LeaderContext& context, const FailureDetector& detector,
                             const NodeSet& nodes, Duration duration);

}  // namespace dodeca
