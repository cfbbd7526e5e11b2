#pragma once

#include "cluster/group_route.h"
#include "record/tail_key.h"

namespace dodeca {

// Returns false once `owner_count` synced owners of the head lack the anchor of `tail`.
Task<Result<bool>> check_anchor_in_use(ClusterConnection& connection, const GroupRoute& route,
                                       const TailId& tail, int owner_count);

// Returns whether it is proven that no head with the anchor of `tail` is visible or can become so.
Task<bool> check_anchor_released(ClusterConnection& connection, TailId tail);

}  // namespace dodeca
