#include "cluster/owner_round.h"

#include "cluster/slow_slots.h"
#include "cluster/write_flow_control.h"
#include "map/availability.h"

namespace dodeca {
namespace {

// A waiting round looks at the map and at the health of its holders at least this often.
constexpr Duration kMaxWakeInterval = 20ms;
// A request that is pending this long is hedged regardless of the budget.
constexpr Duration kUnconditionalHedgeDelay = 200ms;
// How long a holder that refuses connections may be restarting, if the map has it up or down.
constexpr Duration kRestartGracePeriod = 1s;
constexpr Duration kDownGracePeriod = 100ms;
constexpr Duration kMapRefreshTimeout = 500ms;
// Allows for the election of a leader, which then has to detect the failure of a barrier owner.
constexpr Duration kMaxWithdrawalDelay = 10s;
// For an owner that was up during the round. Successive stalls of its disk can keep it marked down.
constexpr Duration kMaxBusyStallDuration = 60s;
// For an owner that was down throughout. A request that is sent when its disk stalls waits this
// long. An older request, whose timeout expires during the stall, must not fail earlier.
constexpr Duration kMaxDownStallDuration = kMinWriteRequestTimeout;

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout ||
         code == ErrorCode::kOverloaded || code == ErrorCode::kStaleEpoch ||
         code == ErrorCode::kFailedPrecondition;
}

bool is_disk_error(ErrorCode code) {
  return code == ErrorCode::kNoSpace || code == ErrorCode::kIoError;
}

// These codes are passed on to the caller of the client.
bool is_capacity_error(ErrorCode code) {
  return code == ErrorCode::kNoSpace || code == ErrorCode::kOverloaded;
}

// The end of a lease fences nothing, but a write may need the owner that it adds.
bool has_uncounted_owner(ClusterConnection& connection, const GroupRoute& route,
                         const RoundOptions& options) {
  const MapPointer map = connection.get_map();
  return options.waits_for_busy_owners && map->epoch != route.map_epoch &&
         !(get_counted_slots(*map, route.group) - route.counted_slots).empty();
}

}  // namespace

OwnerRound::OwnerRound(ClusterConnection& connection, const GroupRoute& route, RoundOptions options)
    : connection_(connection),
      runtime_(connection.get_runtime()),
      route_(route),
      options_(std::move(options)),
      hedge_delay_(options_.hedge_policy != nullptr ? options_.hedge_policy->get_delay()
                                                    : options_.fixed_hedge_delay) {
  holders_.resize(options_.includes_previous_holders ? route.holders.size() : kSlotCount);
  for (HolderIndex holder = 0; holder < std::ssize(holders_); ++holder) {
    if (route.holders[holder].node != kNoNode) holders_[holder].phase = Phase::kIdle;
    holders_[holder].was_up = route.holders[holder].is_up;
  }
}

Task<Status> OwnerRound::run_until_quorum() {
  const TimePoint start_time = runtime_.get_time();
  // A writer may have waited for credit since it made the route.
  if (is_route_stale(connection_, route_)) options_.initial_slots = {};
  if (options_.hedge_policy != nullptr) avoid_slow_owners();
  for (HolderIndex holder = 0; holder < std::ssize(holders_); ++holder) {
    if (holders_[holder].phase == Phase::kIdle &&
        options_.initial_slots.contains(route_.get_holder_slot(holder))) {
      send_request(holder);
    }
  }
  bool is_map_refreshed = false;
  while (get_missing_count(true) > 0) {
    if (is_route_stale(connection_, route_)) {
      co_return make_error(ErrorCode::kStaleEpoch, "changed_epoch={} of group={} is superseded",
                           route_.changed_epoch, to_integer(route_.group));
    }
    record_up_holders();
    send_missing_requests();
    const bool is_reachable = can_reach_quorum();
    if ((is_degraded_ || !is_reachable) && has_uncounted_owner(connection_, route_, options_)) {
      co_return make_error(ErrorCode::kStaleEpoch,
                           "a map after epoch={} counts more owners of group={}", route_.map_epoch,
                           to_integer(route_.group));
    }
    if (is_reachable || may_reach_quorum_after_barrier()) {
      co_await changed_.wait_until(runtime_, get_wake_time());
    } else if (error_ && is_disk_error(error_->code) && !std::exchange(is_map_refreshed, true)) {
      // Such an error can precede every fence, and a newer map may count other owners.
      std::ignore = co_await connection_.refresh_map(runtime_.get_time() + kMapRefreshTimeout);
    } else {
      co_return make_quorum_error();
    }
  }
  if (options_.hedge_policy != nullptr) {
    options_.hedge_policy->record_round(runtime_.get_time() - start_time);
  }
  record_pending_requests(start_time);
  co_return Status{};
}

