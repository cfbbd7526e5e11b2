#pragma once

// An object is lost if the fenced holders of 5 slots lack one of its rows.

#include "node/repair/piece_repairer.h"

namespace dodeca {

// Sets the fields of `request` that describe the keys whose highest version is known to be lost.
void report_lost_objects(const ShardTable& table, HeartbeatRequest& request);

// Returns those of `damaged_keys` whose highest version is lost. To find out, it repairs the pieces
// that the store has found corrupt.
Task<std::vector<ObjectKey>> select_lost_keys(ShardTable& table, Store& store,
                                              PieceRepairer& repairer, ShardId shard,
                                              const std::vector<ObjectKey>& damaged_keys);

}  // namespace dodeca
