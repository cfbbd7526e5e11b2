// The reads of SegmentStore that serve moves and rebuilds.

#include "store/log/extent_runs.h"
#include "store/segment_store.h"

namespace dodeca::store {
namespace {

// Flash and the page cache answer faster, and gain nothing from reading the gaps between extents.
constexpr Duration kMinSeekDuration = 2ms;
// A hard disk transfers this in less time than it needs for a seek.
constexpr std::uint64_t kMaxGapSize = 1 << 20;
// The requester would give up before a later start could lead to a response.
constexpr Duration kMaxQueueDuration = 4s;

DiskClass get_disk_class(WorkClass work_class) {
  if (work_class == WorkClass::kUrgent) return DiskClass::kRange;
  return work_class == WorkClass::kRepair ? DiskClass::kRepair : DiskClass::kMove;
}

struct RangeExtent {
  std::size_t range_index = 0;
  BlobId blob;
  Extent extent;
  std::uint64_t read_ahead_size = 0;  // Only on the slow tier.
};

struct BatchRead {
  // Call before a read. Fails the request if its first read is too late, and returns its status.
  bool check_start_time() {
    if (context.runtime.get_time() > std::exchange(start_deadline, kNoDeadline)) {
      status = make_error(ErrorCode::kOverloaded, "the read was queued for over timeout={}s",
                          kMaxQueueDuration / 1s);
    }
    return status.has_value();
  }

  Task<> read_extent(RangeExtent item) {
    auto read = context.is_on_slow_tier(item.extent)
                    ? context.read_slow_extent(shard, item.blob, item.extent, item.read_ahead_size,
                                               disk_class)
                    : context.read_extents(shard, item.blob, {item.extent});
    Result<std::vector<Block>> result = co_await read;
    if (result) {
      std::ranges::move(*result, std::back_inserter(blocks[item.range_index]));
    } else {
      status = Failure(result.error());
    }
  }

  Task<> read_run(std::span<const RangeExtent> run) {
    const Extent& first = run.front().extent;
    const std::uint64_t size = run.back().extent.get_end_offset() - first.offset;
    const Buffer bytes =
        (co_await context.read_range(first.segment, first.offset, size, ReadMode::kCached))
            .value_or(Buffer());
    for (const RangeExtent& item : run) {
      const std::uint64_t offset = std::min(item.extent.offset - first.offset, bytes.size());
      // A slice would keep the gaps allocated.
      const Buffer copy =
          Buffer::copy_from(bytes.get_view().substr(offset, item.extent.rows.get_stored_size()));
      DecodedExtent decoded = decode_extent(item.blob, shard.slot, item.extent, copy);
      if (decoded.damaged_extents.empty()) {
        std::ranges::move(decoded.blocks, std::back_inserter(blocks[item.range_index]));
      } else {
        co_await read_extent(item);  // The failure of the run's read may belong to a gap.
      }
    }
  }

  Task<> read_next_runs() {
    while (!remainder.empty() && status) {
      DiskQueue::Turn turn(context.log_queue, disk_class);
      co_await turn.wait_for_disk(kMaxRunSize);
      if (remainder.empty() || !check_start_time()) co_return;
      // A fast directory is flash, whatever a busy CPU makes it look like.
      const bool merges_extents = does_disk_seek && !context.slow_tier;
      const std::span<const RangeExtent> run =
          merges_extents ? take_extent_run(remainder, kMaxGapSize) : remainder.first(1);
      remainder = remainder.subspan(run.size());
      co_await (run.size() == 1 ? read_extent(run.front()) : read_run(run));
      completion_times.push_back(context.runtime.get_time());
    }
  }

  // `permits` lets the requests finish one after another. Otherwise all could exceed their timeout.
  Task<> read_slow_extents(std::span<const RangeExtent> items, Semaphore& permits) {
    Semaphore::Permit permit;
    if (disk_class != DiskClass::kRange) permit = co_await permits.acquire(items.size());
    if (!check_start_time()) co_return;
    TaskScope readers;
    for (const RangeExtent& item : items) readers.spawn(read_extent(item));
    co_await readers.join_all();
  }

  StoreContext& context;
  ShardId shard;
  DiskClass disk_class = DiskClass::kRepair;
  const bool& does_disk_seek;  // An earlier request can measure it while this one is queued.
  std::span<const RangeExtent> remainder;
  std::vector<std::vector<Block>> blocks;
  std::vector<TimePoint> completion_times;
  TimePoint start_deadline = context.runtime.get_time() + kMaxQueueDuration;
  Status status;
};

}  // namespace

Task<Result<std::vector<std::vector<Block>>>> SegmentStore::read_block_ranges(
    ShardId shard, std::vector<BlobRows> ranges, WorkClass work_class) {
  std::vector<RangeExtent> items;
  std::vector<RangeExtent> slow_items;
  std::vector<PinnedExtents> pins;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const BlobRows& rows = ranges[index];
    const std::uint64_t end_row = std::uint64_t{rows.first_row} + rows.row_count;
    // The requester continues with the rest of the piece, and then with the rest of the shard.
    const std::uint64_t read_ahead_end_row =
        end_row + (context_.slow_tier ? kMaxReadAheadRowCount : 0);
    const Result<ExtentList> extents = co_await tables_.run_step([&] {
      return begin_read(shard, rows.blob, rows.first_row, read_ahead_end_row - rows.first_row);
    });
    DODECA_CO_RETURN_IF_ERROR(extents);
    pins.push_back(
        context_.retained_blobs.pin_extents(clip_extents(*extents, rows.first_row, end_row)));
    for (const Extent& extent : pins.back().get_extents()) {
      if (context_.is_on_slow_tier(extent)) {
        slow_items.push_back({index, rows.blob, extent,
                              compute_read_ahead_size(extent, *extents, read_ahead_end_row,
                                                      kMaxGapSize / kMaxBlockSize)});
      } else {
        items.push_back({index, rows.blob, extent});
      }
    }
  }
  sort_by_position(items);
  sort_by_position(slow_items);
  BatchRead read{context_,        shard, get_disk_class(work_class),
                 does_disk_seek_, items, std::vector<std::vector<Block>>(ranges.size())};
  const TimePoint start_time = context_.runtime.get_time();
  TaskScope readers;
  for (std::size_t count = 0; count < items.size(); ++count) readers.spawn(read.read_next_runs());
  if (!slow_items.empty()) {
    readers.spawn(read.read_slow_extents(
        slow_items, work_class == WorkClass::kRepair ? slow_repair_extents_ : slow_move_extents_));
  }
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
