#include "runtime/linux/poll_pacer.h"

#include <algorithm>

namespace dodeca {
namespace {

constexpr int kAveragedPollCount = 16;
// The interval per unit of CPU delay in excess of the run time.
constexpr int kGain = 400;
// A longer interval relieves the CPU of a pinned thread, so it stays until the delay has been this
// many times lower for this long. Another thread would be left waiting beside idle CPUs.
constexpr int kPinnedHysteresisFactor = 4;
constexpr Duration kPinnedDecreaseDelay = 500ms;
// The CPU delay needs about this long to reflect a change.
constexpr Duration kChangeDelay = 50ms;
constexpr Duration kIdleTimeout = 100ms;
// This many consecutive polls with one request show a sequential client sooner than the mean does.
constexpr int kSequentialPollCount = 8;
// This many requests amortize a wake-up. A longer interval would only throttle clients in a closed
// loop.
constexpr int kSufficientRequestCount = 48;

}  // namespace

void PollPacer::record_poll(std::uint64_t request_count, TimePoint now) {
  if (request_count == 0) return;
  const Duration gap = std::min(now - std::exchange(request_time_, now), kIdleTimeout);
  mean_gap_ += (gap - mean_gap_) / kAveragedPollCount;
  single_request_poll_count_ =
      request_count == 1 ? std::min(single_request_poll_count_ + 1, kSequentialPollCount) : 0;
  mean_request_count_ +=
      (static_cast<double>(request_count) - mean_request_count_) / kAveragedPollCount;
}

void PollPacer::update_interval(Duration cpu_delay, Duration run_time, TimePoint now) {
  const bool is_idle = now - request_time_ > kIdleTimeout;
  if (is_idle || single_request_poll_count_ == kSequentialPollCount) {
    // Without an interval, many clients cause such polls too, and must still raise the mean.
    if (is_idle || interval_ > 0ns) mean_request_count_ = 1;
    interval_ = {};
    return;
  }
  // Waiting saves nothing if no further request arrives meanwhile, as with one sequential client.
  const auto max_interval = std::min(kMaxInterval * (mean_request_count_ - 1) / 2,
                                     kSufficientRequestCount * mean_gap_ / mean_request_count_);
  // A thread that runs for longer than it waits is a major user of its CPU, and batches by itself.
  const Duration excess = cpu_delay - std::max(run_time, kIdleCpuDelay);
  const Duration next_interval = std::max(2 * interval_, kMinInterval);
  const Duration decrease_delay = is_pinned_ ? kPinnedDecreaseDelay : kChangeDelay;
  if (cpu_delay > std::max(run_time / (is_pinned_ ? kPinnedHysteresisFactor : 1), kIdleCpuDelay) &&
      2 * max_interval >= interval_) {
    contention_time_ = now;
  }
  if (next_interval <= std::min(kGain * excess, kMaxInterval) && next_interval <= max_interval &&
      now - change_time_ >= kChangeDelay) {
    interval_ = next_interval;
    change_time_ = now;
  } else if (interval_ > 0ns && now - std::max(contention_time_, change_time_) >= decrease_delay) {
    interval_ = interval_ > kMinInterval ? interval_ / 2 : 0ns;
    change_time_ = now;
  }
}

}  // namespace dodeca
