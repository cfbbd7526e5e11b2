#include "object/read/blob_reader.h"

#include "object/read/run_fetch.h"

namespace dodeca {
namespace {

// An object of up to 1 MiB takes one round trip.
constexpr RowIndex kFirstRowCount = 2;
// Players ask for the whole rest of a video, and often abandon that after its first bytes.
constexpr std::uint64_t kMaxPrefetchedRangeSize = 32 << 20;

std::size_t count_block_bytes(const std::vector<Block>& blocks) {
  std::size_t byte_count = 0;
  for (const Block& block : blocks) byte_count += block.data.size();
  return byte_count;
}

}  // namespace

RowIndex get_first_row_count(const ByteRange& range) {
  if (range.length == 0) return 0;
  const bool is_in_one_row = range.offset && range.length <= kRowSize - *range.offset % kRowSize;
  return is_in_one_row ? 1 : kFirstRowCount;
}

BlobReader::BlobReader(ReadContext& context, const GroupRoute& route, ByteRange range)
    : context_(context), route_(route), range_(range) {
  if (range_.length > 0) reservation_ = {context.block_memory, kCallerReservationSize};
}

void BlobReader::take_blocks(SlotIndex slot, ReadResponse& response) {
  std::vector<Block> blocks = std::move(response.blocks);
  append_stored_blocks(response.stored_runs, blocks);
  response.stored_runs.clear();
  discard_blocks(slot);
  if (try_reserve_blocks(blocks)) blocks_[slot] = std::move(blocks);
}

bool BlobReader::try_reserve_blocks(const std::vector<Block>& blocks) {
  const std::size_t response_bytes = count_block_bytes(blocks);
  const std::size_t stripe_bytes = kDataSlotCount * response_bytes;
  // Without a quorum, the read would occupy for seconds the memory that other groups' reads need.
  if (stripe_bytes > kCallerReservationSize &&
      get_responsive_slots(context_.connection, route_, kUnreachableDuration).size() <
          kReadQuorum) {
    return false;
  }
  std::size_t total_bytes = response_bytes;
  for (const std::vector<Block>& other : blocks_) total_bytes += count_block_bytes(other);
  return total_bytes <= reservation_.get_size() ||
         (total_bytes <= stripe_bytes && reservation_.try_grow(stripe_bytes));
}

Task<Result<BufferChain>> BlobReader::fetch_first_bytes(const WriteRecord& record,
                                                        ByteInterval interval,
                                                        bool requires_full_stripe,
                                                        bool should_cache_rows) {
  const RowIndex row_count = std::max<RowIndex>(get_first_row_count(range_), 1);
  BlobExtent extent = find_first_extent(record, interval, row_count);
  const ReadPlan plan = extent.plan_read(row_count);
  if (plan.slot && !requires_full_stripe)
    co_return co_await fetch_first_run(record.key, extent, interval, should_cache_rows);
  extent.interval = plan.interval;
  RowFetch fetch(context_, extent, requires_full_stripe);
  fetch.limit_memory(reservation_, context_.connection.get_runtime().get_time() + kRetryTimeout);
  for (int slot = 0; slot < kSlotCount; ++slot) {
    fetch.add_blocks(route_, slot, blocks_[slot]);
    discard_blocks(slot);
  }
  if (!fetch.is_complete()) {
    DODECA_CO_RETURN_IF_ERROR(co_await fetch.fetch_missing_blocks(record.key, true));
  }
  if (should_cache_rows) fetch.fill_cache();
  co_return fetch.decode_extent();
}

Task<Result<BufferChain>> BlobReader::fetch_first_run(const ObjectKey& key, BlobExtent extent,
                                                      ByteInterval interval,
                                                      bool should_cache_rows) {
  for (int slot = 0; slot < kSlotCount; ++slot) discard_blocks(slot);
  const std::uint64_t begin = extent.interval.begin;
  const std::uint64_t length = interval.end - interval.begin;
  const std::uint64_t prefetch_size = length > kMaxPrefetchedRangeSize ? extent.get_size() : length;
  const ReadPlan prefetch =
      BlobExtent{extent.blob, {begin, begin + prefetch_size}}.plan_read(kMaxStripeRowCount);
  prefetch_end_ = interval.begin + (prefetch.interval.end - begin);
  // The cache takes only whole rows, so the next batch begins with one.
  std::uint64_t& end = extent.interval.end;
  if (prefetch.interval.end < end) {
    const std::uint64_t row_offset = prefetch.interval.end / kRowSize * kRowSize;
    end = row_offset > begin ? row_offset : prefetch.interval.end;
  }
  if (!reservation_.try_grow(extent.get_block_bytes()))
    extent.interval = extent.plan_read(kCallerReservationSize / kMaxBlockSize).interval;
  RunFetch fetch(context_, key, extent, prefetch.row_count);
  fetch.record_latency();
  Result<BufferChain> bytes = co_await fetch.read_next(
      reservation_, context_.connection.get_runtime().get_time() + kRetryTimeout);
  if (bytes && should_cache_rows) fill_cache_from_bytes(context_, extent, *bytes);
  co_return bytes;
}

}  // namespace dodeca
