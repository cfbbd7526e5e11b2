#include "runtime/linux/thread_scheduling.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "common/ids.h"

namespace dodeca {
namespace {

// By ThreadPriority. The first is about the default of Linux.
constexpr std::array<Duration, 4> kTimeSlices = {3ms, 500us, 200us, 100us};

// The struct sched_attr of sched_setattr(2). Its kernel header conflicts with <sched.h>.
struct SchedulingAttributes {
  std::uint32_t size;
  std::uint32_t policy;
  std::uint64_t flags;
  std::int32_t nice;
  std::uint32_t priority;
  std::uint64_t runtime_ns;
  std::uint64_t deadline_ns;
  std::uint64_t period_ns;
};

std::atomic<bool> has_pinned_thread = false;

// Returns the CPUs of the first caller.
const cpu_set_t& get_unpinned_cpus() {
  static const cpu_set_t kCpus = [] {
    cpu_set_t cpus{};
    sched_getaffinity(0, sizeof(cpus), &cpus);
    return cpus;
  }();
  return kCpus;
}

}  // namespace

void set_thread_priority(ThreadPriority priority) {
  SchedulingAttributes attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_ns = kTimeSlices.at(to_integer(priority)) / 1ns;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

bool is_thread_pinned() {
  cpu_set_t cpus{};
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 && CPU_COUNT(&cpus) == 1;
}

void pin_thread(std::optional<int> cpu) {
  if (!cpu) return;
  get_unpinned_cpus();
  cpu_set_t cpus{};
  CPU_SET(*cpu, &cpus);
  sched_setaffinity(0, sizeof(cpus), &cpus);
  has_pinned_thread = true;
}

void unpin_thread() {
  if (has_pinned_thread) sched_setaffinity(0, sizeof(cpu_set_t), &get_unpinned_cpus());
}

}  // namespace dodeca
