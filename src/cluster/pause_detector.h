#pragma once

#include "common/result.h"
#include "runtime/runtime.h"

namespace dodeca {

// Detects that its thread has not run, as in a stopped process or a paused virtual machine.
// Deadlines include such a pause, so their expiry then says nothing about the peers.
class PauseDetector {
 public:
  explicit PauseDetector(Runtime& runtime) : runtime_(runtime) {}

  // Until the first call, no pause is detected.
  void start_timer();
  // Returns whether `result` is a transient error of an operation that a pause has interrupted.
  template <class T>
  bool is_caused_by_pause(const Result<T>& result, TimePoint start_time) {
    return !result && is_caused_by_pause(result.error().code, start_time);
  }
  // Runs `operation`, of type Task<Result<T>>(), and again after each such error.
  template <class Operation>
  std::invoke_result_t<Operation> retry_after_pause(Operation operation) {
    while (true) {
      const TimePoint start_time = runtime_.get_time();
      auto result = co_await operation();
      if (!is_caused_by_pause(result, start_time)) co_return result;
    }
  }

 private:
  bool is_caused_by_pause(ErrorCode code, TimePoint start_time);

  Runtime& runtime_;
  Timer timer_;
  TimePoint timer_deadline_ = kNoDeadline;
  TimePoint last_pause_time_ = TimePoint::min();  // A time within the last pause.
};

}  // namespace dodeca
