#include "monitor/leader/lease_request_state.h"

#include <utility>

#include "common/check.h"

namespace dodeca {

LeaseRequestState::LeaseRequestState(TimePoint now, bool needs_renewal)
    : needs_renewal_(needs_renewal),
      renewal_deadline_(needs_renewal ? now + kRenewalTimeout : kNoDeadline) {}

void LeaseRequestState::update_turn(bool has_turn, TimePoint now, std::uint64_t next_round,
                                    bool has_barrier) {
  DODECA_CHECK(!is_in_barrier());
  if (phase_ == Phase::kQueued || has_barrier) min_reply_round_ = next_round;
  ready_time_ = has_turn ? ready_time_.value_or(now) : std::optional<TimePoint>();
  phase_ = has_turn ? Phase::kReady : Phase::kQueued;
}

std::optional<TimePoint> LeaseRequestState::update_evidence(bool is_evidence_missing,
                                                            TimePoint now) {
  missing_evidence_time_ =
      is_evidence_missing ? missing_evidence_time_.value_or(now) : std::optional<TimePoint>();
  return missing_evidence_time_;
}

void LeaseRequestState::renew_request(TimePoint now) {
  if (!needs_renewal_) return;
  renewal_deadline_ = now + kRenewalTimeout;
  is_caller_confirmed_ |= phase_ != Phase::kQueued;
}

bool LeaseRequestState::take_confirmation() {
  return std::exchange(is_caller_confirmed_, !needs_renewal_);
}

void LeaseRequestState::enter_barrier() {
  DODECA_CHECK(!is_in_barrier());
  phase_ = Phase::kInBarrier;
}

bool LeaseRequestState::complete_barrier(Epoch barrier_epoch) {
  DODECA_CHECK(is_in_barrier());
  phase_ = Phase::kBarrierComplete;
  if (std::exchange(completed_barrier_epoch_, barrier_epoch) != barrier_epoch) {
    is_caller_confirmed_ = !needs_renewal_;
  }
  return is_caller_confirmed_;
}

void LeaseRequestState::leave_barrier() {
  DODECA_CHECK(is_in_barrier());
  phase_ = ready_time_ ? Phase::kReady : Phase::kQueued;
}

}  // namespace dodeca
