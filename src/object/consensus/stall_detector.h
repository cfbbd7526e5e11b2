#pragma once

#include <optional>

#include "common/time.h"

namespace dodeca {

// Tells a command that a fault has delayed from one that waits for the others of a contended key.
// The steps of the latter are short, however long it waits.
class StallDetector {
 public:
  static constexpr Duration kMaxStepDuration = 1s;

  // Ends the running step, if any, and begins the next one.
  void begin_step(TimePoint time) {
    has_stalled_ |= step_start_time_ && time - *step_start_time_ > kMaxStepDuration;
    step_start_time_ = time;
  }
  // Call before a deliberate wait, which is no part of a step.
  void exclude_wait(Duration duration) {
    if (step_start_time_) *step_start_time_ += duration;
  }
  bool has_begun() const { return step_start_time_.has_value(); }
  bool has_stalled() const { return has_stalled_; }

 private:
  std::optional<TimePoint> step_start_time_;
  bool has_stalled_ = false;
};

}  // namespace dodeca
