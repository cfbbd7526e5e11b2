#include "local/cpu_assignment.h"

#include <algorithm>

namespace dodeca {
namespace {

constexpr std::size_t kMinCpuCount = 16;
constexpr std::size_t kMinNodesPerCpu = 4;

std::size_t count_processes(std::span<const LocalProcess> processes, Role role) {
  return std::ranges::count(processes, role, &LocalProcess::role);
}

}  // namespace

std::vector<int> assign_cpus(std::span<const LocalProcess> processes, std::size_t process_index,
                             std::span<const int> cpus) {
  if (cpus.size() < kMinCpuCount ||
      count_processes(processes, Role::kNode) < kMinNodesPerCpu * cpus.size()) {
    return {};
  }
  // Several gateways send more messages than one, and cannot use each other's idle time.
  const std::size_t gateway_count = count_processes(processes, Role::kGateway);
  const std::span<const int> gateway_cpus =
      cpus.first(cpus.size() * (gateway_count > 1 ? 12 : 9) / 32);
  // Linux gives the interrupts of a disk with one queue to the last CPU.
  const std::span<const int> node_cpus = cpus.first(cpus.size() - 1).subspan(gateway_cpus.size());
  const Role role = processes[process_index].role;
  const std::size_t role_index = count_processes(processes.first(process_index), role);
  switch (role) {
    case Role::kGateway: {
      const std::size_t begin = role_index * gateway_cpus.size() / gateway_count;
      const std::size_t end = (role_index + 1) * gateway_cpus.size() / gateway_count;
      return {gateway_cpus.begin() + begin, gateway_cpus.begin() + std::max(end, begin + 1)};
    }
    case Role::kNode:
      return {node_cpus[role_index % node_cpus.size()]};
    case Role::kMonitor:
      break;
  }
  return {node_cpus.begin(), node_cpus.end()};
}

}  // namespace dodeca
