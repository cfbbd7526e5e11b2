#pragma once

#include <algorithm>

#include "common/time.h"

namespace dodeca {

// Returns how much of `remaining_duration`, the rest of a command's timeout, the leader gets to
// decide on a lease. The margin covers the withdrawal of a pending lease and the reply. It is small
// because a request that meets an election needs over 4 s; see journal/gateway-reachability.md.
constexpr Duration get_decision_timeout(Duration remaining_duration) {
  const Duration margin = std::clamp<Duration>(remaining_duration / 20, 250ms, 2s);
  return remaining_duration - std::min(margin, remaining_duration / 4);
}

}  // namespace dodeca
