#include "cli/roll/monitor_roll.h"

#include "cli/lease_request.h"
#include "cli/roll/wave_lease.h"
#include "cli/roll/wave_runner.h"
#include "common/units.h"
#include "map/id_ranges.h"

namespace dodeca {
namespace {

constexpr Duration kStatusInterval = 200ms;

// Returns why `monitor` must not be stopped now, or the empty string.
std::string find_obstacle(const RollContext& context, const ClusterMap& map,
                          const ClusterStatus& status, const MonitorInfo& monitor) {
  NodeSet foreign_nodes;
  for (const NodeId id : get_node_ids(map)) {
    if (!context.state.owns_lease(map.get_node(id))) foreign_nodes.insert(id);
  }
  const MaintenanceScope leased_scope = get_leased_scope(map, foreign_nodes);
  for (const MonitorStatus& other : status.monitors) {
    if (other.id == monitor.id || !other.is_voter) continue;
    if (!other.is_in_quorum) return other.name + " is outside the quorum";
    if (leased_scope.contains_monitor({.rack = other.rack, .address = other.address})) {
      return fmt::format("the rack or the machine of {} has a lease", other.name);
    }
  }
  // acquire_wave_lease checks a machine that gets a lease.
  const HostSet hosts{monitor.address.host};
  const RollOptions& options = context.options;
  if (!find_affected_nodes(map, options, context.state, hosts).empty()) return "";
  // Other leases would count on a node that returns. If the monitor is down too, or the node is
  // named, the roll may be what starts that node.
  const auto entry = std::ranges::find(status.monitors, monitor.id, &MonitorStatus::id);
  const NodeSet nodes = find_nodes_on_hosts(map, hosts);
  const auto is_named = [&](NodeId id) { return options.names_node(map.get_node(id).name); };
  if (entry != status.monitors.end() && entry->is_in_quorum && !options.is_process_only() &&
      std::ranges::none_of(nodes, is_named)) {
    for (const NodeId id : nodes) {
      if (map.get_node(id).membership != NodeMembership::kOut)
        return format_down_node_obstacle(map.get_node(id));
    }
  }
  return find_down_node_obstacle(map, options, hosts, {}, options.min_piece_count);
}

Task<Result<ProbeResponse>> probe_monitor(ClusterConnection& connection, Address address) {
  co_return co_await connection.get_rpc_client().call(address, ProbeRequest{}, 1s);
}

// Holds the leader's MonitorReservation.
class ReservationHolder {
 public:
  explicit ReservationHolder(RollContext& context) : context_(context) {}

  // Returns why `monitor` must not be stopped now, or the empty string once it is reserved.
  Result<std::string> reserve_monitor(const MonitorInfo& monitor, const NodeSet& leased_nodes) {
    renewal_id_ = context_.operation.get_runtime().generate_random() | 1;
    // Until its command begins, the reservation need not outlast the roll.
    RenewMaintenanceRequest request{
        .renewal_id = renewal_id_,
        .reserved_monitor = monitor.id,
        .reserves_machine = leased_nodes.empty() && !context_.options.is_process_only()};
    Result<std::string> obstacle = start_renewals(request);
    if (!obstacle || !obstacle->empty()) return obstacle;
    AdminClient& client = context_.operation.get_client();
    const WallTime start_time =
        client.run_task(probe_monitor(client.get_connection(), monitor.address))
            .map(&ProbeResponse::start_time)
            .value_or(WallTime());
    obstacle = find_current_obstacle(monitor, leased_nodes);
    if (obstacle && obstacle->empty()) {
      request.reservation_duration = context_.options.node_timeout;
      request.previous_start_time = start_time;
      return start_renewals(request);
    }
    if (obstacle) DODECA_RETURN_IF_ERROR(release_monitor(/*is_withdrawal=*/true));
    return obstacle;
  }

  Status release_monitor(bool is_withdrawal = false) {
    renewals_.cancel_all();
    DODECA_RETURN_IF_ERROR(context_.operation.call_leader(
        RenewMaintenanceRequest{.renewal_id = renewal_id_, .is_withdrawal = is_withdrawal}));
    return {};
  }

 private:
  // Returns the leader's refusal, or the empty string.
  Result<std::string> start_renewals(const RenewMaintenanceRequest& request) {
    renewals_.cancel_all();
    const Result<EmptyResponse> response = context_.operation.call_leader(request);
    if (has_error_code(response, ErrorCode::kUnsafe)) return response.error().message;
    DODECA_RETURN_IF_ERROR(response);
    renewals_.spawn(send_renewals(context_.operation.get_client().get_connection(), request));
    return "";
  }

