#include "monitor/maintenance_service.h"

#include <algorithm>

#include "common/log.h"
#include "common/units.h"
#include "map/id_ranges.h"
#include "map/wave_planner.h"
#include "monitor/barrier_driver.h"
#include "monitor/command_handlers.h"
#include "monitor/node_status.h"

namespace dodeca {
namespace {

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
constexpr Duration kRenewalTimeout = 5s;
// Bounds the cost of one evaluation. Every request eventually is among the first.
constexpr int kMaxReservationCount = 8;

}  // namespace

Result<MaintenanceService::Selection> MaintenanceService::resolve_selector(
    const NodeSelector& selector, std::uint32_t min_piece_count) const {
  if (min_piece_count < kWriteQuorum || min_piece_count >= kSlotCount) {
    return make_error(ErrorCode::kInvalidArgument, "min_piece_count={} must be in [{}, {}]",
                      min_piece_count, kWriteQuorum, kSlotCount - 1);
  }
  Selection selection{.racks = {selector.racks.begin(), selector.racks.end()},
                      .min_piece_count = static_cast<int>(min_piece_count)};
  for (const std::string& name : selector.nodes) {
    const Result<NodeId> id = context_.find_node(name);
    DODECA_RETURN_IF_ERROR(id);
    selection.nodes.insert(*id);
  }
  std::set<std::string> unknown_racks = selection.racks;
  for (const NodeId id : get_node_ids(context_.map)) {
    const std::string& rack = context_.map.get_node(id).rack;
    if (!contains_node(context_.map, id) || !selection.racks.contains(rack)) continue;
    selection.nodes.insert(id);
    unknown_racks.erase(rack);
  }
  if (!unknown_racks.empty()) {
    return make_error(ErrorCode::kNotFound, "rack=\"{}\" has no node", *unknown_racks.begin());
  }
  if (selection.nodes.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the selector names no node and no rack");
  }
  return selection;
}

MaintenanceService::Evaluation MaintenanceService::evaluate_selection(
    const Selection& selection) const {
  const ClusterMap& map = context_.map;
  Evaluation evaluation{.new_nodes = select_unleased_nodes(map, selection.nodes)};
  evaluation.is_pending = std::ranges::any_of(
      get_pending_nodes(map), [&](NodeId node) { return selection.nodes.contains(node); });
  evaluation.is_granted = evaluation.new_nodes.empty() && !evaluation.is_pending &&
                          std::ranges::includes(get_leased_racks(map), selection.racks);
  if (evaluation.is_granted) return evaluation;
  evaluation.pieces = evaluate_maintenance(map, evaluation.new_nodes, selection.min_piece_count);
  evaluation.monitors =
      evaluate_rack_maintenance(map, context_.get_down_monitors(), selection.racks);
  return evaluation;
}

bool MaintenanceService::is_ready(const QueueEntry& entry, const Evaluation& evaluation) const {
  const TimePoint now = context_.get_time();
  if (!evaluation.monitors.is_safe &&
      (now >= context_.election_time + kMonitorDiscoveryTimeout ||
       !evaluate_rack_maintenance(context_.map, {}, entry.selection.racks).is_safe)) {
    return false;
  }
  const MaintenanceVerdict verdict = evaluation.pieces.verdict;
  return verdict == MaintenanceVerdict::kSafe ||
         (verdict != MaintenanceVerdict::kUnsafe &&
          now < entry.ready_time.value_or(now) + kTransientTimeout);
}

std::optional<QueuedRequest> MaintenanceService::make_reservation(const QueueEntry& entry) const {
  const ClusterMap& map = context_.map;
  QueuedRequest request{entry.selection.nodes, entry.selection.min_piece_count};
  for (const auto& [node, lease_time] : entry.earlier_lease_times) {
    if (context_.state.get_record(node).lease_time == lease_time) {
      request.earlier_leased_nodes.insert(node);
    }
  }
  std::set<MonitorId> failed_monitors = context_.get_down_monitors();
  const std::set<std::string> leased_racks = get_leased_racks(map);
  bool includes_monitor = false;
  for (const MonitorInfo& monitor : map.header.monitors) {
    if (leased_racks.contains(monitor.rack)) failed_monitors.erase(monitor.id);
    includes_monitor |= entry.selection.racks.contains(monitor.rack);
  }
  const MonitorDecision monitors =
      evaluate_monitor_majority(map.header.monitors, failed_monitors, {}, entry.selection.racks);
  if ((includes_monitor && !monitors.is_safe) || !is_safe_after_leases(map, request)) {
    return std::nullopt;
  }
  return request;
}

const MaintenanceService::QueueEntry* MaintenanceService::find_delayed_request(
    const QueueEntry& entry, const NodeSet& nodes) const {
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
void MaintenanceService::update_queue_entry(QueueEntry& entry, const Evaluation& evaluation) const {
  const bool should_wait = entry.request.should_wait;
  const bool has_turn = is_ready(entry, evaluation) &&
                        (!should_wait || !find_delayed_request(entry, evaluation.new_nodes));
  entry.evaluated_epoch = context_.map.epoch;
  entry.ready_time =
      has_turn ? entry.ready_time.value_or(context_.get_time()) : std::optional<TimePoint>();
  entry.reservation = should_wait && !has_turn ? make_reservation(entry) : std::nullopt;
}

Refusal MaintenanceService::make_timeout_refusal(const QueueEntry& entry,
                                                 const Evaluation& evaluation) const {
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

// Only a renewal that arrives after the barrier has completed confirms the caller, so a process
// that was killed during the barrier gets no lease.
bool MaintenanceService::confirm_caller() {
  bool is_confirmed = false;
  for (QueueEntry& entry : queue_) {
    if (!entry.is_in_barrier) continue;
    const Epoch epoch = context_.map.barrier->epoch;
    if (std::exchange(entry.completed_barrier_epoch, epoch) != epoch) {
      entry.is_caller_confirmed = entry.request.renewal_id == 0;
    }
    is_confirmed |= entry.is_caller_confirmed;
  }
  return is_confirmed;
}

std::optional<command::FinishBarrier> MaintenanceService::decide_pending_leases() {
  return decide_barrier(context_, detector_, [this] { return confirm_caller(); });
}

bool MaintenanceService::can_begin_lease(const QueueEntry& entry,
                                         const Evaluation& evaluation) const {
  if (!entry.ready_time || !entry.is_caller_confirmed ||
      evaluation.pieces.verdict != MaintenanceVerdict::kSafe || !evaluation.monitors.is_safe ||
      context_.map.barrier || context_.monitor_change_count > 0) {
    return false;
  }
  if (evaluation.pieces.has_running_switch &&
      context_.get_time() < *entry.ready_time + kSwitchDrainTimeout) {
    return false;
  }
  return std::none_of(queue_.begin(), queue_.iterator_to(entry), [&](const QueueEntry& earlier) {
    return earlier.ready_time || earlier.evaluated_epoch != context_.map.epoch;
  });
}

NodeSet MaintenanceService::get_held_nodes() const {
  NodeSet nodes;
  for (const QueueEntry& entry : queue_) {
    if (entry.ready_time) nodes.insert(entry.selection.nodes.begin(), entry.selection.nodes.end());
  }
  return nodes;
}

MaintenanceResponse MaintenanceService::make_response(const Selection& selection) const {
  const MaintenanceDecision decision = evaluate_maintenance(context_.map, selection.nodes);
  MaintenanceResponse response{
      .epoch = context_.map.epoch,
      .nodes = get_node_names(context_.map, selection.nodes),
      .affected_group_count = decision.affected_group_count,
      .min_available_pieces = static_cast<std::uint32_t>(decision.min_available_count),
      .leases = make_lease_statuses(context_, selection.nodes)};
  int count = 0;
  bool has_full_disk = false;
  for (const GroupId group : get_group_ids(context_.map)) {
    const SlotSet slots = decision.slots_by_group[to_integer(group)];
    if (slots.empty()) continue;
    const SlotSet writable_slots = slots - get_full_slots(context_.map, group);
    if (writable_slots.size() != kWriteQuorum) continue;
    ++count;
    has_full_disk |= writable_slots != slots;
  }
  if (count > 0) {
    response.warnings.push_back(
        fmt::format("{} placement groups have exactly {} available pieces{} under this lease, so "
                    "writes have no "
                    "slack: one more stalled or failed node stops them.",
                    count, kWriteQuorum, has_full_disk ? " on disks that are not full" : ""));
  }
  return response;
}

// `default_refusal` is used if the evaluation shows no cause.
MaintenanceResponse MaintenanceService::make_refusal(const Selection& selection,
                                                     const Evaluation& evaluation,
                                                     Refusal default_refusal) const {
  Refusal refusal;
  if (evaluation.pieces.verdict != MaintenanceVerdict::kSafe) {
    add_piece_refusal(context_, detector_, evaluation.pieces, refusal);
  }
  if (!evaluation.monitors.is_safe) add_monitor_refusal(context_, evaluation.monitors, refusal);
  if (refusal.code.empty()) {
    refusal = std::move(default_refusal);
  } else {
    const NodeSet safe_nodes =
        find_largest_safe_subset(context_.map, selection.nodes, selection.min_piece_count);
    NodeSet unsafe_nodes = selection.nodes;
    for (const NodeId node : safe_nodes) unsafe_nodes.erase(node);
    refusal.safe_nodes = get_node_names(context_.map, safe_nodes);
    refusal.unsafe_nodes = get_node_names(context_.map, unsafe_nodes);
  }
  MaintenanceResponse response = make_response(selection);
  response.warnings.clear();
  response.refusal = std::move(refusal);
  return response;
}

Task<Result<MaintenanceResponse>> MaintenanceService::handle_request(
    CheckMaintenanceRequest request) {
  DODECA_CO_RETURN_IF_ERROR(validate_lease_duration(context_.map, request.duration));
  const Result<Selection> selection = resolve_selector(request.selector, request.min_piece_count);
  DODECA_CO_RETURN_IF_ERROR(selection);
  const Evaluation evaluation = evaluate_selection(*selection);
  if (evaluation.pieces.verdict > MaintenanceVerdict::kAwaitsSwitches ||
      !evaluation.monitors.is_safe) {
    co_return make_refusal(*selection, evaluation, {});
  }
  MaintenanceResponse response = make_response(*selection);
  response.was_already_granted = evaluation.is_granted;
  if (evaluation.pieces.verdict == MaintenanceVerdict::kAwaitsSwitches) {
    response.min_available_pieces = evaluation.pieces.required_count;
    response.warnings.emplace_back("A request would wait for running switches of the rebalance.");
  }
  co_return response;
}

Task<Result<MaintenanceResponse>> MaintenanceService::handle_request(
    RequestMaintenanceRequest request) {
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
  QueueEntry entry;
  entry.start_time = context_.get_time();
  entry.deadline = entry.start_time + std::clamp(request.timeout, 0ns, kMaxRequestTimeout);
  if (request.renewal_id != 0) entry.renewal_deadline = entry.start_time + kRenewalTimeout;
  entry.request = std::move(request);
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

Task<Result<EmptyResponse>> MaintenanceService::handle_request(RenewMaintenanceRequest request) {
  for (QueueEntry& entry : queue_) {
    if (request.renewal_id == 0 || entry.request.renewal_id != request.renewal_id) continue;
    entry.renewal_deadline = context_.get_time() + kRenewalTimeout;
    entry.is_caller_confirmed |= entry.ready_time || entry.is_in_barrier;
    if (entry.is_in_barrier) request_scheduling_();
  }
  co_return EmptyResponse{};
}

Task<Result<MaintenanceResponse>> MaintenanceService::acquire_leases(QueueEntry& entry) {
  const RequestMaintenanceRequest& request = entry.request;
  bool has_new_lease = false;
  std::optional<Refusal> withdrawal;
  while (true) {
    DODECA_CO_RETURN_IF_ERROR(context_.check_leadership());
    Result<Selection> selection = resolve_selector(request.selector, request.min_piece_count);
    DODECA_CO_RETURN_IF_ERROR(selection);
    entry.selection = std::move(*selection);
    const Evaluation evaluation = evaluate_selection(entry.selection);
    if (evaluation.is_granted) co_return co_await complete_request(entry, has_new_lease);

    const TimePoint now = context_.get_time();
    if (now >= entry.renewal_deadline) {
      co_return make_error(ErrorCode::kUnavailable, "the request was not renewed within timeout={}",
                           format_duration(kRenewalTimeout));
    }
    update_queue_entry(entry, evaluation);
    if (evaluation.is_pending && evaluation.new_nodes.empty()) {
      has_new_lease = entry.is_in_barrier = true;
      const Result<std::optional<Refusal>> outcome = co_await wait_for_barrier(entry);
      entry.is_in_barrier = false;
      DODECA_CO_RETURN_IF_ERROR(outcome);
      withdrawal = *outcome;
      continue;
    }
    // A release by an operator also ends a queued request.
    const bool is_final = !request.should_wait ||
                          (withdrawal && withdrawal->code == "LEASE_WITHDRAWN" && entry.ready_time);
    if (now >= entry.deadline || (is_final && (withdrawal || !entry.ready_time))) {
      co_return make_refusal(entry.selection, evaluation,
                             withdrawal ? *withdrawal : make_timeout_refusal(entry, evaluation));
    }
    withdrawal.reset();
    const bool can_begin = can_begin_lease(entry, evaluation);
    entry.is_caller_confirmed = request.renewal_id == 0;
    if (can_begin) {
      const Result<Epoch> epoch = co_await context_.commit_command(
          command::BeginLease{entry.selection.nodes, entry.selection.racks, request.duration,
                              request.reason, context_.get_down_monitors()},
          request.origin);
      if (!epoch && epoch.error().code != ErrorCode::kUnsafe) co_return Failure(epoch.error());
      has_new_lease |= epoch.has_value();
    } else {
      co_await context_.changed.wait_until(
          context_.runtime,
          std::min(entry.deadline, now + (entry.ready_time ? kRecheckInterval : 1s)));
    }
  }
}

Task<Result<std::optional<Refusal>>> MaintenanceService::wait_for_barrier(const QueueEntry& entry) {
  const ClusterMap& map = context_.map;
  const NodeId node = *std::ranges::find_if(entry.selection.nodes, [&](NodeId id) {
    return map.get_node(id).lease->state == LeaseState::kPending;
  });
  const Lease pending_lease = *map.get_node(node).lease;
  const TimePoint start_time = context_.timers.get_lease_time(node);
  NodeSet incomplete_owners;
  while (map.get_node(node).lease == pending_lease) {
    DODECA_CO_RETURN_IF_ERROR(context_.check_leadership());
    incomplete_owners = find_incomplete_barrier_owners(map, detector_);
    if (context_.get_time() < std::min(entry.deadline, entry.renewal_deadline)) {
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
    co_return Refusal{"LEASE_WITHDRAWN",
                      "The pending lease was released, or a node failed before it was granted."};
  }
  Refusal refusal{
      "BARRIER_TIMEOUT",
      fmt::format("{} nodes did not confirm within {} that they hold every piece.",
                  incomplete_owners.size(),
                  format_duration(std::chrono::round<std::chrono::seconds>(now - start_time)))};
  for (const NodeId owner : incomplete_owners) {
    refusal.blockers.push_back({map.get_node(owner).name,
                                std::string(get_node_state_name(NodeState::kCatchingUp)),
                                context_.role_index.get_roles(owner).slot_count,
                                "check the node's log and disk, then repeat the request"});
  }
  co_return refusal;
}

// A repeated request reports the existing leases. Any other request must not succeed with a lease
// that ends before the requested duration.
Task<Result<MaintenanceResponse>> MaintenanceService::complete_request(const QueueEntry& entry,
                                                                       bool has_new_lease) {
  const Duration duration = entry.request.duration;
  NodeSet short_nodes = entry.selection.nodes;
  std::erase_if(short_nodes, [&](NodeId id) {
    const TimePoint expiry = *context_.timers.get_deadlines(context_.state, id).lease_expiry;
    if (has_new_lease) return expiry >= entry.start_time + duration;
    return context_.map.get_node(id).lease->duration >= duration && expiry > context_.get_time();
  });
  DODECA_CO_RETURN_IF_ERROR(
      co_await extend_leases(std::move(short_nodes), duration, entry.request.origin));
  MaintenanceResponse response = make_response(entry.selection);
  response.was_already_granted = !has_new_lease;
  co_return response;
}

Task<Status> MaintenanceService::extend_leases(NodeSet nodes, Duration duration,
                                               ChangeOrigin origin) {
  std::erase_if(nodes, [&](NodeId id) {
    return context_.timers.get_deadlines(context_.state, id).lease_expiry >=
           context_.get_time() + duration;
  });
  if (nodes.empty()) co_return Status{};
  DODECA_CO_RETURN_IF_ERROR(co_await context_.commit_command(
      command::ExtendLeases{std::move(nodes), duration}, std::move(origin)));
  co_return Status{};
}

Task<Result<LeaseListResponse>> MaintenanceService::handle_request(
    ExtendMaintenanceRequest request) {
  DODECA_CO_RETURN_IF_ERROR(validate_lease_duration(context_.map, request.duration));
  const Result<Selection> selection = resolve_selector(request.selector);
  DODECA_CO_RETURN_IF_ERROR(selection);
  DODECA_CO_RETURN_IF_ERROR(
      co_await extend_leases(selection->nodes, request.duration, request.origin));
  co_return LeaseListResponse{context_.map.epoch, make_lease_statuses(context_, selection->nodes)};
}

Task<Result<LeaseListResponse>> MaintenanceService::handle_request(
    ReleaseMaintenanceRequest request) {
  const Result<Selection> selection = resolve_selector(request.selector);
  DODECA_CO_RETURN_IF_ERROR(selection);
  std::vector<LeaseStatus> leases = make_lease_statuses(context_, selection->nodes);
  const Result<Epoch> epoch =
      co_await context_.commit_command(command::ReleaseLeases{selection->nodes}, request.origin);
  DODECA_CO_RETURN_IF_ERROR(epoch);
  log_info("released the leases of nodes {}",
           format_names(get_node_names(context_.map, selection->nodes)));
  co_return LeaseListResponse{*epoch, std::move(leases)};
}

Task<Result<LeaseListResponse>> MaintenanceService::handle_request(
    ListMaintenanceRequest /*request*/) {
  const auto ids = get_node_ids(context_.map);
  LeaseListResponse response{context_.map.epoch,
                             make_lease_statuses(context_, {ids.begin(), ids.end()})};
  for (const QueueEntry& entry : queue_) {
    if (entry.is_in_barrier) continue;
    response.queue.push_back({get_node_names(context_.map, entry.selection.nodes),
                              entry.request.reason, context_.get_wall_time(entry.start_time)});
  }
  co_return response;
}

Task<Result<GetNodeProgressRequest::Response>> MaintenanceService::handle_request(
    GetNodeProgressRequest request) {
  const ClusterMap& map = context_.map;
  std::uint64_t piece_bytes = 0;
  std::uint64_t slot_count = 0;
  for (const NodeId id : get_node_ids(map)) {
    if (!has_caught_up(map.get_node(id))) continue;
    piece_bytes += detector_.get_usage(id).piece_bytes;
    slot_count += context_.role_index.get_roles(id).slot_count;
  }
  GetNodeProgressRequest::Response response;
  for (const NodeId id : request.nodes) {
    if (to_integer(id) >= map.nodes.size()) {
      co_return make_error(ErrorCode::kNotFound, "node_id={} does not exist", to_integer(id));
    }
    NodeProgress& progress = response.progress_by_node[id];
    progress = {.info = map.get_node(id),
                .is_serving = detector_.find_recent_heartbeat(id) != nullptr,
                .is_refilling = context_.state.get_record(id).is_refilling,
                .slot_count = context_.role_index.get_roles(id).slot_count,
                .piece_bytes = detector_.get_usage(id).piece_bytes};
    progress.expected_piece_bytes =
        piece_bytes / std::max<std::uint64_t>(slot_count, 1) * progress.slot_count;
    if (const HeartbeatRequest* heartbeat = detector_.find_heartbeat(id)) {
      progress.heartbeat_sequence_number = heartbeat->sequence_number;
      progress.backlog_pieces = heartbeat->backlog_pieces;
    }
  }
  co_return response;
}

}  // namespace dodeca
