// Runs each fuzz target on its seeds and on seeded mutations of them, without coverage guidance.

#include <gtest/gtest.h>

#include "common/log.h"
#include "fuzz/fuzz_target.h"
#include "support/random.h"

namespace dodeca::fuzz {

void PrintTo(const FuzzTarget& target, std::ostream* stream) { *stream << target.name; }

namespace {

constexpr int kMutantCount = 3000;

std::string mutate_input(Random& random, std::string input) {
  for (std::int64_t count = random.draw_between(1, 3); count > 0 && !input.empty(); --count) {
    const std::size_t index = random.draw_below(input.size());
    const bool keeps_size = random.draw_bool(0.7);
    input.replace(index, keeps_size ? 1 : random.draw_below(8),
                  random.draw_bytes(keeps_size ? 1 : random.draw_below(8)));
  }
  return input;
}

class FuzzTest : public testing::TestWithParam<FuzzTarget> {};

TEST_P(FuzzTest, SurvivesSeedsAndMutants) {
  set_log_level(LogLevel::kError);
  const Inputs seeds = GetParam().make_seeds();
  ASSERT_FALSE(seeds.empty());
  for (const std::string& seed : seeds) GetParam().run_input(seed);
  Random random(1);
  for (int count = 0; count < kMutantCount; ++count) {
    GetParam().run_input(mutate_input(random, random.draw_element(seeds)));
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, FuzzTest, testing::ValuesIn(make_all_targets()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace dodeca::fuzz
