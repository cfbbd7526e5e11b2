// RandomRunTest runs more of these seeds with DODECA_FIRST_SEED=1000000000.

#include <gtest/gtest.h>

#include "simulation/cluster/harness/random_run.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kSeedCount = 48;

class TailRunTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(TailRunTest, KeepsGuarantees) {
  const std::uint64_t seed = kFirstTailSeed + GetParam();
  EXPECT_EQ(run_random_seed(seed).violation, "") << "seed=" << seed;
}

INSTANTIATE_TEST_SUITE_P(Seeds, TailRunTest, testing::Range<std::uint64_t>(0, kSeedCount));

}  // namespace
}  // namespace dodeca
