#include "node/repair/space_refusal.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

TEST(SpaceRefusalTest, RefusalOfALargePieceDelaysNoSmallerOne) {
  StoreUsage usage;
  usage.writable_capacity_bytes = usage.used_bytes = 1 << 20;
  const TimePoint now;
  SpaceRefusal refusal;
  refusal.record_refusal(1000, usage, now);
  EXPECT_TRUE(refusal.is_current(1000, usage, now));

  // Another shard is the first to try the gained space.
  usage.used_bytes -= 128 << 10;
  ASSERT_FALSE(refusal.is_current(1 << 20, usage, now));
  refusal.record_refusal(1 << 20, usage, now);
  EXPECT_TRUE(refusal.is_current(1 << 20, usage, now));
  EXPECT_FALSE(refusal.is_current(1000, usage, now));

  refusal.record_refusal(1000, usage, now);
  refusal.record_refusal(1 << 20, usage, now);
  EXPECT_TRUE(refusal.is_current(1000, usage, now));
}

}  // namespace
}  // namespace dodeca
