#pragma once

#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

// Fails if a process of the cluster could ignore a limit of `scope`, or if its prefix is too long.
Status validate_key_scope(const ClusterMap& map, const KeyScope& scope);

}  // namespace dodeca
