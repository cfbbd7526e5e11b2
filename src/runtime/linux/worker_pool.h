#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "runtime/linux/callback_queue.h"
#include "runtime/runtime.h"

namespace dodeca {

// Runs blocking calls off the event loop. Threads start on demand.
class WorkerPool {
 public:
  // `completions` must outlive the pool.
  WorkerPool(CallbackQueue& completions, std::size_t max_thread_count,
             ThreadPriority priority = ThreadPriority::kDiskWait)
      : completions_(completions), max_thread_count_(max_thread_count), priority_(priority) {}
  // Blocks until all submitted functions have run.
  ~WorkerPool();

  // Runs `function` even if the caller is cancelled meanwhile, so it must own what it uses.
  template <class Function>
  Task<std::invoke_result_t<Function&>> run_function(Function function) {
    struct Operation {
      Function function;
      std::optional<std::invoke_result_t<Function&>> result;
      Notifier completed;
    };
    const auto operation = std::make_shared<Operation>(std::move(function));
    submit_job({.execute = [&state = *operation] { state.result.emplace(state.function()); },
                .complete = [operation] { operation->completed.notify_all(); }});
    co_await operation->completed.wait();
    co_return std::move(*operation->result);
  }

 private:
  struct Job {
    std::function<void()> execute;   // Runs on a worker thread.
    std::function<void()> complete;  // Then runs, and is destroyed, on the event loop.
  };

  void submit_job(Job job);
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
