#pragma once

#include "node/shard_table.h"

namespace dodeca {

// Why a node fetches the pieces of a shard. It selects the sources, the budget and the counter.
enum class RepairCause { kCatchUp, kRebuild, kMoveCopy, kMoveRemainder };

// Returns whether the background copy of `shard` may run: the rebalance is not paused, and
// is_move_runnable holds. A move never turns into a rebuild.
bool is_copy_runnable(const ClusterMap& map, ShardId shard);

// Fails if `map` does not allow the node of `table` to fill `shard`.
Result<RepairCause> find_repair_cause(const ClusterMap& map, const ShardTable& table,
                                      ShardId shard);

bool is_awaited_by_barrier(const ClusterMap& map, ShardId shard, RepairCause cause);

}  // namespace dodeca
