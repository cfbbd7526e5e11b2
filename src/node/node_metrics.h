#pragma once

#include "cluster/common_metrics.h"
#include "node/shard_table.h"

namespace dodeca {

// Succeeds if `map` has this process as up, and it has synced and repaired all of its slots.
Status check_node_readiness(const ClusterMap& map, const ShardTable& table);

// Reads only memory.
void write_node_metrics(const ClusterMap& map, const Store& store, const TrafficCounters& traffic,
                        MetricsWriter& writer);

}  // namespace dodeca
