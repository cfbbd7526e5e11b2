#include "monitor/state/failure_history.h"

#include <utility>

#include "map/admission.h"

namespace dodeca {
namespace {

// Failures in a shorter succession, such as a mark-down and a restart, count as one.
constexpr Duration kMinFailureInterval = 1s;
// Of an interval between two timely changes.
constexpr Duration kMaxIntervalError = 2 * FailureHistory::kMaxTimelyDelay;

}  // namespace

void FailureHistory::observe_node(const NodeInfo& node, TimePoint now, Duration stable_duration,
                                  bool is_timely) {
  const bool has_changed = node.is_up != was_up_ || node.start_epoch != start_epoch_;
  const bool has_failed = was_up_ && has_changed;
  const bool is_repaired = node.lease || node.disk_id != disk_id_;
  if (is_repaired || (has_failed && now - change_time_ >= stable_duration)) *this = {};
  if (failure_count_ == 0) {
    max_error_ = 0s;
  } else if (has_failed && now - change_time_ + kMaxIntervalError >= stable_duration) {
    max_error_.reset();
  }
  if (!is_timely && (has_changed || (outage_start_time_ && has_caught_up(node))))
    max_error_.reset();
  if (has_failed && !is_repaired) {
    end_outage(now);
    outage_start_time_ = now;
    if (failure_count_ == 0 || now - failure_time_ >= kMinFailureInterval) {
      ++failure_count_;
      failure_time_ = now;
    }
  } else if (has_caught_up(node)) {
    end_outage(now);
  }
  unfinished_start_count_ += node.start_epoch != start_epoch_;
  if (has_caught_up(node)) unfinished_start_count_ = 0;
  if (has_changed || is_repaired) change_time_ = now;
  was_up_ = node.is_up;
  start_epoch_ = node.start_epoch;
  disk_id_ = node.disk_id;
}

void FailureHistory::discount_delays() {
  if (!max_error_) return clear_failures();
  earlier_downtime_ -= std::min(earlier_downtime_, std::exchange(*max_error_, 0s));
  change_time_ -= kMaxIntervalError;
}

void FailureHistory::clear_failures() {
  failure_count_ = 0;
  outage_start_time_.reset();
  earlier_downtime_ = {};
}

void FailureHistory::end_outage(TimePoint now) {
  if (!outage_start_time_) return;
  earlier_downtime_ += now - *std::exchange(outage_start_time_, std::nullopt);
  if (max_error_) *max_error_ += kMaxIntervalError;
}

}  // namespace dodeca
