#include "node/reconciliation/shard_backlog.h"

namespace dodeca {

bool ShardBacklog::is_overdue(TimePoint now) const {
  return (missing_records_ && missing_records_->is_overdue) || now >= piece_deadline_;
}

void ShardBacklog::start_repair(TimePoint now) {
  is_repairing_ = true;
  update_repair(/*lacks_pieces=*/true, now);
}

void ShardBacklog::update_repair(bool lacks_pieces, TimePoint now) {
  if (!lacks_pieces) piece_deadline_ = kNoDeadline;
  if (lacks_pieces && is_repairing_)
    piece_deadline_ = std::min(piece_deadline_, now + kOverdueDuration);
}

void ShardBacklog::finish_repair() {
  is_repairing_ = false;
  piece_deadline_ = kNoDeadline;
}

void ShardBacklog::record_failed_pull(TimePoint now) {
  if (!missing_records_) missing_records_ = {now, now};
  missing_records_->last_failure_time = now;
  missing_records_->is_overdue |= now - missing_records_->first_failure_time >= kOverdueDuration;
}

void ShardBacklog::record_refused_version(TimePoint now) {
  // Further refusals do not postpone the next pull.
  if (!missing_records_) record_failed_pull(now);
  missing_records_->is_overdue = true;
  last_refusal_time_ = now;
}

void ShardBacklog::start_quorum_pull(TimePoint now) {
  requested_pull_time_ = kNoDeadline;
  pull_start_time_ = now;
}

void ShardBacklog::record_quorum_pull(bool lacks_pieces) {
  if (!missing_records_) return;
  // The sources may have answered before they had the version that another pull has failed to
  // store.
  if (last_refusal_time_ > pull_start_time_) return;
  if (lacks_pieces && missing_records_->is_overdue) piece_deadline_ = TimePoint::min();
  missing_records_.reset();
}

TimePoint ShardBacklog::get_pull_time() const {
  return missing_records_ ? missing_records_->last_failure_time + kRetryInterval
                          : requested_pull_time_;
}

std::uint64_t ShardBacklog::count_missing_records(std::uint64_t write_count) const {
  if (!missing_records_ && !stall_) return 0;
  const std::uint64_t min_count = missing_records_ ? 1 : 0;
  return std::max(source_write_count_, write_count + min_count) - write_count;
}

void ShardBacklog::record_failed_pass(StallReason reason, TimePoint now) {
  stall_ = {stall_ ? stall_->first_failure_time : now, now, reason};
}

std::optional<StallReason> ShardBacklog::get_stall_reason(TimePoint min_failure_time) const {
  if (!stall_ || stall_->last_failure_time < min_failure_time ||
      stall_->last_failure_time - stall_->first_failure_time < kOverdueDuration) {
    return std::nullopt;
  }
  return stall_->reason;
}

}  // namespace dodeca
