#pragma once

#include "codec/blob_encoder.h"
#include "object/rounds/record_round.h"
#include "record/tail_key.h"

namespace dodeca {

// Encodes one blob, and streams all but its last batch of rows to the owners. The last batch is
// left for the stage request, so a small blob sends nothing here. Each batch stays in memory until
// 10 counted owners have accepted it.
class BlobUpload {
 public:
  // `record` names the key, the blob and the begin epoch. It must outlive the upload.
  BlobUpload(ClusterConnection& connection, const WriteRecord& record)
      : connection_(connection), record_(record) {}

  // See ObjectWriter::select_layout.
  void select_layout(BlobLayout layout, std::uint64_t expected_size);
  // Suspends while the window is full.
  Task<Status> append(Buffer data);
  // Returns whether the caller must await wait_for_last_batch before it takes that.
  bool end_blob();
  Task<> wait_for_last_batch() { return sender_.join_all(); }
  // Earlier batches may still be in flight. Requires: the status is a success.
  BlocksBySlot take_last_batch() { return encode_batch(); }

  std::uint64_t get_size() const { return encoder_.get_size(); }
  BlobReference get_blob() const { return {record_.id, get_size(), encoder_.get_blob_layout()}; }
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

  // Only a re-encoding streams the bytes of a tail.
  bool is_reencoding() const { return record_.key.bucket == kTailBucket; }
  bool has_room() const;
  bool has_batch_to_stream() const;
  void start_sender();
  Task<> stream_batches();
  BlocksBySlot encode_batch();
  Task<> upload_batch(BlocksBySlot batch);
  Task<Status> run_batch_round(const GroupRoute& route, const BlocksBySlot& batch,
                               BatchCalls& calls, bool& is_fenced);
  Task<> backfill_replaced_owners();

  ClusterConnection& connection_;
  const WriteRecord& record_;
  BlobEncoder encoder_;
  std::uint64_t expected_size_ = 0;
  bool is_appending_ = false;  // `append` has bytes that the encoder has not taken.
  // Those that have missed a batch. Shared with the callbacks, which outlive their rounds.
  std::shared_ptr<SlotSet> incomplete_slots_;
  // Only of a re-encoding. One refusal ends it, because that owner would repair its piece later.
  std::shared_ptr<Status> space_status_;
  int running_batch_count_ = 0;
  Notifier progressed_;              // A batch has started or finished.
  std::uint64_t streamed_size_ = 0;  // Of the batches that have been started.
  Status status_;
  TaskScope scope_;
  TaskScope sender_;
};

}  // namespace dodeca
