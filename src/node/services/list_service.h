#pragma once

#include "node/services/recent_removals.h"
#include "node/shard_table.h"
#include "protocol/list_protocol.h"

namespace dodeca {

// Answers `request` for the groups that the node owns and has synced, in bounded steps.
Task<Result<ListResponse>> list_local_versions(ClusterConnection& connection, Store& store,
                                               const ShardTable& table, RecentRemovals& removals,
                                               ListRequest request);

}  // namespace dodeca
