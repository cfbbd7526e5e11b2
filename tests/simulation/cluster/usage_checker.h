#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace dodeca {

// Reports a violation unless the usage counters of each migrated shard match its records.
void check_usage_counters(SimulatedCluster& cluster);

}  // namespace dodeca
