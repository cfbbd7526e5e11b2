#include "s3/transfer/stripe_buffer.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/simulator.h"

namespace dodeca::s3 {
namespace {

constexpr std::uint64_t kMebibyte = 1 << 20;

TEST(StripeBufferTest, UploadsGetShorterStripesAndLeaveRoomForOthers) {
  Simulator simulator(1);
  SimulatedProcess process(simulator, "gateway", 1);
  MemoryBudget budget(process, 512 * kMebibyte);
  EXPECT_EQ(StripeBuffer(budget, std::nullopt).get_stripe_size(), 0);
  EXPECT_EQ(StripeBuffer(budget, 4 * kMebibyte).get_stripe_size(), 0);
  std::deque<StripeBuffer> buffers;
  for (const std::uint64_t expected_size : {64, 32, 8, 0}) {
    EXPECT_EQ(buffers.emplace_back(budget, 1024 * kMebibyte).get_stripe_size(),
              expected_size * kMebibyte);
  }
  EXPECT_TRUE(budget.try_reserve(64 * kMebibyte));
  buffers.clear();
  EXPECT_EQ(StripeBuffer(budget, 1024 * kMebibyte).get_stripe_size(), 64 * kMebibyte);
}

}  // namespace
}  // namespace dodeca::s3
