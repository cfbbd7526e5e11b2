#pragma once

#include "store/index/log_applier.h"

namespace dodeca::store {

// Makes the damage of `segment` durable in the index, if it has live bytes.
Task<Status> persist_segment_damage(IndexTables& tables, SegmentId segment);

// Returns the damaged segments with live bytes, after it has marked those whose file is missing or
// shorter than the index records. Call it before replay_log, which adopts the present sizes.
Task<Result<std::set<SegmentId>>> mark_damaged_segments(SegmentFiles& files, IndexTables& tables);

// Applies the records after the position of the index, which is the whole log for a new index, and
// then those of the cold segments that it does not know.
// Afterwards the position is the start of a segment that does not exist yet. Adds a segment to
// `damaged_segments` if it overwrites an unreadable page of it.
Task<Status> replay_log(SegmentFiles& files, IndexTables& tables, LogApplier& applier,
                        std::set<SegmentId>& damaged_segments);

}  // namespace dodeca::store
