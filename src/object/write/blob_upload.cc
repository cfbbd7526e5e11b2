#include "object/write/blob_upload.h"

#include "object/write/piece_backfill.h"
#include "record/group_range.h"

namespace dodeca {
namespace {

constexpr RowIndex kRowsPerBatch = 2;  // 1 MiB.
constexpr int kWindowBatchCount = 4;
// While a stripe is sent, the encoder holds one partly sent chunk for each data slot.
constexpr RowIndex kRetainedRowCount = kDataSlotCount;

}  // namespace

void BlobUpload::select_layout(BlobLayout layout, std::uint64_t expected_size) {
  DODECA_CHECK(get_size() == 0);
  encoder_ = BlobEncoder(layout);
  expected_size_ = expected_size;
}

Task<Status> BlobUpload::append(Buffer data) {
  if (expected_size_ > 0 && get_size() + data.size() > expected_size_) {
    co_return make_error(ErrorCode::kInvalidArgument, "the blob exceeds its expected_size={}",
                         expected_size_);
  }
  if (get_size() == 0 && connection_.get_map()->header.feature_version < kFeatureVersion4)
    encoder_ = BlobEncoder();
  while (!data.empty()) {
    is_appending_ = true;
    start_sender();
    while (status_ && !has_room()) co_await progressed_.wait();
    DODECA_CO_RETURN_IF_ERROR(status_);
    encoder_.append_prefix(data);
    is_appending_ = false;
  }
  if (get_size() == expected_size_) encoder_.end_blob();
  start_sender();
  co_return status_;
}

bool BlobUpload::end_blob() {
  encoder_.end_blob();
  start_sender();
  return !sender_.empty();
}

// The next stripe takes the memory that the one before it releases.
bool BlobUpload::has_room() const {
  return !has_batch_to_stream() ||
         encoder_.get_buffered_row_count() + kRetainedRowCount <
             get_layout(encoder_.get_blob_layout()).get_stripe_row_count();
}

bool BlobUpload::has_batch_to_stream() const {
  return encoder_.get_ready_row_count() >= kRowsPerBatch &&
         (is_appending_ || encoder_.get_buffered_row_count() > kRowsPerBatch);
}

void BlobUpload::start_sender() {
  if (sender_.empty() && status_ && has_batch_to_stream()) sender_.spawn(stream_batches());
}

// A stripe is sent without a pause, so that its runs are contiguous in the owners' logs.
Task<> BlobUpload::stream_batches() {
  if (!incomplete_slots_) {
    incomplete_slots_ = std::make_shared<SlotSet>();
    if (is_reencoding()) space_status_ = std::make_shared<Status>();
    scope_.spawn(backfill_replaced_owners());
  }
  WriteFlowControl& flow = connection_.get_write_flow_control();
  while (status_ && has_batch_to_stream()) {
    if (running_batch_count_ >= kWindowBatchCount) {
      co_await progressed_.wait();
      continue;
    }
    BlocksBySlot batch = encode_batch();
    // With fewer than 10 complete owners the stage step needs a repair, which reads 8 times the
    // missed bytes. Waiting is cheaper, unless the owner is unreachable.
    const GroupRoute route = make_route(connection_, record_.key);
    const SlotSet complete_slots =
        (route.counted_slots & get_responsive_slots(connection_, route, kUnreachableDuration)) -
        *incomplete_slots_;
    if (!flow.has_credit(route, complete_slots, WriteLane::kStreamed)) {
      co_await flow.wait_for_credit(route, complete_slots,
                                    compute_write_charge(WriteLane::kStreamed, batch.front()));
    }
    streamed_size_ = encoder_.get_encoded_row_count() * kRowSize;
    scope_.spawn(upload_batch(std::move(batch)));
    progressed_.notify_all();
  }
}

BlocksBySlot BlobUpload::encode_batch() {
  BlocksBySlot batch;
  for (RowIndex count = std::min(encoder_.get_ready_row_count(), kRowsPerBatch); count > 0; --count)
    encoder_.encode_next_row(record_.id, batch);
  return batch;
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
  if (status_) status_ = status && space_status_ ? *space_status_ : status;
  --running_batch_count_;
  progressed_.notify_all();
}

Task<Status> BlobUpload::run_batch_round(const GroupRoute& route, const BlocksBySlot& batch,
                                         BatchCalls& calls, bool& is_fenced) {
  WriteFlowControl& flow = connection_.get_write_flow_control();
  const WriteCharge charge = compute_write_charge(WriteLane::kStreamed, batch.front());
  RoundOptions options = make_write_round_options(connection_, route, charge.lane);
  *incomplete_slots_ = *incomplete_slots_ | (SlotSet::make_full() - options.initial_slots);
  const std::uint64_t earlier_size = std::min(batch.front().front().row * kRowSize, expected_size_);
  const std::uint64_t reencoded_size =
      is_reencoding() ? (expected_size_ - earlier_size) / kDataSlotCount : 0;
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
                                   compute_placement_hash(record_.key),
                                   reencoded_size};
    flow.prepare_call(route.holders[slot], request, charge,
                      flow.scale_timeout(kMinWriteRequestTimeout))
        .set_callback([slots = incomplete_slots_, space_status = space_status_, slot,
                       call](Result<EmptyResponse> reply) {
          if (space_status && has_error_code(reply, ErrorCode::kNoSpace))
            *space_status = Failure(reply.error());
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
