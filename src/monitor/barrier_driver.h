#pragma once

#include "monitor/failure_detector.h"

namespace dodeca {

// Returns the barrier owners that have not reported its completion. Requires: a barrier exists.
NodeSet find_incomplete_barrier_owners(const ClusterMap& map, const FailureDetector& detector);

// Returns the command that grants, retries or withdraws the pending leases, if one is due. It needs
// only the map and the heartbeats, so a new leader continues the barrier of the old one.
std::optional<command::FinishBarrier> decide_barrier(const LeaderContext& context,
                                                     const FailureDetector& detector);

}  // namespace dodeca
