#include "monitor/leader/lease_queue.h"

#include <algorithm>

#include "common/log.h"
#include "common/units.h"
#include "map/id_ranges.h"
#include "map/lease_owner.h"
#include "monitor/leader/barrier_driver.h"
#include "monitor/state/command_handlers.h"
#include "monitor/status/node_status.h"

namespace dodeca {
namespace {

using Phase = LeaseRequestState::Phase;

constexpr std::size_t kMaxQueueSize = 256;
constexpr std::size_t kMaxReasonSize = 255;
constexpr Duration kMaxRequestTimeout = 24h;
// A barrier that begins during a switch has one owner less, and so less slack for writes. A safe
// request therefore lets running switches finish, but not for longer than this.
constexpr Duration kSwitchDrainTimeout = 500ms;
// How long a request waits for switches or first reports without which it is unsafe.
constexpr Duration kTransientTimeout = 10s;
// A new leader learns within this time which monitors are running.
constexpr Duration kMonitorDiscoveryTimeout = 1s;
// The queue position and the monitors' liveness change without a new map.
constexpr Duration kRecheckInterval = 50ms;
// A request can wait long for its turn, so a heartbeat after its arrival is not evidence enough.
constexpr Duration kMaxHeartbeatAge = kHeartbeatInterval + 250ms;
// Bounds the cost of one evaluation. Each request advances into this prefix of the queue.
constexpr int kMaxReservationCount = 8;

}  // namespace

LeaseQueue::QueueEntry::QueueEntry(RequestMaintenanceRequest new_request, TimePoint now)
    : request(std::move(new_request)),
      start_time(now),
      deadline(now + std::clamp(request.timeout, 0ns, kMaxRequestTimeout)),
      state(now, request.renewal_id != 0) {}

bool LeaseQueue::is_ready(const QueueEntry& entry, const LeaseEvaluation& evaluation) const {
  if (!evaluation.foreign_nodes.empty()) return false;
  const TimePoint now = context_.get_time();
  if (!evaluation.monitors.is_safe &&
      (now >= context_.election_time + kMonitorDiscoveryTimeout ||
       !evaluate_monitor_maintenance(context_.map, {}, entry.selection.scope).is_safe)) {
    return false;
  }
  const AdmissionOutcome outcome = evaluation.pieces.outcome;
  return outcome == AdmissionOutcome::kSafe ||
         (outcome != AdmissionOutcome::kUnsafe &&
          now < entry.state.get_ready_time().value_or(now) + kTransientTimeout);
}

std::optional<QueuedRequest> LeaseQueue::make_reservation(const QueueEntry& entry) const {
  const ClusterMap& map = context_.map;
  QueuedRequest request{entry.selection.nodes, entry.selection.min_piece_count};
  for (const auto& [node, lease_time] : entry.earlier_lease_times) {
    if (context_.state.get_record(node).lease_time == lease_time) {
      request.earlier_leased_nodes.insert(node);
    }
  }
  std::set<MonitorId> failed_monitors = context_.get_down_monitors();
  const MaintenanceScope leased_scope = get_leased_scope(map);
  bool includes_monitor = false;
  for (const MonitorInfo& monitor : map.header.monitors) {
    if (leased_scope.contains_monitor(monitor)) failed_monitors.erase(monitor.id);
    includes_monitor |= entry.selection.scope.contains_monitor(monitor);
  }
  const MonitorDecision monitors =
      evaluate_monitor_majority(map.header.monitors, failed_monitors, {}, entry.selection.scope);
  if ((includes_monitor && !monitors.is_safe) || !is_safe_after_leases(map, request)) {
    return std::nullopt;
  }
  return request;
}

const LeaseQueue::QueueEntry* LeaseQueue::find_delayed_request(const QueueEntry& entry,
                                                               const NodeSet& nodes) const {
  int reservation_count = 0;
  for (const QueueEntry& earlier : queue_) {
    if (&earlier == &entry || reservation_count == kMaxReservationCount) break;
    if (!earlier.reservation) continue;
    ++reservation_count;
    if (would_delay_request(context_.map, nodes, *earlier.reservation)) return &earlier;
  }
  return nullptr;
}

// A request that does not wait is granted whenever it is safe, so it ignores the reservations.
void LeaseQueue::update_queue_entry(QueueEntry& entry, const LeaseEvaluation& evaluation) const {
  const bool should_wait = entry.request.should_wait;
  const bool has_turn = is_ready(entry, evaluation) &&
                        (!should_wait || !find_delayed_request(entry, evaluation.new_nodes));
  entry.awaits_switches = should_wait &&
                          evaluation.pieces.outcome == AdmissionOutcome::kAwaitsSwitches &&
                          evaluation.monitors.is_safe && evaluation.foreign_nodes.empty() &&
                          (has_turn || entry.awaits_switches);
  entry.evaluated_epoch = context_.map.epoch;
  entry.state.update_turn(has_turn, context_.get_time(), context_.raft.get_status().next_round,
                          context_.map.barrier.has_value());
  entry.reservation = should_wait && !has_turn ? make_reservation(entry) : std::nullopt;
}

Refusal LeaseQueue::make_timeout_refusal(const QueueEntry& entry,
                                         const LeaseEvaluation& evaluation) const {
  const std::string timeout =
      format_duration(std::chrono::round<std::chrono::seconds>(entry.request.timeout));
  const QueueEntry* earlier = find_delayed_request(entry, evaluation.new_nodes);
  if (earlier == nullptr) {
    return {"WAIT_TIMEOUT",
            fmt::format("Earlier requests were still in progress after timeout={}.", timeout)};
  }
  return {
      "WAIT_TIMEOUT",
      fmt::format("An earlier request, for {}, was still queued after timeout={} and needs the "
                  "same placement groups.",
                  format_names(get_node_names(context_.map, earlier->selection.nodes)), timeout)};
}

// A pending lease already stops its nodes from counting toward writes. Beside a failure that is not
// yet detected, it would make writes fail until it is withdrawn.
NodeSet LeaseQueue::find_unconfirmed_nodes(const QueueEntry& entry,
                                           const LeaseEvaluation& evaluation) const {
  const std::optional<TimePoint> ready_time = entry.state.get_ready_time();
  if (!ready_time || evaluation.pieces.outcome != AdmissionOutcome::kSafe) return {};
  NodeSet unconfirmed_nodes = select_unleased_nodes(
      context_.map,
      detector_.find_unconfirmed_nodes(*ready_time, context_.get_time() - kMaxHeartbeatAge));
  std::erase_if(unconfirmed_nodes, [&](NodeId id) { return evaluation.new_nodes.contains(id); });
  if (unconfirmed_nodes.empty() || evaluation.evaluated_nodes.empty()) return {};
  NodeSet nodes = evaluation.evaluated_nodes;
  nodes.insert(unconfirmed_nodes.begin(), unconfirmed_nodes.end());
  const MaintenanceDecision decision =
      evaluate_as_new_request(context_.map, nodes, entry.selection.min_piece_count);
  return decision.outcome == AdmissionOutcome::kSafe ? NodeSet() : unconfirmed_nodes;
}

// A failed monitor stays in the quorum for an election timeout, which can outlast the barrier.
bool LeaseQueue::awaits_monitor_replies(const QueueEntry& entry) const {
  const std::set<MonitorId> down_monitors = add_reserved_monitor(
      context_.get_down_monitors(entry.state.get_min_reply_round()), get_reserved_monitor());
  if (entry.state.get_phase() != Phase::kReady || context_.map.barrier) return false;
  const MonitorDecision decision =
      evaluate_monitor_maintenance(context_.map, down_monitors, entry.selection.scope);
  const bool may_miss_reservation =
      context_.get_time() < context_.election_time + MonitorReservation::kDiscoveryTimeout;
  return !decision.is_safe ||
         (may_miss_reservation && decision.available_count == decision.voter_count / 2 + 1);
}

LeaseQueue::Withdrawal LeaseQueue::make_barrier_timeout(const NodeSet& blocking_nodes,
                                                        Duration duration) const {
  Refusal refusal{
      "BARRIER_TIMEOUT",
      fmt::format("{} nodes did not confirm within {} that they hold every piece and can write.",
                  blocking_nodes.size(),
                  format_duration(std::chrono::round<std::chrono::seconds>(duration)))};
  for (const NodeId id : blocking_nodes) {
    refusal.blockers.push_back({context_.map.get_node(id).name,
                                std::string(get_node_state_name(NodeState::kCatchingUp)),
                                context_.role_index.get_roles(id).slot_count,
                                "check the node's log and disk, then repeat the request"});
  }
  return {.is_timeout = true, .refusal = std::move(refusal)};
}

// Only a renewal that arrives after the barrier has completed confirms the caller, so a process
// that was killed during the barrier gets no lease.
bool LeaseQueue::confirm_caller() {
  bool is_confirmed = false;
  for (QueueEntry& entry : queue_) {
    if (!entry.state.is_in_barrier()) continue;
    is_confirmed |= entry.state.complete_barrier(context_.map.barrier->epoch);
  }
  return is_confirmed;
}

std::optional<command::FinishBarrier> LeaseQueue::decide_pending_leases() {
  const std::optional<Barrier>& barrier = context_.map.barrier;
  if (!barrier) return std::nullopt;
  if (std::exchange(observed_barrier_epoch_, barrier->epoch) != barrier->epoch) {
    barrier_round_ = context_.raft.get_status().next_round;
  }
  // A second request for the same leases must not make the first one fail.
  int min_piece_count = kSlotCount;
  NodeSet leased_nodes;
  for (const QueueEntry& entry : queue_) {
    if (!entry.state.is_in_barrier()) continue;
    min_piece_count = std::min(min_piece_count, entry.selection.min_piece_count);
    leased_nodes.merge(select_nodes_to_admit(context_.map, entry.selection.nodes));
  }
  return decide_barrier(
      context_, detector_,
      {min_piece_count == kSlotCount ? kWriteQuorum : min_piece_count, std::move(leased_nodes),
       barrier_round_, get_reserved_monitor(), [this] { return confirm_caller(); }});
}

bool LeaseQueue::can_begin_lease(const QueueEntry& entry, const LeaseEvaluation& evaluation) const {
  if (entry.state.get_phase() != Phase::kReady ||
      evaluation.pieces.outcome != AdmissionOutcome::kSafe || !evaluation.monitors.is_safe ||
      context_.map.barrier || context_.monitor_change_count > 0) {
    return false;
  }
  if (evaluation.pieces.has_running_switch &&
      context_.get_time() < *entry.state.get_ready_time() + kSwitchDrainTimeout) {
    return false;
  }
  return std::none_of(queue_.begin(), queue_.iterator_to(entry), [&](const QueueEntry& earlier) {
    return earlier.state.get_ready_time() || earlier.evaluated_epoch != context_.map.epoch;
  });
}

bool LeaseQueue::needs_write_probes() const {
  return std::ranges::any_of(
      queue_, [](const QueueEntry& entry) { return entry.state.get_phase() != Phase::kQueued; });
}

NodeSet LeaseQueue::get_held_nodes() const {
  NodeSet nodes;
  for (const QueueEntry& entry : queue_) {
    if (entry.state.get_ready_time() || entry.awaits_switches)
      nodes.insert(entry.selection.nodes.begin(), entry.selection.nodes.end());
  }
  return nodes;
}

std::vector<QueuedRequestStatus> LeaseQueue::list_waiting_requests() const {
  std::vector<QueuedRequestStatus> requests;
  for (const QueueEntry& entry : queue_) {
    if (entry.state.is_in_barrier()) continue;
    requests.push_back({get_node_names(context_.map, entry.selection.nodes), entry.request.reason,
                        context_.get_wall_time(entry.start_time), entry.request.origin.actor});
  }
  return requests;
}

Task<Result<MaintenanceResponse>> LeaseQueue::request_leases(RequestMaintenanceRequest request) {
  DODECA_CO_RETURN_IF_ERROR(validate_lease_duration(context_.map, request.duration));
  if (request.reason.size() > kMaxReasonSize) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "reason has size={}, which must be at most {}", request.reason.size(),
                         kMaxReasonSize);
  }
  if (queue_.size() >= kMaxQueueSize) {
    co_return make_error(ErrorCode::kOverloaded, "max_queue_size={} lease requests are waiting",
                         kMaxQueueSize);
  }
  QueueEntry entry(std::move(request), context_.get_time());
  entry.arrival_epoch = context_.map.epoch;
  for (const NodeId id : get_node_ids(context_.map)) {
    if (context_.map.get_node(id).lease) {
      entry.earlier_lease_times[id] = context_.state.get_record(id).lease_time;
    }
  }
  queue_.push_back(entry);
  Result<MaintenanceResponse> response = co_await acquire_leases(entry);
  if (response) {
    log_info("lease request for nodes {}: {}", format_names(response->nodes),
             response->refusal ? response->refusal->message : "granted");
  }
  co_return response;
}

