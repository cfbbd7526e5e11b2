#pragma once

#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// Reports a violation if 8 running owners have a head as the highest version of `key`, and a
// running owner has deleted one of its tails.
void check_tails_are_kept(SimulatedCluster& cluster, const ObjectKey& key);

// Returns an error if a running owner has a pin, or a tail whose anchor no record links.
Status check_no_orphaned_tails(SimulatedCluster& cluster);

// Returns the highest version of `key` on each running owner that has one.
std::vector<WriteRecord> list_highest_versions(SimulatedCluster& cluster, const ObjectKey& key);

}  // namespace dodeca
