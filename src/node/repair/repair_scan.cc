#include "node/repair/repair_scan.h"

#include "node/repair/loss_tracker.h"

namespace dodeca {
namespace {

constexpr std::size_t kListPageSize = 256;

// One traversal of the incomplete writes of a shard.
class RepairScan {
 public:
  // If `is_repetition`, it repairs only the unskipped writes that link other blobs.
  RepairScan(RepairContext& context, ShardState& shard, MinProofTimes min_proof_times,
             TimePoint deadline, bool is_repetition)
      : context_(context),
        shard_(shard),
        min_proof_times_(min_proof_times),
        deadline_(deadline),
        is_repetition_(is_repetition) {}

  Task<Status> repair_pages();
  // Whether it has met such a write, or one that was removed after its listing, or may have missed
  // one.
  bool has_found_link() const { return has_found_link_; }

 private:
  Task<Status> repair_page(const std::vector<WriteId>& ids);
  // Adds those of `ids` that need a repair to `transfer`, and returns the staged links among them.
  Task<Result<std::set<WriteId>>> start_repairs(const std::vector<WriteId>& ids, RepairCause cause,
                                                BlockTransfer& transfer);

  RepairContext& context_;
  Store& store_ = context_.store;
  ShardState& shard_;
  LossTracker losses_{context_, shard_};
  const MinProofTimes min_proof_times_;
  const TimePoint deadline_;
  const bool is_repetition_;
  bool has_found_link_ = false;
  bool has_reached_refused_write_ = false;
};

Task<Status> RepairScan::repair_pages() {
  co_await store_.wait_for_damage_scan(shard_.id.group);
  Status status;
  const std::uint64_t initial_link_count = shard_.incomplete_link_count;
  for (WriteId cursor;;) {
    const auto ids = co_await store_.run_lookups(
        [&] { return store_.list_incomplete_writes(shard_.id, cursor, kListPageSize); });
    DODECA_CO_RETURN_IF_ERROR(ids);
    // A new record before the cursor may have replaced one that this page would have listed.
    has_found_link_ |= cursor != WriteId{} && shard_.incomplete_link_count != initial_link_count;
    const bool is_last_page = ids->size() < kListPageSize;
    shard_.skipped_writes.retain_page(cursor, *ids, is_last_page);
    if (ids->empty()) co_return status;
    DODECA_CO_RETURN_IF_ERROR(context_.find_cause(shard_.id));
    if (context_.runtime.get_time() >= deadline_)
      co_return make_error(ErrorCode::kTimeout, "the deadline of the repair has passed");
    // A write that cannot be repaired yet does not delay the later ones.
    if (const Status result = co_await repair_page(*ids); !result) status = result;
    if (is_last_page || has_error_code(status, ErrorCode::kNoSpace)) co_return status;
    cursor = ids->back();
    if (++cursor.random == 0) ++cursor.timestamp_us;
    co_await context_.runtime.yield_to_event_loop();
  }
}

Task<Status> RepairScan::repair_page(const std::vector<WriteId>& ids) {
  const Result<RepairCause> cause = context_.find_cause(shard_.id);
  DODECA_CO_RETURN_IF_ERROR(cause);
  Semaphore& concurrent_pages = context_.budget.get_page_semaphore(
      *cause, is_awaited_by_barrier(*context_.connection.get_map(), shard_.id, *cause));
  const Semaphore::Permit permit = co_await concurrent_pages.acquire();
  BlockTransfer transfer(context_, shard_.id, TransferKind::kStoredWrites, deadline_);
  const auto staged_link_ids = co_await start_repairs(ids, *cause, transfer);
  DODECA_CO_RETURN_IF_ERROR(staged_link_ids);
  co_await transfer.finish_items();
  // An erased skip can release a retained holder, so this precedes the outcomes. The copy of a move
  // is read back at its end.
  if (*cause != RepairCause::kMoveCopy) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await context_.verifier.verify_pending_rows(shard_.id, WorkClass::kRepair));
  }
  Status status;
  for (const TransferItem& item : transfer.get_items()) {
    const Status result = losses_.record_outcome(item, staged_link_ids->contains(item.write.id));
    if (result || has_error_code(status, ErrorCode::kNoSpace)) continue;
    status = result;
    if (has_error_code(result, ErrorCode::kNoSpace)) {
      shard_.backlog.set_refused_write(item.write.id);
      const auto write = co_await store_.fetch_write(shard_.id, item.write.id);
      if (!write || !*write) continue;
      context_.space_refusal.record_refusal(get_piece_size((*write)->record.get_object_size()),
                                            store_.get_usage(), context_.runtime.get_time());
    }
  }
  if (has_reached_refused_write_)
    status =
        make_error(ErrorCode::kNoSpace, "the disk has gained no space since it refused a piece");
  co_await losses_.record_staged_states(transfer.get_items());
  co_return status;
}

