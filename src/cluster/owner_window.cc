#include "cluster/owner_window.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace dodeca {
namespace {

// Writers wait for an owner only if that costs them less than this factor.
constexpr int kMaxSlowdown = 4;
// An owner with this relative speed is never slow, however long the writers wait.
constexpr double kPeerSpeed = 0.75;
constexpr Duration kMinSampleDuration = 1s;
constexpr Duration kMaxSampleDuration = 10s;
// An owner completes its requests in batches, of which a sample must contain several.
constexpr int kGapsPerSample = 4;
// The window holds what the owner completes in this time.
constexpr std::chrono::duration<double> kTargetQueueingDelay = 250ms;
// A reply is late if it takes this much longer than two quorums. A shorter lag does no harm,
// and may be the latency of a disk that keeps up.
constexpr Duration kLateReplyMargin = 2s;
// If the writes arrive regardless of the responses, a wait ends after kMaxSlowdown times their
// longest latency without it, and after this time at the latest.
constexpr Duration kOpenLoopWaitTimeout = 1500ms;
// The backlog of an owner with this relative speed comes from its latency, which no wait shortens.
constexpr double kSteadySpeed = 0.85;
// An observed owner with this pending cost is about to overflow.
constexpr std::uint64_t kEarlyPacingCost = OwnerWindow::kMaxWindow * 3 / 2;
// A backlog raises the latency gradually. A reply that takes this multiple of the one before, and
// of a round, shows a fault instead.
constexpr int kLatencyStepFactor = 8;
constexpr Duration kMinStepLatency = 200ms;
// The leader confirms a lasting fault within this time, also after an election.
constexpr Duration kDelayConfirmationTimeout = 15s;
// Pacing ends this long after the last sign that the owner is behind.
constexpr Duration kPacingHoldTime = 5s;
// Two aborts of the pacing within this time make the owner slow for this time, as does one
// under an open loop.
constexpr Duration kSlowHoldTime = 60s;
// Omissions with shorter gaps form a series.
constexpr Duration kMaxOmissionGap = 3s;
// A series is reported after this time if the owner was responsive during it.
constexpr Duration kMinIntermittentOmissionDuration = 2s;
// Otherwise it is an outage, and a failed owner is marked down before this time.
constexpr Duration kMinContinuousOmissionDuration = 3s;

}  // namespace

void OwnerWindow::record_send(WriteCharge charge, TimePoint now) {
  const bool is_idle = get_total_cost() == 0;
  if (is_idle && !has_failed_) {
    progress_time_ = now;
    unmatched_quorum_cost_ = 0;
    max_unmatched_round_latency_ = {};
  }
  reserve_credit(charge);
  if (is_full(charge.lane)) mark_behind(now);
}

void OwnerWindow::record_reply(WriteCharge charge, std::optional<ErrorCode> error_code,
                               Duration latency, TimePoint now, const WriteLatencies& latencies) {
  release_credit(charge);
  const bool is_rejected =
      error_code == ErrorCode::kOverloaded || error_code == ErrorCode::kTimeout;
  if (is_rejected || latency > 2 * latencies.round + kLateReplyMargin) mark_behind(now);
  has_failed_ = error_code.has_value();
  if (!error_code) {
    detect_delay(latency, now, latencies);
    sample_.max_gap = std::max(sample_.max_gap, now - std::exchange(progress_time_, now));
    sample_.completed_cost += charge.cost;
    unmatched_quorum_cost_ = 0;
  } else if (is_rejected && !std::exchange(sample_.has_rejection, true)) {
    // The owner's queue is shared with other threads, and is shorter than the sum of their windows.
    window_ = std::max(std::min(window_, get_pending_cost(charge.lane)) / 2, kMinWindow);
  }
  finish_due_sample(now, latencies);
}

void OwnerWindow::detect_delay(Duration latency, TimePoint now, const WriteLatencies& latencies) {
  const Duration previous_latency = std::exchange(last_latency_, latency);
  // A burst of writes raises the latency of all owners in one step, which the average can hide.
  const Duration concurrent_round_latency = std::exchange(max_unmatched_round_latency_, {});
  if (latency < kMinStepLatency) {
    has_latency_step_ = false;
  } else if (latencies.round > 0s && state_ != State::kPacing &&
             latency / kLatencyStepFactor > std::max(previous_latency, latencies.round) &&
             latency / kMaxSlowdown > concurrent_round_latency) {
    has_latency_step_ = true;
    delayed_until_ = now + kDelayConfirmationTimeout;
  }
}

