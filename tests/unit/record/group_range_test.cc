#include "record/group_range.h"

#include <gtest/gtest.h>

#include <set>

#include "support/random.h"

namespace dodeca {
namespace {

TEST(GroupRangeTest, UnsplitGroupsHaveTheIdsOfFormat3) {
  Random random(1);
  for (int depth = 0; depth <= 16; ++depth) {
    const std::uint64_t hash = random.draw_bits() >> 32;
    EXPECT_EQ(get_group_id(get_group_range(PlacementHash(hash), depth), depth),
              GroupId(hash * (1U << depth) >> 32));
  }
}

TEST(GroupRangeTest, SplitKeepsTheIdOfOneChildAndLeavesNoGap) {
  constexpr int kInitialDepth = 3;
  for (int depth = kInitialDepth; depth < 8; ++depth) {
    std::set<std::uint32_t> child_ids;
    for (std::uint32_t prefix = 0; prefix < 1U << depth; ++prefix) {
      const GroupId parent = get_group_id({prefix, depth}, kInitialDepth);
      const GroupId upper_child = get_group_id({2 * prefix + 1, depth + 1}, kInitialDepth);
      EXPECT_EQ(get_group_id({2 * prefix, depth + 1}, kInitialDepth), parent);
      EXPECT_EQ(to_integer(upper_child), to_integer(parent) + (1U << depth));
      child_ids.insert({to_integer(parent), to_integer(upper_child)});
    }
    EXPECT_EQ(child_ids.size(), 2U << depth);
    EXPECT_EQ(*child_ids.rbegin(), child_ids.size() - 1);
  }
}

TEST(GroupRangeTest, HashStaysWithinTheRangeOfItsParent) {
  const PlacementHash hash = compute_placement_hash({BucketId{1}, "key"});
  for (int depth = 0; depth < 32; ++depth)
    EXPECT_EQ(get_group_range(hash, depth + 1).prefix / 2, get_group_range(hash, depth).prefix);
}

}  // namespace
}  // namespace dodeca
