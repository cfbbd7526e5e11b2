#pragma once

// How nodes and leases are presented to the operator.

#include "common/name_list.h"
#include "monitor/leader/failure_detector.h"
#include "monitor/status/health_codes.h"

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

}  // namespace dodeca
