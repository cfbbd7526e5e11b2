#include "daemon/gateway_threads.h"

#include <algorithm>

#include "config/cpu_affinity.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxSharedEventLoopCount = 12;

}  // namespace

GatewayThreadPlan plan_gateway_threads(std::span<const int> cpus, bool are_cpus_dedicated,
                                       std::optional<std::size_t> event_loop_count) {
  const std::size_t default_count =
      are_cpus_dedicated ? (3 * cpus.size() + 1) / 4
                         : std::min(get_gateway_cpu_count(cpus.size()), kMaxSharedEventLoopCount);
  const std::size_t loop_count = std::max<std::size_t>(event_loop_count.value_or(default_count), 1);
  GatewayThreadPlan plan;
  if (!are_cpus_dedicated || loop_count >= cpus.size()) {
    plan.event_loops.resize(loop_count);
    plan.relays.resize((loop_count + 2) / 3);
    return plan;
  }
  const std::size_t relay_count = std::min(cpus.size() - loop_count, (loop_count + 1) / 2);
  plan.relays.assign(cpus.begin(), cpus.begin() + relay_count);
  plan.event_loops.assign(cpus.begin() + relay_count, cpus.begin() + relay_count + loop_count);
  return plan;
}

}  // namespace dodeca
