#include "simulation/raft/core_simulation.h"

#include <gtest/gtest.h>

namespace dodeca::raft {
namespace {

TEST(CoreSimulationTest, KeepsSafetyAndLivenessUnderFaults) {
  check_seed_range<CoreSimulation>(2000);
}

TEST(CoreSimulationTest, ReachesRarePaths) {
  EventCounts counts;
  for (std::uint64_t seed = 0; seed < 300; ++seed) CoreSimulation(seed, counts).run_seed();
  for (const char* name :
       {"old disk", "empty disk", "recovery from a rollback", "unsynced write lost",
        "snapshot sent", "durable entries truncated", "entry committed in a later term",
        "learner promoted", "leader removed", "step-down within a term", "read confirmed"}) {
    EXPECT_GT(counts[name], 0) << name;
  }
}

TEST(CoreSimulationTest, ReplaysSeedExactly) {
  EventCounts counts;
  const auto get_trace_hash = [&](std::uint64_t seed) {
    return CoreSimulation(seed, counts).run_seed().trace_hash;
  };
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const std::uint64_t expected_hash = get_trace_hash(seed);
    EXPECT_EQ(get_trace_hash(seed), expected_hash);
    EXPECT_NE(get_trace_hash(seed + 1), expected_hash);
  }
}

}  // namespace
}  // namespace dodeca::raft
