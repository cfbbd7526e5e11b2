#include "s3/surge_detector.h"

#include <algorithm>

namespace dodeca::s3 {
namespace {

constexpr Duration kIntervalDuration = 100ms;
constexpr int kMinSaturatedIntervalCount = 3;
constexpr double kMinExcessFactor = 1.5;
// The peak halves in 18 s of requests, so a stall of some seconds is no surge.
constexpr double kPeakDecay = 255.0 / 256;

}  // namespace

void SurgeDetector::record_arrival(TimePoint now) {
  finish_due_interval(now);
  ++interval_.arrival_count;
}

void SurgeDetector::record_completion(Duration latency, TimePoint now) {
  finish_due_interval(now);
  ++interval_.completion_count;
  interval_.surge_completion_count += now - latency >= surge_time_;
}

bool SurgeDetector::is_surging() const {
  return saturated_interval_count_ >= kMinSaturatedIntervalCount;
}

double SurgeDetector::get_peak_rate() const {
  return peak_completion_count_ * (1.0s / kIntervalDuration);
}

void SurgeDetector::finish_due_interval(TimePoint now) {
  const Duration duration = now - interval_.start_time;
  if (duration < kIntervalDuration) return;
  peak_completion_count_ =
      std::max<double>(peak_completion_count_ * kPeakDecay, interval_.completion_count);
  if (interval_.arrival_count <= kMinExcessFactor * peak_completion_count_ ||
      duration >= 2 * kIntervalDuration) {
    surge_time_ = now;
    saturated_interval_count_ = 0;
  } else if (2 * interval_.surge_completion_count > interval_.completion_count) {
    // Earlier completions show the demand before the surge, not the capacity.
    ++saturated_interval_count_;
  }
  interval_ = {now};
}

}  // namespace dodeca::s3
