#pragma once

#include "store/store.h"

namespace dodeca {

// A lookup. Returns whether `record` is a link or a revision of a version that the store has with
// the same blobs. Those are then not freed, and `record` needs no piece that the version lacks.
Result<bool> repeats_stored_version(Store& store, ShardId shard, const WriteRecord& record);

}  // namespace dodeca
