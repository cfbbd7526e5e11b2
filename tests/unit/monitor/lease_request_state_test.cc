#include "monitor/leader/lease_request_state.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

using enum LeaseAction;
using enum AdmissionOutcome;
using Phase = LeaseRequestState::Phase;

constexpr TimePoint kNow(1h);

// Ready for `duration`.
LeaseRequestState make_ready(LeaseRequestState state = {}, Duration duration = 1s) {
  state.phase = Phase::kReady;
  state.ready_time = kNow - duration;
  return state;
}

LeaseStep advance_at(TimePoint now, const LeaseRequestState& state, LeaseEvidence evidence = {}) {
  evidence.now = now;
  evidence.barrier_timeout = 15s;
  return advance_lease_request(state, evidence);
}

struct Decision {
  const char* name;
  LeaseRequestState state;
  LeaseEvidence evidence;
  LeaseAction expected_action;
  Phase expected_phase = Phase::kReady;
};

void expect_decisions(std::initializer_list<Decision> decisions) {
  for (const auto& [name, state, evidence, expected_action, expected_phase] : decisions) {
    const LeaseStep step = advance_at(kNow, state, evidence);
    EXPECT_EQ(step.action, expected_action) << name;
    EXPECT_EQ(step.state.phase, expected_phase) << name;
  }
}

TEST(LeaseRequestStateTest, UnsafeRequestIsRefusedOrQueued) {
  const LeaseRequestState waiting{.should_wait = true};
  constexpr Phase kQueued = Phase::kQueued;
  expect_decisions({
      {"safe", {}, {}, kEvaluate},
      {"too few pieces", {}, {.pieces = kUnsafe}, kRefuseForTimeout, kQueued},
      {"too few monitors", {}, {.monitors = MonitorSafety::kUnsafe}, kRefuseForTimeout, kQueued},
      {"foreign lease", {}, {.has_foreign_lease = true}, kRefuseForTimeout, kQueued},
      {"became unsafe", make_ready(), {.pieces = kUnsafe}, kRefuseForTimeout, kQueued},
      {"older report of a gateway",
       {},
       {.pieces = kUnsafe, .awaits_gateways = true},
       kWait,
       kQueued},
      {"urgent request", {}, {.would_delay_earlier_request = true}, kEvaluate},
      {"waits for pieces", waiting, {.pieces = kUnsafe}, kWait, kQueued},
      {"waits for its turn", waiting, {.would_delay_earlier_request = true}, kWait, kQueued},
      {"has waited until its deadline",
       {.deadline = kNow, .should_wait = true},
       {.pieces = kUnsafe},
       kRefuseForTimeout,
       kQueued},
      {"reports missing for 9 s", make_ready({}, 9s), {.pieces = kAwaitsReports}, kWait},
      {"reports missing for 10 s",
       make_ready({}, 10s),
       {.pieces = kAwaitsReports},
       kRefuseForTimeout,
       kQueued},
  });
}

TEST(LeaseRequestStateTest, LeasesBeginOnlyWithAllEvidence) {
  const LeaseRequestState ready = make_ready();
  expect_decisions({
      {"nothing is missing", ready, {}, kBeginLeases},
      {"unconfirmed node", ready, {.needs_unconfirmed_node = true}, kWait},
      {"gateways", ready, {.awaits_gateways = true}, kWait},
      {"monitor replies", ready, {.awaits_monitor_replies = true}, kWait},
      {"unknown monitors", ready, {.monitors = MonitorSafety::kUnknown}, kWait},
      {"other barrier", ready, {.has_barrier = true}, kWait},
      {"monitor change", ready, {.has_monitor_change = true}, kWait},
      {"earlier request", ready, {.follows_earlier_request = true}, kWait},
      {"needed switch", ready, {.pieces = kAwaitsSwitches}, kWait},
      {"switch after 499 ms", make_ready({}, 499ms), {.has_running_switch = true}, kWait},
      {"switch after 500 ms", make_ready({}, 500ms), {.has_running_switch = true}, kBeginLeases},
      {"unconfirmed caller",
       make_ready({.renewal_deadline = kNow + 1s, .is_caller_confirmed = false}),
       {},
       kWait},
      {"caller is gone", make_ready({.renewal_deadline = kNow}), {}, kAbandon},
  });
}

