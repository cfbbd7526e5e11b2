#include "node/repair/loss_tracker.h"

#include "common/log.h"
#include "common/rare_path.h"
#include "record/version_history.h"

namespace dodeca {

Task<Result<bool>> LossTracker::check_skipped_write(const WriteRecord& record,
                                                    MinProofTimes min_proof_times) {
  const bool is_skipped =
      skipped_writes_.check_proof({record.id, record.get_state()}, min_proof_times);
  if (skipped_writes_.contains_write(record.id))
    DODECA_CO_RETURN_IF_ERROR(co_await update_lost_version(record));
  co_return is_skipped;
}

Status LossTracker::record_outcome(const TransferItem& item, bool is_staged_link) {
  if (item.status && item.is_complete) {
    skipped_writes_.erase_write(item.write.id);
  } else if (item.status) {
    count_rare_path("repair skips an undecodable write");
    skipped_writes_.add_proof(item.write, item.start_time);
  } else if (has_error_code(item.status, ErrorCode::kNotFound) &&
             shard_.role == ShardRole::kOwner) {
    skipped_writes_.add_proof(item.write, item.start_time, /*is_provisional=*/!is_staged_link);
  } else {
    return item.status;
  }
  return {};
}

Task<> LossTracker::record_staged_states(const std::deque<TransferItem>& items) {
  for (const TransferItem& item : items) {
    if (item.write.state != WriteState::kStaged || !skipped_writes_.contains_write(item.write.id))
      continue;
    const auto write = co_await context_.store.fetch_write(shard_.id, item.write.id);
    if (write && *write && !(*write)->record.version)
      skipped_writes_.record_staged_state(item.write.id);
  }
}

Task<Status> LossTracker::update_lost_version(const WriteRecord& record) {
  if (shard_.role != ShardRole::kOwner || !record.version ||
      context_.connection.get_map()->deleted_buckets.contains(record.key.bucket)) {
    co_return {};
  }
  RecordStore& store = context_.store;
  // A higher head does not replace a version of a history, and a link is no further version.
  const ObjectKey key = find_version_key(record).value_or(get_reported_key(record));
  const Result<KeyState> state =
      co_await store.run_lookups([&] { return store.find_key_state(shard_.id, key); });
  DODECA_CO_RETURN_IF_ERROR(state);
  if (skipped_writes_.confirm_version(record.id, context_.runtime.get_time()) &&
      skipped_writes_.set_lost(record.id, get_reported_key(record),
                               state->highest_tag == record.version->tag)) {
    log_error("bucket_id={} key=\"{}\" in group={} has fewer than {} pieces",
              to_integer(record.key.bucket), record.key.name, to_integer(shard_.id.group),
              kDataSlotCount);
  }
  co_return {};
}

}  // namespace dodeca
