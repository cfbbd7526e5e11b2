#pragma once

// A recovery gets a recent map from the nodes, but the other state from a backup of any age.

#include "monitor/state/monitor_state.h"

namespace dodeca {

// Copies the node records and the rebalance throttle into the MapHeader.
void archive_node_records(MonitorState& state);
// Copies them back.
void restore_node_records(MonitorState& state);

}  // namespace dodeca
