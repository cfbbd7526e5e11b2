#include "node/reconciliation/shard_backlog.h"

namespace dodeca {

bool ShardBacklog::is_overdue(TimePoint now) const {
  return (missing_records_ &&
          missing_records_->last_failure_time - missing_records_->first_failure_time >=
              kOverdueDuration) ||
         (repair_start_time_ && now - *repair_start_time_ >=
                                    (has_repair_failed_ ? kOverdueDuration : kSlowRepairDuration));
}

void ShardBacklog::record_failed_repair(TimePoint now) {
  start_repair(now);
  has_repair_failed_ = true;
}

void ShardBacklog::finish_repair() {
  repair_start_time_.reset();
  has_repair_failed_ = false;
}

void ShardBacklog::record_failed_pull(TimePoint now) {
  missing_records_ = {missing_records_ ? missing_records_->first_failure_time : now, now};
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
  stall_ = {stall_ ? stall_->start_time : now, reason};
}

std::optional<StallReason> ShardBacklog::get_stall_reason(TimePoint now) const {
  if (!stall_ || now - stall_->start_time < kOverdueDuration) return std::nullopt;
  return stall_->reason;
}

}  // namespace dodeca
