#include "node/reconciliation/shard_backlog.h"

namespace dodeca {

bool ShardBacklog::is_overdue(TimePoint now) const {
  return (missing_records_ &&
          missing_records_->last_failure_time - missing_records_->first_failure_time >=
              kOverdueDuration) ||
         (missing_piece_time_ && now - *missing_piece_time_ >= kOverdueDuration);
}

void ShardBacklog::start_repair(TimePoint now) {
  is_repairing_ = true;
  update_repair(/*lacks_pieces=*/true, now);
}

void ShardBacklog::update_repair(bool lacks_pieces, TimePoint now) {
  if (!lacks_pieces) missing_piece_time_.reset();
  if (lacks_pieces && is_repairing_ && !missing_piece_time_) missing_piece_time_ = now;
}

void ShardBacklog::finish_repair() {
  is_repairing_ = false;
  missing_piece_time_.reset();
}

void ShardBacklog::record_failed_pull(TimePoint now) {
  missing_records_ = {missing_records_ ? missing_records_->first_failure_time : now, now};
}

void ShardBacklog::record_quorum_pull(bool lacks_pieces) {
  if (lacks_pieces && missing_records_ && is_overdue(missing_records_->last_failure_time)) {
    missing_piece_time_ =
        std::min(missing_piece_time_.value_or(kNoDeadline), missing_records_->first_failure_time);
  }
  missing_records_.reset();
}

TimePoint ShardBacklog::get_pull_time() const {
  return missing_records_ ? missing_records_->last_failure_time + kRetryInterval : kNoDeadline;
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