Task<Result<std::set<WriteId>>> RepairScan::start_repairs(const std::vector<WriteId>& ids,
                                                          RepairCause cause,
                                                          BlockTransfer& transfer) {
  SkippedWrites& skipped_writes = shard_.skipped_writes;
  std::set<WriteId> staged_link_ids;
  std::set<BlobId> started_blobs;
  for (const WriteId& id : ids) {
    if (transfer.is_out_of_space()) break;
    if (is_repetition_ && skipped_writes.contains_write(id)) continue;
    if (skipped_writes.has_valid_staged_proof(id, min_proof_times_)) continue;
    const auto write = co_await store_.fetch_write(shard_.id, id);
    DODECA_CO_RETURN_IF_ERROR(write);
    has_found_link_ |= !*write;
    if (!*write || (*write)->has_pieces) {
      skipped_writes.erase_write(id);
      continue;
    }
    const WriteRecord& record = (*write)->record;
    if (has_linked_blobs(record)) {
      has_found_link_ = true;
      if (!record.version) staged_link_ids.insert(id);
    } else if (is_repetition_) {
      continue;
    }
    const Result<bool> is_skipped = co_await losses_.check_skipped_write(record, min_proof_times_);
    DODECA_CO_RETURN_IF_ERROR(is_skipped);
    if (*is_skipped) continue;
    // Other writes are fetched even on a full disk, because their skip needs no space.
    if (shard_.backlog.is_refused_write(id) &&
        context_.space_refusal.is_current(get_piece_size(record.get_object_size()),
                                          store_.get_usage(), context_.runtime.get_time())) {
      has_reached_refused_write_ = true;
      break;
    }
    // A blob's rows count as missing until they are stored, so each link would fetch them again.
    if (std::ranges::any_of(record.blobs, [&](const BlobReference& blob) {
          return started_blobs.contains(blob.id);
        })) {
      co_await transfer.finish_items();
      started_blobs.clear();
    }
    for (const BlobReference& blob : record.blobs) started_blobs.insert(blob.id);
    transfer.set_max_batch_bytes(context_.budget.get_max_batch_bytes(cause));
    co_await transfer.add_write(record);
  }
  co_return staged_link_ids;
}

}  // namespace

Task<Status> repair_incomplete_writes(RepairContext& context, ShardState& shard,
                                      MinProofTimes min_proof_times, TimePoint deadline) {
  shard.skipped_writes.start_scan();
  Status status;
  // A completion or a revision takes over the blobs of a write, under an id that a running scan
  // does not list.
  for (bool is_repetition = false; status; is_repetition = true) {
    RepairScan scan(context, shard, min_proof_times, deadline, is_repetition);
    status = co_await scan.repair_pages();
    if (is_repetition && !scan.has_found_link()) break;
  }
  shard.skipped_writes.finish_scan(context.runtime.get_time());
  if (!status) shard.skipped_writes.request_scan();
  co_return status;
}

}  // namespace dodeca
