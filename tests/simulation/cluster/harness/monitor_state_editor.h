#pragma once

#include "monitor/state/monitor_state.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// Replaces the log of the stopped `monitor` by a snapshot of its state after `edit`.
void edit_monitor_state(SimulatedCluster& cluster, Machine& monitor,
                        const std::function<void(MonitorState&)>& edit);

// Restarts all monitors on the state that their cluster would have if it had run at feature version
// 2 until now. With `is_upgraded`, release 0.3 has just raised it to version 3. Requires: the
// cluster has feature version 3, and no change is in flight.
void restart_monitors_after_version_2(SimulatedCluster& cluster, bool is_upgraded);

}  // namespace dodeca
