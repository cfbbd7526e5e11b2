#include "runtime/linux/inline_executor.h"

namespace dodeca {

InlineExecutor::~InlineExecutor() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_all();
  if (standby_.joinable()) standby_.join();
}

bool InlineExecutor::run_jobs() {
  if (jobs_.empty()) return false;
  const std::vector<Job> jobs = std::exchange(jobs_, {});
  begin_call();
  for (const Job& job : jobs) job.execute();
  end_call();
  for (const Job& job : jobs) job.complete();
  return true;
}

void InlineExecutor::finish_jobs() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return !is_calling_; });
  lock.unlock();
  // Only the loop's next iteration may complete them.
  for (Job& job : jobs_) std::exchange(job.execute, [] {})();
}

void InlineExecutor::begin_call() {
  if (!standby_.joinable()) standby_ = std::thread([this] { run_standby(); });
  const std::lock_guard lock(mutex_);
  ++call_count_;
  is_calling_ = true;
  if (is_standby_idle_) state_changed_.notify_all();
}

void InlineExecutor::end_call() {
  std::unique_lock lock(mutex_);
  is_calling_ = false;
  if (!is_substituting_) return;
  wakeups_.post_callback([] {});
  state_changed_.notify_all();
  state_changed_.wait(lock, [this] { return !is_substituting_; });
}

void InlineExecutor::run_loop_during_call(std::unique_lock<std::mutex>& lock) {
  is_substituting_ = true;
  for (bool is_loop_running = true; is_loop_running && is_calling_;) {
    lock.unlock();
    is_loop_running = run_iteration_();
    lock.lock();
  }
  is_substituting_ = false;
  state_changed_.notify_all();
}

void InlineExecutor::run_standby() {
  std::unique_lock lock(mutex_);
  while (true) {
    const std::uint64_t call_count = call_count_;
    if (state_changed_.wait_for(lock, kStandbyInterval, [this] { return is_stopping_; })) return;
    if (call_count_ != call_count) continue;
    if (is_calling_) run_loop_during_call(lock);
    is_standby_idle_ = true;
    state_changed_.wait(lock, [&] { return is_stopping_ || call_count_ != call_count; });
    is_standby_idle_ = false;
  }
}

}  // namespace dodeca
