#include "local/cpu_assignment.h"

#include <algorithm>

namespace dodeca {
namespace {

constexpr std::size_t kMinCpuCount = 16;
constexpr std::size_t kMinNodesPerCpu = 4;

std::size_t count_nodes(std::span<const LocalProcess> processes) {
  return std::ranges::count(processes, Role::kNode, &LocalProcess::role);
}

}  // namespace

std::vector<int> assign_cpus(std::span<const LocalProcess> processes, std::size_t process_index,
                             std::span<const int> cpus) {
  if (cpus.size() < kMinCpuCount || count_nodes(processes) < kMinNodesPerCpu * cpus.size()) {
    return {};
  }
  const std::span<const int> gateway_cpus = cpus.first(cpus.size() * 9 / 32);
  // Linux gives the interrupts of a disk with one queue to the last CPU.
  const std::span<const int> node_cpus = cpus.first(cpus.size() - 1).subspan(gateway_cpus.size());
  switch (processes[process_index].role) {
    case Role::kGateway:
      return {gateway_cpus.begin(), gateway_cpus.end()};
    case Role::kNode:
      return {node_cpus[count_nodes(processes.first(process_index)) % node_cpus.size()]};
    case Role::kMonitor:
      break;
  }
  return {node_cpus.begin(), node_cpus.end()};
}

}  // namespace dodeca
