#include "runtime/linux/loop_monitor.h"

#include <fcntl.h>

#include <array>
#include <cinttypes>
#include <cstdio>
#include <mutex>

namespace dodeca {
namespace {

constexpr Duration kSampleInterval = 25ms;
// Gives the CPU delay a time constant of 100 ms.
constexpr double kSampleDecay = 0.75;

std::mutex stalls_mutex;
LoopMonitor::Stalls stalls;  // Guarded by stalls_mutex.

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

void record_stall(Duration cpu_time) {
  const std::lock_guard lock(stalls_mutex);
  ++stalls.count;
  stalls.total_cpu_time += cpu_time;
  stalls.max_cpu_time = std::max(stalls.max_cpu_time, cpu_time);
}

}  // namespace

LoopMonitor::Stalls LoopMonitor::get_stalls() {
  const std::lock_guard lock(stalls_mutex);
  return stalls;
}

LoopMonitor::LoopMonitor()
    : counter_file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

void LoopMonitor::record_loop_start() {
  sampled_cpu_time_ = get_thread_cpu_time();
  busy_time_ = {};
}

// Reading the thread's CPU time is a system call, so a short iteration does not. The wall time of
// the short ones bounds their CPU time, and the remainder is that of the last one and of the polls.
void LoopMonitor::record_iteration(TimePoint start_time, TimePoint end_time) {
  const Duration duration = end_time - start_time;
  if (duration <= kStallThreshold && end_time - sample_time_ < kSampleInterval) {
    busy_time_ += duration;
    return;
  }
  const Duration previous_cpu_time = std::exchange(sampled_cpu_time_, get_thread_cpu_time());
  const Duration cpu_time =
      std::min(duration, sampled_cpu_time_ - previous_cpu_time - std::exchange(busy_time_, {}));
  if (cpu_time > kStallThreshold) record_stall(cpu_time);
  if (end_time - sample_time_ < kSampleInterval) return;
  sample_time_ = end_time;
  update_averages();
}

LoopMonitor::SchedulerCounters LoopMonitor::read_counters() const {
  std::array<char, 96> text{};
  SchedulerCounters counters;
  if (pread(counter_file_.get(), text.data(), text.size() - 1, 0) > 0) {
    std::sscanf(text.data(), "%" SCNu64 " %" SCNu64 " %" SCNu64, &counters.run_ns,
                &counters.wait_ns, &counters.run_count);
  }
  return counters;
}

void LoopMonitor::update_averages() {
  const SchedulerCounters previous = std::exchange(counters_, read_counters());
  recent_run_ns_ = recent_run_ns_ * kSampleDecay + (counters_.run_ns - previous.run_ns);
  recent_wait_ns_ = recent_wait_ns_ * kSampleDecay + (counters_.wait_ns - previous.wait_ns);
  recent_run_count_ = recent_run_count_ * kSampleDecay + (counters_.run_count - previous.run_count);
  const double run_count = std::max(recent_run_count_, 1.0);
  cpu_delay_ = Duration(static_cast<std::int64_t>(recent_wait_ns_ / run_count));
  run_time_ = Duration(static_cast<std::int64_t>(recent_run_ns_ / run_count));
}

}  // namespace dodeca
