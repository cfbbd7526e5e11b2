#include "monitor/leader/leader.h"

#include "common/log.h"
#include "map/id_ranges.h"
#include "map/upgrade_state.h"
#include "monitor/leader/slow_members.h"
#include "monitor/state/command_handlers.h"
#include "monitor/state/event_history.h"
#include "monitor/status/cluster_status.h"

namespace dodeca {
namespace {

// Every epoch wakes every process of the cluster, so decisions are batched.
constexpr Duration kMinSchedulingInterval = 50ms;
// The resolution of the timers.
constexpr Duration kMaxSchedulingInterval = 250ms;
constexpr Duration kUsageInterval = 2s;
constexpr Duration kFirstHeartbeatTimeout = 1s;  // After an election.
constexpr Duration kReachabilityInterval = 5s;
// A cause that slows every monitor shows in all of their reports within this time.
constexpr Duration kSlowLeaderTimeout = kHealthReportInterval + 2s;
// A longer gap in the execution of this process may have kept heartbeats from being received.
constexpr Duration kMaxExecutionGap = 3 * kMaxSchedulingInterval;

}  // namespace

bool Leader::update_leadership() {
  const TimePoint now = context_.get_time();
  const RaftStatus previous = std::exchange(last_status_, context_.raft.get_status());
  const bool was_paused = now - std::exchange(last_update_time_, now) > kMaxExecutionGap;
  const bool has_changed =
      previous.term != last_status_.term || previous.is_leader != last_status_.is_leader;
  if (has_changed) {
    detector_.clear_heartbeats();
    context_.processes = {};
    context_.timers.discount_failure_histories();
    client_load_ = ClientLoadTracker(now);
    context_.election_time = now;
    context_.segment_id = context_.runtime.generate_random() | 1;
    verifier_.clear_observations();
    resignation_time_ = kNoDeadline;
    heartbeat_count_ = forwarded_heartbeat_count_ = 0;
  }
  if (has_changed || was_paused) detector_.restart_grace_period();
  if (has_changed || previous.leader != last_status_.leader) context_.changed.notify_all();
  return last_status_.is_leader;
}

void Leader::resign_if_unreachable() {
  if (context_.get_time() < next_reachability_time_) return;
  next_reachability_time_ = context_.get_time() + kReachabilityInterval;
  if (forwarded_heartbeat_count_ * 4 > heartbeat_count_ * 3) {
    log_warning("resigning, because other monitors had to forward {} of heartbeat_count={}",
                forwarded_heartbeat_count_, heartbeat_count_);
    context_.raft.resign_leadership();
  }
  heartbeat_count_ = forwarded_heartbeat_count_ = 0;
}

void Leader::resign_if_slow() {
  if (!should_resign_for_slowness(context_)) {
    resignation_time_ = kNoDeadline;
    return;
  }
  resignation_time_ = std::min(resignation_time_, context_.get_time() + kSlowLeaderTimeout);
  if (context_.get_time() < resignation_time_) return;
  log_warning("resigning, because this monitor is slow, and a majority is not");
  context_.raft.resign_leadership();
}

std::vector<Command> Leader::collect_commands() {
  std::vector<Command> commands;
  client_load_.advance_time(context_.get_time(), context_.get_settings().client_latency_target,
                            rebuild_scheduler_.is_rebuild_running() ||
                                context_.map.header.rebalance_state == RebalanceState::kRunning);
  detector_.update_isolation();
  detector_.append_liveness_commands(commands);
  if (const auto command = lease_queue_.decide_pending_leases()) {
    commands.emplace_back(*command);
  }
  rebuild_scheduler_.append_commands(commands);
  move_scheduler_.append_commands(lease_queue_.get_held_nodes(), commands);
  move_scheduler_.sample_progress();
  collection_scheduler_.append_commands(commands);

  const bool is_usage_due = context_.get_time() >= next_usage_time_;
  if (is_usage_due) next_usage_time_ = context_.get_time() + kUsageInterval;
  if (is_usage_due || !commands.empty()) {
    std::ranges::move(detector_.make_usage_commands(is_usage_due), std::back_inserter(commands));
  }
  return commands;
}

Task<> Leader::run_schedulers() {
  while (true) {
    const TimePoint start_time = context_.get_time();
    resign_if_unreachable();
    if (update_leadership() && verifier_.check_history() && verifier_.is_history_accepted()) {
      // Any commit raises a retired feature version, under which nothing may be decided.
      const bool is_served = check_served_version(context_.map).has_value();
      std::vector<Command> commands = is_served ? collect_commands() : std::vector<Command>();
      if (!commands.empty() || !is_served) {
        context_.is_scheduled_batch_pending = true;
        const Result<Epoch> epoch = co_await context_.commit_commands(std::move(commands));
        context_.is_scheduled_batch_pending = false;
        context_.scheduled_batch_finished.notify_all();
        // A rejected command was based on an outdated map; the next iteration decides again.
        if (!epoch) log_debug("scheduled command rejected: {}", epoch.error().message);
        co_await context_.runtime.sleep_until(start_time + kMinSchedulingInterval);
        continue;
      }
    }
    co_await scheduling_requested_.wait_until(context_.runtime,
                                              start_time + kMaxSchedulingInterval);
    co_await context_.runtime.sleep_until(start_time + kMinSchedulingInterval);
  }
}

void Leader::request_scheduling() {
  if (last_status_.is_leader) scheduling_requested_.notify_all();
}

Task<Status> Leader::confirm_leadership() {
  const Status status = co_await context_.raft.confirm_leadership();
  update_leadership();
  co_return status ? verifier_.check_history() : status;
}

Task<Result<HeartbeatResponse>> Leader::handle_heartbeat(HeartbeatRequest request) {
  ++heartbeat_count_;
  if (!update_leadership()) co_return Failure(context_.check_leadership().error());
  if (request.map_epoch > context_.map.epoch) {
    co_return make_error(ErrorCode::kNotLeader, "map_epoch={} is above this monitor's epoch={}",
                         request.map_epoch, context_.map.epoch);
  }
  const NodeProcess process{request.node, request.boot_id};
  if (check_process(context_.map, process)) verifier_.record_heartbeat(request);
  if (detector_.record_heartbeat(std::move(request))) request_scheduling();
  // A process that has been replaced or removed learns that from the map of this epoch.
  if (!check_process(context_.map, process)) co_return HeartbeatResponse{context_.map.epoch, 1, 1};
  co_return HeartbeatResponse{
      context_.map.epoch,
      move_scheduler_.get_move_rate(process.node, rebuild_scheduler_.is_rebuild_running()),
      rebuild_scheduler_.get_rebuild_rate(process.node),
      collection_scheduler_.get_attempts(process.node),
      detector_.get_suspects(),
      lease_queue_.needs_write_probes(),
      verifier_.get_required_durable_epoch()};
}

Task<Result<ReportTrafficRequest::Response>> Leader::handle_traffic_report(
    ReportTrafficRequest request) {
  if (!update_leadership()) co_return Failure(context_.check_leadership().error());
  client_load_.add_report(request.traffic, request.gateway_name);
  detector_.record_slow_nodes(request.slow_nodes);
  gateways_.record_report({request.gateway_name, request.version, request.secret_fingerprint},
                          context_.get_time());
  if (context_.get_time() >= traffic_response_expiry_) {
    traffic_response_expiry_ = context_.get_time() + kTrafficReportInterval;
    traffic_response_ = {};
    for (const auto& [name, symptom] : find_slow_nodes(context_))
      traffic_response_.slow_nodes.push_back(*find_node_by_name(context_.map, name));
  }
  co_return traffic_response_;
}

Task<Result<ReportHealthRequest::Response>> Leader::handle_health_report(
    ReportHealthRequest request, Duration pause_per_second) {
  if (!update_leadership()) co_return Failure(context_.check_leadership().error());
  const std::string process = request.process;
  if (process.starts_with("node ") && !can_judge_round_trips(context_, pause_per_second))
    request.delays.round_trip = {};
  context_.processes.record_report(std::move(request), context_.get_time());
  ReportHealthRequest::Response response{context_.runtime.get_wall_time()};
  if (!process.starts_with("monitor ")) co_return response;
  for (const auto& [name, symptom] : find_slow_monitors(context_))
    response.is_slow_monitor |= process == "monitor " + name;
  resign_if_slow();
  co_return response;
}

Task<Result<ReportReachabilityRequest::Response>> Leader::handle_reachability_report(
    ReportReachabilityRequest request) {
  if (!update_leadership()) co_return Failure(context_.check_leadership().error());
  co_return detector_.record_gateway_report(request);
}

Task<Result<EpochResponse>> Leader::handle_request(GetEpochRequest request) {
  if (request.needs_node_confirmation) {
    DODECA_CO_RETURN_IF_ERROR(co_await verifier_.wait_for_confirmation());
  }
  if (!request.starting_node.empty()) {
    DODECA_CO_RETURN_IF_ERROR(co_await verifier_.wait_for_admission(request.starting_node));
  }
  co_return EpochResponse{context_.map.epoch};
}

Task<Status> Leader::wait_for_first_heartbeats() {
  // Without a node's heartbeat, its traffic would lack what the former leader had not committed.
  const auto lacks_heartbeat = [this](NodeId id) {
    return context_.map.get_node(id).is_up && detector_.find_heartbeat(id) == nullptr;
  };
  const TimePoint deadline = context_.election_time + kFirstHeartbeatTimeout;
  while (context_.get_time() < deadline &&
         (std::ranges::any_of(get_node_ids(context_.map), lacks_heartbeat) ||
          !verifier_.has_command_confirmation())) {
    co_await context_.runtime.sleep_for(kMinSchedulingInterval);
    DODECA_CO_RETURN_IF_ERROR(context_.check_leadership());
  }
  co_return {};
}

Task<Result<ClusterStatus>> Leader::handle_request(GetStatusRequest /*request*/) {
  DODECA_CO_RETURN_IF_ERROR(co_await wait_for_first_heartbeats());
  co_return make_status();
}

Task<Result<ListEventsRequest::Response>> Leader::handle_request(ListEventsRequest request) {
  DODECA_CO_RETURN_IF_ERROR(co_await wait_for_first_heartbeats());
  ListEventsRequest::Response response = list_events(context_.state, request);
  response.is_unconfirmed = !verifier_.has_command_confirmation();
  co_return response;
}

ClusterStatus Leader::make_status() const {
  ClusterStatus status = make_cluster_status(context_, verifier_, detector_, move_scheduler_,
                                             rebuild_scheduler_, gateways_);
  status.feature_version = context_.map.header.feature_version;
  status.clients = client_load_.get_load();
  status.client_latency_target = context_.get_settings().client_latency_target;
  status.rebuild_rate_percent = client_load_.get_rebuild_percent();
  status.monitor_reservation = get_lease_queue().get_monitor_reservation().get_status();
  return status;
}

}  // namespace dodeca
