#pragma once

#include <list>

#include "runtime/disk.h"
#include "store/log/disk_queue.h"
#include "store/log/extent.h"

namespace dodeca::store {

inline constexpr RowIndex kMaxReadAheadRowCount = DiskQueue::kMaxTurnSize / kMaxBlockSize;

// Returns the bytes that follow `extent` in its file and hold the next rows below `end_row`.
// `extents` are those of its blob below `end_row`. If the blob ends before that row, the result
// includes up to `max_foreign_row_count` rows of whatever follows it: a cold segment is sorted, so
// that is probably the next part of the object, or the next piece of the shard.
std::uint64_t compute_read_ahead_size(const Extent& extent, const ExtentList& extents,
                                      std::uint64_t end_row, RowIndex max_foreign_row_count);

// Loads long runs of a hard disk into the page cache, each in one turn of its queue. The kernel's
// own read-ahead is usually 128 KiB, for which a hard disk seeks 93% of the time.
class ReadAhead {
 public:
  explicit ReadAhead(DiskQueue& queue) : queue_(queue) {}

  // Waits until the page cache has `extent` of `file`, or its read has failed. If that needs a new
  // run, the run continues for `read_ahead_size` bytes afterwards. Returns false, at once, if such
  // a run would hold only `extent`.
  Task<bool> load_extent(std::shared_ptr<File> file, Extent extent, std::uint64_t read_ahead_size,
                         DiskClass disk_class);

 private:
  struct Run {
    SegmentId segment{};
    std::uint64_t first_offset = 0;
    std::uint64_t end_offset = 0;
    std::uint64_t loaded_offset = first_offset;
    Notifier advanced;
  };

  std::shared_ptr<Run> find_run(SegmentId segment, std::uint64_t offset) const;
  Task<> load_run(std::shared_ptr<File> file, std::shared_ptr<Run> run, DiskClass disk_class);

  DiskQueue& queue_;
  std::list<std::shared_ptr<Run>> runs_;  // The unfinished ones.
  TaskScope tasks_;
};

}  // namespace dodeca::store