  Result<std::string> find_current_obstacle(const MonitorInfo& monitor,
                                            const NodeSet& leased_nodes) {
    AdminClient& client = context_.operation.get_client();
    const Result<MapPointer> map = context_.operation.fetch_map();
    DODECA_RETURN_IF_ERROR(map);
    // Another lease may have counted on a node that came up before the reservation.
    for (const NodeId id :
         find_affected_nodes(**map, context_.options, context_.state, {monitor.address.host})) {
      if (!leased_nodes.contains(id)) return (*map)->get_node(id).name + " is up and needs a lease";
    }
    const Result<ClusterStatus> status = context_.operation.call_leader(GetStatusRequest{});
    DODECA_RETURN_IF_ERROR(status);
    // The status counts a failed monitor for an election timeout.
    for (const MonitorStatus& other : status->monitors) {
      if (other.id != monitor.id && other.is_voter &&
          !client.run_task(probe_monitor(client.get_connection(), other.address))) {
        return other.name + " does not answer";
      }
    }
    return find_obstacle(context_, **map, *status, monitor);
  }

  RollContext& context_;
  std::uint64_t renewal_id_ = 0;
  TaskScope renewals_;
};

Status wait_after_obstacle(LongOperation& operation, const MonitorInfo& monitor,
                           const std::string& obstacle) {
  if (operation.is_progress_due()) {
    operation.print_line("Monitor {}: waiting, because {}", monitor.name, obstacle);
  }
  if (const Status timeout = operation.check_timeout(obstacle); !timeout) {
    return make_error(ErrorCode::kUnsafe, "{}", timeout.error().message);
  }
  operation.sleep_for(kStatusInterval);
  return {};
}

// Returns nothing once no monitor remains. Continues the present wait.
Result<std::optional<MonitorInfo>> wait_for_next_monitor(RollContext& context) {
  LongOperation& operation = context.operation;
  while (true) {
    const Result<MapPointer> map = operation.fetch_map();
    DODECA_RETURN_IF_ERROR(map);
    std::vector<MonitorInfo> monitors =
        list_remaining_monitors(**map, context.options, context.state);
    if (monitors.empty()) return std::nullopt;
    DODECA_RETURN_IF_ERROR(check_interrupts());
    const Result<ClusterStatus> status = operation.call_leader(GetStatusRequest{});
    DODECA_RETURN_IF_ERROR(status);
    if (const auto voter_count =
            std::ranges::count(status->monitors, true, &MonitorStatus::is_voter);
        voter_count < 3) {
      return make_error(ErrorCode::kUnsafe,
                        "with voter_count={}, the restart of one monitor loses the majority",
                        voter_count);
    }
    // One that is down already goes first, then one whose lease or reservation would block the
    // others, and the leader last, which costs a single election.
    const MaintenanceScope inherited_scope = get_leased_scope(**map, context.inherited_lease_nodes);
    const MonitorInfo& monitor = *std::ranges::min_element(monitors, {}, [&](const auto& info) {
      const auto entry = std::ranges::find(status->monitors, info.id, &MonitorStatus::id);
      if (entry == status->monitors.end() || !entry->is_in_quorum) return 0;
      const bool is_reserved =
          status->monitor_reservation && status->monitor_reservation->monitor == info.name;
      return is_reserved || inherited_scope.contains_monitor(info) ? 1 : 2 + entry->is_leader;
    });
    const std::string obstacle = find_obstacle(context, **map, *status, monitor);
    if (obstacle.empty()) return monitor;
    DODECA_RETURN_IF_ERROR(wait_after_obstacle(operation, monitor, obstacle));
  }
}

// Follows a monitor through a restart. The leader counts a stopped monitor for an election timeout,
// so the monitor itself is asked.
class MonitorWatcher {
 public:
  MonitorWatcher(AdminClient& client, Address address, bool must_restart)
      : client_(client), address_(address), awaits_restart_(must_restart) {
    if (!must_restart) return;
    if (const Result<ProbeResponse> response = probe()) old_start_time_ = response->start_time;
  }

  // Returns what the monitor has yet to do, or the empty string.
  std::string_view find_missing_step() {
    const Runtime& runtime = client_.get_runtime();
    const Duration age = runtime.get_time() - creation_time_;
    const Result<ProbeResponse> response = probe();
    if (response && awaits_restart_) {
      // A monitor that missed the first probe may only have been stalled.
      awaits_restart_ =
          old_start_time_ ? response->start_time == *old_start_time_ : response->uptime >= age;
      if (awaits_restart_) return "restart";
    }
    return response && response->is_recovered && response->leader ? "" : "recover";
  }

 private:
  Result<ProbeResponse> probe() {
    return client_.run_task(probe_monitor(client_.get_connection(), address_));
  }

