#pragma once

#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

// Returns the first rule that `map` breaks, of those that every command must preserve.
Status check_map_invariants(const ClusterMap& map);

// Aborts if `next` breaks a rule and `previous` broke none, so that a monitor publishes no such
// map. A map from a backup or a recovery is thus never a reason to abort.
void assert_map_transition(const ClusterMap& previous, const ClusterMap& next);

}  // namespace dodeca
