#pragma once

#include "object/rounds/record_round.h"

namespace dodeca {

// Encodes one blob, and streams all but its last batch of rows to the owners. The last batch is
// left for the stage request, so a small blob sends nothing here. Each batch stays in memory until
// 10 counted owners have accepted it.
class BlobUpload {
 public:
  // `record` names the key, the blob and the begin epoch. It must outlive the upload.
  BlobUpload(ClusterConnection& connection, const WriteRecord& record)
      : connection_(connection), record_(record) {}

  // Suspends while the window is full.
  Task<Status> append(Buffer data);
  // Ends the blob and returns its last batch. Earlier batches may still be in flight.
  BlocksBySlot take_last_batch();

  std::uint64_t get_size() const { return size_; }
  bool has_streamed_batches() const { return incomplete_slots_ != nullptr; }
  // The first failure of a batch.
  const Status& get_status() const { return status_; }

 private:
  // The request of one batch to one owner. Owners do not fence it, so it outlasts its round.
  struct BatchCall {
    NodeId node = kNoNode;  // Also after a failure.
    Epoch start_epoch = 0;  // Of the owner's process.
    bool has_succeeded = false;
    Future<Result<EmptyResponse>> reply;  // For the latest round.
  };
  using BatchCalls = std::array<std::shared_ptr<BatchCall>, kSlotCount>;

  void append_to_stripe(const Buffer& data);
  void encode_current_stripe();
  Task<Status> flush_batch();
  Task<> upload_batch(BlocksBySlot batch);
  Task<Status> run_batch_round(const GroupRoute& route, const BlocksBySlot& batch,
                               BatchCalls& calls, bool& is_fenced);
  Task<> backfill_replaced_owners();

  ClusterConnection& connection_;
  const WriteRecord& record_;
  const Layout& layout_ = get_layout(BlobReference().layout);
  const std::size_t stripe_size_ = layout_.get_stripe_size();
  std::uint64_t size_ = 0;
  Buffer stripe_;  // Its first filled_size_ bytes are the current stripe.
  std::size_t filled_size_ = 0;
  BlocksBySlot batch_;
  // Those that have missed a batch. Shared with the callbacks, which outlive their rounds.
  std::shared_ptr<SlotSet> incomplete_slots_;
  int running_batch_count_ = 0;
  Notifier batch_finished_;
  std::uint64_t streamed_size_ = 0;  // Of the batches that have been started.
  Status status_;
  TaskScope scope_;
};

}  // namespace dodeca
