#pragma once

#include <algorithm>

namespace dodeca {

// Returns whether `reply_count` of `member_count` monitors, `recovered_count` of them recovered,
// are a quorum: a majority of recovered members, or one more than a majority of any members. A
// restarted monitor may run on an old disk, so it never completes a bare majority.
constexpr bool is_monitor_quorum(int member_count, int recovered_count, int reply_count) {
  const int majority = member_count / 2 + 1;
  return recovered_count >= majority || reply_count >= std::min(majority + 1, member_count);
}

}  // namespace dodeca