// A disk that is merely saturated has long syncs too, but has had no step.
void OwnerWindow::confirm_delay(TimePoint now) {
  if (has_latency_step_) delayed_until_ = now + kDelayConfirmationTimeout;
}

void OwnerWindow::record_quorum(WriteCharge charge, Duration latency, TimePoint now,
                                const WriteLatencies& latencies) {
  sample_.max_latency = std::max(sample_.max_latency, latency + latencies.credit);
  sample_.quorum_cost += charge.cost;
  unmatched_quorum_cost_ += charge.cost;
  max_unmatched_round_latency_ = std::max(max_unmatched_round_latency_, latency);
  if (is_full(charge.lane)) mark_behind(now);
  finish_due_sample(now, latencies);
}

void OwnerWindow::record_omission(TimePoint now) {
  if (now >= last_omission_time_ + kMaxOmissionGap) first_omission_time_ = now;
  last_omission_time_ = now;
  has_progress_between_omissions_ = progress_time_ > first_omission_time_;
}

// Clients that wait for their responses see the latency grow by the factor by which the owner is
// slower. A longer wait means that it has become slower, or that requests arrive regardless.
void OwnerWindow::record_wait(Duration duration, TimePoint now, const WriteLatencies& latencies) {
  mark_behind(now);
  finish_due_sample(now, latencies);
  if (state_ != State::kPacing ||
      std::min(duration, now - state_time_) <
          kMaxSlowdown * unpaced_latency_ + 2 * get_sample_duration(now, latencies)) {
    return;
  }
  abort_pacing(now);
}

// By Little's law, clients that wait for their responses have no more writes in progress than
// before the pacing. A longer queue would grow for as long as the pacing lasts.
void OwnerWindow::record_wait_queue(std::uint64_t waiting_cost, Duration duration, TimePoint now) {
  const Duration timeout = std::min(kMaxSlowdown * max_unpaced_latency_, kOpenLoopWaitTimeout);
  if (state_ != State::kPacing || std::min(duration, now - state_time_) < timeout ||
      static_cast<double>(waiting_cost) / 2 <= max_unpaced_cost_) {
    return;
  }
  slow_until_ = now + kSlowHoldTime;
  abort_pacing(now);
}

void OwnerWindow::abort_pacing(TimePoint now) {
  if (now < last_abort_time_ + kSlowHoldTime && relative_speed_ < kPeerSpeed) {
    slow_until_ = now + kSlowHoldTime;
  }
  last_abort_time_ = now;
  enter_state(now < slow_until_ ? State::kSlow : State::kObserved, now);
}

bool OwnerWindow::is_pacing(TimePoint now) const {
  const Duration gap = std::max(recent_gap_, sample_.max_gap);
  return state_ == State::kPacing &&
         get_stall_duration(now) < std::clamp(2 * gap, kMinSampleDuration, kMaxSampleDuration);
}

Duration OwnerWindow::get_stall_duration(TimePoint now) const { return now - progress_time_; }

bool OwnerWindow::is_persistently_slow(TimePoint now) const {
  return state_ == State::kSlow && now >= state_time_ + 2 * kMinSampleDuration &&
         now < behind_time_ + kPacingHoldTime;
}

bool OwnerWindow::is_persistently_omitted(TimePoint now) const {
  const Duration min_duration = has_progress_between_omissions_ ? kMinIntermittentOmissionDuration
                                                                : kMinContinuousOmissionDuration;
  return now < last_omission_time_ + kMaxOmissionGap &&
         last_omission_time_ >= first_omission_time_ + min_duration;
}

void OwnerWindow::mark_behind(TimePoint now) {
  behind_time_ = now;
  if (state_ != State::kKeepingUp) return;
  sample_.max_gap = recent_gap_ = {};
  tolerated_cost_ = std::min(get_total_cost() * 3 / 2, kMaxWindow * 3 / 4);
  enter_state(State::kObserved, now);
}

