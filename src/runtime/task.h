#pragma once

// Single-threaded coroutines. Cancellation is destruction: destroying a suspended Task or its
// TaskScope destroys the coroutine frames, and every awaitable in runtime/ tolerates that.
//
// A coroutine takes a parameter by reference only if the caller awaits it within the lifetime of
// the argument. A spawned coroutine takes its parameters by value. A lambda with captures must not
// be a coroutine, because the captures are not part of the frame.

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace dodeca {

using UnlinkingListHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
// An intrusive list whose elements unlink themselves when they are destroyed.
template <class T>
using UnlinkingList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

template <class T>
struct TaskResult {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

// A coroutine that starts when it is awaited. Errors are values; an exception terminates.
template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : TaskResult<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) noexcept {
    handle_.promise().continuation = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// A suspended coroutine, linked into a wait list or into the ready queue of its thread.
struct Waiter : UnlinkingListHook {
  std::coroutine_handle<> handle;
};

// Moves `waiter` to the end of the ready queue of the calling thread.
void schedule_waiter(Waiter& waiter);
// Resumes waiters until the ready queue is empty. Only an event loop calls this.
void run_ready_tasks();

// Awaitable that appends the caller to `waiters`. It resumes after schedule_waiter.
struct WaitListAwaiter : std::suspend_always {
  explicit WaitListAwaiter(UnlinkingList<Waiter>& list) : waiters(list) {}
  void await_suspend(std::coroutine_handle<> caller) {
    waiter.handle = caller;
    waiters.push_back(waiter);
  }

  UnlinkingList<Waiter>& waiters;
  Waiter waiter;
};

// Resumes the caller in the same event-loop iteration, once the ready queue is empty. A coroutine
// uses it to collect the work of all other ready tasks into one batch.
WaitListAwaiter wait_for_ready_tasks();

// Owns concurrent tasks and cancels the unfinished ones when it is destroyed. Declare it after
// everything that the tasks use. A task must not destroy or cancel its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` until its first suspension, then returns.
  void spawn(Task<> task);
  void cancel_all();
  // Waits until the scope has no unfinished task.
  Task<> join_all();
  bool empty() const { return tasks_.empty(); }

 private:
  struct RootTask {
    struct promise_type : UnlinkingListHook {
      promise_type(TaskScope& owner, Task<>& /*task*/) : scope(owner) {
        scope.tasks_.push_back(*this);
      }
      RootTask get_return_object() { return {}; }
      std::suspend_never initial_suspend() noexcept { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {
        unlink();
        scope.notify_if_empty();
      }
      void unhandled_exception() { std::terminate(); }

      TaskScope& scope;
    };
  };

  static RootTask run_root_task(TaskScope& scope, Task<> task);
  void notify_if_empty();

  UnlinkingList<RootTask::promise_type> tasks_;
  UnlinkingList<Waiter> joiners_;
};

}  // namespace dodeca
