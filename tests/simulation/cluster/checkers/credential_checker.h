#pragma once

#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// Creates an access key with a secret that check_disks_lack_secret searches for.
Status import_checked_key(SimulatedCluster& cluster);
// Reports a violation if a node's disk has format 2, and a copy of the map on it has that secret.
void check_disks_lack_secret(SimulatedCluster& cluster);

}  // namespace dodeca
