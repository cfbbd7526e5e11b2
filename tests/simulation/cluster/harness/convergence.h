#pragma once

#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// Returns the first thing that the cluster still has to do, as an error. In a converged cluster no
// lease or move remains, every slot is available, the owners of a group have the same records and
// the pieces of every version, and no running node stores a shard in which it has no role.
Status check_convergence(SimulatedCluster& cluster);

}  // namespace dodeca
