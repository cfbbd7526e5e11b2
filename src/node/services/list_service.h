#pragma once

#include "node/shard_table.h"
#include "protocol/list_protocol.h"

namespace dodeca {

// Bounds the steps in one iteration of the event loop, and with that the delay of a heartbeat.
inline constexpr std::size_t kMaxRunningScanCount = 16;

// Answers `request` for the groups that the node owns and has synced, in bounded steps. It holds a
// unit of `running_scans`, and returns kOverloaded if it has waited too long for that.
Task<Result<ListResponse>> list_local_versions(ClusterConnection& connection, Store& store,
                                               const ShardTable& table, Semaphore& running_scans,
                                               ListRequest request);

}  // namespace dodeca