TEST(LeaseRequestStateTest, MissingEvidenceEndsARequestAtItsTimeout) {
  const LeaseEvidence missing{.needs_unconfirmed_node = true};
  expect_decisions({
      {"for 14 s", make_ready({.missing_evidence_time = kNow - 14s}), missing, kWait},
      {"for 15 s", make_ready({.missing_evidence_time = kNow - 15s}), missing,
       kRefuseForUnconfirmedNodes},
      {"for 15 s of a waiting request",
       make_ready({.should_wait = true, .missing_evidence_time = kNow - 15s}), missing, kWait},
      {"at the deadline", make_ready({.deadline = kNow, .should_wait = true}), missing,
       kRefuseForUnconfirmedNodes},
      {"complete after 15 s", make_ready({.missing_evidence_time = kNow - 15s}), {}, kBeginLeases},
  });
}

TEST(LeaseRequestStateTest, ExistingLeasesAreAdmittedAgain) {
  const LeaseEvidence granted{.has_unleased_node = false, .is_granted = true};
  LeaseEvidence with_monitor = granted;
  with_monitor.includes_monitor = true;
  LeaseEvidence unsafe = granted;
  unsafe.pieces = kUnsafe;
  expect_decisions({
      {"pending",
       {},
       {.has_unleased_node = false, .has_pending_lease = true},
       kAwaitBarrier,
       Phase::kInBarrier},
      {"partly pending", make_ready(), {.has_pending_lease = true, .has_barrier = true}, kWait},
      {"granted by its barrier", make_ready({.has_admitted_leases = true}), unsafe, kComplete},
      {"granted earlier, and safe", make_ready(), granted, kComplete},
      {"granted earlier, and unsafe", make_ready(), unsafe, kRefuseForTimeout, Phase::kQueued},
      {"with a monitor", make_ready(), with_monitor, kProbeMonitors},
      {"after the probe", make_ready({.has_probed_monitors = true}), with_monitor, kComplete},
      {"wider scope", make_ready(), {.has_unleased_node = false}, kBeginLeases},
  });
}

TEST(LeaseRequestStateTest, WaitingRequestOutlastsABarrierUnlessAnOperatorReleasedIt) {
  const auto make_state = [](bool should_wait, BarrierResult result) {
    LeaseRequestState state = make_ready({.should_wait = should_wait});
    state.record_new_leases();
    state.phase = Phase::kInBarrier;
    state.leave_barrier(result);
    EXPECT_FALSE(state.has_admitted_leases);
    return state;
  };
  using enum BarrierResult;
  expect_decisions({
      {"timeout", make_state(false, kTimedOut), {}, kRefuseAfterBarrier},
      {"release", make_state(false, kWithdrawn), {}, kRefuseAfterBarrier},
      {"waiting, timeout", make_state(true, kTimedOut), {}, kBeginLeases},
      {"waiting, release", make_state(true, kWithdrawn), {}, kRefuseAfterBarrier},
      {"waiting, failure",
       make_state(true, kWithdrawn),
       {.pieces = kUnsafe},
       kWait,
       Phase::kQueued},
  });
}

TEST(LeaseRequestStateTest, KeepsItsReadyTimeUntilItLosesItsTurn) {
  LeaseRequestState state = advance_at(kNow, {.should_wait = true}).state;
  state =
      advance_at(kNow + 1s, state, {.has_unleased_node = false, .has_pending_lease = true}).state;
  state.leave_barrier(BarrierResult::kGranted);
  EXPECT_EQ(state.phase, Phase::kReady);
  EXPECT_EQ(state.ready_time, kNow);
  EXPECT_EQ(advance_at(kNow + 2s, state, {.pieces = kUnsafe}).state.ready_time, std::nullopt);
}

TEST(LeaseRequestStateTest, NeedsMonitorRepliesAfterItsTurnAndAfterOtherBarriers) {
  const std::pair<LeaseEvidence, std::uint64_t> steps[] = {
      {{.next_round = 1, .pieces = kUnsafe}, 1},
      {{.next_round = 2}, 2},
      {{.next_round = 3}, 2},
      {{.next_round = 4, .has_barrier = true}, 4}};
  LeaseRequestState state{.should_wait = true};
  for (const auto& [evidence, expected_round] : steps) {
    state = advance_at(kNow, state, evidence).state;
    EXPECT_EQ(state.min_reply_round, expected_round);
  }
}

