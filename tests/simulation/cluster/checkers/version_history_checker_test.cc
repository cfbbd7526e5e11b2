#include "simulation/cluster/checkers/version_history_checker.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

using enum VersionAccess::Kind;
using enum VersionAccess::Mode;

VersionAccess make_put(std::uint64_t value, std::uint64_t start_time, std::uint64_t end_time,
                       VersionAccess::Mode mode = kEnabled) {
  return {kPut, value, start_time, end_time, mode};
}

TEST(VersionHistoryCheckerTest, ConcurrentWriteRemainsBelowARemovedOne) {
  std::vector<VersionAccess> history = {make_put(1, 1, 2),
                                        make_put(2, 3, 8),
                                        make_put(3, 4, 5),
                                        {kRemove, 3, 6, 7},
                                        {kReadHead, 2, 9, 10}};
  EXPECT_TRUE(is_stack_linearizable(history));
  history.back().value = 1;
  EXPECT_FALSE(is_stack_linearizable(history));
}

TEST(VersionHistoryCheckerTest, HoldPreventsRemoval) {
  std::vector<VersionAccess> history = {
      make_put(1, 1, 2),
      {.kind = kSetHold, .value = 1, .start_time = 3, .end_time = 5, .has_hold = true},
      {kRemove, 1, 4, 6}};
  EXPECT_FALSE(is_stack_linearizable(history));
  history.back().outcome = VersionAccess::Outcome::kLocked;
  EXPECT_TRUE(is_stack_linearizable(history));
}

TEST(VersionHistoryCheckerTest, ListingHasEachAcknowledgedVersionInOrder) {
  const std::vector<VersionAccess> history = {make_put(1, 1, 2, kUnversioned), make_put(2, 3, 4),
                                              make_put(3, 5, 6, kSuspended)};
  EXPECT_EQ(find_listing_violation(history, {{3, 2}, 7, 8}), std::nullopt);
  EXPECT_EQ(find_listing_violation(history, {{3}, 7, 8}), "value=2 is missing");
  EXPECT_EQ(find_listing_violation(history, {{3, 2, 1}, 7, 8}),
            "value=1 is listed after its removal");
  EXPECT_EQ(find_listing_violation(history, {{2, 3}, 7, 8}),
            "value=2 is listed as later than value=3");
}

}  // namespace
}  // namespace dodeca
