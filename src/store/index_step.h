#pragma once

// A step is a function that looks up the index and changes nothing. Within a step, a lookup that
// would wait for the disk is a miss, and finds nothing. The missed rows are then read on other
// threads, and the step runs again. Only the result of a run without a miss is returned, and the
// caller continues without a suspension, so that run and the caller's next statements are atomic.

#include <functional>
#include <optional>

#include "runtime/task.h"

namespace dodeca {

enum class StepOrder {
  kImmediate,
  // Few such steps read at a time. Each of the others waits, and then runs again before its first
  // read, so it can expire. A burst thus completes its first steps instead of advancing them all.
  kQueued,
};

class IndexStepRunner {
 public:
  virtual ~IndexStepRunner() = default;

  // Runs `step` once, and returns whether it had no miss. Steps do not nest.
  virtual bool try_step(const std::function<void()>& step) = 0;
  // Requires: try_step(step) has just returned false.
  virtual Task<> finish_step(std::function<void()> step, StepOrder order) = 0;
};

// The awaitable result of a step. Without a miss, it neither suspends nor allocates.
template <class Step>
class [[nodiscard]] IndexStep {
 public:
  IndexStep(IndexStepRunner& runner, Step step, StepOrder order = StepOrder::kImmediate)
      : runner_(runner), step_(std::move(step)), order_(order) {}

  bool await_ready() {
    return runner_.try_step([this] { run_step(); });
  }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    return retries_.emplace(runner_.finish_step([this] { run_step(); }, order_))
        .await_suspend(caller);
  }
  auto await_resume() { return result_.take_value(); }

 private:
  using StepResult = std::invoke_result_t<Step&>;

  void run_step() {
    if constexpr (std::is_void_v<StepResult>) {
      step_();
    } else {
      result_.value.emplace(step_());
    }
  }

  IndexStepRunner& runner_;
  Step step_;
  StepOrder order_;
  TaskResult<StepResult> result_;
  std::optional<Task<>> retries_;
};

}  // namespace dodeca
