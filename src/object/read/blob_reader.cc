#include "object/read/blob_reader.h"

namespace dodeca {
namespace {

// An object of up to 1 MiB takes one round trip.
constexpr RowIndex kFirstRowCount = 2;
// A caller reserves this much before it knows the size of the object.
constexpr std::size_t kCallerReservationSize = 128 << 10;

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
  RowFetch fetch(context_, find_first_extent(record, interval, row_count), requires_full_stripe);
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

}  // namespace dodeca
