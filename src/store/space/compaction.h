#pragma once

#include "store/store_context.h"

namespace dodeca::store {

// Appends copies of the live records and of the live and retained blocks of `segment` to the log.
// Afterwards the segment has no live bytes, except those of shards that are being removed.
Task<Status> compact_segment(StoreContext& context, LogWriter& log, SegmentId segment);

// Discards the unreadable blocks of `segments`, and copies the rest while there is room for it, in
// one scan of the index. It advances context.damage_scan_group, and stops the store on an error.
Task<> repair_damaged_segments(StoreContext& context, LogWriter& log, std::set<SegmentId> segments);

// Reads the live blocks of `segment` from the disk and discards the unreadable ones.
Task<Status> discard_lost_blocks(StoreContext& context, LogWriter& log, SegmentId segment);

}  // namespace dodeca::store
