#include "monitor/leader/lease_request_state.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

using Phase = LeaseRequestState::Phase;

constexpr TimePoint kStartTime(1h);

TEST(LeaseRequestStateTest, KeepsItsReadyTimeUntilItLosesItsTurn) {
  LeaseRequestState state(kStartTime, /*needs_renewal=*/false);
  EXPECT_EQ(state.get_phase(), Phase::kQueued);
  state.update_turn(true, kStartTime + 1s, 1, false);
  state.update_turn(true, kStartTime + 2s, 2, false);
  state.enter_barrier();
  state.leave_barrier();
  EXPECT_EQ(state.get_phase(), Phase::kReady);
  EXPECT_EQ(state.get_ready_time(), kStartTime + 1s);
  state.update_turn(false, kStartTime + 3s, 3, false);
  EXPECT_EQ(state.get_phase(), Phase::kQueued);
  EXPECT_EQ(state.get_ready_time(), std::nullopt);
}

TEST(LeaseRequestStateTest, NeedsMonitorRepliesAfterItsTurnAndAfterOtherBarriers) {
  LeaseRequestState state(kStartTime, /*needs_renewal=*/false);
  const struct {
    bool has_turn, has_barrier;
    std::uint64_t next_round, expected_round;
  } steps[] = {{false, false, 1, 1}, {true, false, 2, 2}, {true, false, 3, 2}, {true, true, 4, 4}};
  for (const auto& [has_turn, has_barrier, next_round, expected_round] : steps) {
    state.update_turn(has_turn, kStartTime, next_round, has_barrier);
    EXPECT_EQ(state.get_min_reply_round(), expected_round);
  }
}

TEST(LeaseRequestStateTest, OnlyARenewalDuringItsTurnConfirmsTheCaller) {
  LeaseRequestState state(kStartTime, /*needs_renewal=*/true);
  EXPECT_TRUE(state.take_confirmation()) << "the request itself";
  state.renew_request(kStartTime + 1s);
  EXPECT_EQ(state.get_renewal_deadline(), kStartTime + 1s + LeaseRequestState::kRenewalTimeout);
  state.update_turn(true, kStartTime + 1s, 1, false);
  EXPECT_FALSE(state.take_confirmation());
  state.renew_request(kStartTime + 2s);
  EXPECT_TRUE(state.take_confirmation());
  EXPECT_FALSE(state.take_confirmation());
}

TEST(LeaseRequestStateTest, EachCompletedBarrierNeedsALaterRenewal) {
  LeaseRequestState state(kStartTime, /*needs_renewal=*/true);
  state.enter_barrier();
  for (const Epoch barrier_epoch : {7, 9}) {
    state.renew_request(kStartTime);
    EXPECT_FALSE(state.complete_barrier(barrier_epoch));
    EXPECT_EQ(state.get_phase(), Phase::kBarrierComplete);
    state.renew_request(kStartTime);
    EXPECT_TRUE(state.complete_barrier(barrier_epoch));
  }
  state.leave_barrier();
  EXPECT_EQ(state.get_phase(), Phase::kQueued);
}

TEST(LeaseRequestStateTest, CallerWithoutRenewalsIsAlwaysConfirmed) {
  LeaseRequestState state(kStartTime, /*needs_renewal=*/false);
  EXPECT_TRUE(state.take_confirmation() && state.take_confirmation());
  state.enter_barrier();
  EXPECT_TRUE(state.complete_barrier(7));
  EXPECT_EQ(state.get_renewal_deadline(), kNoDeadline);
}

TEST(LeaseRequestStateTest, CompleteEvidenceRestartsItsTimer) {
  LeaseRequestState state(kStartTime, /*needs_renewal=*/false);
  EXPECT_EQ(state.update_evidence(true, kStartTime), kStartTime);
  EXPECT_EQ(state.update_evidence(true, kStartTime + 1s), kStartTime);
  EXPECT_EQ(state.update_evidence(false, kStartTime + 2s), std::nullopt);
  EXPECT_EQ(state.update_evidence(true, kStartTime + 3s), kStartTime + 3s);
}

TEST(LeaseRequestStateDeathTest, IllegalTransitionsAbort) {
  LeaseRequestState state(kStartTime, /*needs_renewal=*/false);
  EXPECT_DEATH(state.leave_barrier(), "is_in_barrier");
  EXPECT_DEATH(state.complete_barrier(1), "is_in_barrier");
  state.enter_barrier();
  EXPECT_DEATH(state.enter_barrier(), "is_in_barrier");
  EXPECT_DEATH(state.update_turn(true, kStartTime, 1, true), "is_in_barrier");
}

}  // namespace
}  // namespace dodeca
