#include "bucket/lifecycle.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

constexpr Duration kDay = 24h;
constexpr WallTime kMidnight(20'000 * kDay);

std::optional<WallTime> get_time(const std::optional<Expiration>& expiration) {
  return expiration ? std::optional(expiration->time) : std::nullopt;
}

TEST(LifecycleTest, EarliestEnabledRuleEndsAtAMidnight) {
  const std::vector<LifecycleRule> rules = {
      {.is_enabled = false, .days = 1},
      {.is_enabled = true, .days = INT32_MAX},
      {.is_enabled = true, .filter = {.prefix = "logs/"}, .days = 5},
      {.is_enabled = true, .filter = {.prefix = "logs/a"}, .days = 3}};
  const LifecycleEvaluator evaluator(rules, kDay);
  EXPECT_EQ(get_time(evaluator.find_object_expiration({"logs/a", 0, kMidnight})),
            kMidnight + 3 * kDay);
  EXPECT_EQ(get_time(evaluator.find_object_expiration({"logs/b", 0, kMidnight + 1ns})),
            kMidnight + 6 * kDay);
  EXPECT_EQ(get_time(evaluator.find_object_expiration({"log", 0, kMidnight})), std::nullopt);
}

TEST(LifecycleTest, FilterNeedsEveryTagAndAnExclusiveSizeRange) {
  const std::vector<LifecycleRule> rules = {
      {.is_enabled = true,
       .filter = {.tags = {{"a", "1"}, {"b", ""}}, .size_greater_than = 10, .size_less_than = 12},
       .days = 1}};
  const auto matches = [&](std::uint64_t size, const TagMap& tags) {
    return LifecycleEvaluator(rules, kDay)
        .find_object_expiration({"key", size, kMidnight, &tags})
        .has_value();
  };
  EXPECT_TRUE(matches(11, {{"a", "1"}, {"b", ""}, {"c", ""}}));
  EXPECT_FALSE(matches(10, {{"a", "1"}, {"b", ""}}));
  EXPECT_FALSE(matches(12, {{"a", "1"}, {"b", ""}}));
  EXPECT_FALSE(matches(11, {{"a", "1"}}));
  EXPECT_FALSE(matches(11, {{"a", "2"}, {"b", ""}}));
}

TEST(LifecycleTest, NoncurrentVersionCountsFromItsSuccessor) {
  const std::vector<LifecycleRule> rules = {
      {.is_enabled = true, .noncurrent_days = 2, .kept_noncurrent_count = 3}};
  const LifecycleEvaluator evaluator(rules, kDay);
  const LifecycleSubject version{"key", 0, kMidnight - 100 * kDay};
  EXPECT_EQ(get_time(evaluator.find_noncurrent_expiration(version, kMidnight, 2)), std::nullopt);
  EXPECT_EQ(get_time(evaluator.find_noncurrent_expiration(version, kMidnight, 3)),
            kMidnight + 2 * kDay);
  EXPECT_EQ(get_time(evaluator.find_object_expiration(version)), std::nullopt);
  EXPECT_EQ(get_time(evaluator.find_marker_expiration(version)), std::nullopt);
}

}  // namespace
}  // namespace dodeca
