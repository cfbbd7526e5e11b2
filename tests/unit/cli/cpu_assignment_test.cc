#include "local/cpu_assignment.h"

#include <gmock/gmock.h>

#include <numeric>
#include <thread>

#include "config/cpu_affinity.h"

namespace dodeca {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::Pair;

// A monitor, a gateway, and then the nodes.
std::vector<LocalProcess> make_processes(std::size_t node_count) {
  std::vector<LocalProcess> processes(2 + node_count);
  processes[0].role = Role::kMonitor;
  processes[1].role = Role::kGateway;
  return processes;
}

std::vector<int> make_cpus(int first_cpu, std::size_t count) {
  std::vector<int> cpus(count);
  std::iota(cpus.begin(), cpus.end(), first_cpu);
  return cpus;
}

TEST(CpuAssignmentTest, SeparatesTheGatewayFromEvenlySpreadNodes) {
  const std::vector<LocalProcess> processes = make_processes(260);
  const std::vector<int> cpus = make_cpus(100, 32);
  EXPECT_EQ(assign_cpus(processes, 0, cpus), make_cpus(109, 22));
  EXPECT_EQ(assign_cpus(processes, 1, cpus), make_cpus(100, 9));
  std::map<int, int> node_counts;
  for (std::size_t index = 2; index < processes.size(); ++index) {
    for (const int cpu : assign_cpus(processes, index, cpus)) ++node_counts[cpu];
  }
  EXPECT_EQ(node_counts.size(), 22);
  EXPECT_THAT(node_counts, Each(Pair(AllOf(Ge(109), Le(130)), AllOf(Ge(11), Le(12)))));
}

TEST(CpuAssignmentTest, GivesEachGatewayItsOwnCpus) {
  const auto assign_gateway_cpus = [](std::size_t gateway_count, std::size_t gateway_index) {
    std::vector<LocalProcess> processes = make_processes(260);
    processes.insert(processes.begin() + 1, gateway_count - 1, LocalProcess(processes[1]));
    EXPECT_THAT(assign_cpus(processes, processes.size() - 1, make_cpus(0, 32)),
                ElementsAre(Ge(12)));
    return assign_cpus(processes, 1 + gateway_index, make_cpus(0, 32));
  };
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(assign_gateway_cpus(4, index), make_cpus(3 * index, 3));
  }
  EXPECT_EQ(assign_gateway_cpus(5, 4), make_cpus(9, 3));
  EXPECT_EQ(assign_gateway_cpus(24, 22), make_cpus(11, 1));
  EXPECT_EQ(assign_gateway_cpus(24, 23), make_cpus(11, 1));
}

TEST(CpuAssignmentTest, LeavesFewNodesAndSmallMachinesToTheScheduler) {
  EXPECT_THAT(assign_cpus(make_processes(36), 2, make_cpus(0, 32)), IsEmpty());
  EXPECT_THAT(assign_cpus(make_processes(240), 2, make_cpus(0, 2)), IsEmpty());
}

TEST(CpuAffinityTest, ValidatesLists) {
  for (const char* text : {"0", "0-11,14", "3,1", "1023"}) {
    EXPECT_TRUE(validate_cpu_list(text)) << text;
  }
  for (const char* text : {"", "a", "1,", ",1", "3-1", "1-", "-1", "1024", "1 2", "1-2-3"}) {
    EXPECT_FALSE(validate_cpu_list(text)) << text;
  }
}

TEST(CpuAffinityTest, RestrictsTheCallingThread) {
  const int cpu = list_allowed_cpus().back();
  std::jthread([cpu] {
    ASSERT_TRUE(restrict_to_cpus(std::to_string(cpu)));
    EXPECT_THAT(list_allowed_cpus(), ElementsAre(cpu));
  }).join();
}

}  // namespace
}  // namespace dodeca