  AdminClient& client_;
  Address address_;
  bool awaits_restart_;
  TimePoint creation_time_ = client_.get_runtime().get_time();
  std::optional<WallTime> old_start_time_;
};

Status run_monitor_command(RollContext& context, const MonitorInfo& monitor, const NodeSet& nodes) {
  LongOperation& operation = context.operation;
  const TimePoint start_time = operation.get_time();
  const TimePoint deadline = start_time + context.options.node_timeout;
  MonitorWatcher watcher(operation.get_client(), monitor.address,
                         context.options.expected_change == ExpectedChange::kRestart);
  RunningCommand command = RollContext::start_command(context.options.monitor_command, "monitor",
                                                      monitor.name, monitor.rack, monitor.address);
  for (operation.begin_wait(); command.failure.message.empty();
       operation.sleep_for(kRollPollInterval)) {
    DODECA_RETURN_IF_ERROR(context.check_interrupts_during_work());
    if (!nodes.empty()) DODECA_RETURN_IF_ERROR(context.extend_leases(nodes));
    const bool has_ended = context.poll_command(command, deadline);
    if (!command.failure.message.empty()) break;
    const std::string_view missing_step = watcher.find_missing_step();
    if (has_ended && missing_step.empty()) {
      WaveTimes times;
      DODECA_RETURN_IF_ERROR(run_wave(context, nodes, /*runs_commands=*/false, times));
      operation.print_line("{}: done in {}", context.step_label,
                           format_rounded_duration(operation.get_time() - start_time));
      context.state.finished_monitors.insert(monitor.name);
      return context.save_state();
    }
    if (has_ended && operation.get_time() >= deadline) {
      command.failure.message =
          fmt::format("the monitor did not {} within --node-timeout {}", missing_step,
                      format_duration(context.options.node_timeout));
    } else if (operation.is_progress_due()) {
      operation.print_line("{}: waiting for it to {}", context.step_label,
                           has_ended ? missing_step : "finish its command");
    }
    if (has_ended)
      DODECA_RETURN_IF_ERROR(operation.check_timeout(monitor.name + " has not recovered"));
  }
  context.add_failure(std::move(command.failure));
  return {};
}

}  // namespace

std::vector<MonitorInfo> list_remaining_monitors(const ClusterMap& map, const RollOptions& options,
                                                 const RollState& state) {
  std::vector<MonitorInfo> monitors = map.header.monitors;
  std::erase_if(monitors, [&](const MonitorInfo& monitor) {
    const bool is_selected =
        options.selects_rack(monitor.rack) || options.hosts.contains(monitor.address.host);
    return options.monitor_command.empty() || !is_selected ||
           state.finished_monitors.contains(monitor.name);
  });
  return monitors;
}

Status roll_monitors(RollContext& context) {
  ReservationHolder reservation(context);
  context.operation.begin_wait();
  while (context.failures.empty()) {
    const Result<std::optional<MonitorInfo>> monitor = wait_for_next_monitor(context);
    DODECA_RETURN_IF_ERROR(monitor);
    if (!*monitor) break;
    context.step_label = "Monitor " + (*monitor)->name;
    const MapPointer map = context.operation.get_client().get_connection().get_map();
    const RollOptions& options = context.options;
    const NodeSet nodes =
        find_affected_nodes(*map, options, context.state, {(*monitor)->address.host});
    DODECA_RETURN_IF_ERROR(check_machines(*map, options, nodes));
    const std::optional<int> piece_count =
        select_min_piece_count(*map, options, context.state, nodes);
    if (!piece_count) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the machine of monitor={} is needed until the failed nodes are back",
                        (*monitor)->name);
    }
    const Result<bool> is_granted = acquire_wave_lease(context, nodes, *piece_count);
    DODECA_RETURN_IF_ERROR(is_granted);
    if (!*is_granted) continue;
    const Result<std::string> obstacle = reservation.reserve_monitor(**monitor, nodes);
    DODECA_RETURN_IF_ERROR(obstacle);
    if (!obstacle->empty()) {
      DODECA_RETURN_IF_ERROR(context.release_unused_leases(nodes));
      DODECA_RETURN_IF_ERROR(wait_after_obstacle(context.operation, **monitor, *obstacle));
      continue;
    }
    if (const std::string_view note = format_slack_note(options, *piece_count); !note.empty())
      context.operation.print_line("{}: leased its machine{}", context.step_label, note);
    DODECA_RETURN_IF_ERROR(run_monitor_command(context, **monitor, nodes));
    if (context.failures.empty()) DODECA_RETURN_IF_ERROR(reservation.release_monitor());
    context.operation.begin_wait();
  }
  return {};
}

}  // namespace dodeca
