#include "runtime/linux/worker_pool.h"

#include "runtime/linux/thread_scheduling.h"

namespace dodeca {

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::submit_job(Job job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const std::size_t required_thread_count = busy_thread_count_ + jobs_.size();
  lock.unlock();
  state_changed_.notify_one();
  if (threads_.size() < std::min(required_thread_count, max_thread_count_)) {
    threads_.emplace_back([this] { run_worker(); });
  }
}

void WorkerPool::run_worker() {
  set_thread_priority(priority_);
  unpin_thread();
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (jobs_.empty()) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    ++busy_thread_count_;
    lock.unlock();
    job.execute();
    lock.lock();
    // Before the completion, so that a sequence of operations needs only one thread.
    --busy_thread_count_;
    lock.unlock();
    completions_.post_callback(std::move(job.complete));
    lock.lock();
  }
}

}  // namespace dodeca
