#pragma once

// Coordination between the coroutines of one thread. A notification never resumes a coroutine
// inline: it moves the coroutine to the ready queue.

#include <cstddef>
#include <functional>
#include <memory>

#include "runtime/runtime.h"

namespace dodeca {

// A condition variable. A waiter must check its condition again after it resumes.
class Notifier {
 public:
  struct DeadlineAwaiter : WaitListAwaiter {
    void await_suspend(std::coroutine_handle<> caller) {
      WaitListAwaiter::await_suspend(caller);
      if (deadline == kNoDeadline) return;
      runtime.start_timer(timer, deadline, [this] { schedule_waiter(waiter); });
    }
    bool await_resume() {
      timer.cancel();
      return runtime.get_time() < deadline;
    }

    Runtime& runtime;
    TimePoint deadline;
    Timer timer;
  };

  WaitListAwaiter wait() { return WaitListAwaiter(waiters_); }
  // Resumes on a notification or at `deadline`. The result is false if `deadline` has passed.
  DeadlineAwaiter wait_until(Runtime& runtime, TimePoint deadline) {
    return {WaitListAwaiter(waiters_), runtime, deadline};
  }
  void notify_all() {
    while (!waiters_.empty()) schedule_waiter(waiters_.front());
  }

 private:
  UnlinkingList<Waiter> waiters_;
};

// The result of an operation that is already running. Copies share the state: the producer keeps
// one and calls set_value, and one consumer either awaits another or calls set_callback.
// Destroying a Future does not cancel the operation.
template <class T>
class [[nodiscard]] Future {
 public:
  void set_value(T value) const {
    if (state_->callback) {
      std::exchange(state_->callback, nullptr)(std::move(value));
      return;
    }
    state_->value.emplace(std::move(value));
    if (state_->waiter.handle) schedule_waiter(state_->waiter);
  }
  // `callback` runs inside set_value, or at once if the value is set. It can outlive the caller, so
  // it should capture shared state only.
  void set_callback(std::function<void(T)> callback) const {
    if (state_->value) {
      callback(std::move(*state_->value));
    } else {
      state_->callback = std::move(callback);
    }
  }
  bool is_ready() const { return state_->value.has_value(); }

  auto operator co_await() const { return Awaiter{state_}; }

 private:
  struct State {
    std::optional<T> value;
    std::function<void(T)> callback;
    Waiter waiter;
  };
  struct Awaiter {
    ~Awaiter() {
      state->waiter.unlink();
      state->waiter.handle = nullptr;
    }
    bool await_ready() const { return state->value.has_value(); }
    void await_suspend(std::coroutine_handle<> caller) { state->waiter.handle = caller; }
    T await_resume() { return std::move(*state->value); }

    std::shared_ptr<State> state;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// A counting semaphore with first-in, first-out admission. It must outlive its permits.
class Semaphore {
 public:
  // Returns its units to the semaphore when it is destroyed.
  class [[nodiscard]] Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept
        : semaphore_(std::exchange(other.semaphore_, nullptr)), count_(other.count_) {}
    Permit& operator=(Permit&& other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(count_, other.count_);
      return *this;
    }
    ~Permit();

   private:
    friend class Semaphore;
    Permit(Semaphore* semaphore, std::size_t count) : semaphore_(semaphore), count_(count) {}

    Semaphore* semaphore_ = nullptr;
    std::size_t count_ = 0;
  };

  explicit Semaphore(std::size_t capacity) : capacity_(capacity), available_count_(capacity) {}

  // A `count` above the capacity acquires the whole capacity.
  Task<Permit> acquire(std::size_t count = 1);
  std::optional<Permit> try_acquire(std::size_t count = 1);

 private:
  struct Request : UnlinkingListHook {
    ~Request();

    Semaphore* semaphore = nullptr;
    std::size_t count = 0;
    Permit permit;
    Notifier granted;
  };

  void grant_requests();

  std::size_t capacity_;
  std::size_t available_count_;
  UnlinkingList<Request> requests_;
};

}  // namespace dodeca
