#pragma once

// The records that an owner derives from the acceptances of a shard around a checkpoint.

#include "store/store.h"

namespace dodeca {

// Closes each open upload whose completion has taken effect, because the checkpoint may collect the
// evidence of that. Requires: the shard has every record begun before `horizon`.
Task<Status> close_completed_uploads(Runtime& runtime, Store& store, ShardId shard, Epoch horizon);

// Stores a guard above each tombstone that would be collected before its key's acceptance. The log
// may hold a write that the tombstone supersedes and that began after `horizon`, which an index
// rebuild could not distinguish from a live one.
Task<Status> renew_due_tombstones(Runtime& runtime, Store& store, ShardId shard, Epoch horizon);

}  // namespace dodeca
