#pragma once

#include "object/read/row_fetch.h"

namespace dodeca {

// Reads a part of one run (codec/layout.h) from the owner that holds it. If that fails or is
// overdue, it decodes the bytes from the other slots in small steps, until the owner has answered.
class RunFetch {
 public:
  // Sends the request. The disk reads `prefetch_row_count` rows at once; see GetBlocksRequest. The
  // references must outlive the fetch. Requires: `extent` lies in kMaxBlocksPerMessage rows of a
  // run.
  RunFetch(ReadContext& context, const ObjectKey& key, const BlobExtent& extent,
           RowIndex prefetch_row_count);

  bool is_finished() const { return remainder_.get_size() == 0; }
  // Returns the next bytes. `reservation` covers the blocks of the extent, and grows for the
  // sources of a step; see RowFetch::limit_memory. Requires: !is_finished().
  Task<Result<BufferChain>> read_next(BlockReservation& reservation, TimePoint deadline);
  // Lets the latency of the owner's response set the delay of later hedges. That suits the first
  // fetch of a read, which is the one that waits for the disk.
  void record_latency() { records_latency_ = true; }

 private:
  Task<> fetch_from_owner(BlobExtent extent);
  Task<> wait_for_owner();
  Task<> decode_step(BlockReservation& reservation, TimePoint deadline,
                     std::optional<Result<BufferChain>>& result);

  ReadContext& context_;
  const ObjectKey& key_;
  const GroupRoute route_;
  BlobExtent remainder_;
  const SlotIndex slot_;
  RowIndex prefetch_row_count_;
  const TimePoint start_time_;
  bool records_latency_ = false;
  bool is_hedged_ = false;
  BufferChain owner_bytes_;  // One buffer for each block of the extent, once the owner has them.
  Notifier changed_;
  TaskScope owner_task_;
};

// Offers the rows, as in layout 0, that `bytes` of `extent` contain to the context's cache.
void fill_cache_from_bytes(ReadContext& context, const BlobExtent& extent,
                           const BufferChain& bytes);

}  // namespace dodeca
