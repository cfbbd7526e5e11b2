#pragma once

#include <optional>
#include <span>
#include <vector>

namespace dodeca {

// The threads of a gateway process, each with the CPU to which it is pinned, if any.
struct GatewayThreadPlan {
  std::vector<std::optional<int>> event_loops;
  std::vector<std::optional<int>> relays;  // Without any, the event loops own the connections.
};

// `cpus` are those on which the process may run. If they are dedicated to it, it uses all of them,
// and pins its threads if each can have one. Otherwise it leaves most of them to storage nodes.
GatewayThreadPlan plan_gateway_threads(std::span<const int> cpus, bool are_cpus_dedicated,
                                       std::optional<std::size_t> event_loop_count);

}  // namespace dodeca
