#pragma once

#include <boost/container/static_vector.hpp>

#include "common/ids.h"
#include "runtime/runtime.h"

namespace dodeca {

// The wall times with which the owners of one group have answered a round.
class ClockSamples {
 public:
  // `start_time` precedes the requests of the round.
  explicit ClockSamples(TimePoint start_time = {}) : start_time_(start_time) {}

  // Ignores all but the first time of `slot`.
  void add_time(SlotIndex slot, WallTime time);
  int get_count() const { return static_cast<int>(times_.size()); }
  TimePoint get_start_time() const { return start_time_; }
  // Returns the lower and the upper median. Requires: get_count() > 0.
  std::pair<WallTime, WallTime> get_medians() const;
  // Returns the lowest median that a write quorum of these owners can give, whatever the clocks of
  // those without a sample. Requires: get_count() > 0.
  WallTime get_lowest_median() const;

 private:
  TimePoint start_time_;
  std::uint32_t slot_mask_ = 0;
  boost::container::static_vector<WallTime, kSlotCount> times_;  // Ascending.
};

// The time by which a process dates objects: the median of the owners' clocks. It advances with the
// monotonic clock between samples, so a step of the local wall clock does not move it.
class ClusterClock {
 public:
  static constexpr Duration kTolerance = 500ms;  // Of the local wall clock.
  // The median of this many owners is right if the 4 of a failure domain are wrong.
  static constexpr int kMinSampleCount = 9;

  explicit ClusterClock(Runtime& runtime) : runtime_(runtime) {}

  // Whether the median is unknown, or a clock has contradicted it and it may be outdated.
  bool needs_samples() const;
  bool is_local_clock_wrong() const;
  // Before the first samples, these return the local wall time.
  WallTime get_time() const { return convert_time(runtime_.get_time()); }
  WallTime convert_time(TimePoint time) const {
    return WallTime(time.time_since_epoch() + get_offset());
  }
  // Ignores fewer than kMinSampleCount samples.
  void add_samples(const ClockSamples& samples);
  // For the `time` of `monitor`, in reply to a request from `send_time`. An idle process so learns
  // that the other clocks were corrected. Two monitors that agree replace the first samples.
  void compare_time(MonitorId monitor, WallTime time, TimePoint send_time);

 private:
  Duration get_offset() const { return median_offset_ ? *median_offset_ : get_local_offset(); }
  Duration get_local_offset() const;

  Runtime& runtime_;
  std::optional<Duration> median_offset_;  // From the monotonic clock.
  std::optional<TimePoint> sample_time_;
  bool is_contradicted_ = false;  // By a monitor, since sample_time_.
  std::optional<MonitorId> first_monitor_;
};

}  // namespace dodeca