TEST(LeaseRequestStateTest, WaitingRequestHoldsSwitchesAfterItHasLostItsTurn) {
  const LeaseRequestState state = make_ready({.should_wait = true}, 9s);
  const LeaseEvidence evidence{.pieces = kAwaitsSwitches};
  const LeaseStep step = advance_at(kNow + 1s, advance_at(kNow, state, evidence).state, evidence);
  EXPECT_EQ(step.state.phase, Phase::kQueued);
  EXPECT_TRUE(step.state.awaits_switches);
  EXPECT_FALSE(advance_at(kNow + 2s, step.state, {.pieces = kUnsafe}).state.awaits_switches);
}

TEST(LeaseRequestStateTest, OnlyARenewalDuringItsTurnConfirmsTheCaller) {
  LeaseRequestState state{.should_wait = true, .renewal_deadline = kNow + 5s};
  state = advance_at(kNow, state, {.pieces = kUnsafe}).state;
  state.renew_request(kNow + 1s);
  EXPECT_EQ(state.renewal_deadline, kNow + 1s + LeaseRequestState::kRenewalTimeout);
  state = advance_at(kNow + 1s, state).state;
  EXPECT_EQ(advance_at(kNow + 1s, state).action, kWait);
  state.renew_request(kNow + 2s);
  const LeaseStep step = advance_at(kNow + 2s, state);
  EXPECT_EQ(step.action, kBeginLeases);
  EXPECT_EQ(advance_at(kNow + 2s, step.state).action, kWait);
}

TEST(LeaseRequestStateTest, EachCompletedBarrierNeedsALaterRenewal) {
  LeaseRequestState state{.renewal_deadline = kNow + 5s, .phase = Phase::kInBarrier};
  for (const Epoch barrier_epoch : {7, 9}) {
    state.renew_request(kNow);
    EXPECT_FALSE(state.complete_barrier(barrier_epoch));
    EXPECT_EQ(state.phase, Phase::kBarrierComplete);
    state.renew_request(kNow);
    EXPECT_TRUE(state.complete_barrier(barrier_epoch));
  }
  state.leave_barrier(BarrierResult::kGranted);
  EXPECT_EQ(state.phase, Phase::kQueued);
}

TEST(LeaseRequestStateTest, CallerWithoutRenewalsIsAlwaysConfirmed) {
  LeaseRequestState state = advance_at(kNow, make_ready()).state;
  EXPECT_EQ(advance_at(kNow, state).action, kBeginLeases);
  state.renew_request(kNow);
  state.phase = Phase::kInBarrier;
  EXPECT_TRUE(state.complete_barrier(7));
  EXPECT_EQ(state.renewal_deadline, kNoDeadline);
}

TEST(LeaseRequestStateTest, CompleteEvidenceRestartsItsTimer) {
  const std::pair<bool, std::optional<TimePoint>> steps[] = {
      {true, kNow}, {true, kNow}, {false, std::nullopt}, {true, kNow + 3s}};
  LeaseRequestState state = make_ready();
  TimePoint now = kNow;
  for (const auto& [is_missing, expected_time] : steps) {
    state = advance_at(now, state, {.needs_unconfirmed_node = is_missing}).state;
    EXPECT_EQ(state.missing_evidence_time, expected_time);
    now += 1s;
  }
}

TEST(LeaseRequestStateTest, WakesNoLaterThanItsDeadline) {
  const LeaseRequestState state{.deadline = kNow + 1500ms, .should_wait = true};
  EXPECT_EQ(advance_at(kNow, state, {.pieces = kUnsafe}).wake_time, kNow + 1s);
  EXPECT_EQ(advance_at(kNow + 1s, state, {.pieces = kUnsafe}).wake_time, state.deadline);
}

TEST(LeaseRequestStateDeathTest, IllegalTransitionsAbort) {
  LeaseRequestState state;
  EXPECT_DEATH(state.leave_barrier(BarrierResult::kGranted), "is_in_barrier");
  EXPECT_DEATH(state.complete_barrier(1), "is_in_barrier");
  state.phase = Phase::kInBarrier;
  EXPECT_DEATH(advance_at(kNow, state), "is_in_barrier");
}

}  // namespace
}  // namespace dodeca
