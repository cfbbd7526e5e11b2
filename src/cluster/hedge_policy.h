#pragma once

#include <algorithm>

#include "common/time.h"

namespace dodeca {

// Decides when a slow request is duplicated to another owner. The delay follows the 95th percentile
// of the recent rounds. Each round earns one hedge, so that an overloaded cluster, in which every
// request is slow, receives at most one extra request for every eight.
class HedgePolicy {
 public:
  HedgePolicy(Duration min_delay, Duration max_delay, Duration initial_delay = Duration::max())
      : min_delay_(min_delay), max_delay_(max_delay), delay_(std::min(initial_delay, max_delay)) {}

  Duration get_delay() const { return delay_; }

  // The steps balance when one round in 20 takes more than two thirds of the delay.
  void record_round(Duration latency) {
    const Duration step = delay_ / 256;
    delay_ += 3 * latency > 2 * delay_ ? 19 * step : -step;
    delay_ = std::clamp(delay_, min_delay_, max_delay_);
    token_count_ = std::min(token_count_ + 1, kMaxTokenCount);
  }

  bool try_take_token() {
    if (token_count_ == 0) return false;
    --token_count_;
    return true;
  }

 private:
  static constexpr int kMaxTokenCount = 256;

  Duration min_delay_;
  Duration max_delay_;
  Duration delay_;
  int token_count_ = kMaxTokenCount;
};

}  // namespace dodeca
