// The part of SegmentStore that reads a run of a large blob with one seek.

#include "store/segment_store.h"

namespace dodeca::store {
namespace {

// A hard disk passes over this in less than the time of a seek.
constexpr std::uint64_t kMaxGapSize = 1 << 20;
constexpr std::uint64_t kMaxReadSize = 16 << 20;

}  // namespace

Task<> SegmentStore::prefetch_blocks(ShardId shard, BlobRows rows, TimePoint deadline) {
  const PrefetchTracker::Prefetch prefetch(prefetches_, rows);
  Result<ExtentList> extents = co_await run_lookups_before(context_.runtime, deadline, [&] {
    return begin_read(shard, rows.blob, rows.first_row, rows.row_count);
  });
  if (!extents) co_return;
  std::ranges::sort(*extents, {}, [](const Extent& extent) {
    return std::tuple(extent.is_quarantined, extent.segment, extent.offset);
  });
  const PinnedExtents pin = context_.retained_blobs.pin_extents(std::move(*extents));
  const auto end = std::ranges::find_if(pin.get_extents(), &Extent::is_quarantined);
  for (auto next = pin.get_extents().begin(); next != end;) {
    const Extent& first = *next;
    std::uint64_t end_offset = first.offset;
    for (; next != end && next->segment == first.segment &&
           next->offset <= std::min(end_offset + kMaxGapSize, first.offset + kMaxReadSize);
         ++next) {
      end_offset = next->offset + next->rows.get_stored_size();
    }
    // Its buffer takes no memory while it waits for the disk.
    const TimePoint start_time = context_.runtime.get_time();
    const ReadTracker::PendingRead pending_read(context_.reads, start_time, kMaxBlockSize);
    const DiskTimeBudget::ClientRead client_read(context_.get_time_budget(first.segment));
    if (!co_await context_.files.prefetch_range(first.segment, first.offset,
                                                end_offset - first.offset, deadline)) {
      co_return;
    }
    context_.reads.record_completion(start_time, context_.runtime.get_time());
  }
}

}  // namespace dodeca::store
