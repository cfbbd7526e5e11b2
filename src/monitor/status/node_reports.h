#pragma once

#include "monitor/leader/failure_detector.h"
#include "monitor/status/health_codes.h"

namespace dodeca {

// Adds the health checks that follow from the nodes' last heartbeats: lost objects, disks that are
// failed, stalled or full, and isolated nodes.
void check_node_reports(const LeaderContext& context, const FailureDetector& detector,
                        HealthChecks& checks);

}  // namespace dodeca
