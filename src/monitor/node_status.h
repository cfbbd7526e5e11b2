#pragma once

// How nodes, leases and refusals are presented to the operator.

#include "common/name_list.h"
#include "monitor/failure_detector.h"
#include "monitor/health_codes.h"

namespace dodeca {

NodeStatus make_node_status(const LeaderContext& context, const FailureDetector& detector,
                            NodeId node);
// Returns the earliest transition of `nodes`, with the name of its node in the description.
std::optional<Transition> find_next_transition(const LeaderContext& context, const NodeSet& nodes);
// Adds a check that lists `nodes` and has their next transition, unless `nodes` is empty.
void add_node_check(const LeaderContext& context, HealthCode code, const NodeSet& nodes,
                    HealthChecks& checks);
// Returns the leases that `nodes` have, by node name.
std::vector<LeaseStatus> make_lease_statuses(const LeaderContext& context, const NodeSet& nodes);

// Describes why `node` is unavailable in `group_count` groups.
Blocker make_node_blocker(const LeaderContext& context, const FailureDetector& detector,
                          NodeId node, std::uint32_t group_count);
// Add a cause and its blockers to `refusal`. Require: the decision is not safe.
void add_piece_refusal(const LeaderContext& context, const FailureDetector& detector,
                       const MaintenanceDecision& decision, Refusal& refusal);
void add_monitor_refusal(const LeaderContext& context, const MonitorDecision& decision,
                         Refusal& refusal);

}  // namespace dodeca
