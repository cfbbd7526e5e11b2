#pragma once

#include "cluster/group_route.h"
#include "cluster/hedge_policy.h"
#include "codec/layout.h"
#include "object/cache/blob_list_cache.h"
#include "object/cache/object_cache.h"
#include "object/cache/version_validator.h"
#include "object/cache/witness_validator.h"
#include "object/read/block_reservation.h"

namespace dodeca {

class HomeClient;
struct RetainerRegistry;

// What the reads of one client share.
struct ReadContext {
  ClusterConnection& connection;
  std::shared_ptr<ObjectCache> cache;       // May be null.
  std::optional<WitnessValidator> witness;  // Present with `cache`.
  std::shared_ptr<HomeClient> homes;        // Null without read copies, which need `cache`.
  VersionValidator validator{connection};
  HedgePolicy first_round_policy{3ms, 15ms};
  HedgePolicy batch_policy{10ms, 100ms};
  // The hedge of a run asks 8 owners, and a busy hard disk has several runs of 50 ms in its queue.
  HedgePolicy run_policy{20ms, 1s};
  BlobListCache blob_lists;
  // By the id of a chosen acceptance, which may list 10,000 blobs: the upload that its last write
  // completes.
  LruMap<WriteId, std::optional<UploadId>> accepted_uploads{4096};
  std::shared_ptr<RetainerRegistry> retainer_registry;  // Null before the first long read.
  BlockMemory block_memory;
};

inline constexpr ByteRange kEmptyRange{.length = 0};

// A non-empty byte interval of one blob.
struct BlobExtent {
  BlobReference blob;
  ByteInterval interval;

  std::uint64_t get_size() const { return interval.end - interval.begin; }
  // Returns the size of the whole blocks that hold the bytes.
  std::uint64_t get_block_bytes() const {
    return ((interval.end - 1) / kMaxBlockSize - interval.begin / kMaxBlockSize + 1) *
           kMaxBlockSize;
  }
  ReadPlan plan_read(RowIndex max_row_count) const {
    return get_layout(blob.layout).plan_read(blob.size, interval, max_row_count);
  }
};

// Returns the longest prefix of `interval`, in object offsets, that lies in `max_row_count` rows of
// one blob, counted as in layout 0. Requires: `interval` is not empty and lies in the object.
BlobExtent find_first_extent(const WriteRecord& record, ByteInterval interval,
                             RowIndex max_row_count);

// Returns whether a reader of a run should wait for `holder`, instead of reading 8 times the bytes.
bool is_holder_answering(ClusterConnection& connection, const Holder& holder);

// Collects verified blocks until the bytes of one extent can be decoded.
class RowFetch {
 public:
  // If `requires_full_stripe` is set, each row needs 8 blocks even if fewer hold the extent.
  // Requires: one ReadPlan covers `extent`.
  RowFetch(ReadContext& context, BlobExtent extent, bool requires_full_stripe = false);

  // Bounds the blocks that it holds by `reservation`, which must outlive it. fetch_missing_blocks
  // waits until `deadline` for a larger one. Requires: it has no blocks yet.
  void limit_memory(BlockReservation& reservation, TimePoint deadline) {
    reservation_ = &reservation;
    reservation_deadline_ = deadline;
  }
  // Asks the owner of `slot` only if the others do not suffice.
  void avoid_slot(SlotIndex slot) { avoided_slots_.insert(slot); }
  // See GetBlocksRequest. It applies to the owners that are asked first, and not to hedges.
  void set_prefetch_row_count(RowIndex row_count) { prefetch_row_count_ = row_count; }
  // Keeps those of `blocks` that belong to the extent's rows and are intact. Reports the corrupt
  // ones to `holder`, which has sent them.
  void add_blocks(const GroupRoute& route, HolderIndex holder, std::vector<Block>& blocks);
  bool is_complete() const { return get_missing_count(true) == 0; }

  // Fetches the missing blocks from the holders of `key`. If `asks_all_holders` is set, that takes
  // one round trip whichever of them lack blocks; otherwise it asks as few as possible, and
  // accepts blocks that their holders have not verified.
  Task<Status> fetch_missing_blocks(const ObjectKey& key, bool asks_all_holders);
  // Asks for as few blocks as possible and, if that fails, all holders.
  Task<Status> fetch_blocks(const ObjectKey& key);
  // Asks only `holder`.
  Task<Status> fetch_from_holder(const GroupRoute& route, HolderIndex holder);
  // Requires: is_complete().
  Result<BufferChain> decode_extent();
  // Offers the rows of which it has 8 blocks to the context's cache, unless the extent is a run's.
  void fill_cache();

 private:
  struct Row : RowReadPlan {
    RowIndex index = 0;
    SlotSet present_slots;
    RowBlocks blocks;
  };

  Future<Result<GetBlocksResponse>> request_blocks(const GroupRoute& route, HolderIndex holder,
                                                   bool accepts_stored_runs,
                                                   RowIndex prefetch_row_count = 0);
  Task<Status> run_round(const GroupRoute& route, bool asks_all_holders, TimePoint deadline);
  // Returns the size of 8 blocks of each row.
  std::size_t compute_stripe_size() const;
  bool try_reserve_block(std::size_t block_size);
  Task<Status> reserve_stripes();
  bool is_row_complete(const Row& row) const;
  // Returns how many more slots are needed: to decode, or else to read the bytes directly.
  int get_missing_count(bool should_decode) const;
  SlotSet get_missing_required_slots() const;
  SlotSet get_complete_slots() const;

  ReadContext& context_;
  BlobId blob_;
  std::uint64_t blob_size_;
  const Layout& layout_;
  int min_piece_count_ = layout_.get_min_piece_count();
  bool requires_full_stripe_;
  bool is_run_ = false;
  SlotSet avoided_slots_;
  RowIndex prefetch_row_count_ = 0;
  std::vector<Row> rows_;
  BlockReservation* reservation_ = nullptr;  // Null without a limit.
  TimePoint reservation_deadline_;
  std::size_t held_bytes_ = 0;
  bool lacks_memory_ = false;  // A block was discarded, because `reservation_` could not grow.
};

}  // namespace dodeca
