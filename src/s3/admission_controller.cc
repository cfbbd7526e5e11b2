#include "s3/admission_controller.h"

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
// The limit ends after this time without a refusal.
constexpr Duration kLimitHoldTime = 5s;

}  // namespace

bool AdmissionController::try_admit(TimePoint now) {
  surge_detector_.record_arrival(now);
  if (limit_ == kNoLimit && surge_detector_.is_surging()) {
    const double peak_rate = surge_detector_.get_peak_rate();
    if (running_count_ * 1s > peak_rate * get_latency_target()) start_limit(peak_rate, now);
  }
  return running_count_ < limit_ || try_end_limit(now);
}

void AdmissionController::record_completion(Duration latency, TimePoint now) {
  surge_detector_.record_completion(latency, now);
  const Duration target = get_latency_target();
  ++interval_.completion_count;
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

// By Little's law, this concurrency gives that throughput at half of kLatencyTarget.
void AdmissionController::start_limit(double completions_per_second, TimePoint now) {
  const auto limit = static_cast<std::size_t>(completions_per_second * kLatencyTarget / 2s);
  limit_ = std::clamp(limit, kMinLimit, kMaxUsefulConcurrency / 2);
  last_refusal_time_ = now;
}

void AdmissionController::finish_interval(TimePoint now) {
  const bool is_late = 2 * interval_.late_count > interval_.completion_count;
  late_interval_count_ = is_late ? late_interval_count_ + 1 : 0;
  if (limit_ == kNoLimit) {
    if (late_interval_count_ >= kSustainedIntervalCount) {
      start_limit(interval_.completion_count * (1.0s / (now - interval_.start_time)), now);
    }
  } else if (is_late) {
    // While more requests run, their latency is that of an earlier limit.
    if (running_count_ <= limit_) limit_ = std::max(limit_ - limit_ / 5, kMinLimit);
  } else if (now - last_refusal_time_ >= kLimitHoldTime) {
    limit_ = kNoLimit;
  } else if (last_refusal_time_ >= interval_.start_time) {
    limit_ += 2 * interval_.fast_count > interval_.completion_count ? limit_ : limit_ / 10;
  }
  interval_ = {now};
}

}  // namespace dodeca::s3
