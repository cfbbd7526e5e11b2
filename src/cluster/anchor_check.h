#pragma once

#include "cluster/group_route.h"
#include "record/tail_key.h"

namespace dodeca {

// Returns whether it is proven that no head with the anchor of `tail` is visible or can become so.
Task<bool> check_anchor_released(ClusterConnection& connection, TailId tail);

}  // namespace dodeca
