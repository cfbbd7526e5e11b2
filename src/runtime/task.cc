#include "runtime/task.h"

namespace dodeca {
namespace {

thread_local UnlinkingList<Waiter> ready_queue;
thread_local UnlinkingList<Waiter> deferred_queue;

}  // namespace

void schedule_waiter(Waiter& waiter) {
  waiter.unlink();
  ready_queue.push_back(waiter);
}

void run_ready_tasks() {
  while (!ready_queue.empty() || !deferred_queue.empty()) {
    Waiter& waiter = ready_queue.empty() ? deferred_queue.front() : ready_queue.front();
    waiter.unlink();
    waiter.handle.resume();
  }
}

WaitListAwaiter wait_for_ready_tasks() { return WaitListAwaiter(deferred_queue); }

TaskScope::RootTask TaskScope::run_root_task(TaskScope& /*scope*/, Task<> task) { co_await task; }

void TaskScope::spawn(Task<> task) { run_root_task(*this, std::move(task)); }

void TaskScope::cancel_all() {
  while (!tasks_.empty()) {
    std::coroutine_handle<RootTask::promise_type>::from_promise(tasks_.back()).destroy();
  }
  notify_if_empty();
}

Task<> TaskScope::join_all() {
  while (!tasks_.empty()) co_await WaitListAwaiter(joiners_);
}

void TaskScope::notify_if_empty() {
  while (tasks_.empty() && !joiners_.empty()) schedule_waiter(joiners_.front());
}

}  // namespace dodeca