void OwnerRound::avoid_slow_owners() {
  LateReplyTracker& tracker = connection_.get_late_reply_tracker();
  const TimePoint now = runtime_.get_time();
  slow_slots_ = get_slow_slots(connection_, route_, kParitySlotCount) &
                (options_.eligible_slots - options_.accepted_slots);
  if (slow_slots_.empty()) return;
  is_degraded_ = !(options_.initial_slots & slow_slots_).empty();
  options_.initial_slots = options_.initial_slots - slow_slots_;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (slow_slots_.contains(slot) && tracker.try_begin_probe(route_.holders[slot].node, now) &&
        get_unresponsive_duration(slot) < kUnreachableDuration) {
      send_(slot, /*is_probe=*/true);
    }
  }
}

void OwnerRound::record_pending_requests(TimePoint start_time) {
  self_->reply_deadline = LateReplyTracker::compute_deadline(
      start_time, runtime_.get_time(), /*is_write=*/options_.hedge_policy == nullptr);
  for (HolderIndex holder = 0; holder < std::ssize(holders_); ++holder) {
    if (holders_[holder].phase != Phase::kPending) continue;
    connection_.get_late_reply_tracker().record_pending_request(route_.holders[holder].node,
                                                                self_->reply_deadline);
  }
  self_->round = nullptr;
}

void OwnerRound::SharedState::record_ignored_reply(NodeId node) const {
  connection->get_late_reply_tracker().record_reply(node, reply_deadline,
                                                    connection->get_runtime().get_time());
}

void OwnerRound::record_up_holders() {
  if (!options_.waits_for_busy_owners) return;
  for (HolderIndex holder = 0; holder < std::ssize(holders_); ++holder) {
    const NodeId node = route_.holders[holder].node;
    if (!holders_[holder].was_up && node != kNoNode)
      holders_[holder].was_up = connection_.get_map()->get_node(node).is_up;
  }
}

void OwnerRound::send_request(HolderIndex holder) {
  HolderState& state = holders_[holder];
  state.phase = Phase::kPending;
  state.event_time = runtime_.get_time();
  if (!state.first_send_time) state.first_send_time = state.event_time;
  send_(holder, /*is_probe=*/false);
}

void OwnerRound::send_missing_requests() {
  PendingSlots pending = classify_pending_slots();
  is_degraded_ |= pending.progressing != pending.all;
  const int missing_count = get_missing_count(is_degraded_);
  const int hedged_count = get_missing_count(is_degraded_ || pending.timely != pending.all);
  if (pending.timely.size() >= hedged_count) return;

  struct Candidate {
    int rank = 0;
    HolderIndex holder = 0;
    Duration silence;
    auto operator<=>(const Candidate&) const = default;
  };
  boost::container::small_vector<Candidate, kHolderCount> candidates;
  const TimePoint now = runtime_.get_time();
  for (HolderIndex holder = 0; holder < std::ssize(holders_); ++holder) {
    const HolderState& state = holders_[holder];
    if (!is_needed(holder, Phase::kIdle)) continue;
    if (state.first_send_time && (now < state.event_time || !may_retry(holder, now))) continue;
    const Duration silence = get_unresponsive_duration(holder);
    candidates.push_back({get_rank(holder, silence), holder, silence});
  }
  std::ranges::sort(candidates);

  for (const Candidate& candidate : candidates) {
    const SlotIndex slot = route_.get_holder_slot(candidate.holder);
    if (pending.timely.size() >= hedged_count) break;
    if (pending.timely.contains(slot)) continue;
    if (candidate.silence >= kUnreachableDuration) {
      if (pending.reachable.size() >= missing_count) continue;
    } else if (pending.progressing.size() >= missing_count && options_.hedge_policy != nullptr &&
               !options_.hedge_policy->try_take_token()) {
      break;
    }
    send_request(candidate.holder);
    for (SlotSet* slots : {&pending.timely, &pending.progressing, &pending.reachable}) {
      slots->insert(slot);
    }
  }
}

