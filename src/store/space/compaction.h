#pragma once

#include "store/space/cold_writer.h"

namespace dodeca::store {

// Appends copies of the live records and of the live and retained blocks of `segment` to the log.
// The blocks of a segment on the slow tier go to a cold segment instead.
// Afterwards the segment has no live bytes, except quarantined blocks and those of shards that are
// being removed.
Task<Status> compact_segment(StoreContext& context, LogWriter& log, SegmentId segment);

// Is called with the id and all extents of a blob.
using BlobFilter = std::function<bool(const BlobId&, const ExtentList&)>;
// Passes those blocks of the log segment `segment` whose blob `filter` selects to `writer`, and
// lets that write whenever it is full.
Task<Status> demote_blocks(StoreContext& context, LogWriter& log, SegmentId segment,
                           ColdWriter& writer, BlobFilter filter);

// Discards the absent blocks of `segments`, quarantines the unreadable ones, and copies the rest
// while there is room for it, in one scan of the index. It advances context.damage_scan_group, and
// stops the store on an error.
Task<> repair_damaged_segments(StoreContext& context, LogWriter& log, std::set<SegmentId> segments);

// Reads the live blocks of `segment` from the disk and quarantines the unreadable ones.
Task<Status> discard_lost_blocks(StoreContext& context, LogWriter& log, SegmentId segment);
// Compacts the open segments that another program has unlinked, and closes each after its copy,
// which frees its space. Continues after a failure, and returns the last one.
Task<Status> compact_unlinked_segments(StoreContext& context, LogWriter& log);

}  // namespace dodeca::store
