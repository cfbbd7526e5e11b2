#pragma once

#include "store/store_context.h"

namespace dodeca::store {

// Appends copies of the live records and blocks of `segment` to the log. Afterwards the segment has
// no live bytes, except those of shards that are being removed.
Task<Status> compact_segment(StoreContext& context, LogWriter& log, SegmentId segment);

// Reads the live blocks of `segment` and discards the unreadable ones, as a complete compaction
// does, but appends nothing to `log`.
Task<Status> discard_lost_blocks(StoreContext& context, LogWriter& log, SegmentId segment);

}  // namespace dodeca::store
