#include "monitor/leader/lease_queue.h"

#include <algorithm>

#include "common/log.h"
#include "common/name_list.h"
#include "common/units.h"
#include "map/id_ranges.h"
#include "map/lease_owner.h"
#include "monitor/leader/barrier_driver.h"
#include "monitor/leader/refusals.h"
#include "monitor/state/command_handlers.h"

namespace dodeca {
namespace {

using Phase = LeaseRequestState::Phase;

constexpr std::size_t kMaxQueueSize = 256;
constexpr std::size_t kMaxReasonSize = 255;
constexpr Duration kMaxRequestTimeout = 24h;
// A new leader learns within this time which monitors are running.
constexpr Duration kMonitorDiscoveryTimeout = 1s;
// Bounds the cost of one evaluation. Each request advances into this prefix of the queue.
constexpr int kMaxReservationCount = 8;

}  // namespace

LeaseQueue::QueueEntry::QueueEntry(RequestMaintenanceRequest new_request, TimePoint now)
    : request(std::move(new_request)),
      start_time(now),
      state{.deadline = now + std::clamp(request.timeout, 0ns, kMaxRequestTimeout),
            .should_wait = request.should_wait,
            .renewal_deadline =
                request.renewal_id != 0 ? now + LeaseRequestState::kRenewalTimeout : kNoDeadline} {}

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
  Result<MaintenanceResponse> response = co_await drive_request(entry);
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

Task<Result<MaintenanceResponse>> LeaseQueue::drive_request(QueueEntry& entry) {
  while (true) {
    co_await wait_for_evaluation_turn();
    DODECA_CO_RETURN_IF_ERROR(evaluate_request(entry));
    const LeaseStep step = advance_lease_request(entry.state, gather_evidence(entry));
    entry.state = step.state;
    entry.reservation = make_reservation(entry);
    detector_.get_gateways().request_probe(entry.get_min_probe_time());
    switch (step.action) {
      case LeaseAction::kEvaluate:
        break;
      case LeaseAction::kWait:
        co_await context_.changed.wait_until(context_.runtime, step.wake_time);
        break;
      case LeaseAction::kProbeMonitors:
        DODECA_CO_RETURN_IF_ERROR(co_await probe_monitors(entry));
        break;
      case LeaseAction::kBeginLeases:
        DODECA_CO_RETURN_IF_ERROR(co_await begin_leases(entry));
        break;
      case LeaseAction::kAwaitBarrier:
        DODECA_CO_RETURN_IF_ERROR(co_await wait_for_barrier(entry));
        break;
      case LeaseAction::kComplete:
        co_return co_await complete_request(entry);
      case LeaseAction::kAbandon:
        co_return make_error(ErrorCode::kUnavailable,
                             "the request was not renewed within timeout={}",
                             format_duration(LeaseRequestState::kRenewalTimeout));
      case LeaseAction::kRefuseAfterBarrier:
        co_return refuse_request(entry, entry.barrier_refusal);
      case LeaseAction::kRefuseForUnconfirmedNodes:
        co_return refuse_request(
            entry, make_barrier_timeout(context_, detector_, entry.unconfirmed_nodes,
                                        context_.get_time() - *entry.state.missing_evidence_time));
      case LeaseAction::kRefuseForTimeout:
        co_return refuse_request(entry, make_timeout_refusal(entry));
    }
  }
}

// Each new map wakes every request, and each evaluation is a pass over the placement table.
Task<> LeaseQueue::wait_for_evaluation_turn() {
  const Semaphore::Permit permit = co_await evaluation_mutex_.acquire();
  co_await context_.runtime.yield_to_event_loop();
}

Status LeaseQueue::evaluate_request(QueueEntry& entry) const {
  DODECA_RETURN_IF_ERROR(context_.check_leadership());
  const RequestMaintenanceRequest& request = entry.request;
  Result<LeaseSelection> selection =
      resolve_lease_selection(context_.map, request.selector, request.min_piece_count);
  DODECA_RETURN_IF_ERROR(selection);
  entry.selection = std::move(*selection);
  entry.selection.lease_owner = get_lease_owner(request.origin.actor, request.reason);
  entry.selection.ignores_lost_objects = request.ignores_lost_objects;
  entry.selection.reserved_monitor = get_reserved_monitor();
  entry.selection.reserved_hosts = get_reserved_hosts();
  entry.selection.has_admitted_leases = entry.state.has_admitted_leases;
  entry.evaluation = evaluate_leases(context_, detector_, entry.selection);
  entry.evaluated_epoch = context_.map.epoch;
  entry.unconfirmed_nodes = entry.state.ready_time
                                ? find_unconfirmed_nodes(context_, detector_, entry.selection,
                                                         entry.evaluation, entry.state.ready_time)
                                : NodeSet();
  return {};
}

LeaseEvidence LeaseQueue::gather_evidence(const QueueEntry& entry) const {
  const LeaseEvaluation& evaluation = entry.evaluation;
  const std::optional<TimePoint> ready_time = entry.state.ready_time;
  const TimePoint now = context_.get_time();
  return {.now = now,
          .barrier_timeout = context_.get_settings().barrier_timeout,
          .next_round = context_.raft.get_status().next_round,
          .has_unleased_node = !evaluation.new_nodes.empty(),
          .has_pending_lease = evaluation.is_pending,
          .has_foreign_lease = !evaluation.foreign_nodes.empty(),
          .is_granted = evaluation.is_granted,
          .includes_monitor = evaluation.monitors.voter_count > 0,
          .pieces = evaluation.pieces.outcome,
          .monitors = get_monitor_safety(entry),
          .has_running_switch = evaluation.pieces.has_running_switch,
          .would_delay_earlier_request = entry.state.should_wait &&
                                         evaluation.pieces.outcome != AdmissionOutcome::kUnsafe &&
                                         find_delayed_request(entry) != nullptr,
          .follows_earlier_request = std::any_of(
              queue_.begin(), queue_.iterator_to(entry),
              [&](const QueueEntry& earlier) {
                return earlier.state.ready_time || earlier.evaluated_epoch != context_.map.epoch;
              }),
          .has_barrier = context_.map.barrier.has_value(),
          .has_monitor_change = context_.monitor_change_count > 0,
          .needs_unconfirmed_node = !entry.unconfirmed_nodes.empty(),
          .awaits_monitor_replies = ready_time && awaits_monitor_replies(entry),
          .awaits_gateways =
              awaits_gateways(context_, detector_, evaluation, entry.get_min_probe_time())};
}

MonitorSafety LeaseQueue::get_monitor_safety(const QueueEntry& entry) const {
  if (entry.evaluation.monitors.is_safe) return MonitorSafety::kSafe;
  const bool may_be_safe =
      context_.get_time() < context_.election_time + kMonitorDiscoveryTimeout &&
      evaluate_monitor_maintenance(context_.map, {}, entry.selection.scope).is_safe;
  return may_be_safe ? MonitorSafety::kUnknown : MonitorSafety::kUnsafe;
}

// A failed monitor stays in the quorum for an election timeout, which can outlast the barrier.
bool LeaseQueue::awaits_monitor_replies(const QueueEntry& entry) const {
  if (context_.map.barrier) return false;
  const std::set<MonitorId> down_monitors = add_reserved_monitor(
      context_.get_down_monitors(entry.state.min_reply_round), get_reserved_monitor());
  return !evaluate_monitor_maintenance(context_.map, down_monitors, entry.selection.scope).is_safe;
}

const LeaseQueue::QueueEntry* LeaseQueue::find_delayed_request(const QueueEntry& entry) const {
  int reservation_count = 0;
  for (const QueueEntry& earlier : queue_) {
    if (&earlier == &entry || reservation_count == kMaxReservationCount) break;
    if (!earlier.reservation) continue;
    ++reservation_count;
    if (would_delay_request(context_.map, entry.evaluation.new_nodes, *earlier.reservation)) {
      return &earlier;
    }
  }
  return nullptr;
}

std::optional<QueuedRequest> LeaseQueue::make_reservation(const QueueEntry& entry) const {
  const ClusterMap& map = context_.map;
  // The roll that takes over the reservation of a machine must first lease the nodes on it.
  const bool awaits_reserved_machine = std::ranges::any_of(
      find_nodes_on_hosts(map, entry.selection.reserved_hosts),
      [&](NodeId id) { return entry.evaluation.pieces.group_count_by_blocking_node.contains(id); });
  if (!entry.state.should_wait || entry.state.ready_time || awaits_reserved_machine ||
      !entry.evaluation.lost_objects.requested_nodes.empty()) {
    return std::nullopt;
  }
  QueuedRequest request{
      .nodes = entry.selection.nodes,
      .min_piece_count = entry.selection.min_piece_count,
      .unreachable_nodes = entry.evaluation.reachability.list_unreachable_nodes()};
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

Task<Status> LeaseQueue::probe_monitors(QueueEntry& entry) {
  DODECA_CO_RETURN_IF_ERROR(co_await context_.commit_commands({}));
  entry.state.record_monitor_probe(context_.raft.get_status().next_round);
  co_return {};
}

// If the state machine finds the leases unsafe, the next evaluation does so too.
Task<Status> LeaseQueue::begin_leases(QueueEntry& entry) {
  const RequestMaintenanceRequest& request = entry.request;
  command::BeginLease command{entry.selection.nodes, entry.selection.scope.racks, request.duration,
                              request.reason, context_.get_down_monitors()};
  command.is_process_only = entry.selection.is_process_only;
  command.holder = get_lease_holder(request.origin.actor);
  // They are unconfirmed, so the request is safe without them.
  for (const NodeId id : get_node_ids(context_.map)) {
    if (context_.map.header.feature_version >= kFeatureVersion5 &&
        context_.map.get_node(id).is_up && detector_.find_recent_heartbeat(id) == nullptr) {
      command.silent_nodes.insert(id);
    }
  }
  const Result<Epoch> epoch = co_await context_.commit_command(std::move(command), request.origin);
  if (!epoch && epoch.error().code != ErrorCode::kUnsafe) co_return Failure(epoch.error());
  if (epoch) entry.state.record_new_leases();
  co_return {};
}

Task<Status> LeaseQueue::wait_for_barrier(QueueEntry& entry) {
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
    if (context_.get_time() < std::min(entry.state.deadline, entry.state.renewal_deadline)) {
      co_await context_.changed.wait_until(
          context_.runtime, std::min(entry.state.deadline, context_.get_time() + 250ms));
      continue;
    }
    const Result<Epoch> epoch = co_await context_.commit_command(
        command::FinishBarrier{map.barrier->epoch, command::BarrierOutcome::kWithdraw});
    if (!epoch && epoch.error().code != ErrorCode::kStaleEpoch) co_return Failure(epoch.error());
  }
  const TimePoint now = context_.get_time();
  if (map.get_node(node).lease) {
    entry.state.leave_barrier(BarrierResult::kGranted);
  } else if (now <
             std::min(entry.state.deadline, start_time + context_.get_settings().barrier_timeout)) {
    entry.state.leave_barrier(BarrierResult::kWithdrawn);
    entry.barrier_refusal = {
        "LEASE_WITHDRAWN",
        "The pending lease was released, or a node failed before it was granted."};
  } else {
    entry.state.leave_barrier(BarrierResult::kTimedOut);
    // Its next barrier may time out too, so the other requests go first.
    queue_.splice(queue_.end(), queue_, queue_.iterator_to(entry));
    entry.barrier_refusal =
        make_barrier_timeout(context_, detector_, incomplete_owners, now - start_time);
  }
  co_return {};
}

// No request succeeds with a lease that ends before the requested duration.
Task<Result<MaintenanceResponse>> LeaseQueue::complete_request(const QueueEntry& entry) {
  const Duration duration = entry.request.duration;
  NodeSet short_nodes = entry.selection.nodes;
  std::erase_if(short_nodes, [&](NodeId id) {
    const Lease& lease = *context_.map.get_node(id).lease;
    return lease.epoch > entry.arrival_epoch && lease.duration >= duration;
  });
  DODECA_CO_RETURN_IF_ERROR(
      co_await extend_leases(context_, std::move(short_nodes), duration, entry.request.origin));
  MaintenanceResponse response = make_lease_response(context_, detector_, entry.selection);
  response.was_already_granted = !entry.state.has_new_lease;
  co_return response;
}

MaintenanceResponse LeaseQueue::refuse_request(const QueueEntry& entry,
                                               Refusal default_refusal) const {
  return make_lease_refusal(context_, detector_, entry.selection, entry.evaluation,
                            std::move(default_refusal));
}

Refusal LeaseQueue::make_timeout_refusal(const QueueEntry& entry) const {
  const std::string timeout =
      format_duration(std::chrono::round<std::chrono::seconds>(entry.request.timeout));
  if (const QueueEntry* earlier = find_delayed_request(entry)) {
    return {
        "WAIT_TIMEOUT",
        fmt::format("An earlier request, for {}, was still queued after timeout={} and needs the "
                    "same placement groups.",
                    format_names(get_node_names(context_.map, earlier->selection.nodes)), timeout)};
  }
  if (gather_evidence(entry).awaits_gateways) {
    return {"WAIT_TIMEOUT",
            fmt::format("Not all gateways had probed the nodes after timeout={}.", timeout)};
  }
  return {"WAIT_TIMEOUT",
          fmt::format("Earlier requests were still in progress after timeout={}.", timeout)};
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
  return decide_barrier(context_, detector_,
                        {min_piece_count == kSlotCount ? kWriteQuorum : min_piece_count,
                         std::move(leased_nodes), barrier_round_, get_reserved_monitor(),
                         get_reserved_hosts(), [this] { return confirm_caller(); }});
}

bool LeaseQueue::needs_write_probes() const {
  return std::ranges::any_of(
      queue_, [](const QueueEntry& entry) { return entry.state.phase != Phase::kQueued; });
}

NodeSet LeaseQueue::get_held_nodes() const {
  NodeSet nodes;
  for (const QueueEntry& entry : queue_) {
    if (entry.state.ready_time || entry.state.awaits_switches)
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
    nodes_by_duration[std::max(duration, remaining_duration)].insert(id);
  }
  for (auto& [new_duration, ids] : nodes_by_duration) {
    // After max_lease_duration was lowered. Release 0.4.0 would reject the command.
    const bool is_remainder = new_duration > std::max(duration, max_duration);
    if (is_remainder && context.map.header.feature_version < kFeatureVersion5) continue;
    DODECA_CO_RETURN_IF_ERROR(co_await context.commit_command(
        command::ExtendLeases{std::move(ids), new_duration, is_remainder}, origin));
  }
  co_return Status{};
}

}  // namespace dodeca
