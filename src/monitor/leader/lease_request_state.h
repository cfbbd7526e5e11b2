#pragma once

#include <optional>

#include "common/ids.h"
#include "common/time.h"

namespace dodeca {

// The state of one lease request on the leader. It has no I/O and no clock.
//
//   Phase             Event                           Next phase
//   kQueued           update_turn(true)               kReady
//   kReady            update_turn(false)              kQueued
//   kQueued, kReady   enter_barrier                   kInBarrier
//   kInBarrier        complete_barrier                kBarrierComplete
//   kBarrierComplete  complete_barrier, new epoch     kBarrierComplete, unconfirmed again
//   the last two      leave_barrier                   the phase before enter_barrier
//
// A caller that renews its request gets no lease unless a renewal has confirmed that it still runs:
// once before the leases become pending, and once after their barrier has completed.
class LeaseRequestState {
 public:
  enum class Phase : std::uint8_t {
    kQueued,           // Unsafe, or it would delay an earlier request.
    kReady,            // Waits only for evidence, a transient state or another barrier.
    kInBarrier,        // Its leases are pending.
    kBarrierComplete,  // The grant waits for the caller's confirmation.
  };

  static constexpr Duration kRenewalTimeout = 5s;

  LeaseRequestState(TimePoint now, bool needs_renewal);

  Phase get_phase() const { return phase_; }
  bool is_in_barrier() const { return phase_ >= Phase::kInBarrier; }
  // Since when it has had its turn. A barrier does not change that.
  std::optional<TimePoint> get_ready_time() const { return ready_time_; }
  // The first Raft round after the ready time and after the barrier of any other request.
  std::uint64_t get_min_reply_round() const { return min_reply_round_; }
  // From then on, the caller counts as gone.
  TimePoint get_renewal_deadline() const { return renewal_deadline_; }

  // Requires: it is in no barrier. `has_barrier` is whether the map has one.
  void update_turn(bool has_turn, TimePoint now, std::uint64_t next_round, bool has_barrier);
  // Returns since when nodes have owed evidence without an interruption.
  std::optional<TimePoint> update_evidence(bool is_evidence_missing, TimePoint now);
  void require_reply_round(std::uint64_t round) { min_reply_round_ = round; }
  void renew_request(TimePoint now);
  // Returns whether the caller has been confirmed since the last call, or else by its request.
  bool take_confirmation();

  // Requires: it is in no barrier.
  void enter_barrier();
  // Returns whether the caller has been confirmed since the first call with `barrier_epoch`.
  // Requires: it is in a barrier.
  bool complete_barrier(Epoch barrier_epoch);
  // Requires: it is in a barrier.
  void leave_barrier();

 private:
  bool needs_renewal_;
  Phase phase_ = Phase::kQueued;
  std::optional<TimePoint> ready_time_;
  std::optional<TimePoint> missing_evidence_time_;
  std::uint64_t min_reply_round_ = 0;
  TimePoint renewal_deadline_;
  bool is_caller_confirmed_ = true;
  Epoch completed_barrier_epoch_ = 0;
};

}  // namespace dodeca
