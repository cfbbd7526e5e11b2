#pragma once

#include "map/cluster_map.h"
#include "monitor/monitor.h"
#include "raft/raft_node.h"

namespace dodeca {

// Never completes. After `cluster upgrade`, a monitor of the previous release on an empty directory
// shares no wire version with the others, and does not report that. The leader makes it exit with
// an error that asks for its upgrade. All references must outlive the task.
Task<> stop_outdated_monitors(Runtime& runtime, const MonitorOptions& options, const RaftNode& raft,
                              const ClusterMap& map);

}  // namespace dodeca
