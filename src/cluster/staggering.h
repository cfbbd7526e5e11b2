#pragma once

#include "map/cluster_map.h"
#include "runtime/runtime.h"

namespace dodeca {

// Work that one event starts in every process. The value is its relative cost.
enum class StaggeredWork { kShardScan = 1, kMapChange = 2, kShardPulls = 4 };

// Returns a random delay that keeps the nodes of one machine from doing `work` at the same instant.
// No node's scheduler can prevent that burst, because it is over before its CPU delay is measured.
Duration draw_staggering_delay(Runtime& runtime, const ClusterMap& map, StaggeredWork work);

}  // namespace dodeca
