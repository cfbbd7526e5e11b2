#pragma once

#include <span>

#include "local/manifest.h"

namespace dodeca {

// Returns the CPUs, out of `cpus`, on which the process with `process_index` should run. The result
// is empty, which means all of them, unless many nodes share each CPU. Then each node stays on one
// CPU, where its caches are warm and where it cannot preempt the gateway thread that woke it
// (journal/message-batching.md). The monitors share the nodes' CPUs, and each gateway has its own.
std::vector<int> assign_cpus(std::span<const LocalProcess> processes, std::size_t process_index,
                             std::span<const int> cpus);

}  // namespace dodeca
