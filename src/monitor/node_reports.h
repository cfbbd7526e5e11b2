#pragma once

#include "monitor/failure_detector.h"

namespace dodeca {

// Returns the health checks that follow from the nodes' last heartbeats: lost objects, disks that
// are failed, stalled or full, and isolated nodes.
std::vector<HealthCheck> check_node_reports(const ClusterMap& map, const FailureDetector& detector);

}  // namespace dodeca
