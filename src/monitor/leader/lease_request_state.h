#pragma once

// The decisions about one lease request on the leader. They have no I/O and no clock: LeaseQueue
// gathers the evidence, calls advance_lease_request, and performs the action.
//
//   Phase             Event                            Next phase
//   kQueued           it is safe and has its turn      kReady
//   kReady            it is not, or has not            kQueued
//   kQueued, kReady   its leases are pending           kInBarrier
//   kInBarrier        complete_barrier                 kBarrierComplete
//   kBarrierComplete  complete_barrier, new epoch      kBarrierComplete, unconfirmed again
//   the last two      leave_barrier                    the phase before the barrier
//
// A caller that renews its request gets no lease unless a renewal has confirmed that it still runs:
// once before the leases become pending, and once after their barrier has completed.

#include "map/admission.h"

namespace dodeca {

enum class BarrierResult : std::uint8_t {
  kGranted,
  kWithdrawn,  // An operator has released the leases, or a node has failed.
  kTimedOut,
};

struct LeaseRequestState {
  enum class Phase : std::uint8_t {
    kQueued,           // Unsafe, or it would delay an earlier request.
    kReady,            // Waits only for evidence, a transient state or another barrier.
    kInBarrier,        // Its leases are pending.
    kBarrierComplete,  // The grant waits for the caller's confirmation.
  };

  static constexpr Duration kRenewalTimeout = 5s;

  bool is_in_barrier() const { return phase >= Phase::kInBarrier; }

  // The events between two calls of advance_lease_request.
  void renew_request(TimePoint now);
  // After kProbeMonitors.
  void record_monitor_probe(std::uint64_t next_round) { min_reply_round = next_round; }
  // After a kBeginLeases that the state machine has accepted.
  void record_new_leases() { has_new_lease = has_admitted_leases = true; }
  // Returns whether the caller has been confirmed since the first call with `barrier_epoch`.
  // Requires: it is in a barrier.
  bool complete_barrier(Epoch barrier_epoch);
  // After kAwaitBarrier.
  void leave_barrier(BarrierResult result);

  TimePoint deadline = kNoDeadline;
  bool should_wait = false;  // Until it is safe, instead of being refused.
  // From then on, the caller counts as gone. kNoDeadline if it does not renew its request.
  TimePoint renewal_deadline = kNoDeadline;

  Phase phase = Phase::kQueued;
  // Since when it has had its turn. A barrier does not change that.
  std::optional<TimePoint> ready_time;
  // Since when nodes have owed evidence without an interruption.
  std::optional<TimePoint> missing_evidence_time;
  // The first Raft round after the ready time and after the barrier of any other request.
  std::uint64_t min_reply_round = 0;
  bool has_probed_monitors = false;
  // Only switches delay this waiting request. New ones would starve it.
  bool awaits_switches = false;
  bool is_caller_confirmed = true;
  Epoch completed_barrier_epoch = 0;
  std::optional<BarrierResult> failed_barrier;  // Until the next decision.
  bool has_new_lease = false;
  // Not set by the barrier of another request, which may have had a lower min_piece_count.
  bool has_admitted_leases = false;
};

enum class MonitorSafety : std::uint8_t {
  kSafe,
  kUnknown,  // A new leader has yet to learn whether enough of them are running.
  kUnsafe,
};

struct LeaseEvidence {
  TimePoint now;
  Duration barrier_timeout{};
  std::uint64_t next_round = 0;  // Of Raft.

  // The selected nodes.
  bool has_unleased_node = true;
  bool has_pending_lease = false;
  bool has_foreign_lease = false;
  bool is_granted = false;  // Leases cover the whole selection.
  bool includes_monitor = false;

  // Their admission.
  AdmissionOutcome pieces = AdmissionOutcome::kSafe;
  MonitorSafety monitors = MonitorSafety::kSafe;
  bool has_running_switch = false;

  // Other work.
  bool would_delay_earlier_request = false;
  bool follows_earlier_request = false;  // That one is ready, or has not seen the present map.
  bool has_barrier = false;
  bool has_monitor_change = false;

  // What has happened since the state's ready_time and min_reply_round. Only for kReady.
  bool needs_unconfirmed_node = false;
  bool awaits_monitor_replies = false;
  // For kQueued: the nodes that block it were unreachable only in reports before its arrival.
  bool awaits_gateways = false;
};

enum class LeaseAction : std::uint8_t {
  kEvaluate,       // Gather the evidence again at once.
  kWait,           // For a new map, or until the wake time.
  kProbeMonitors,  // Commit an empty entry.
  kBeginLeases,
  kAwaitBarrier,
  // These end the request.
  kComplete,
  kAbandon,  // The caller is gone.
  // The evaluation may show a cause that replaces the one in these names.
  kRefuseAfterBarrier,
  kRefuseForUnconfirmedNodes,
  kRefuseForTimeout,
};

struct LeaseStep {
  LeaseRequestState state;
  LeaseAction action = LeaseAction::kEvaluate;
  TimePoint wake_time;  // For kWait.
};

// Requires: `state` is in no barrier.
LeaseStep advance_lease_request(LeaseRequestState state, const LeaseEvidence& evidence);

}  // namespace dodeca
