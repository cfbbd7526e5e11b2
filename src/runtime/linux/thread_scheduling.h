#pragma once

#include <optional>

#include "runtime/runtime.h"

namespace dodeca {

// Asks for a time slice that is the shorter the higher `priority` is. The threads that the calling
// thread starts later inherit it. Its share of the CPU stays the same. Linux before 6.12 ignores
// the request (journal/thread-scheduling.md).
void set_thread_priority(ThreadPriority priority);

// Gives the calling thread a tenth of another's share of a contended CPU. Only a privileged process
// could undo this (journal/commit-interval.md).
void lower_cpu_share();

// Keeps the calling thread on `cpu`. Has no effect if `cpu` is empty or not available.
void pin_thread(std::optional<int> cpu);

}  // namespace dodeca
