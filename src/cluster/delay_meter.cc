#include "cluster/delay_meter.h"

#include <algorithm>

namespace dodeca {
namespace {

// An idle disk has no syncs that could show its recovery.
constexpr Duration kSampleRetention = 30s;

}  // namespace

DelayMeter::DelayMeter(Runtime& runtime, SyncSource get_sync_latencies)
    : runtime_(runtime), get_sync_latencies_(std::move(get_sync_latencies)) {
  scope_.spawn(run_sampling());
}

MemberDelays DelayMeter::get_delays() const {
  const TimePoint now = runtime_.get_time();
  return {.sync = sync_series_.get_median(now),
          .pause_per_second = pause_series_.get_median(now),
          .round_trip = round_trip_series_.get_median(now)};
}

Task<> DelayMeter::run_sampling() {
  while (true) {
    const TimePoint start_time = runtime_.get_time();
    Duration pause{};
    while (runtime_.get_time() < start_time + kSampleDuration) {
      const TimePoint deadline = runtime_.get_time() + kTimerInterval;
      co_await runtime_.sleep_until(deadline);
      pause += runtime_.get_time() - deadline;
    }
    const TimePoint now = runtime_.get_time();
    pause_series_.add_sample(pause / ((now - start_time) / 1ms) * 1000, now);
    sync_series_.add_increase(get_sync_latencies_(), now);
    round_trip_series_.add_increase(round_trips_, now);
  }
}

void DelayMeter::Series::add_sample(Duration value, TimePoint now) {
  if (now - std::exchange(sample_time_, now) >= kSampleRetention) samples_ = {};
  samples_ = {samples_[1], samples_[2], value};
}

void DelayMeter::Series::add_increase(const LatencyHistogram& totals, TimePoint now) {
  const std::uint64_t count = totals.count_samples() - total_count_;
  if (count == 0) return;
  add_sample(std::chrono::microseconds((totals.total_microseconds - total_microseconds_) / count),
             now);
  total_count_ += count;
  total_microseconds_ = totals.total_microseconds;
}

Duration DelayMeter::Series::get_median(TimePoint now) const {
  if (now - sample_time_ >= kSampleRetention) return {};
  std::array<Duration, 3> sorted_samples = samples_;
  std::ranges::sort(sorted_samples);
  return sorted_samples[1];
}

}  // namespace dodeca