void LeaseQueue::renew_request(std::uint64_t renewal_id) {
  for (QueueEntry& entry : queue_) {
    if (renewal_id == 0 || entry.request.renewal_id != renewal_id) continue;
    entry.state.renew_request(context_.get_time());
    if (entry.state.is_in_barrier()) request_scheduling_();
  }
}

Task<Result<MaintenanceResponse>> LeaseQueue::acquire_leases(QueueEntry& entry) {
  const RequestMaintenanceRequest& request = entry.request;
  bool has_new_lease = false;
  // Not set by the barrier of another request, which may have had a lower min_piece_count.
  bool has_admitted_leases = false;
  bool has_probed_monitors = false;
  std::optional<Withdrawal> withdrawal;
  while (true) {
    co_await wait_for_evaluation_turn();
    DODECA_CO_RETURN_IF_ERROR(context_.check_leadership());
    Result<LeaseSelection> selection =
        resolve_lease_selection(context_.map, request.selector, request.min_piece_count);
    DODECA_CO_RETURN_IF_ERROR(selection);
    entry.selection = std::move(*selection);
    entry.selection.lease_owner = get_lease_owner(request.origin.actor, request.reason);
    entry.selection.reserved_monitor = get_reserved_monitor();
    entry.selection.has_admitted_leases = has_admitted_leases;
    const LeaseEvaluation evaluation = evaluate_leases(context_, detector_, entry.selection);
    const bool owns_leases = evaluation.foreign_nodes.empty();
    if (evaluation.is_granted && owns_leases && has_admitted_leases) {
      co_return co_await complete_request(entry, has_new_lease);
    }

    const TimePoint now = context_.get_time();
    if (now >= entry.state.get_renewal_deadline()) {
      co_return make_error(ErrorCode::kUnavailable, "the request was not renewed within timeout={}",
                           format_duration(LeaseRequestState::kRenewalTimeout));
    }
    update_queue_entry(entry, evaluation);
    if (evaluation.is_pending && evaluation.new_nodes.empty() && owns_leases) {
      has_new_lease = true;
      entry.state.enter_barrier();
      const Result<std::optional<Withdrawal>> outcome = co_await wait_for_barrier(entry);
      entry.state.leave_barrier();
      DODECA_CO_RETURN_IF_ERROR(outcome);
      withdrawal = *outcome;
      has_admitted_leases &= !withdrawal;
      continue;
    }
    const NodeSet unconfirmed_nodes = find_unconfirmed_nodes(entry, evaluation);
    const auto missing_time = entry.state.update_evidence(!unconfirmed_nodes.empty(), now);
    if (!withdrawal && missing_time &&
        now >= std::min(entry.deadline, *missing_time + context_.get_settings().barrier_timeout)) {
      withdrawal = make_barrier_timeout(unconfirmed_nodes, now - *missing_time);
    }
    // If the leases were withdrawn although they are safe, an operator has released them. That also
    // ends a request that waits.
    const bool has_turn = entry.state.get_phase() == Phase::kReady;
    has_admitted_leases &= has_turn;
    const bool is_final = request.should_wait ? withdrawal && !withdrawal->is_timeout && has_turn
                                              : withdrawal || !has_turn;
    if (now >= entry.deadline || is_final) {
      co_return make_lease_refusal(
          context_, detector_, entry.selection, evaluation,
          withdrawal ? withdrawal->refusal : make_timeout_refusal(entry, evaluation));
    }
    withdrawal.reset();
    has_probed_monitors &= has_turn;
    // A monitor with a stalled disk replies until it has an entry to write, and no barrier follows.
    if (has_turn && evaluation.new_nodes.empty() && evaluation.monitors.voter_count > 0 &&
        !std::exchange(has_probed_monitors, true)) {
      DODECA_CO_RETURN_IF_ERROR(co_await context_.commit_commands({}));
      entry.state.require_reply_round(context_.raft.get_status().next_round);
      continue;
    }
    const bool has_evidence = unconfirmed_nodes.empty() && !awaits_monitor_replies(entry);
    if (has_evidence && entry.state.take_confirmation() && can_begin_lease(entry, evaluation)) {
      if (evaluation.is_granted) co_return co_await complete_request(entry, has_new_lease);
      const Result<bool> has_begun = co_await begin_leases(entry);
      DODECA_CO_RETURN_IF_ERROR(has_begun);
      has_new_lease |= *has_begun;
      has_admitted_leases |= *has_begun;
    } else {
      co_await context_.changed.wait_until(
          context_.runtime, std::min(entry.deadline, now + (has_turn ? kRecheckInterval : 1s)));
    }
  }
}

