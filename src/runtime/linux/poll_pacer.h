#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/runtime.h"

namespace dodeca {

// Chooses the minimum time between two polls of the sockets, as interrupt moderation does. On a CPU
// that many processes share, a wake-up costs more than the requests that it serves, and delays the
// other processes. journal/poll-coalescing.md has the measurements.
class PollPacer {
 public:
  static constexpr Duration kMaxInterval = 12ms;

  void record_poll(std::uint64_t request_count) {
    if (request_count == 0) return;
    mean_request_count_ +=
        (static_cast<double>(request_count) - mean_request_count_) / kAveragedPollCount;
  }

  // The arguments are the thread's mean times per wake-up, waiting for a CPU and running on it.
  Duration get_interval(Duration cpu_delay, Duration run_time) const {
    // A thread that runs for longer than it waits is a major user of its CPU, and batches by
    // itself.
    const Duration excess = cpu_delay - std::max(run_time, kIdleCpuDelay);
    const Duration interval = std::clamp<Duration>(kGain * excess, 0ns, kMaxInterval);
    // Waiting saves nothing if no further request arrives meanwhile, as with one sequential client.
    return std::chrono::duration_cast<Duration>(
        interval * std::clamp((mean_request_count_ - 1) / 2, 0.0, 1.0));
  }

 private:
  static constexpr int kAveragedPollCount = 16;
  static constexpr int kGain = 400;

  double mean_request_count_ = 1;
};

}  // namespace dodeca
