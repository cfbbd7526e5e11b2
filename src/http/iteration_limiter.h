#pragma once

#include "runtime/synchronization.h"

namespace dodeca {

// Admits a fixed number of steps per iteration of the event loop. They so get all of a thread's
// idle time, but little of an overloaded one, however many are waiting.
class IterationLimiter {
 public:
  IterationLimiter(Runtime& runtime, std::size_t step_count)
      : runtime_(runtime), turns_(step_count) {}

  // A step whose `deadline` has passed takes no turn, which bounds the wait of those behind it.
  Task<> wait_for_turn(TimePoint deadline) {
    const Semaphore::Permit turn = co_await turns_.acquire();
    if (runtime_.get_time() < deadline) co_await runtime_.yield_to_event_loop();
  }

 private:
  Runtime& runtime_;
  Semaphore turns_;
};

}  // namespace dodeca
