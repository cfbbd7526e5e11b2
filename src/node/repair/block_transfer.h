#pragma once

#include <deque>

#include "node/repair/block_recovery.h"
#include "node/repair/repair_context.h"

namespace dodeca {

enum class TransferKind {
  kStoredWrites,
  kAwaitedWrite,  // A client waits for it, so it does not wait for the budget.
  kUnfinishedUploads,
  kSupersededBlobs,  // Its reads renew no retention, and it skips the rows that are retained here.
};

// The progress of the transfer of one write's blobs, or of one blob that no write links.
struct TransferItem {
  WriteSummary write;                           // For an unlinked blob, its id and kStaged.
  Epoch begin_epoch = 0;                        // Of an unlinked blob.
  std::optional<PlacementHash> placement_hash;  // Likewise.
  std::optional<std::uint64_t> copy_key_hash;   // See find_copy_key_hash.
  TimePoint start_time;
  Status status;
  bool is_complete = true;
  bool is_abandoned = false;  // Its further rows are not worth fetching.
};

// Fetches and stores the missing blocks of blobs of one shard, whose ranges share batches.
class BlockTransfer {
 public:
  // The items of the batches for which the throttle has no room before `deadline` fail.
  BlockTransfer(RepairContext& context, ShardId shard, TransferKind kind,
                TimePoint deadline = kNoDeadline)
      : context_(context), shard_(shard), kind_(kind), deadline_(deadline) {}

  void set_max_batch_bytes(std::uint64_t byte_count) { max_batch_bytes_ = byte_count; }
  // Each adds one item, and completes when all its full batches have started.
  Task<> add_write(const WriteRecord& record);
  Task<> add_unlinked_blob(UnlinkedBlob blob);
  Task<> add_superseded_blob(SupersededBlob entry);
  // Completes when every item has its outcome.
  Task<> finish_items();

  const std::deque<TransferItem>& get_items() const { return items_; }
  // Whether the store has refused a block with kNoSpace. Further fetches would be wasted.
  bool is_out_of_space() const { return is_out_of_space_; }

 private:
  struct PendingBatch {
    BlockBatch blocks;
    std::vector<TransferItem*> items;  // By range.
    std::uint64_t byte_count = 0;
    RowIndex row_count = 0;
  };

  Task<> add_item(TransferItem new_item, std::span<const BlobReference> blobs, RowIndex first_row);
  Task<> add_anchor(const WriteRecord& record);
  bool is_batch_full() const;
  RowIndex get_max_batch_row_count() const;
  Task<> start_batch();
  Task<> fetch_batch(PendingBatch batch, RepairCause cause, RepairWindow::Reservation reservation);
  Task<BatchBlocks> catch_up_batch(const PendingBatch& batch,
                                   RepairWindow::Reservation& reservation);
  Task<BatchBlocks> copy_batch(const BlockBatch& batch,
                               const RepairWindow::Reservation& reservation);
  Task<> store_range(BlockRange range, Result<std::vector<Block>> blocks, RepairCause cause,
                     TransferItem& item);
  void record_stored_bytes(RepairCause cause, bool is_damaged, std::uint64_t byte_count);

  RepairContext& context_;
  Store& store_ = context_.store;
  const ShardId shard_;
  const TransferKind kind_;
  const TimePoint deadline_;
  std::uint64_t max_batch_bytes_ = kShortBatchBytes;
  bool is_out_of_space_ = false;
  std::deque<TransferItem> items_;
  PendingBatch batch_;
  TaskScope fetches_;
};

}  // namespace dodeca
