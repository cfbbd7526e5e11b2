#include "cluster/cluster_clock.h"

#include <algorithm>

namespace dodeca {

void ClockSamples::add_time(SlotIndex slot, WallTime time) {
  const std::uint32_t bit = 1U << slot;
  if ((std::exchange(slot_mask_, slot_mask_ | bit) & bit) == 0)
    times_.insert(std::ranges::upper_bound(times_, time), time);
}

std::pair<WallTime, WallTime> ClockSamples::get_medians() const {
  return {times_[(times_.size() - 1) / 2], times_[times_.size() / 2]};
}

WallTime ClockSamples::get_lowest_median() const {
  return times_[std::max((kWriteQuorum - 1) / 2 - (kSlotCount - get_count()), 0)];
}

// The age limits what a monitor with a wrong clock costs.
bool ClusterClock::needs_samples() const {
  return !median_offset_ || is_local_clock_wrong() ||
         (is_contradicted_ && (!sample_time_ || runtime_.get_time() - *sample_time_ >= 1s));
}

bool ClusterClock::is_local_clock_wrong() const {
  return median_offset_ && std::chrono::abs(get_local_offset() - *median_offset_) > kTolerance;
}

// An owner has read its clock at some time during the round. The estimate moves only as far as that
// requires, so a slow round adds no error.
void ClusterClock::add_samples(const ClockSamples& samples) {
  if (samples.get_count() < kMinSampleCount) return;
  const auto [lower, upper] = samples.get_medians();
  const Duration min_offset = lower.time_since_epoch() - runtime_.get_time().time_since_epoch();
  const Duration max_offset =
      upper.time_since_epoch() - samples.get_start_time().time_since_epoch();
  median_offset_ = std::clamp(get_offset(), min_offset, max_offset);
  sample_time_ = samples.get_start_time();
  is_contradicted_ = false;
}

void ClusterClock::compare_time(MonitorId monitor, WallTime time, TimePoint send_time) {
  is_contradicted_ |= time < convert_time(send_time) - kTolerance || time > get_time() + kTolerance;
  if (median_offset_ || is_contradicted_) return;
  if (!first_monitor_) first_monitor_ = monitor;
  if (first_monitor_ != monitor) median_offset_ = get_local_offset();
}

Duration ClusterClock::get_local_offset() const {
  return runtime_.get_wall_time().time_since_epoch() - runtime_.get_time().time_since_epoch();
}

}  // namespace dodeca