// Each new map wakes every request, and each evaluation is a pass over the placement table.
Task<> LeaseQueue::wait_for_evaluation_turn() {
  const Semaphore::Permit permit = co_await evaluation_mutex_.acquire();
  co_await context_.runtime.yield_to_event_loop();
}

Task<Result<bool>> LeaseQueue::begin_leases(const QueueEntry& entry) {
  const RequestMaintenanceRequest& request = entry.request;
  command::BeginLease command{entry.selection.nodes, entry.selection.scope.racks, request.duration,
                              request.reason, context_.get_down_monitors()};
  if (context_.map.header.feature_version >= kFeatureVersion2) {
    command.is_process_only = entry.selection.is_process_only;
    command.holder = get_lease_holder(request.origin.actor);
  }
  const Result<Epoch> epoch = co_await context_.commit_command(std::move(command), request.origin);
  if (!epoch && epoch.error().code != ErrorCode::kUnsafe) co_return Failure(epoch.error());
  co_return epoch.has_value();
}

Task<Result<std::optional<LeaseQueue::Withdrawal>>> LeaseQueue::wait_for_barrier(
    const QueueEntry& entry) {
  const ClusterMap& map = context_.map;
  DODECA_CHECK(map.barrier && entry.state.is_in_barrier());
  const NodeId node = *std::ranges::find_if(entry.selection.nodes, [&](NodeId id) {
    return map.get_node(id).lease->state == LeaseState::kPending;
  });
  const Lease pending_lease = *map.get_node(node).lease;
  const TimePoint start_time = context_.timers.get_lease_time(node);
  NodeSet incomplete_owners;
  while (map.get_node(node).lease == pending_lease) {
    DODECA_CO_RETURN_IF_ERROR(context_.check_leadership());
    incomplete_owners = find_incomplete_barrier_owners(map, detector_);
    if (context_.get_time() < std::min(entry.deadline, entry.state.get_renewal_deadline())) {
      co_await context_.changed.wait_until(context_.runtime,
                                           std::min(entry.deadline, context_.get_time() + 250ms));
      continue;
    }
    const Result<Epoch> epoch = co_await context_.commit_command(
        command::FinishBarrier{map.barrier->epoch, command::BarrierOutcome::kWithdraw});
    if (!epoch && epoch.error().code != ErrorCode::kStaleEpoch) co_return Failure(epoch.error());
  }
  if (map.get_node(node).lease) co_return std::nullopt;
  const TimePoint now = context_.get_time();
  if (now < std::min(entry.deadline, start_time + context_.get_settings().barrier_timeout)) {
    co_return Withdrawal{
        .refusal = {"LEASE_WITHDRAWN",
                    "The pending lease was released, or a node failed before it was granted."}};
  }
  co_return make_barrier_timeout(incomplete_owners, now - start_time);
}

