#include "simulation/cluster/checkers/linearizability_checker.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "support/random.h"

namespace dodeca {
namespace {

using History = std::vector<KeyAccess>;

KeyAccess make_write(std::uint64_t value, std::uint64_t start, std::uint64_t end) {
  return {true, value, start, end};
}
KeyAccess make_read(std::uint64_t value, std::uint64_t start, std::uint64_t end) {
  return {false, value, start, end};
}

// The definition: tries every order of `remaining` that respects real time.
bool has_valid_order(const History& remaining, std::uint64_t value) {
  std::uint64_t first_end_time = kNeverCompleted;
  for (const KeyAccess& access : remaining) {
    first_end_time = std::min(first_end_time, access.end_time);
  }
  for (std::size_t index = 0; index < remaining.size(); ++index) {
    const KeyAccess& access = remaining[index];
    if (access.start_time > first_end_time || (!access.is_write && access.value != value)) continue;
    History others = remaining;
    others.erase(others.begin() + index);
    if (has_valid_order(others, access.value)) return true;
  }
  return first_end_time == kNeverCompleted;
}

History draw_history(Random& random) {
  History history(random.draw_between(2, 8));
  std::vector<std::uint64_t> times(2 * history.size());
  std::iota(times.begin(), times.end(), 1);
  random.shuffle_elements(times);
  std::vector<std::uint64_t> values = {kAbsentValue};
  for (std::size_t index = 0; index < history.size(); ++index) {
    const auto [start, end] = std::minmax(times[2 * index], times[2 * index + 1]);
    if (index < history.size() / 2) {
      values.push_back(random.draw_bool(0.3) ? kAbsentValue : index + 1);
      history[index] =
          make_write(values.back(), start, random.draw_bool(0.3) ? kNeverCompleted : end);
    } else {
      history[index] = make_read(random.draw_element(values), start, end);
    }
  }
  return history;
}

TEST(LinearizabilityCheckerTest, ClassifiesKnownHistories) {
  const struct {
    const char* name;
    History history;
    std::optional<std::size_t> expected_index;
  } cases[] = {
      {"stale read", {make_write(1, 1, 2), make_write(2, 3, 4), make_read(1, 5, 6)}, 2},
      {"false absence", {make_write(1, 1, 2), make_read(kAbsentValue, 3, 4)}, 1},
      {"value that was never written", {make_read(1, 1, 2)}, 0},
      {"read before its write", {make_read(1, 1, 2), make_write(1, 3, kNeverCompleted)}, 0},
      {"new value, then old value",
       {make_write(1, 1, 2), make_write(2, 3, 9), make_read(2, 4, 5), make_read(1, 6, 7)},
       3},
      {"failed write takes effect late",
       {make_write(1, 1, kNeverCompleted), make_write(2, 2, 3), make_read(2, 4, 5),
        make_read(1, 6, 7)},
       std::nullopt},
      {"failed deletion takes effect twice",
       {make_write(kAbsentValue, 1, kNeverCompleted), make_write(1, 2, 3),
        make_read(kAbsentValue, 4, 5), make_write(2, 6, 7), make_read(kAbsentValue, 8, 9)},
       4},
  };
  for (const auto& [name, history, expected_index] : cases) {
    EXPECT_EQ(find_nonlinearizable_access(history), expected_index) << name;
  }
}

TEST(LinearizabilityCheckerTest, AgreesWithExhaustiveSearch) {
  constexpr int kHistoryCount = 50'000;
  int linearizable_count = 0;
  for (int seed = 0; seed < kHistoryCount; ++seed) {
    Random random(seed);
    const History history = draw_history(random);
    const bool is_linearizable = has_valid_order(history, kAbsentValue);
    ASSERT_EQ(!find_nonlinearizable_access(history), is_linearizable) << "seed=" << seed;
    linearizable_count += is_linearizable;
  }
  EXPECT_GT(linearizable_count, kHistoryCount / 10);
  EXPECT_LT(linearizable_count, kHistoryCount * 9 / 10);
}

}  // namespace
}  // namespace dodeca