OwnerRound::PendingSlots OwnerRound::classify_pending_slots() const {
  PendingSlots pending;
  const TimePoint now = runtime_.get_time();
  for (HolderIndex holder = 0; holder < std::ssize(holders_); ++holder) {
    if (!is_needed(holder, Phase::kPending)) continue;
    const SlotIndex slot = route_.get_holder_slot(holder);
    const Duration age = now - holders_[holder].event_time;
    const bool is_timely = age < hedge_delay_;
    const Duration silence = is_timely ? 0ns : get_unresponsive_duration(holder);
    if (is_timely) pending.timely.insert(slot);
    if (is_timely || (silence < kStalledDuration && age < kUnconditionalHedgeDelay)) {
      pending.progressing.insert(slot);
    }
    if (silence < kUnreachableDuration) pending.reachable.insert(slot);
    pending.all.insert(slot);
  }
  return pending;
}

// Lower is better. Within a rank, the order of the holders prefers the data slots.
int OwnerRound::get_rank(HolderIndex holder, Duration silence) const {
  if (silence >= kUnreachableDuration) return 6;
  if (silence >= kStalledDuration) return 5;
  if (!route_.holders[holder].is_up) return 4;
  if (holders_[holder].first_send_time) return 3;
  if (holder < kSlotCount && slow_slots_.contains(holder)) return 2;
  return holder < kSlotCount && route_.available_slots.contains(holder) ? 0 : 1;
}

bool OwnerRound::may_retry(HolderIndex holder, TimePoint now) const {
  if (now < options_.retry_deadline) return true;
  if (!options_.waits_for_busy_owners) return false;
  const HolderState& state = holders_[holder];
  if (state.first_response_time && now < *state.first_response_time + kRetryTimeout) return true;
  const NodeId node = route_.holders[holder].node;
  const Duration max_stall_duration = state.was_up ? kMaxBusyStallDuration : kMaxDownStallDuration;
  return state.is_busy &&
         connection_.get_write_flow_control().get_stall_duration(node) < max_stall_duration;
}

// Returns whether waiting for `holder` is worthwhile.
bool OwnerRound::is_viable(HolderIndex holder) const {
  const HolderState& state = holders_[holder];
  const bool is_pending = is_needed(holder, Phase::kPending);
  if (!is_pending && !is_needed(holder, Phase::kIdle)) return false;
  if (!state.first_send_time) return true;
  const TimePoint now = runtime_.get_time();
  if (!is_pending && !may_retry(holder, now)) return false;
  const bool is_down = state.has_failed && !route_.holders[holder].is_up;
  return now - *state.first_send_time < (is_down ? kDownGracePeriod : kRestartGracePeriod) ||
         get_unresponsive_duration(holder) <
             (state.has_failed && !state.is_busy ? kRestartGracePeriod : kRetryTimeout);
}

SlotSet OwnerRound::get_viable_slots() const {
  SlotSet viable_slots;
  for (HolderIndex holder = 0; holder < std::ssize(holders_); ++holder) {
    if (is_viable(holder)) viable_slots.insert(route_.get_holder_slot(holder));
  }
  return viable_slots;
}

bool OwnerRound::can_reach_quorum() const {
  return get_viable_slots().size() >= get_missing_count(is_degraded_);
}

// The monitors withdraw a barrier that has lost an owner. That fences the round, and the owners
// that the barrier has left out count again.
bool OwnerRound::may_reach_quorum_after_barrier() const {
  const MapPointer map = connection_.get_map();
  if (options_.quorum_size != kWriteQuorum || options_.eligible_slots != route_.counted_slots ||
      get_barrier_slots(*map, route_.group).empty() ||
      runtime_.get_time() >= options_.retry_deadline + kMaxWithdrawalDelay) {
    return false;
  }
  const SlotSet omitted_slots = get_up_slots(*map, route_.group) - route_.counted_slots;
  return (get_viable_slots() | omitted_slots).size() >= get_missing_count(true);
}

