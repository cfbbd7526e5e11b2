#pragma once

#include <algorithm>

#include "common/time.h"

namespace dodeca {

// Chooses how long one thread delays a call, so that later calls to the peer share its message.
// journal/gateway-cost.md has the measurements.
class MessagePacer {
 public:
  static constexpr Duration kMaxDelay = 2ms;

  // `max_message_rate` is per second.
  explicit MessagePacer(int max_message_rate)
      : message_interval_(Duration(1s) / max_message_rate) {}

  void record_message(TimePoint now) {
    budget_time_ = std::min(std::max(budget_time_, now - kBurstDuration) + message_interval_,
                            now + 2 * kMaxDelay);
  }
  // `latency` is the time from a message to the next reply of its peer.
  void record_latency(Duration latency) {
    mean_latency_ += (std::min(latency, 4 * kMaxDelay) - mean_latency_) / kAveragedReplyCount;
  }

  // The delay grows until the messages fit the rate. It never exceeds the latency of the peers,
  // because clients that wait for fast peers would only send their next calls later.
  Duration get_delay(TimePoint now) const {
    return std::min({std::max(budget_time_, now) - now, mean_latency_, kMaxDelay});
  }

 private:
  // A thread that has sent little may use the budget of this duration at once.
  static constexpr Duration kBurstDuration = 4ms;
  static constexpr int kAveragedReplyCount = 64;

  const Duration message_interval_;
  TimePoint budget_time_ = TimePoint::min();  // When the sent messages fit the rate.
  Duration mean_latency_{};
};

}  // namespace dodeca
