#pragma once

#include <optional>

#include "runtime/runtime.h"

namespace dodeca {

// Asks for a time slice that is the shorter the higher `priority` is. The threads that the calling
// thread starts later inherit it. Its share of the CPU stays the same. Linux before 6.12 ignores
// the request (journal/thread-scheduling.md).
void set_thread_priority(ThreadPriority priority);

// Keeps the calling thread on `cpu`. Has no effect if `cpu` is empty or not available.
void pin_thread(std::optional<int> cpu);
// Gives a thread that a pinned one has started all CPUs of the process again.
void unpin_thread();
// Returns whether the calling thread may run on only one CPU.
bool is_thread_pinned();

}  // namespace dodeca
