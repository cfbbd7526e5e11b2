#include "cluster/pause_detector.h"

namespace dodeca {
namespace {

// Their sum is below 1 s, the shortest timeout that can fail a request.
constexpr Duration kTimerInterval = 250ms;
constexpr Duration kMinPauseDuration = 500ms;

}  // namespace

void PauseDetector::start_timer() {
  const TimePoint now = runtime_.get_time();
  if (now - kMinPauseDuration > timer_deadline_) last_pause_time_ = timer_deadline_;
  timer_deadline_ = now + kTimerInterval;
  runtime_.start_timer(timer_, timer_deadline_, [this] { start_timer(); });
}

bool PauseDetector::is_caused_by_pause(ErrorCode code, TimePoint start_time) {
  // The operation may have resumed before the timer.
  if (runtime_.get_time() - kMinPauseDuration > timer_deadline_) start_timer();
  return start_time <= last_pause_time_ &&
         (code == ErrorCode::kUnavailable || code == ErrorCode::kNoMajority ||
          code == ErrorCode::kTimeout || code == ErrorCode::kOverloaded);
}

}  // namespace dodeca
