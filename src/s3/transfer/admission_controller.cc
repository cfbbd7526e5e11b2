#include "s3/transfer/admission_controller.h"

#include <algorithm>

namespace dodeca::s3 {
namespace {

constexpr Duration kIntervalDuration = 500ms;
// A stall makes the requests of one interval late. Only a standing queue makes those of many late.
constexpr int kSustainedIntervalCount = 8;
constexpr Duration kLatencyTarget = 1s;
// More concurrent requests give a thread no more throughput, so they justify less latency.
constexpr std::size_t kMaxUsefulConcurrency = 1024;
constexpr Duration kHighConcurrencyLatencyTarget = 100ms;
constexpr std::size_t kMinLimit = 32;
// If every read of an interval takes longer, the limit may fall to 1.
constexpr Duration kCriticalReadLatency = 3s;
// The limit ends after this time without a refusal.
constexpr Duration kLimitHoldTime = 5s;

}  // namespace

AdmissionController AdmissionController::create_for_reads() {
  AdmissionController controller;
  controller.critical_latency_ = kCriticalReadLatency;
  return controller;
}

void AdmissionController::record_completion(Duration latency, TimePoint now) {
  const Duration target = get_latency_target();
  ++interval_.completion_count;
  interval_.min_latency = std::min(interval_.min_latency, latency);
  interval_.late_count += latency > target;
  interval_.fast_count += 4 * latency < target;
  if (now - interval_.start_time >= kIntervalDuration) finish_interval(now);
}

// Only a completion finishes an interval, so the limit of an idle thread has not been reviewed.
bool AdmissionController::try_end_limit(TimePoint now) {
  if (now - std::max(last_refusal_time_, interval_.start_time) < kLimitHoldTime) {
    last_refusal_time_ = now;
    return false;
  }
  limit_ = kNoLimit;
  late_interval_count_ = 0;
  return true;
}

// A limit aims at half of the thresholds that have started it.
Duration AdmissionController::get_latency_target() const {
  const int divisor = limit_ == kNoLimit ? 1 : 2;
  const bool has_high_concurrency = running_count_ > kMaxUsefulConcurrency / divisor;
  return (has_high_concurrency ? kHighConcurrencyLatencyTarget : kLatencyTarget) / divisor;
}

void AdmissionController::finish_interval(TimePoint now) {
  const bool is_late = 2 * interval_.late_count > interval_.completion_count;
  late_interval_count_ = is_late ? late_interval_count_ + 1 : 0;
  const std::size_t min_limit =
      interval_.min_latency > critical_latency_ ? 1 : std::min(limit_, kMinLimit);
  if (limit_ == kNoLimit) {
    if (late_interval_count_ >= kSustainedIntervalCount) {
      // By Little's law, this concurrency gives the present throughput at half of kLatencyTarget.
      const std::size_t limit =
          interval_.completion_count * kLatencyTarget / 2 / (now - interval_.start_time);
      limit_ = std::clamp(limit, min_limit, kMaxUsefulConcurrency / 2);
      last_refusal_time_ = now;
    }
  } else if (is_late && (limit_ >= kMinLimit || interval_.min_latency > critical_latency_ / 2)) {
    // While more requests run, their latency is that of an earlier limit.
    if (running_count_ <= limit_)
      limit_ = std::max(limit_ - std::max<std::size_t>(limit_ / 5, 1), min_limit);
  } else if (now - last_refusal_time_ >= kLimitHoldTime) {
    limit_ = kNoLimit;
  } else if (last_refusal_time_ >= interval_.start_time) {
    limit_ += 2 * interval_.fast_count > interval_.completion_count
                  ? limit_
                  : std::max<std::size_t>(limit_ / 10, 1);
  }
  interval_ = {now};
}

}  // namespace dodeca::s3
