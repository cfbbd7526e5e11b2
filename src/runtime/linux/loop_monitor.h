#pragma once

#include <cstdint>

#include "common/time.h"
#include "runtime/linux/file_descriptor.h"

namespace dodeca {

// Measures how long the calling thread waits for a CPU, and detects the iterations of its event
// loop that compute for longer than kStallThreshold.
class LoopMonitor {
 public:
  static constexpr Duration kStallThreshold = 2ms;

  // Of all event loops of the process.
  struct Stalls {
    std::uint64_t count = 0;
    Duration total_cpu_time{};
    Duration max_cpu_time{};
  };
  static Stalls get_stalls();

  LoopMonitor();

  // Call before the first iteration, so that it is not charged for the thread's earlier CPU time.
  void record_loop_start();
  // Call after each iteration, with the times between which the thread did not poll.
  void record_iteration(TimePoint start_time, TimePoint end_time);
  // Returns the recent mean time from becoming runnable to running.
  Duration get_cpu_delay() const { return cpu_delay_; }
  // Returns the recent mean CPU time of one such run.
  Duration get_run_time() const { return run_time_; }

 private:
  // The fields of /proc/thread-self/schedstat.
  struct SchedulerCounters {
    std::uint64_t run_ns = 0;
    std::uint64_t wait_ns = 0;
    std::uint64_t run_count = 0;
  };

  SchedulerCounters read_counters() const;
  void update_averages();

  FileDescriptor counter_file_;
  SchedulerCounters counters_ = read_counters();
  // Sums that decay with each sample.
  double recent_run_ns_ = 0;
  double recent_wait_ns_ = 0;
  double recent_run_count_ = 0;
  Duration cpu_delay_{};
  Duration run_time_{};
  TimePoint sample_time_;
  Duration sampled_cpu_time_{};
  Duration busy_time_{};  // Of the iterations since sample_time_.
};

}  // namespace dodeca