TimePoint OwnerRound::get_wake_time() const {
  const TimePoint now = runtime_.get_time();
  TimePoint wake_time = now + kMaxWakeInterval;
  for (const HolderState& state : holders_) {
    if (state.phase == Phase::kFinished) continue;
    const TimePoint time = state.event_time + (state.phase == Phase::kPending ? hedge_delay_ : 0ns);
    if (time > now) wake_time = std::min(wake_time, time);
  }
  return wake_time;
}

int OwnerRound::get_missing_count(bool is_degraded) const {
  if (options_.get_missing_count) return options_.get_missing_count(is_degraded);
  return options_.quorum_size - (options_.accepted_slots & options_.eligible_slots).size();
}

bool OwnerRound::is_needed(HolderIndex holder, Phase phase) const {
  return holders_[holder].phase == phase && (options_.eligible_slots - options_.accepted_slots)
                                                .contains(route_.get_holder_slot(holder));
}

Duration OwnerRound::get_unresponsive_duration(HolderIndex holder) const {
  return connection_.get_rpc_client().get_unresponsive_duration(route_.holders[holder].address);
}

Failure OwnerRound::make_quorum_error() const {
  return make_error(
      error_ && is_capacity_error(error_->code) ? error_->code : ErrorCode::kUnavailable,
      "group={} at changed_epoch={} has accepted_count={} owners and needs missing_count={} more: "
      "{}",
      to_integer(route_.group), route_.changed_epoch,
      (options_.accepted_slots & options_.eligible_slots).size(), get_missing_count(true),
      error_ ? error_->message : "the others are silent, unsynced or leased, or lack pieces");
}

void OwnerRound::handle_outcome(HolderIndex holder, ReplyOutcome outcome) {
  HolderState& state = holders_[holder];
  state.has_failed = state.is_busy = false;
  if (outcome != ReplyOutcome::kAccepted) {
    if (!state.first_response_time) state.first_response_time = runtime_.get_time();
    return reject_reply(holder, outcome == ReplyOutcome::kRetry);
  }
  state.phase = Phase::kFinished;
  options_.accepted_slots.insert(route_.get_holder_slot(holder));
  // One response fewer is missing and one fewer is pending, which calls for no decision.
  if (is_degraded_ || get_missing_count(true) <= 0) changed_.notify_all();
}

void OwnerRound::reject_reply(HolderIndex holder, bool should_retry) {
  HolderState& state = holders_[holder];
  state.phase = should_retry ? Phase::kIdle : Phase::kFinished;
  state.event_time = runtime_.get_time() + state.backoff.take_delay();
  is_degraded_ = true;
  changed_.notify_all();
}

void OwnerRound::handle_error(HolderIndex holder, Error error) {
  holders_[holder].has_failed = true;
  reject_reply(holder, is_transient(error.code));
  holders_[holder].is_busy =
      error.code == ErrorCode::kOverloaded || error.code == ErrorCode::kTimeout;
  // However late a fence comes, the round lasts until the newer map can have arrived.
  if (error.code == ErrorCode::kStaleEpoch && !std::exchange(is_fenced_, true)) {
    options_.retry_deadline =
        std::max(options_.retry_deadline, runtime_.get_time() + kRestartGracePeriod);
  }
  if (error.code == ErrorCode::kStaleEpoch && scope_.empty()) {
    scope_.spawn(fetch_newer_map(route_.holders[holder].address));
  }
  if (error_ && is_capacity_error(error_->code)) return;
  // The retries of a holder that is down must not hide why another one has refused the request.
  if (error_ && !is_transient(error_->code) && error.code == ErrorCode::kUnavailable) return;
  error_ = std::move(error);
}

Task<> OwnerRound::fetch_newer_map(Address peer) {
  if (is_route_stale(connection_, route_)) co_return;
  const Epoch next_epoch = connection_.get_map()->epoch + 1;
  if (co_await connection_.fetch_epoch(next_epoch, runtime_.get_time() + kRestartGracePeriod,
                                       peer)) {
    changed_.notify_all();
  }
}

}  // namespace dodeca
