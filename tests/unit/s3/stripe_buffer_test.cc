#include "s3/transfer/stripe_buffer.h"

#include <gtest/gtest.h>

#include <deque>

#include "s3/limits/buffer_share.h"
#include "support/simulator.h"

namespace dodeca::s3 {
namespace {

constexpr std::uint64_t kMebibyte = 1 << 20;

TEST(StripeBufferTest, UploadsGetShorterStripesAndLeaveRoomForOthers) {
  Simulator simulator(1);
  SimulatedProcess process(simulator, "gateway", 1);
  MemoryBudget budget(process, 536 * kMebibyte);
  EXPECT_EQ(StripeBuffer(budget, std::nullopt).get_stripe_size(), 0);
  EXPECT_EQ(StripeBuffer(budget, 4 * kMebibyte).get_stripe_size(), 0);
  std::deque<StripeBuffer> buffers;
  for (const std::uint64_t expected_size : {64, 32, 8, 0}) {
    EXPECT_EQ(buffers.emplace_back(budget, 1024 * kMebibyte).get_stripe_size(),
              expected_size * kMebibyte);
  }
  EXPECT_TRUE(budget.try_reserve(72 * kMebibyte));
  buffers.clear();
  EXPECT_EQ(StripeBuffer(budget, 1024 * kMebibyte).get_stripe_size(), 64 * kMebibyte);
}

TEST(StripeBufferTest, MarginOfAShareIsTakenFromTheStripesAndNotFromTheUploads) {
  struct SilentBody : RequestBody {
    Task<HttpResult<Buffer>> read_next() override { co_return Buffer(); }
  } body;
  Simulator simulator(1);
  SimulatedProcess process(simulator, "gateway", 1);
  const std::array<std::uint64_t, 3> cases[] = {
      {128, 16, 2}, {171, 32, 2}, {256, 32, 4}, {341, 64, 5}};
  for (const auto& [memory_mib, first_stripe_mib, expected_upload_count] : cases) {
    MemoryBudget budget(process, memory_mib * kMebibyte);
    const auto share = std::make_shared<BufferShare>(process, budget);
    std::deque<BufferShare::Claim> claims;
    std::deque<StripeBuffer> stripes;
    while (claims.emplace_back(share, body, false).try_claim_buffer(kUploadWindowSize))
      claims.back().add_stripe(stripes.emplace_back(budget, 1024 * kMebibyte).get_reserved_size());
    EXPECT_EQ(stripes.front().get_stripe_size(), first_stripe_mib * kMebibyte) << memory_mib;
    EXPECT_EQ(stripes.size(), expected_upload_count) << memory_mib;
  }
}

}  // namespace
}  // namespace dodeca::s3
