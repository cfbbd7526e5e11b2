#pragma once

#include "monitor/leader/failure_detector.h"
#include "monitor/status/health_codes.h"

namespace dodeca {

// Adds the health checks that follow from the nodes' last heartbeats: lost objects, disks that are
// failed, stalled or full, and isolated nodes.
void check_node_reports(const LeaderContext& context, const FailureDetector& detector,
                        HealthChecks& checks);
// Returns a lower bound of their number: each owner knows only those whose piece it lacks.
std::uint64_t check_lost_objects(const LeaderContext& context, const FailureDetector& detector,
                                 HealthChecks& checks);
// See RebuildScheduler::get_sourceless_slot_count.
void check_stalled_repairs(const LeaderContext& context, const FailureDetector& detector,
                           std::size_t sourceless_slot_count, HealthChecks& checks);
void check_stalled_moves(const LeaderContext& context, const FailureDetector& detector,
                         HealthChecks& checks);

}  // namespace dodeca
