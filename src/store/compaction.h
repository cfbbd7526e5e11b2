#pragma once

#include "store/store_context.h"

namespace dodeca::store {

// Appends copies of the live records and blocks of `segment` to the log. Afterwards the segment has
// no live bytes, except those of shards that are being removed.
Task<Status> compact_segment(StoreContext& context, LogWriter& log, SegmentId segment);

}  // namespace dodeca::store
