#pragma once

#include "common/time.h"

namespace dodeca {

// The times at which an event loop polls its sockets: `origin` plus each multiple of `interval`. If
// `interval` is zero, the loop polls as soon as input arrives.
struct PollSchedule {
  bool is_periodic() const { return interval > Duration(); }
  // Returns the first poll after `time`, or `time` itself without an interval.
  TimePoint get_next_poll_time(TimePoint time) const {
    if (!is_periodic()) return time;
    return time + interval - ((time - origin) % interval + interval) % interval;
  }
  TimePoint round_to_poll_time(TimePoint time) const {
    return get_next_poll_time(time - interval / 2);
  }

  TimePoint origin;
  Duration interval{};
};

}  // namespace dodeca
