#pragma once

#include <algorithm>
#include <utility>

#include "common/time.h"

namespace dodeca {

// Delays that double from `first_delay` up to `max_delay`.
class Backoff {
 public:
  Backoff(Duration first_delay, Duration max_delay) : delay_(first_delay), max_delay_(max_delay) {}

  Duration take_delay() { return std::exchange(delay_, std::min(2 * delay_, max_delay_)); }

 private:
  Duration delay_;
  Duration max_delay_;
};

}  // namespace dodeca
