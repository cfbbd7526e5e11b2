#include "local/cpu_assignment.h"

#include <algorithm>

namespace dodeca {
namespace {

constexpr std::size_t kMinCpuCount = 16;
constexpr std::size_t kMinNodesPerCpu = 4;

std::size_t count_processes(std::span<const LocalProcess> processes, Role role) {
  return std::ranges::count(processes, role, &LocalProcess::role);
}

// A gateway starts a thread for each of its CPUs, so gateways share one only if they must.
std::vector<int> divide_cpus(std::span<const int> cpus, std::size_t part_index,
                             std::size_t part_count) {
  const std::size_t begin = cpus.size() * part_index / part_count;
  const std::size_t end = std::max(cpus.size() * (part_index + 1) / part_count, begin + 1);
  return {cpus.begin() + begin, cpus.begin() + end};
}

}  // namespace

std::vector<int> assign_cpus(std::span<const LocalProcess> processes, std::size_t process_index,
                             std::span<const int> cpus) {
  if (cpus.size() < kMinCpuCount ||
      count_processes(processes, Role::kNode) < kMinNodesPerCpu * cpus.size()) {
    return {};
  }
  const std::span<const int> gateway_cpus = cpus.first(cpus.size() * 9 / 32);
  // Linux gives the interrupts of a disk with one queue to the last CPU.
  const std::span<const int> node_cpus = cpus.first(cpus.size() - 1).subspan(gateway_cpus.size());
  const Role role = processes[process_index].role;
  const std::size_t role_index = count_processes(processes.first(process_index), role);
  switch (role) {
    case Role::kGateway:
      return divide_cpus(gateway_cpus, role_index, count_processes(processes, role));
    case Role::kNode:
      return {node_cpus[role_index % node_cpus.size()]};
    case Role::kMonitor:
      break;
  }
  return {node_cpus.begin(), node_cpus.end()};
}

}  // namespace dodeca
