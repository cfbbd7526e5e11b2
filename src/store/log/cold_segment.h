#pragma once

// A cold segment is an immutable file of the data directory: a file header, blocks, a manifest that
// describes them, and a RecordHeader of the manifest. docs/storage-format.md specifies it.

#include "store/log/segment_files.h"

namespace dodeca::store {

// Relocations with a BlocksMutation and one run each, in the order of their blocks.
using ColdManifest = std::vector<LogRecord>;

struct ColdEntry {
  LogRecord record;
  Extent extent;
};

std::vector<ColdEntry> locate_cold_entries(SegmentId segment, ColdManifest manifest);
// Returns what follows the blocks, which end at `offset`.
Buffer encode_cold_trailer(DiskId disk, SegmentId segment, std::uint64_t offset,
                           const ColdManifest& manifest);
// Returns kCorruption if the manifest is damaged or belongs to another file.
Task<Result<std::vector<ColdEntry>>> read_cold_entries(SegmentFiles& files, SegmentId segment,
                                                       ReadMode mode = ReadMode::kCached);

// The name under which the file is written. A start removes such files.
std::string format_unfinished_name(SegmentId segment);
Task<Status> remove_unfinished_segments(Directory& directory);

}  // namespace dodeca::store
