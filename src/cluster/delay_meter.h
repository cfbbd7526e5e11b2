#pragma once

#include <algorithm>
#include <array>
#include <functional>

#include "common/latency_histogram.h"
#include "protocol/health_protocol.h"
#include "runtime/synchronization.h"

namespace dodeca {

// Measures the MemberDelays of this process. Each is the median of its last three samples, so a
// single stall shows in none. A sample is the mean over at least 2 s.
class DelayMeter {
 public:
  using SyncSource = std::function<const LatencyHistogram&()>;

  // The timer is late by what remains of a pause when it expires.
  static constexpr Duration kTimerInterval = 100ms;
  static constexpr Duration kSampleDuration = 2s;
  // A delay that ended this long ago shows in no median of frequent samples.
  static constexpr Duration kMeasurementDuration = 3 * kSampleDuration;

  // Starts in the background. `get_sync_latencies` returns those since the start of the process.
  DelayMeter(Runtime& runtime, SyncSource get_sync_latencies);

  void record_round_trip(Duration duration) { round_trips_.add_sample(duration); }
  MemberDelays get_delays() const;
  // The highest of the three samples, which shows pauses before any median does.
  Duration get_max_pause_per_second() const { return pause_series_.get_max(); }

 private:
  class Series {
   public:
    void add_sample(Duration value, TimePoint now);
    // Adds the mean of what `totals` has gained since the last call, if anything.
    void add_increase(const LatencyHistogram& totals, TimePoint now);
    Duration get_median(TimePoint now) const;
    Duration get_max() const { return std::ranges::max(samples_); }

   private:
    std::array<Duration, 3> samples_{};
    TimePoint sample_time_;
    std::uint64_t total_count_ = 0;
    std::uint64_t total_microseconds_ = 0;
  };

  Task<> run_sampling();

  Runtime& runtime_;
  const SyncSource get_sync_latencies_;
  LatencyHistogram round_trips_;
  Series sync_series_;
  Series pause_series_;
  Series round_trip_series_;
  TaskScope scope_;
};

}  // namespace dodeca
