#include "object/write/blob_upload.h"

#include "object/write/piece_backfill.h"
#include "record/group_range.h"

namespace dodeca {
namespace {

constexpr std::size_t kRowsPerBatch = 2;  // 1 MiB.
constexpr int kWindowBatchCount = 4;

}  // namespace

Task<Status> BlobUpload::append(Buffer data) {
  while (!data.empty()) {
    if (batch_.front().size() >= kRowsPerBatch) {
      DODECA_CO_RETURN_IF_ERROR(co_await flush_batch());
    }
    const std::size_t length = std::min(data.size(), stripe_size_ - filled_size_);
    append_to_stripe(data.get_slice(0, length));
    data = data.get_suffix(length);
    if (filled_size_ == stripe_size_) encode_current_stripe();
  }
  co_return status_;
}

BlocksBySlot BlobUpload::take_last_batch() {
  if (filled_size_ > 0) encode_current_stripe();
  return std::exchange(batch_, {});
}

// A stripe that arrives in one buffer is not copied.
void BlobUpload::append_to_stripe(const Buffer& data) {
  if (filled_size_ == 0) {
    stripe_ = data;
  } else {
    if (stripe_.size() < stripe_size_) {
      const Buffer first_part = std::exchange(stripe_, Buffer::allocate(stripe_size_));
      std::ranges::copy(first_part.get_view(), stripe_.get_mutable_data());
    }
    std::ranges::copy(data.get_view(), stripe_.get_mutable_data() + filled_size_);
  }
  filled_size_ += data.size();
  size_ += data.size();
}

void BlobUpload::encode_current_stripe() {
  layout_.encode_stripe(record_.id, size_ - filled_size_, stripe_.get_slice(0, filled_size_),
                        batch_);
  stripe_ = {};
  filled_size_ = 0;
}

Task<Status> BlobUpload::flush_batch() {
  if (!incomplete_slots_) {
    incomplete_slots_ = std::make_shared<SlotSet>();
    scope_.spawn(backfill_replaced_owners());
  }
  while (status_ && running_batch_count_ >= kWindowBatchCount) co_await batch_finished_.wait();
  DODECA_CO_RETURN_IF_ERROR(status_);
  // With fewer than 10 complete owners the stage step needs a repair, which reads 8 times the
  // missed bytes. Waiting is cheaper, unless the owner is unreachable.
  const GroupRoute route = make_route(connection_, record_.key);
  const SlotSet complete_slots =
      (route.counted_slots & get_responsive_slots(connection_, route, kUnreachableDuration)) -
      *incomplete_slots_;
  WriteFlowControl& flow = connection_.get_write_flow_control();
  if (!flow.has_credit(route, complete_slots, WriteLane::kStreamed)) {
    co_await flow.wait_for_credit(route, complete_slots,
                                  compute_write_charge(WriteLane::kStreamed, batch_.front()));
  }
  streamed_size_ = size_;
  scope_.spawn(upload_batch(std::exchange(batch_, {})));
  co_return status_;
}

Task<> BlobUpload::upload_batch(BlocksBySlot batch) {
  ++running_batch_count_;
  BatchCalls calls;
  Status status;
  bool is_fenced = false;
  const auto run_attempt = [&](const GroupRoute& route) {
    return run_batch_round(route, batch, calls, is_fenced);
  };
  do {
    const TimePoint deadline = connection_.get_runtime().get_time() + kRetryTimeout;
    status = co_await retry_while_fenced(connection_, record_.key, deadline, run_attempt);
  } while (is_fenced && has_reachable_write_quorum(connection_, record_.key, SlotSet::make_full()));
  if (status_) status_ = status;
  --running_batch_count_;
  batch_finished_.notify_all();
}

Task<Status> BlobUpload::run_batch_round(const GroupRoute& route, const BlocksBySlot& batch,
                                         BatchCalls& calls, bool& is_fenced) {
  WriteFlowControl& flow = connection_.get_write_flow_control();
  const WriteCharge charge = compute_write_charge(WriteLane::kStreamed, batch.front());
  RoundOptions options = make_write_round_options(connection_, route, charge.lane);
  *incomplete_slots_ = *incomplete_slots_ | (SlotSet::make_full() - options.initial_slots);
  const auto send = [&](HolderIndex slot) {
    const NodeId node = route.holders[slot].node;
    const Epoch start_epoch = connection_.get_map()->get_node(node).start_epoch;
    std::shared_ptr<BatchCall>& call = calls[slot];
    if (call && call->node == node && call->start_epoch == start_epoch) {
      call->reply = {};
      if (call->has_succeeded) call->reply.set_value(EmptyResponse{});
      return call->reply;
    }
    call = std::make_shared<BatchCall>(BatchCall{node, start_epoch});
    const PutBlocksRequest request{route.make_header(slot),
                                   record_.id,
                                   record_.begin_epoch,
                                   batch[slot],
                                   false,
                                   compute_placement_hash(record_.key)};
    flow.prepare_call(route.holders[slot], request, charge,
                      flow.scale_timeout(kMinWriteRequestTimeout))
        .set_callback([slots = incomplete_slots_, slot, call](Result<EmptyResponse> reply) {
          if (!reply) slots->insert(slot);
          if (!reply) call->node = kNoNode;
          call->has_succeeded = reply.has_value();
          call->reply.set_value(std::move(reply));
        });
    return call->reply;
  };
  const TimePoint start_time = connection_.get_runtime().get_time();
  const Status status =
      co_await run_owner_round(connection_, route, std::move(options), send,
                               [](HolderIndex, EmptyResponse) { return ReplyOutcome::kAccepted; });
  is_fenced = has_error_code(status, ErrorCode::kStaleEpoch);
  DODECA_CO_RETURN_IF_ERROR(status);
  flow.record_quorum(route, charge, start_time);
  co_return Status{};
}

// No record links the streamed blocks yet, so a move or a rebuild leaves them out.
Task<> BlobUpload::backfill_replaced_owners() {
  OwnerChangeWatcher watcher(connection_, record_.key, OwnerChange::kNewDisk);
  while (true) {
    const SlotSet slots = co_await watcher.wait_for_change();
    const BlobExtent extent{{record_.id, streamed_size_}, {0, streamed_size_}};
    if (streamed_size_ > 0 &&
        !co_await backfill_pieces(connection_, record_.key, extent, slots, record_.begin_epoch)) {
      watcher.retry_slots(slots);
    }
  }
}

}  // namespace dodeca
