// The reads of SegmentStore that serve moves and rebuilds.

#include "store/log/extent_runs.h"
#include "store/segment_store.h"

namespace dodeca::store {
namespace {

// Flash and the page cache answer faster, and gain nothing from reading the gaps between extents.
constexpr Duration kMinSeekDuration = 2ms;
// Bounds the memory of the gaps.
constexpr std::size_t kConcurrentRunCount = 4;
// A hard disk transfers this in less time than it needs for a seek.
constexpr std::uint64_t kMaxGapSize = 1 << 20;

struct RangeExtent {
  std::size_t range_index = 0;
  BlobId blob;
  Extent extent;
};

struct BatchRead {
  Task<> read_extent(RangeExtent item) {
    auto result = co_await context.read_extents(shard, item.blob, {item.extent});
    if (result) {
      std::ranges::move(*result, std::back_inserter(blocks[item.range_index]));
    } else {
      status = Failure(result.error());
    }
  }

  Task<> read_run(std::span<const RangeExtent> run) {
    const Extent& first = run.front().extent;
    const Extent& last = run.back().extent;
    const std::uint64_t size = last.offset + last.rows.get_stored_size() - first.offset;
    const Buffer bytes =
        (co_await context.read_range(first.segment, first.offset, size, ReadMode::kCached))
            .value_or(Buffer());
    for (const RangeExtent& item : run) {
      const std::uint64_t offset = std::min(item.extent.offset - first.offset, bytes.size());
      // A slice would keep the gaps allocated.
      const Buffer copy =
          Buffer::copy_from(bytes.get_view().substr(offset, item.extent.rows.get_stored_size()));
      DecodedExtent decoded = decode_extent(item.blob, shard.slot, item.extent, copy);
      if (decoded.damaged_extents.empty() && !item.extent.is_quarantined) {
        std::ranges::move(decoded.blocks, std::back_inserter(blocks[item.range_index]));
      } else {
        co_await read_extent(item);  // The failure of the run's read may belong to a gap.
      }
    }
  }

  Task<> read_next_runs() {
    while (!remainder.empty() && status) {
      const std::span<const RangeExtent> run =
          merges_extents ? take_extent_run(remainder, kMaxGapSize) : remainder.first(1);
      remainder = remainder.subspan(run.size());
      co_await (run.size() == 1 ? read_extent(run.front()) : read_run(run));
      completion_times.push_back(context.runtime.get_time());
    }
  }

  StoreContext& context;
  ShardId shard;
  bool merges_extents = false;
  std::span<const RangeExtent> remainder;
  std::vector<std::vector<Block>> blocks;
  std::vector<TimePoint> completion_times;
  Status status;
};

}  // namespace

Task<Result<std::vector<std::vector<Block>>>> SegmentStore::read_block_ranges(
    ShardId shard, std::vector<BlobRows> ranges) {
  std::vector<RangeExtent> items;
  std::vector<PinnedExtents> pins;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const BlobRows& rows = ranges[index];
    const Result<ExtentList> extents = co_await tables_.run_step([&] {
      return begin_read(shard, rows.blob, rows.first_row, rows.row_count, rows.skips_renewal);
    });
    DODECA_CO_RETURN_IF_ERROR(extents);
    pins.push_back(context_.retained_blobs.pin_extents(*extents));
    for (const Extent& extent : *extents) items.push_back({index, rows.blob, extent});
  }
  std::ranges::sort(items, {}, [](const RangeExtent& item) {
    return std::pair(item.extent.segment, item.extent.offset);
  });
  BatchRead read{context_, shard, does_disk_seek_, items,
                 std::vector<std::vector<Block>>(ranges.size())};
  const TimePoint start_time = context_.runtime.get_time();
  TaskScope readers;
  const std::size_t reader_count = read.merges_extents ? kConcurrentRunCount : items.size();
  for (std::size_t count = 0; count < reader_count; ++count) readers.spawn(read.read_next_runs());
  co_await readers.join_all();
  // The spacing of concurrent completions excludes the wait in the disk's queue.
  if (const auto& times = read.completion_times; times.size() > 1) {
    does_disk_seek_ = (times.back() - times.front()) / (std::ssize(times) - 1) >= kMinSeekDuration;
  } else if (times.size() == 1 && times.front() - start_time < kMinSeekDuration) {
    does_disk_seek_ = false;
  }
  DODECA_CO_RETURN_IF_ERROR(read.status);
  for (std::vector<Block>& blocks : read.blocks) std::ranges::sort(blocks, {}, &Block::row);
  co_return std::move(read.blocks);
}

}  // namespace dodeca::store
