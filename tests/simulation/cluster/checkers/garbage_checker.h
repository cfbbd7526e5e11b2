#pragma once

#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// Succeeds if each running owner stores one live version per key, and no bytes but their pieces.
// It reads the records, and does not trust the stores' own garbage counters.
Status check_no_garbage(SimulatedCluster& cluster);
// Returns whether the setting lets garbage be collected within a simulation.
bool has_short_write_horizon(const ClusterMap& map);
// Returns the records of one shard, or none if it cannot be read.
std::vector<WriteRecord> list_records(Store& store, ShardId shard);

}  // namespace dodeca
