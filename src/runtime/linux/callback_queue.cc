#include "runtime/linux/callback_queue.h"

#include <sys/eventfd.h>

#include <thread>

namespace dodeca {

CallbackQueue::CallbackQueue(Poller& poller, FileDescriptor event_descriptor)
    : event_(poller, std::move(event_descriptor)) {
  poller.add_urgent_input(event_.get());
  scope_.spawn(run_callbacks());
}

CallbackQueue::~CallbackQueue() {
  while (signaling_thread_count_ > 0) std::this_thread::yield();
}

void CallbackQueue::post_callback(std::function<void()> callback) {
  std::unique_lock lock(mutex_);
  callbacks_.push_back(std::move(callback));
  if (callbacks_.size() > 1) return;
  ++signaling_thread_count_;
  // The event loop can preempt this thread within the write, and must not find the mutex locked.
  lock.unlock();
  eventfd_write(event_.get(), 1);
  --signaling_thread_count_;
}

// Every write to an eventfd is an edge, so the counter is never read.
Task<> CallbackQueue::run_callbacks() {
  while (true) {
    while (!std::exchange(event_.input.is_ready, false)) co_await event_.input.became_ready.wait();
    std::unique_lock lock(mutex_);
    const std::vector<std::function<void()>> callbacks = std::exchange(callbacks_, {});
    lock.unlock();
    for (const auto& callback : callbacks) callback();
  }
}

FileDescriptor create_event_descriptor() {
  return FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
}

}  // namespace dodeca
