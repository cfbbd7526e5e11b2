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
// Covers the head of a log record between two parts of a piece.
constexpr std::uint64_t kMaxAdjacentGapSize = 2 * kPageSize;
constexpr std::uint64_t kMinUncachedSize = 512 << 10;
// After this, a request reads its remainder without pauses, so that it meets its deadline on a
// saturated disk.
constexpr Duration kMaxYieldingDuration = 1s;

struct RangeExtent {
  std::size_t range_index = 0;
  BlobId blob;
  Extent extent;
};

std::uint64_t count_stored_bytes(std::span<const RangeExtent> items) {
  std::uint64_t byte_count = 0;
  for (const RangeExtent& item : items) byte_count += item.extent.rows.get_stored_size();
  return byte_count;
}

// Reads the extents of one request that lie on one disk.
struct BatchRead {
  Task<> read_extent(RangeExtent item) {
    auto result = co_await context.read_extents(shard, item.blob, {item.extent}, mode);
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
        (co_await context.read_range(first.segment, first.offset, size, mode)).value_or(Buffer());
    for (const RangeExtent& item : run) {
      const std::uint64_t offset = std::min(item.extent.offset - first.offset, bytes.size());
      Buffer part = bytes.get_suffix(offset);
      // A slice would keep the gaps allocated.
      if (size > 2 * count_stored_bytes(run))
        part = Buffer::copy_from(part.get_view().substr(0, item.extent.rows.get_stored_size()));
      DecodedExtent decoded = decode_extent(item.blob, shard.slot, item.extent, part);
      if (decoded.damaged_extents.empty() && !item.extent.is_quarantined) {
        std::ranges::move(decoded.blocks, std::back_inserter(blocks[item.range_index]));
      } else {
        co_await read_extent(item);  // The failure of the run's read may belong to a gap.
      }
    }
  }

  Task<> read_next_run(std::uint64_t max_run_size) {
    // Small pieces on flash are read one by one, because a run would only add a copy.
    const bool merges_extents = does_disk_seek || byte_count > kMaxRunSize;
    const std::span<const RangeExtent> run =
        merges_extents
            ? take_extent_run(remainder, does_disk_seek ? kMaxGapSize : kMaxAdjacentGapSize,
                              max_run_size)
            : remainder.first(1);
    remainder = remainder.subspan(run.size());
    return run.size() == 1 ? read_extent(run.front()) : read_run(run);
  }

  Task<> read_next_runs(std::uint64_t max_run_size) {
    while (!remainder.empty() && status) {
      co_await read_next_run(max_run_size);
      completion_times.push_back(context.runtime.get_time());
    }
  }

  // Reads one short run at a time, so that a client waits for no more than that.
  Task<> read_between_clients(DiskTimeBudget::Turn& turn) {
    const TimePoint end_time = context.runtime.get_time() + kMaxYieldingDuration;
    while (!remainder.empty() && status && context.runtime.get_time() < end_time) {
      co_await read_next_run(kMaxRunSize);
      if (!remainder.empty()) co_await turn.yield_to_clients();
    }
  }

  // `turn` is null for an urgent read.
  Task<Status> read_all_extents(const DiskTimeBudget& budget, DiskTimeBudget::Turn* turn) {
    const bool is_contended = turn != nullptr && budget.is_contended();
    // The page cache of such a disk holds the read-ahead of the clients' streams.
    if (turn != nullptr && byte_count >= kMinUncachedSize &&
        (is_contended ||
         context.files.get_layout().is_on_slow_tier(remainder.front().extent.segment)))
      mode = ReadMode::kUncached;
    if (is_contended && (does_disk_seek || byte_count > kMaxRunSize))
      co_await read_between_clients(*turn);
    const TimePoint start_time = context.runtime.get_time();
    TaskScope readers;
    // One read covers a long piece, so that no other turn can move the head in between.
    const std::uint64_t max_run_size = std::max(kMaxRunSize, byte_count + byte_count / 8);
    const std::size_t reader_count = does_disk_seek ? kConcurrentRunCount : remainder.size();
    for (std::size_t count = 0; count < reader_count; ++count)
      readers.spawn(read_next_runs(max_run_size));
    co_await readers.join_all();
    // The spacing of concurrent completions excludes the wait in the disk's queue.
    if (const auto& times = completion_times; times.size() > 1) {
      does_disk_seek = (times.back() - times.front()) / (std::ssize(times) - 1) >= kMinSeekDuration;
    } else if (times.size() == 1 && times.front() - start_time < kMinSeekDuration) {
      does_disk_seek = false;
    }
    co_return status;
  }

  StoreContext& context;
  ShardId shard;
  bool& does_disk_seek;
  std::span<const RangeExtent> remainder;
  std::vector<std::vector<Block>>& blocks;
  const std::uint64_t byte_count = count_stored_bytes(remainder);
  ReadMode mode = ReadMode::kCached;
  std::vector<TimePoint> completion_times;
  Status status;
};

}  // namespace

Task<Result<std::vector<std::vector<Block>>>> SegmentStore::read_block_ranges(
    ShardId shard, std::vector<BlobRows> ranges, WorkClass work_class, TimePoint deadline) {
  // The index is in the log directory, so this turn also covers the lookups.
  auto turn = co_await context_.log_directory_time.acquire_turn(work_class, deadline);
  DODECA_CO_RETURN_IF_ERROR(turn);
  std::vector<RangeExtent> items;
  std::vector<PinnedExtents> pins;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const BlobRows& rows = ranges[index];
    const Result<ExtentList> extents = co_await tables_.run_step([&] {
      return begin_read(shard, rows.blob, rows.first_row, rows.row_count, rows.skips_renewal);
    });
    DODECA_CO_RETURN_IF_ERROR(extents);
    pins.push_back(context_.retained_blobs.pin_extents(*extents));
    for (const Extent& extent : *extents) append_slices(items, {index, rows.blob, extent});
  }
  const auto is_on_slow_tier = [&](const RangeExtent& item) {
    return context_.files.get_layout().is_on_slow_tier(item.extent.segment);
  };
  std::ranges::sort(items, {}, [&](const RangeExtent& item) {
    return std::tuple(is_on_slow_tier(item), item.extent.segment, item.extent.offset);
  });
  const std::span slow_items(std::ranges::find_if(items, is_on_slow_tier), items.end());
  std::vector<std::vector<Block>> blocks(ranges.size());
  BatchRead log_read{
      context_, shard, does_log_directory_seek_, {items.data(), slow_items.data()}, blocks};
  DODECA_CO_RETURN_IF_ERROR(
      co_await log_read.read_all_extents(context_.log_directory_time, turn->get()));
  turn->reset();
  if (!slow_items.empty()) {
    turn = co_await context_.slow_tier_time.acquire_turn(work_class, deadline);
    DODECA_CO_RETURN_IF_ERROR(turn);
    BatchRead slow_read{context_, shard, does_slow_tier_seek_, slow_items, blocks};
    DODECA_CO_RETURN_IF_ERROR(
        co_await slow_read.read_all_extents(context_.slow_tier_time, turn->get()));
  }
  for (std::vector<Block>& range_blocks : blocks) std::ranges::sort(range_blocks, {}, &Block::row);
  co_return blocks;
}

}  // namespace dodeca::store
