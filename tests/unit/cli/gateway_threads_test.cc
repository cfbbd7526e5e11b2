#include "daemon/gateway_threads.h"

#include <gmock/gmock.h>

#include <numeric>

namespace dodeca {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;

GatewayThreadPlan plan_threads(std::size_t cpu_count, bool are_cpus_dedicated,
                               std::optional<std::size_t> event_loop_count = {}) {
  std::vector<int> cpus(cpu_count);
  std::iota(cpus.begin(), cpus.end(), 10);
  return plan_gateway_threads(cpus, are_cpus_dedicated, event_loop_count);
}

auto is_unpinned(int thread_count) { return AllOf(SizeIs(thread_count), Each(std::nullopt)); }

TEST(GatewayThreadsTest, GivesEachDedicatedCpuOneThread) {
  const GatewayThreadPlan plan = plan_threads(12, true);
  EXPECT_THAT(plan.relays, ElementsAre(10, 11, 12));
  EXPECT_THAT(plan.event_loops, ElementsAre(13, 14, 15, 16, 17, 18, 19, 20, 21));
  EXPECT_THAT(plan_threads(2, true).event_loops, ElementsAre(11));
  EXPECT_THAT(plan_threads(3, true).event_loops, ElementsAre(11, 12));
}

TEST(GatewayThreadsTest, PinsNothingIfThreadsWouldShareACpu) {
  EXPECT_THAT(plan_threads(1, true).event_loops, is_unpinned(1));
  EXPECT_THAT(plan_threads(1, true).relays, is_unpinned(1));
  EXPECT_THAT(plan_threads(4, true, 6).event_loops, is_unpinned(6));
}

TEST(GatewayThreadsTest, LeavesMostSharedCpusToOtherProcesses) {
  EXPECT_THAT(plan_threads(2, false).event_loops, is_unpinned(1));
  EXPECT_THAT(plan_threads(16, false).event_loops, is_unpinned(6));
  EXPECT_THAT(plan_threads(128, false).event_loops, is_unpinned(12));
  EXPECT_THAT(plan_threads(128, false).relays, is_unpinned(4));
}

}  // namespace
}  // namespace dodeca