void OwnerWindow::enter_state(State state, TimePoint now) {
  if (std::exchange(state_, state) != state) state_time_ = now;
  if (state == State::kKeepingUp) window_ = kMaxWindow;
  recent_gap_ = std::max(recent_gap_ / 2, sample_.max_gap);
  sample_ = {.start_time = now, .earlier_quorum_cost = unmatched_quorum_cost_};
}

Duration OwnerWindow::get_sample_duration(TimePoint now, const WriteLatencies& latencies) const {
  const Duration gap =
      std::max({recent_gap_, sample_.max_gap, get_stall_duration(now), latencies.round});
  return std::clamp(kGapsPerSample * gap, kMinSampleDuration, kMaxSampleDuration);
}

// The rest of the sample would cost an owner that has kept pace so far some of the writes.
bool OwnerWindow::needs_early_pacing() const {
  return state_ == State::kObserved && std::ranges::max(pending_costs_) >= kEarlyPacingCost &&
         sample_.quorum_cost > 0 &&
         kMaxSlowdown * sample_.completed_cost >= sample_.earlier_quorum_cost + sample_.quorum_cost;
}

void OwnerWindow::finish_due_sample(TimePoint now, const WriteLatencies& latencies) {
  const Duration duration = now - sample_.start_time;
  if (state_ == State::kKeepingUp || (duration < get_sample_duration(now, latencies) &&
                                      (!needs_early_pacing() || is_delayed(now)))) {
    return;
  }
  // A stall of the quorums says nothing about this owner.
  if (sample_.quorum_cost == 0 && state_ != State::kPacing) return enter_state(state_, now);
  const double seconds = std::chrono::duration<double>(duration).count();
  const double completion_rate = static_cast<double>(sample_.completed_cost) / seconds;
  if (state_ != State::kPacing) {
    unpaced_rate_ = static_cast<double>(sample_.quorum_cost) / seconds;
    relative_speed_ = completion_rate / unpaced_rate_;
    unpaced_latency_ = latencies.round + latencies.credit;
    max_unpaced_latency_ = sample_.max_latency;
    // A sample that is hardly longer than its rounds can have ended before the slowest ones.
    max_unpaced_cost_ = unpaced_rate_ * std::chrono::duration<double>(sample_.max_latency).count();
    if (duration < 2 * sample_.max_latency) max_unpaced_cost_ = std::numeric_limits<double>::max();
    // Writers wait without this owner too, so its peers do not sustain their rate either.
    if (relative_speed_ >= kPeerSpeed && latencies.credit >= kOpenLoopWaitTimeout) {
      slow_until_ = TimePoint::min();
    }
  }
  const bool keeps_pace = kMaxSlowdown * completion_rate >= unpaced_rate_;
  const State state = select_next_state(now, keeps_pace);
  has_kept_pace_ = keeps_pace;
  if (state != State::kObserved) {
    const auto window = static_cast<std::uint64_t>(completion_rate * kTargetQueueingDelay.count());
    const std::uint64_t max_window = sample_.has_rejection ? window_ : window_ + window_ / 4;
    window_ =
        std::clamp(window, std::max(window_ / 2, kMinWindow), std::min(max_window, kMaxWindow));
    tolerated_cost_ = 0;
  }
  if (state_ == State::kPacing && state == State::kObserved) return abort_pacing(now);
  enter_state(state, now);
}

OwnerWindow::State OwnerWindow::select_next_state(TimePoint now, bool keeps_pace) const {
  const bool is_behind = now - behind_time_ < (now - sample_.start_time) / 2;
  if (state_ == State::kPacing) {
    if (now >= behind_time_ + kPacingHoldTime) return State::kKeepingUp;
    // The repair of the writes that it has missed can slow it for one sample.
    return keeps_pace || has_kept_pace_ || !is_behind ? State::kPacing : State::kObserved;
  }
  if (!is_behind) return State::kKeepingUp;
  if (!keeps_pace || now < slow_until_) return State::kSlow;
  const std::uint64_t max_cost =
      relative_speed_ >= kSteadySpeed ? kEarlyPacingCost : tolerated_cost_;
  const bool has_steady_backlog = get_total_cost() < max_cost && !sample_.has_rejection;
  return has_steady_backlog || is_delayed(now) ? State::kObserved : State::kPacing;
}

}  // namespace dodeca
