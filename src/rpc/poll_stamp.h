#pragma once

// A server that polls periodically tells its clients when, in the unused method field of a reply.
// The two ends need no common clock. docs/wire-protocol.md specifies the encoding.

#include <optional>

#include "protocol/method_id.h"
#include "runtime/poll_schedule.h"

namespace dodeca {

inline constexpr std::uint32_t kPollStampWireVersion = 4;

// Requires: the interval of `schedule` is 3, 6 or 12 ms.
MethodId encode_poll_stamp(const PollSchedule& schedule, TimePoint now);

// Estimates the schedule of one server, on the local clock.
class PollScheduleEstimator {
 public:
  // `stamp` is the method field of a reply that was read at `now`.
  void record_stamp(MethodId stamp, TimePoint now);
  // Returns the times at which a reply that is sent at a poll can arrive. The result is not
  // periodic unless a recent reply had a stamp.
  PollSchedule get_schedule(TimePoint now) const;

 private:
  PollSchedule schedule_;
  std::optional<TimePoint> stamp_time_;
};

}  // namespace dodeca
