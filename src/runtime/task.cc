#include "runtime/task.h"

namespace dodeca {
namespace {

thread_local UnlinkingList<Waiter> ready_queue;

}  // namespace

void schedule_waiter(Waiter& waiter) {
  waiter.unlink();
  ready_queue.push_back(waiter);
}

void run_ready_tasks() {
  while (!ready_queue.empty()) {
    const std::coroutine_handle<> handle = ready_queue.front().handle;
    ready_queue.pop_front();
    handle.resume();
  }
}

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
