#include "rpc/poll_stamp.h"

#include <bit>

namespace dodeca {
namespace {

// The upper two bits select the interval, and the others are the time since the start of a cycle.
constexpr int kOffsetBitCount = 14;
constexpr Duration kOffsetUnit = 8us;
constexpr Duration kIntervalUnit = 1500us;
// A multiple of every interval. A reply that is read half a cycle late looks like an early one.
constexpr Duration kCycleDuration = 96ms;
constexpr Duration kStampLifetime = 100ms;
// After this long, the clocks may have drifted apart by more than the delay of one reply.
constexpr Duration kOriginLifetime = 10s;
// A reply is read late, never early. So the estimate follows an earlier origin at once, and a later
// one in small steps.
constexpr int kLateSampleCount = 32;
constexpr Duration kMaxLateStep = 100us;

Duration get_cycle_offset(Duration duration) {
  return (duration % kCycleDuration + kCycleDuration) % kCycleDuration;
}

}  // namespace

MethodId encode_poll_stamp(const PollSchedule& schedule, TimePoint now) {
  const auto exponent = std::countr_zero(static_cast<unsigned>(schedule.interval / kIntervalUnit));
  return MethodId(exponent << kOffsetBitCount |
                  get_cycle_offset(now - schedule.origin) / kOffsetUnit);
}

void PollScheduleEstimator::record_stamp(MethodId stamp, TimePoint now) {
  const int exponent = to_integer(stamp) >> kOffsetBitCount;
  if (exponent == 0) return;
  const TimePoint origin = now - to_integer(stamp) % (1 << kOffsetBitCount) * kOffsetUnit;
  const Duration delay =
      get_cycle_offset(origin - schedule_.origin + kCycleDuration / 2) - kCycleDuration / 2;
  if (!stamp_time_ || now - *stamp_time_ > kOriginLifetime) {
    schedule_.origin = origin;
  } else {
    schedule_.origin += delay < 0ns ? delay : std::min(delay / kLateSampleCount, kMaxLateStep);
  }
  schedule_.interval = kIntervalUnit * (1 << exponent);
  stamp_time_ = now;
}

PollSchedule PollScheduleEstimator::get_schedule(TimePoint now) const {
  return stamp_time_ && now - *stamp_time_ < kStampLifetime ? schedule_ : PollSchedule();
}

}  // namespace dodeca
