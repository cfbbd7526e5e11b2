#include "runtime/runtime.h"

#include "runtime/work_scheduler.h"

namespace dodeca {

Runtime::Runtime() : scheduler_(std::make_unique<WorkScheduler>(*this)) {}
Runtime::~Runtime() = default;

void Runtime::start_timer(Timer& timer, TimePoint deadline, std::function<void()> callback) {
  timer.cancel();
  timer.deadline_ = deadline;
  timer.callback_ = std::move(callback);
  timers_.insert(timer);
}

Task<> Runtime::run_computation(std::function<void()> function) { co_return function(); }

Task<> Runtime::sleep_until(TimePoint deadline) {
  Notifier notifier;
  co_await notifier.wait_until(*this, deadline);
}

TimePoint Runtime::get_next_deadline() const {
  return timers_.empty() ? kNoDeadline : timers_.begin()->deadline_;
}

void Runtime::run_expired_timers(TimePoint now) {
  while (get_next_deadline() <= now) {
    Timer& timer = *timers_.begin();
    timer.cancel();
    // The callback may destroy or restart the timer.
    std::exchange(timer.callback_, nullptr)();
  }
}

}  // namespace dodeca
