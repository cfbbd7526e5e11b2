#pragma once

#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

// Fails if the prefix of `scope` is too long.
Status validate_key_scope(const KeyScope& scope);
// Returns kFailedPrecondition if `map` has no room for a further key with `scope`.
Status check_total_scope_size(const KeyScope& scope, const ClusterMap& map);

}  // namespace dodeca
