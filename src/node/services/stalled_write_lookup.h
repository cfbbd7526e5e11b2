#pragma once

// What an owner reads from its store for the rules of docs/protocol/rebase.md. Each function must
// run in an index step.

#include "node/services/service_context.h"

namespace dodeca {

// Returns whether the rebase register of `key` is above `tag`.
Result<bool> is_below_rebase(Store& store, ShardId shard, const ObjectKey& key, const Tag& tag);

// The same for the highest record of `key`, which may be null. It skips the lookup of the register
// unless a rebase may be staged.
Result<bool> is_highest_record_disputed(const ServiceContext& node, const ShardState& shard,
                                        const ObjectKey& key, const WriteRecord* record);

// For the stage or query of a write of `key` that has `entry`.
Result<KeyHistoryTable::StoredState> look_up_stored_state(const ServiceContext& node,
                                                          const ShardState& shard,
                                                          const ObjectKey& key,
                                                          const std::optional<QueueEntry>& entry);

}  // namespace dodeca