// No request succeeds with a lease that ends before the requested duration.
Task<Result<MaintenanceResponse>> LeaseQueue::complete_request(const QueueEntry& entry,
                                                               bool has_new_lease) {
  const Duration duration = entry.request.duration;
  NodeSet short_nodes = entry.selection.nodes;
  std::erase_if(short_nodes, [&](NodeId id) {
    const Lease& lease = *context_.map.get_node(id).lease;
    return lease.epoch > entry.arrival_epoch && lease.duration >= duration;
  });
  DODECA_CO_RETURN_IF_ERROR(
      co_await extend_leases(context_, std::move(short_nodes), duration, entry.request.origin));
  MaintenanceResponse response = make_lease_response(context_, entry.selection);
  response.was_already_granted = !has_new_lease;
  co_return response;
}

// A monitor's timers start again when it restarts, so a later leader may have an earlier expiry
// than this one. The extension is therefore committed even if it changes nothing on this leader.
Task<Status> extend_leases(LeaderContext& context, NodeSet nodes, Duration duration,
                           ChangeOrigin origin) {
  const Duration max_duration = context.get_settings().max_lease_duration;
  std::map<Duration, NodeSet> nodes_by_duration;
  for (const NodeId id : nodes) {
    DODECA_CO_RETURN_IF_ERROR(check_granted_lease(context.map.get_node(id)));
    const Duration remaining_duration = std::chrono::ceil<std::chrono::seconds>(
        *context.timers.get_deadlines(context.state, id).lease_expiry - context.get_time());
    // After max_lease_duration was lowered, a commit would shorten such a lease.
    if (remaining_duration > max_duration &&
        context.map.get_node(id).lease->expiry_time > context.runtime.get_wall_time() + duration) {
      continue;
    }
    nodes_by_duration[std::max(duration, std::min(remaining_duration, max_duration))].insert(id);
  }
  for (auto& [new_duration, ids] : nodes_by_duration) {
    DODECA_CO_RETURN_IF_ERROR(co_await context.commit_command(
        command::ExtendLeases{std::move(ids), new_duration}, origin));
  }
  co_return Status{};
}

}  // namespace dodeca
