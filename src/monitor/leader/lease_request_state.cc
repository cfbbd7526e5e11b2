#include "monitor/leader/lease_request_state.h"

#include <utility>

#include "common/check.h"

namespace dodeca {
namespace {

using Phase = LeaseRequestState::Phase;

// A barrier that begins during a switch has one owner less, and so less slack for writes. A safe
// request therefore lets running switches finish, but not for longer than this.
constexpr Duration kSwitchDrainTimeout = 500ms;
// How long a request waits for switches or first reports without which it is unsafe.
constexpr Duration kTransientTimeout = 10s;
// The evidence changes with every heartbeat, which is too often for a pass over the placement.
constexpr Duration kReadyRecheckInterval = 50ms;
constexpr Duration kQueuedRecheckInterval = 1s;

// A request that does not wait is granted whenever it is safe, whatever is queued.
bool has_turn(const LeaseRequestState& state, const LeaseEvidence& evidence) {
  if (evidence.has_foreign_lease || evidence.monitors == MonitorSafety::kUnsafe ||
      evidence.pieces == AdmissionOutcome::kUnsafe ||
      (state.should_wait && evidence.would_delay_earlier_request)) {
    return false;
  }
  return evidence.pieces == AdmissionOutcome::kSafe ||
         evidence.now < state.ready_time.value_or(evidence.now) + kTransientTimeout;
}

void update_turn(LeaseRequestState& state, const LeaseEvidence& evidence) {
  const bool is_ready = has_turn(state, evidence);
  state.awaits_switches = state.should_wait &&
                          evidence.pieces == AdmissionOutcome::kAwaitsSwitches &&
                          evidence.monitors == MonitorSafety::kSafe &&
                          !evidence.has_foreign_lease && (is_ready || state.awaits_switches);
  if (state.phase == Phase::kQueued || evidence.has_barrier) {
    state.min_reply_round = evidence.next_round;
  }
  state.ready_time =
      is_ready ? state.ready_time.value_or(evidence.now) : std::optional<TimePoint>();
  state.phase = is_ready ? Phase::kReady : Phase::kQueued;
}

std::optional<LeaseAction> find_refusal(LeaseRequestState& state, const LeaseEvidence& evidence) {
  const bool is_ready = state.phase == Phase::kReady;
  state.missing_evidence_time = is_ready && evidence.needs_unconfirmed_node
                                    ? state.missing_evidence_time.value_or(evidence.now)
                                    : std::optional<TimePoint>();
  const bool is_overdue = evidence.now >= state.deadline;
  const bool ends_on_failure = is_overdue || !state.should_wait;
  if (const std::optional<BarrierResult> result = std::exchange(state.failed_barrier, {})) {
    // If the leases were withdrawn although they are safe, an operator has released them. That also
    // ends a request that waits.
    const bool is_released = result == BarrierResult::kWithdrawn && is_ready;
    if (ends_on_failure || is_released) return LeaseAction::kRefuseAfterBarrier;
  }
  if (!ends_on_failure) return std::nullopt;
  if (state.missing_evidence_time &&
      (is_overdue || evidence.now >= *state.missing_evidence_time + evidence.barrier_timeout)) {
    return LeaseAction::kRefuseForUnconfirmedNodes;
  }
  if (is_overdue || (!is_ready && !evidence.awaits_gateways)) return LeaseAction::kRefuseForTimeout;
  return std::nullopt;
}

bool can_begin_leases(const LeaseRequestState& state, const LeaseEvidence& evidence) {
  return state.phase == Phase::kReady && evidence.pieces == AdmissionOutcome::kSafe &&
         evidence.monitors == MonitorSafety::kSafe && !evidence.has_barrier &&
         !evidence.has_monitor_change && !evidence.follows_earlier_request &&
         (!evidence.has_running_switch || evidence.now >= *state.ready_time + kSwitchDrainTimeout);
}

LeaseAction choose_action(LeaseRequestState& state, const LeaseEvidence& evidence) {
  const bool owns_leases = !evidence.has_unleased_node && !evidence.has_foreign_lease;
  if (owns_leases && evidence.is_granted && state.has_admitted_leases)
    return LeaseAction::kComplete;
  if (evidence.now >= state.renewal_deadline) return LeaseAction::kAbandon;

  const bool was_ready = state.phase == Phase::kReady;
  update_turn(state, evidence);
  const bool is_ready = state.phase == Phase::kReady;
  if (owns_leases && evidence.has_pending_lease) {
    state.has_new_lease = true;
    state.phase = Phase::kInBarrier;
    return LeaseAction::kAwaitBarrier;
  }
  // The evidence must be later than the new ready time.
  if (is_ready && !was_ready) return LeaseAction::kEvaluate;
  state.has_admitted_leases &= is_ready;
  state.has_probed_monitors &= is_ready;
  if (const std::optional<LeaseAction> refusal = find_refusal(state, evidence)) return *refusal;

  // A monitor with a stalled disk replies until it has an entry to write, and no barrier follows.
  if (is_ready && !evidence.has_unleased_node && evidence.includes_monitor &&
      !std::exchange(state.has_probed_monitors, true)) {
    return LeaseAction::kProbeMonitors;
  }
  if (is_ready && (evidence.needs_unconfirmed_node || evidence.awaits_gateways ||
                   evidence.awaits_monitor_replies)) {
    return LeaseAction::kWait;
  }
  const bool is_caller_confirmed =
      std::exchange(state.is_caller_confirmed, state.renewal_deadline == kNoDeadline);
  if (!is_caller_confirmed || !can_begin_leases(state, evidence)) return LeaseAction::kWait;
  return evidence.is_granted ? LeaseAction::kComplete : LeaseAction::kBeginLeases;
}

}  // namespace

void LeaseRequestState::renew_request(TimePoint now) {
  if (renewal_deadline == kNoDeadline) return;
  renewal_deadline = now + kRenewalTimeout;
  is_caller_confirmed |= phase != Phase::kQueued;
}

bool LeaseRequestState::complete_barrier(Epoch barrier_epoch) {
  DODECA_CHECK(is_in_barrier());
  phase = Phase::kBarrierComplete;
  if (std::exchange(completed_barrier_epoch, barrier_epoch) != barrier_epoch) {
    is_caller_confirmed = renewal_deadline == kNoDeadline;
  }
  return is_caller_confirmed;
}

void LeaseRequestState::leave_barrier(BarrierResult result) {
  DODECA_CHECK(is_in_barrier());
  phase = ready_time ? Phase::kReady : Phase::kQueued;
  failed_barrier = result == BarrierResult::kGranted ? std::nullopt : std::optional(result);
  has_admitted_leases &= !failed_barrier;
}

LeaseStep advance_lease_request(LeaseRequestState state, const LeaseEvidence& evidence) {
  DODECA_CHECK(!state.is_in_barrier());
  const LeaseAction action = choose_action(state, evidence);
  const Duration interval = state.phase == Phase::kReady || evidence.awaits_gateways
                                ? kReadyRecheckInterval
                                : kQueuedRecheckInterval;
  return {state, action, std::min(state.deadline, evidence.now + interval)};
}

}  // namespace dodeca
