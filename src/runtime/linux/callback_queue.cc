#include "runtime/linux/callback_queue.h"

#include <sys/eventfd.h>

namespace dodeca {

CallbackQueue::CallbackQueue(Poller& poller, FileDescriptor event_descriptor)
    : event_(poller, std::move(event_descriptor)) {
  poller.add_urgent_input(event_);
  scope_.spawn(run_callbacks());
}

void CallbackQueue::post_callback(std::function<void()> callback) {
  // The write is under the lock because the callback may lead to the destruction of the queue.
  const std::lock_guard lock(mutex_);
  callbacks_.push_back(std::move(callback));
  if (callbacks_.size() == 1) eventfd_write(event_.get(), 1);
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
