#pragma once

#include <condition_variable>
#include <thread>

#include "runtime/linux/callback_queue.h"
#include "runtime/linux/executor.h"

namespace dodeca {

// Runs short blocking calls on the event loop's own thread, between two iterations. A loop that
// would sleep until its next periodic poll anyway saves the context switches to a worker and back
// (journal/node-write-path.md). If a call hangs, a standby thread runs the loop until it returns.
class InlineExecutor final : public Executor {
 public:
  // The standby thread takes over after one to two of these.
  static constexpr Duration kStandbyInterval = 100ms;

  // `run_iteration` returns false if the loop has ended. A callback of `wakeups` must end its wait.
  InlineExecutor(CallbackQueue& wakeups, std::function<bool()> run_iteration)
      : wakeups_(wakeups), run_iteration_(std::move(run_iteration)) {}
  ~InlineExecutor();

  // For how long the loop can afford to block.
  void set_max_duration(Duration duration) { max_duration_ = duration; }
  // Whether run_function may be called for a function that takes `expected_duration`.
  bool accepts_job(Duration expected_duration) const {
    return expected_duration < max_duration_ && !is_on_standby_thread();
  }
  bool is_on_standby_thread() const { return is_substituting_; }
  // Returns whether there were any. Requires: the loop is between two iterations, and no task is
  // ready, because the ready queue belongs to a thread.
  bool run_jobs();
  // Blocks until the submitted functions have run.
  void finish_jobs();

 private:
  void submit_job(Job job) override { jobs_.push_back(std::move(job)); }
  void begin_call();
  void end_call();
  void run_loop_during_call(std::unique_lock<std::mutex>& lock);
  void run_standby();

  CallbackQueue& wakeups_;
  const std::function<bool()> run_iteration_;
  Duration max_duration_{};
  std::vector<Job> jobs_;
  std::thread standby_;

  std::mutex mutex_;  // Guards the members below, and passes the loop between the threads.
  std::condition_variable state_changed_;
  std::uint64_t call_count_ = 0;
  bool is_calling_ = false;
  bool is_substituting_ = false;  // The thread that runs the loop may read it without the mutex.
  bool is_standby_idle_ = false;
  bool is_stopping_ = false;
};

}  // namespace dodeca
