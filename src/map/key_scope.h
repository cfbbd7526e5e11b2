#pragma once

#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

// Fails if the prefix of `scope` is too long.
Status validate_key_scope(const KeyScope& scope);

}  // namespace dodeca
