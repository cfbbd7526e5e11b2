#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "common/time.h"
#include "runtime/poll_schedule.h"
#include "runtime/task.h"

namespace dodeca {

class Network;
class WorkScheduler;

// A callback with a deadline. Destroying the timer cancels it.
class Timer : public boost::intrusive::set_base_hook<
                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  void cancel() { unlink(); }
  bool is_pending() const { return is_linked(); }
  bool operator<(const Timer& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Runtime;
  TimePoint deadline_;
  std::function<void()> callback_;
};

// A more urgent thread preempts a less urgent one when it wakes.
enum class ThreadPriority : std::uint8_t {
  kBackground,
  kService,
  kGateway,   // A node must not preempt the gateway thread that has woken it.
  kDiskWait,  // Runs only briefly between its waits.
};

// An idle CPU takes up to this long to run a thread, so a shorter delay shows no contention.
inline constexpr Duration kIdleCpuDelay = 50us;

// The event loop of one thread, and its only source of time, randomness and network access. It
// has a Linux and a simulated implementation. No object that uses a Runtime is thread-safe.
//
// Code that the simulator hosts must be deterministic: no threads, no system clock, no global
// mutable state, and no iteration whose order depends on pointer values.
class Runtime {
 public:
  Runtime();
  virtual ~Runtime();

  virtual TimePoint get_time() const = 0;
  virtual WallTime get_wall_time() const = 0;
  // Fast, and unique across processes with overwhelming probability. Not for secrets.
  virtual std::uint64_t generate_random() = 0;
  // Cryptographically secure, except in the simulator.
  virtual void fill_secure_random(std::span<char> output) = 0;
  virtual Network& get_network() = 0;
  // Tells the operating system whether clients wait for this thread. It changes only latencies.
  virtual void set_priority(ThreadPriority /*priority*/) {}
  // Returns the recent mean time for which the thread has waited for a CPU after a wake-up.
  virtual Duration get_cpu_delay() const = 0;
  // Work that is due at a poll needs no wake-up of its own, and includes the input of that poll.
  virtual PollSchedule get_poll_schedule() const { return {}; }
  WorkScheduler& get_scheduler() { return *scheduler_; }

  // Starts or restarts `timer`. Timers with equal deadlines run in the order of their start.
  void start_timer(Timer& timer, TimePoint deadline, std::function<void()> callback);

  Task<> sleep_until(TimePoint deadline);
  Task<> sleep_for(Duration duration) { return sleep_until(get_time() + duration); }
  // Lets pending I/O and timers run. A long computation calls this between its steps.
  Task<> yield_to_event_loop() { return sleep_for(1ns); }
  // Runs `function` on another thread, except in the simulator. It runs even if the caller is
  // cancelled meanwhile, so it must own what it uses.
  virtual Task<> run_computation(std::function<void()> function);

 protected:
  // Returns kNoDeadline if no timer is pending.
  TimePoint get_next_deadline() const;
  // Runs the callbacks of the timers whose deadline is at most `now`.
  void run_expired_timers(TimePoint now);

 private:
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timers_;
  std::unique_ptr<WorkScheduler> scheduler_;
};

}  // namespace dodeca
