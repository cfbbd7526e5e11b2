#pragma once

#include "object/read/row_fetch.h"

namespace dodeca {

// A caller reserves this much before it knows the size of the object.
inline constexpr std::size_t kCallerReservationSize = 128 << 10;

// Returns how many rows of `range` the first round of a read asks for.
RowIndex get_first_row_count(const ByteRange& range);

// Decodes the first bytes of a read, from the blocks that the owners send with their records and
// from further ones if necessary. StreamingReader continues after them.
class BlobReader {
 public:
  // The references must outlive the reader.
  BlobReader(ReadContext& context, const GroupRoute& route, ByteRange range);

  ByteRange get_range() const { return range_; }
  // Takes the blocks of `response`, and keeps them for `slot` if it can reserve their memory.
  void take_blocks(SlotIndex slot, ReadResponse& response);
  void discard_blocks(SlotIndex slot) { blocks_[slot].clear(); }

  // Returns a non-empty prefix of `interval` of `record`. For `requires_full_stripe`, see RowFetch.
  Task<Result<BufferChain>> fetch_first_bytes(const WriteRecord& record, ByteInterval interval,
                                              bool requires_full_stripe, bool should_cache_rows);
  // The end of the bytes, in the object, that the owners have been asked to prefetch.
  std::uint64_t get_prefetch_end() const { return prefetch_end_; }
  // The result covers the fetched bytes.
  BlockReservation take_reservation() { return std::move(reservation_); }

 private:
  bool try_reserve_blocks(const std::vector<Block>& blocks);
  Task<Result<BufferChain>> fetch_first_run(const ObjectKey& key, BlobExtent extent,
                                            ByteInterval interval, bool should_cache_rows);

  ReadContext& context_;
  const GroupRoute& route_;
  ByteRange range_;
  BlockReservation reservation_;
  std::uint64_t prefetch_end_ = 0;
  std::array<std::vector<Block>, kSlotCount> blocks_;
};

}  // namespace dodeca
