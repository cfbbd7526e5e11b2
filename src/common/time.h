#pragma once

#include <chrono>

namespace dodeca {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Monotonic time. Comparable only within one process. Obtain it from Runtime::get_time.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Wall-clock time. It may jump, so no safety decision depends on it.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

}  // namespace dodeca
