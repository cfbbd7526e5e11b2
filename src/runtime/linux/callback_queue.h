#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "runtime/linux/poller.h"

namespace dodeca {

// Carries callbacks from any thread to the event loop. Its destruction drops the pending ones.
class CallbackQueue {
 public:
  // `event_descriptor` is the result of create_event_descriptor.
  CallbackQueue(Poller& poller, FileDescriptor event_descriptor);
  ~CallbackQueue();

  // Thread-safe. Callbacks run in the order of posting, and must not destroy the queue.
  void post_callback(std::function<void()> callback);

 private:
  Task<> run_callbacks();

  PolledDescriptor event_;
  std::mutex mutex_;
  std::vector<std::function<void()>> callbacks_;  // Guarded by `mutex_`.
  // The threads that have queued a callback, which may have run, and still use `event_`.
  std::atomic<int> signaling_thread_count_ = 0;
  TaskScope scope_;
};

// Returns a non-blocking eventfd, which is invalid if the process has no free descriptor.
FileDescriptor create_event_descriptor();

}  // namespace dodeca
