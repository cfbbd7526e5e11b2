#pragma once

#include "monitor/leader/failure_detector.h"

namespace dodeca {

// Returns the barrier owners that have not reported its completion. Requires: a barrier exists.
NodeSet find_incomplete_barrier_owners(const ClusterMap& map, const FailureDetector& detector);

// Returns the command that grants, retries or withdraws the pending leases, if one is due. It needs
// only the map and the heartbeats, so a new leader continues the barrier of the old one.
// `confirm_caller` is the last condition of a grant, and is called only if all others hold.
std::optional<command::FinishBarrier> decide_barrier(const LeaderContext& context,
                                                     const FailureDetector& detector,
                                                     const std::function<bool()>& confirm_caller);

}  // namespace dodeca
