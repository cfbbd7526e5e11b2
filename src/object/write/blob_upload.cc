#include "object/write/blob_upload.h"

#include "cluster/owner_round.h"

namespace dodeca {
namespace {

constexpr std::size_t kRowsPerBatch = 2;  // 1 MiB.
constexpr int kWindowBatchCount = 4;
// An owner with this many unanswered batches misses the next ones, and repairs them later.
constexpr int kMaxLagBatchCount = 10;

}  // namespace

Task<Status> BlobUpload::append(Buffer data) {
  while (!data.empty()) {
    if (batch_.front().size() == kRowsPerBatch) {
      DODECA_CO_RETURN_IF_ERROR(co_await flush_batch());
    }
    const std::size_t length = std::min(data.size(), kRowSize - row_size_);
    append_to_row(data.get_slice(0, length));
    data = data.get_suffix(length);
    if (row_size_ == kRowSize) encode_current_row();
  }
  co_return status_;
}

BlocksBySlot BlobUpload::take_last_batch() {
  if (row_size_ > 0) encode_current_row();
  return std::exchange(batch_, {});
}

// A row that arrives in one buffer is not copied.
void BlobUpload::append_to_row(const Buffer& data) {
  if (row_size_ == 0) {
    row_ = data;
  } else {
    if (row_.size() < kRowSize) {
      const Buffer first_part = std::exchange(row_, Buffer::allocate(kRowSize));
      std::ranges::copy(first_part.get_view(), row_.get_mutable_data());
    }
    std::ranges::copy(data.get_view(), row_.get_mutable_data() + row_size_);
  }
  row_size_ += data.size();
  size_ += data.size();
}

void BlobUpload::encode_current_row() {
  auto blocks = encode_row(record_.id, row_index_++, row_.get_slice(0, row_size_));
  for (int slot = 0; slot < kSlotCount; ++slot) batch_[slot].push_back(std::move(blocks[slot]));
  row_ = {};
  row_size_ = 0;
}

Task<Status> BlobUpload::flush_batch() {
  Runtime& runtime = connection_.get_runtime();
  if (!progress_) progress_ = std::make_shared<Progress>();
  while (status_ &&
         (progress_->running_batch_count >= kWindowBatchCount || must_wait_for_lagging_owner())) {
    co_await progress_->changed.wait_until(runtime, runtime.get_time() + kStalledDuration);
  }
  if (status_) scope_.spawn(upload_batch(std::exchange(batch_, {})));
  co_return status_;
}

SlotSet BlobUpload::get_lagging_slots() const {
  SlotSet slots;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (progress_->pending_counts[slot] >= kMaxLagBatchCount) slots.insert(slot);
  }
  return slots;
}

// With fewer than 10 complete owners the stage step needs a repair, which reads 8 times the missed
// bytes. Waiting is cheaper, unless the owner is unreachable.
bool BlobUpload::must_wait_for_lagging_owner() const {
  const SlotSet lagging_slots = get_lagging_slots();
  if (lagging_slots.empty()) return false;
  const GroupRoute route = make_route(connection_, record_.key);
  const SlotSet complete_slots =
      (route.counted_slots & get_responsive_slots(connection_, route, kUnreachableDuration)) -
      progress_->incomplete_slots;
  return !(complete_slots & lagging_slots).empty() &&
         (complete_slots - lagging_slots).size() < kWriteQuorum;
}

Task<> BlobUpload::upload_batch(BlocksBySlot batch) {
  ++progress_->running_batch_count;
  const TimePoint deadline = connection_.get_runtime().get_time() + kRetryTimeout;
  const Status status = co_await retry_while_fenced(
      connection_, record_.key, deadline,
      [&](const GroupRoute& route) { return run_batch_round(route, batch, deadline); });
  if (status_) status_ = status;
  --progress_->running_batch_count;
  progress_->changed.notify_all();
}

Task<Status> BlobUpload::run_batch_round(const GroupRoute& route, const BlocksBySlot& batch,
                                         TimePoint deadline) {
  const SlotSet initial_slots =
      get_responsive_slots(connection_, route, kUnreachableDuration) - get_lagging_slots();
  progress_->incomplete_slots =
      progress_->incomplete_slots | (SlotSet::make_full() - initial_slots);
  const auto send = [this, &route, &batch](HolderIndex slot) {
    const Future<Result<EmptyResponse>> future;
    const PutBlocksRequest request{route.make_header(slot), record_.id, record_.begin_epoch,
                                   batch[slot]};
    ++progress_->pending_counts[slot];
    connection_.get_rpc_client()
        .call(route.holders[slot].address, request, kWriteRequestTimeout)
        .set_callback([progress = progress_, slot, future](Result<EmptyResponse> reply) {
          --progress->pending_counts[slot];
          if (!reply) progress->incomplete_slots.insert(slot);
          progress->changed.notify_all();
          future.set_value(std::move(reply));
        });
    return future;
  };
  return run_owner_round(connection_, route,
                         {.quorum_size = kWriteQuorum,
                          .eligible_slots = route.counted_slots,
                          .initial_slots = initial_slots,
                          .fixed_hedge_delay = kUnreachableDuration,
                          .retry_deadline = deadline},
                         send, [](HolderIndex, EmptyResponse) { return ReplyOutcome::kAccepted; });
}

}  // namespace dodeca
