#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "common/time.h"

namespace dodeca {

// Counts durations in fixed buckets. It belongs to one event loop; copies are merged for a report.
struct LatencyHistogram {
  // The inclusive upper bounds. One more bucket holds the longer durations.
  static constexpr std::array<Duration, 20> kBounds = {
      250us, 500us, 1ms,  2ms,   3ms,   5ms,   7500us, 10ms, 15ms,   20ms,
      30ms,  50ms,  75ms, 100ms, 150ms, 250ms, 500ms,  1s,   2500ms, 10s};

  void add_sample(Duration duration) {
    ++counts[std::ranges::lower_bound(kBounds, duration) - kBounds.begin()];
    total_microseconds += duration / 1us;
  }
  void add_histogram(const LatencyHistogram& other);
  std::uint64_t count_samples() const;
  // Interpolates within a bucket, and returns at most the last bound. Returns nothing if there is
  // no sample. Requires: `fraction` is in (0, 1].
  std::optional<Duration> estimate_quantile(double fraction) const;

  std::array<std::uint64_t, kBounds.size() + 1> counts{};
  std::uint64_t total_microseconds = 0;
};

}  // namespace dodeca
