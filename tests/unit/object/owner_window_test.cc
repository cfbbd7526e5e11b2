#include "cluster/owner_window.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

constexpr WriteCharge kCharge{WriteLane::kSmall, 1 << 20};
// The average has the rounds from before the burst.
constexpr WriteLatencies kLatencies{.round = 10ms};

// An owner that is about to overflow.
class OwnerWindowTest : public testing::Test {
 protected:
  OwnerWindowTest() {
    for (int count = 0; count < 15; ++count) window_.record_send(kCharge, now_);
  }

  // The quorums complete two requests, and then the owner completes one.
  void complete_requests(Duration round_latency, Duration owner_latency) {
    now_ += owner_latency;
    for (int count = 0; count < 2; ++count)
      window_.record_quorum(kCharge, round_latency, now_, kLatencies);
    window_.record_reply(kCharge, std::nullopt, owner_latency, now_, kLatencies);
  }

  TimePoint now_{1h};
  OwnerWindow window_;
};

TEST_F(OwnerWindowTest, LatencyStepOfAllOwnersIsNoFault) {
  complete_requests(450ms, 900ms);
  EXPECT_TRUE(window_.is_pacing(now_));
}

TEST_F(OwnerWindowTest, LatencyStepOfOneOwnerIsAFault) {
  complete_requests(10ms, 900ms);
  EXPECT_FALSE(window_.is_pacing(now_));
}

TEST_F(OwnerWindowTest, PacingResumesBeforeAnOverflowAfterAnAbort) {
  complete_requests(75ms, 150ms);
  ASSERT_TRUE(window_.is_pacing(now_));
  now_ += 30s;
  window_.record_wait(30s, now_, kLatencies);
  complete_requests(75ms, 150ms);
  EXPECT_TRUE(window_.is_pacing(now_));
}

}  // namespace
}  // namespace dodeca
