#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "runtime/linux/callback_queue.h"
#include "runtime/linux/executor.h"
#include "runtime/runtime.h"

namespace dodeca {

// Runs blocking calls off the event loop. Threads start on demand.
class WorkerPool final : public Executor {
 public:
  // `completions` must outlive the pool.
  WorkerPool(CallbackQueue& completions, std::size_t max_thread_count,
             ThreadPriority priority = ThreadPriority::kDiskWait)
      : completions_(completions), max_thread_count_(max_thread_count), priority_(priority) {}
  // Blocks until all submitted functions have run.
  ~WorkerPool();

 private:
  void submit_job(Job job) override;
  void run_worker();

  CallbackQueue& completions_;
  std::size_t max_thread_count_;
  ThreadPriority priority_;
  std::vector<std::thread> threads_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable state_changed_;
  std::deque<Job> jobs_;
  std::size_t busy_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace dodeca
