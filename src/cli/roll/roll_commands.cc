#include "cli/lease_request.h"
#include "cli/machine_selection.h"
#include "cli/roll/disk_copy.h"
#include "cli/roll/disk_history.h"
#include "cli/roll/monitor_roll.h"
#include "cli/roll/node_roll.h"
#include "cli/roll/roll_presence.h"
#include "cli/roll/wave_lease.h"
#include "common/units.h"
#include "common/version.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "map/id_ranges.h"
#include "map/role_index.h"
#include "map/wave_planner.h"
#include "report/admin_reports.h"
#include "rpc/handshake.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxReasonSize = 200;
// Next week's roll has the same command, and must not skip the nodes of an abandoned one.
constexpr Duration kMaxResumeAge = 24h;

struct Roll {
  RollOptions options;
  MapPointer map;
  NodeSet nodes;  // Selected. Empty if only monitors have a command.
  std::filesystem::path state_directory;
  std::string command_digest;
};

Status validate_reason(const std::string& text) {
  if (text.size() <= kMaxReasonSize) return {};
  return make_error(ErrorCode::kInvalidArgument, "size={} must be at most {}", text.size(),
                    kMaxReasonSize);
}

Status validate_command(const std::string& text) {
  if (text.find_first_not_of(" \t\n") != std::string::npos) return {};
  return make_error(ErrorCode::kInvalidArgument, "the command must not be empty");
}

// The same restart is other work once another release or secret is installed.
Result<std::string> get_command_digest(const RollOptions& options, const Arguments& arguments) {
  const Result<ClusterFile> cluster = load_admin_file(get_admin_file_path(arguments));
  DODECA_RETURN_IF_ERROR(cluster);
  return compute_digest({options.node_command, options.monitor_command, get_release_version(),
                         compute_secret_fingerprint(cluster->connection.credentials)});
}

Status check_monitor_hosts(const ClusterMap& map, const RollOptions& options) {
  for (const std::uint32_t host : options.hosts) {
    if (!options.monitor_command.empty() || !find_nodes_on_hosts(map, {host}).empty()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "host={} has only a monitor, which needs --monitor-exec",
                      format_host({host}));
  }
  return {};
}

std::filesystem::path get_state_parent(const Arguments& arguments) {
  return arguments.is_specified("state-directory") ? arguments.get_path("state-directory")
                                                   : get_admin_file_path(arguments).parent_path();
}

// A selection has one state, whatever the command, so that a corrected command finds the leases
// that the failed one has left. A narrowed or widened selection continues that of the same command.
Result<Roll> prepare_roll(LongOperation& operation, const Arguments& arguments,
                          RollOptions options) {
  if (arguments.is_specified("resume") && arguments.is_specified("restart")) {
    return make_error(ErrorCode::kInvalidArgument, "--resume and --restart exclude each other");
  }
  options.node_command = arguments.get_text("exec");
  options.min_piece_count = static_cast<int>(arguments.get_count("min-pieces"));
  options.lease_duration = arguments.get_duration("duration");
  options.node_timeout = arguments.get_duration("node-timeout");
  options.reason = arguments.get_text("reason");
  const Result<MapPointer> map = operation.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  DODECA_RETURN_IF_ERROR(validate_lease_duration(**map, options.lease_duration));
  Result<HostSet> hosts = resolve_hosts(**map, arguments);
  DODECA_RETURN_IF_ERROR(hosts);
  options.hosts = std::move(*hosts);
  DODECA_RETURN_IF_ERROR(check_monitor_hosts(**map, options));
  Result<NodeSet> nodes = resolve_selection(**map, options);
  DODECA_RETURN_IF_ERROR(nodes);
  const bool is_disk_swap = options.expected_change == ExpectedChange::kNewDisk;
  if (options.node_command.empty() && !is_disk_swap) nodes->clear();

  NodeSelector selector{options.selector.nodes, options.selector.racks};
  for (const std::uint32_t host : options.hosts) selector.nodes.push_back(format_host({host}));
  std::ranges::sort(selector.nodes);
  std::ranges::sort(selector.racks);
  const std::string name =
      (is_disk_swap ? "disk-" : "roll-") +
      compute_digest({std::to_string(to_integer((*map)->header.placement_id)),
                      options.selects_all ? "--all" : format_selector(selector)});
  const std::filesystem::path parent = get_state_parent(arguments);
  std::filesystem::path directory = parent / name;
  const Result<std::string> digest = get_command_digest(options, arguments);
  DODECA_RETURN_IF_ERROR(digest);
  if (!is_disk_swap && !load_roll_state(directory).value_or(RollState())) {
    const std::vector<std::string> names = get_node_names(**map, *nodes);
    directory = find_related_roll(parent, *digest, {names.begin(), names.end()}, kMaxResumeAge)
                    .value_or(directory);
  }
  return Roll{std::move(options), *map, std::move(*nodes), directory, *digest};
}

// Returns the saved state if it applies to this run, and a new one otherwise.
Result<RollState> load_saved_state(const Roll& roll, const Arguments& arguments,
                                   LongOperation& operation) {
  const Result<std::optional<RollState>> saved = load_roll_state(roll.state_directory);
  DODECA_RETURN_IF_ERROR(saved);
  const std::string& digest = roll.command_digest;
  const std::string now = format_timestamp(operation.get_runtime().get_wall_time());
  if (!*saved) {
    return RollState{static_cast<std::uint32_t>(operation.get_runtime().generate_random()), now,
                     digest};
  }
  RollState state = **saved;
  const bool is_same_work = std::exchange(state.command_digest, digest) == digest ||
                            arguments.is_specified("resume") ||
                            roll.options.expected_change == ExpectedChange::kNewDisk;
  const bool is_finished = std::exchange(state.is_finished, false) &&
                           !arguments.is_specified("resume") &&
                           list_remaining_monitors(*roll.map, roll.options, state).empty() &&
                           plan_remaining_waves(*roll.map, roll.options, state, roll.nodes).empty();
  if (is_same_work && !is_finished && !arguments.is_specified("restart")) {
    if (!arguments.is_specified("resume") &&
        get_roll_state_age(roll.state_directory) > kMaxResumeAge) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the work begun at {} has made no progress for over {}; pass --resume or --restart",
          state.start_time, format_duration(kMaxResumeAge));
    }
    operation.print_line("Resuming the work begun at {}", state.start_time);
    return state;
  }
  operation.print_line("Starting from the beginning; the roll begun at {} {}", state.start_time,
                       is_same_work
                           ? "is discarded"
                           : "had another command, release or secret, and --resume is not set");
  state.discard_progress();
  // Otherwise the disk of the earlier swap would count as the new one.
  if (roll.options.expected_change == ExpectedChange::kNewDisk) state.nodes.clear();
  state.start_time = now;
  return state;
}

Result<RollState> load_state(const Roll& roll, const Arguments& arguments,
                             LongOperation& operation) {
  Result<RollState> state = load_saved_state(roll, arguments, operation);
  DODECA_RETURN_IF_ERROR(state);
  const NodeSet machine_nodes =
      roll.options.is_process_only() ? roll.nodes : add_colocated_nodes(*roll.map, roll.nodes);
  for (const NodeId id : get_node_ids(*roll.map)) {
    const NodeInfo& node = roll.map->get_node(id);
    if (roll.nodes.contains(id)) {
      state->selected_nodes.insert(node.name);
    } else if (state->is_in_progress(node.name) ||
               (state->owns_lease(node) && !machine_nodes.contains(id))) {
      state->failed_nodes.insert(node.name);
    }
  }
  return state;
}

// Returns whether an earlier run has selected nodes that this one leaves out and none has tried.
bool has_postponed_nodes(const Roll& roll, const RollState& state) {
  return std::ranges::any_of(state.selected_nodes, [&](const std::string& name) {
    const std::optional<NodeId> id = find_node_by_name(*roll.map, name);
    return id && !roll.nodes.contains(*id) && !state.nodes.contains(name);
  });
}

// A selected machine of which no node runs has not been patched.
void add_down_machines(const ClusterMap& map, RollContext& context) {
  for (const std::uint32_t host : context.options.hosts) {
    const NodeSet nodes = find_nodes_on_hosts(map, {host});
    const auto is_omitted = [&](NodeId id) {
      const NodeInfo& node = map.get_node(id);
      return context.has_work(id, node) && !context.state.failed_nodes.contains(node.name);
    };
    if (nodes.empty() || !std::ranges::all_of(nodes, is_omitted)) continue;
    context.failures.push_back({format_host({host}), "no node of the machine is up"});
  }
}

NodeSet select_skipped_nodes(const Roll& roll, const ClusterMap& map, const RollState& state) {
  NodeSet nodes = roll.nodes;
  std::erase_if(nodes, [&](NodeId id) {
    const NodeInfo& node = map.get_node(id);
    return !is_skipped(roll.options, node) || state.has_phase(node.name, NodePhase::kFinished) ||
           state.failed_nodes.contains(node.name);
  });
  return nodes;
}

void add_skipped_nodes(Report& report, const std::vector<std::string>& names) {
  report.json["skipped_nodes"] = names;
  if (!names.empty())
    report.add_line("Skipped, because they are down or out: {}.", format_names(names));
}

Json convert_wave(const ClusterMap& map, const NodeSet& nodes) {
  std::set<std::string> racks;
  for (const NodeId id : nodes) racks.insert(map.get_node(id).rack);
  return {{"nodes", get_node_names(map, nodes)}, {"racks", racks}};
}

Result<Report> make_plan_report(const Roll& roll, const RollState& state,
                                LongOperation& operation) {
  const ClusterMap& map = *roll.map;
  const RollOptions& options = roll.options;
  std::vector<std::string> monitors;
  for (const MonitorInfo& monitor : list_remaining_monitors(map, options, state)) {
    monitors.push_back(monitor.name);
  }
  Report report{.json = {{"state", "planned"},
                         {"epoch", map.epoch},
                         {"monitors", monitors},
                         {"waves", Json::array()}}};
  NodeSet nodes;
  TableRows rows;
  for (const NodeSet& wave : plan_remaining_waves(map, options, state, roll.nodes)) {
    const NodeSelector selector = make_wave_selector(map, options, wave);
    const Result<MaintenanceResponse> check = operation.call_leader(CheckMaintenanceRequest{
        selector, options.lease_duration, static_cast<std::uint32_t>(options.min_piece_count),
        std::nullopt, options.ignores_lost_objects});
    DODECA_RETURN_IF_ERROR(check);
    report.json["waves"].emplace_back(convert_wave(map, wave))["safe"] = !check->refusal;
    rows.push_back({std::to_string(rows.size() + 1), std::to_string(wave.size()),
                    format_wave(selector),
                    check->refusal ? "waits: " + format_blockers(*check->refusal) : "safe"});
    nodes.insert(wave.begin(), wave.end());
  }
  const std::size_t min_wave_count = get_min_wave_count(map, nodes, options.min_piece_count);
  report.json["min_wave_count"] = min_wave_count;
  report.add_line("Plan at map version {}: {} in {} ({}), each with {} of 12 pieces available.",
                  map.epoch, format_count(nodes.size(), "node"), format_count(rows.size(), "wave"),
                  rows.size() == min_wave_count
                      ? "the fewest possible"
                      : fmt::format("no plan has fewer than {}", min_wave_count),
                  options.min_piece_count);
  if (options.node_command.empty()) report.add_line("Without --exec, no node is restarted.");
  if (!monitors.empty()) report.add_line("First, one at a time: {}.", format_names(monitors, 9));
  add_skipped_nodes(report, get_node_names(map, select_skipped_nodes(roll, map, state)));
  std::erase_if(nodes, [&](NodeId id) { return roll.nodes.contains(id); });
  report.json["colocated_nodes"] = get_node_names(map, nodes);
  if (!nodes.empty()) {
    report.add_line("Leased without a command, because they share a machine: {}.",
                    format_names(get_node_names(map, nodes)));
  }
  report.add_line("Nothing was changed. To begin, run the command without --dry-run.");
  report.add_table({"WAVE", "NODES", "LEASE", "NOW"}, std::move(rows));
  return report;
}

void add_failures(Report& report, const RollContext& context) {
  report.json["failures"] = Json::array();
  for (const auto& [name, message, output] : context.failures) {
    report.json["failures"].push_back({{"name", name}, {"message", message}, {"output", output}});
    report.add_line("Failed: {}: {}", name, message);
    for (const std::string& line : output) report.add_line("  | {}", line);
  }
}

void add_stop_cause(Report& report, const RollContext& context, const Status& status) {
  report.json["state"] = context.failures.empty() ? "stopped" : "failed";
  report.exit_status = ExitStatus::kFailure;
  if (context.refusal) {
    add_refusal(report, *context.refusal->refusal, context.refusal->epoch);
  } else if (!status) {
    const Report error_report = make_error_report(status.error());
    report.json.update(error_report.json);
    report.exit_status = error_report.exit_status;
    report.text += error_report.text;
  }
}

Report make_result_report(const Roll& roll, const ClusterMap& map, const RollContext& context,
                          const std::vector<WaveRecord>& records, const Status& status) {
  const bool is_finished = status && context.failures.empty();
  const NodeSet skipped_nodes = select_skipped_nodes(roll, map, context.state);
  NodeSet finished_nodes;
  NodeSet remaining_nodes;
  NodeSet leased_nodes;
  for (const NodeId id : roll.nodes) {
    const bool is_done = context.state.has_phase(map.get_node(id).name, NodePhase::kFinished);
    if (!skipped_nodes.contains(id)) (is_done ? finished_nodes : remaining_nodes).insert(id);
  }
  for (const NodeId id : get_node_ids(map)) {
    if (context.state.owns_lease(map.get_node(id))) leased_nodes.insert(id);
  }
  const Duration duration = context.operation.get_elapsed_duration();
  Report report{.json = {{"state", "finished"},
                         {"seconds", convert_to_seconds(duration)},
                         {"waves", Json::array()},
                         {"finished_monitors", context.state.finished_monitors},
                         {"finished_nodes", get_node_names(map, finished_nodes)},
                         {"remaining_nodes", get_node_names(map, remaining_nodes)},
                         {"leased_nodes", get_node_names(map, leased_nodes)},
                         {"refusal", nullptr}}};
  for (const auto& [nodes, times] : records) {
    report.json["waves"]
        .emplace_back(convert_wave(map, nodes))
        .update({{"lease_seconds", convert_to_seconds(times.lease)},
                 {"command_seconds", convert_to_seconds(times.commands)},
                 {"catch_up_seconds", convert_to_seconds(times.catch_up)},
                 {"refill_seconds", convert_to_seconds(times.refill)}});
  }
  const std::size_t monitor_count = context.state.finished_monitors.size();
  report.add_line("{} after {} and {}: {} of {} done{}.", is_finished ? "Finished" : "Stopped",
                  format_count(records.size(), "wave"), format_rounded_duration(duration),
                  finished_nodes.size(), format_count(roll.nodes.size(), "node"),
                  monitor_count == 0 ? "" : ", and " + format_count(monitor_count, "monitor"));
  add_skipped_nodes(report, get_node_names(map, skipped_nodes));
  add_failures(report, context);
  if (is_finished) return report;
  if (!leased_nodes.empty()) {
    report.add_line(
        "These leases remain for up to {}. To end them now: dodeca maintenance release {}",
        format_duration(roll.options.lease_duration),
        format_selector(make_wave_selector(map, roll.options, leased_nodes)));
  }
  report.add_line("To continue, run the same command again.");
  add_stop_cause(report, context, status);
  return report;
}

Result<Report> execute_roll(LongOperation& operation, const Arguments& arguments,
                            RollOptions options) {
  AdminClient& client = operation.get_client();
  const Result<Roll> roll = prepare_roll(operation, arguments, std::move(options));
  DODECA_RETURN_IF_ERROR(roll);
  const bool is_disk_swap = roll->options.expected_change == ExpectedChange::kNewDisk;
  const NodeId drained_node =
      is_disk_swap && !arguments.is_specified("no-copy") ? *roll->nodes.begin() : kNoNode;
  DODECA_RETURN_IF_ERROR(check_machines(*roll->map, roll->options, roll->nodes, drained_node));
  if (arguments.is_specified("dry-run")) {
    const Result<RollState> state = load_state(*roll, arguments, operation);
    DODECA_RETURN_IF_ERROR(state);
    return make_plan_report(*roll, *state, operation);
  }
  const Result<RollStateFile> file = RollStateFile::open(roll->state_directory);
  DODECA_RETURN_IF_ERROR(file);
  Result<RollState> state = load_state(*roll, arguments, operation);
  DODECA_RETURN_IF_ERROR(state);
  const Result<FileDescriptor> presence = announce_running_roll(state->get_lease_tag());
  DODECA_RETURN_IF_ERROR(presence);
  RollContext context{operation, roll->options, *file, std::move(*state), roll->nodes};
  for (const NodeId id : get_node_ids(*roll->map)) {
    if (context.state.owns_lease(roll->map->get_node(id))) context.inherited_lease_nodes.insert(id);
  }
  context.state.replaces_refilling_disk |= is_disk_swap && arguments.is_specified("restart");
  if (drained_node != kNoNode) {
    DODECA_RETURN_IF_ERROR(copy_slots_from_node(operation, drained_node, context.state));
  }
  if (is_disk_swap) {
    const NodeId id = *roll->nodes.begin();
    const NodeInfo& node = roll->map->get_node(id);
    if (!context.state.old_disk_id || !node.is_up) context.state.old_disk_id = node.disk_id;
    const auto progress_by_node = context.fetch_progress({id});
    DODECA_RETURN_IF_ERROR(progress_by_node);
    context.detect_replaced_disk(progress_by_node->at(id));
  }
  DODECA_RETURN_IF_ERROR(context.save_state());

  std::vector<WaveRecord> records;
  Status status = roll_monitors(context);
  if (status && context.failures.empty()) {
    status = roll_nodes(context, records);
    if (status) add_down_machines(*client.get_connection().get_map(), context);
  }
  context.state.is_finished = status && context.failures.empty();
  if (context.state.is_finished && has_postponed_nodes(*roll, context.state)) {
    DODECA_RETURN_IF_ERROR(context.save_state());
  } else if (context.state.is_finished) {
    file->remove_state();
  }
  // Without a monitor majority, the last known map serves for the report.
  std::ignore = client.run_task(client.get_connection().refresh_map(operation.get_time() + 1s));
  return make_result_report(*roll, *client.get_connection().get_map(), context, records, status);
}

Result<Report> run_roll(AdminClient& client, const Arguments& arguments) {
  const RollOptions options{.selects_all = arguments.is_specified("all"),
                            .selector = {arguments.get_list("node"), arguments.get_list("rack"),
                                         arguments.is_specified("process-only")},
                            .monitor_command = arguments.get_text("monitor-exec"),
                            .expected_change = arguments.is_specified("no-restart")
                                                   ? ExpectedChange::kNone
                                                   : ExpectedChange::kRestart,
                            .may_use_spare_piece = !arguments.is_specified("min-pieces"),
                            .settle_time = arguments.get_duration("settle-time"),
                            .ignores_lost_objects = arguments.is_specified("ignore-lost-objects")};
  const bool selects_monitors =
      options.selects_all || !options.selector.racks.empty() || selects_hosts(arguments);
  const auto make_usage_error = [](std::string_view message) {
    return make_error(ErrorCode::kInvalidArgument, "{}", message);
  };
  if (!selects_monitors && options.selector.nodes.empty()) {
    return make_usage_error("--all, --rack, --host, --hosts-file or --node is required");
  }
  if (!options.monitor_command.empty() && !selects_monitors) {
    return make_usage_error("--monitor-exec requires --all, --rack, --host or --hosts-file");
  }
  if (arguments.is_specified("no-restart") && arguments.is_specified("expect-restart")) {
    return make_usage_error("--no-restart and --expect-restart exclude each other");
  }
  Arguments roll_arguments = arguments;
  if (!arguments.is_specified("exec") && options.monitor_command.empty()) {
    if (!arguments.is_specified("dry-run")) return make_usage_error("--exec is required");
    roll_arguments.set_values("exec", {"true"});
  }
  DODECA_RETURN_IF_ERROR(client.fetch_map());
  LongOperation operation(client, arguments);
  return execute_roll(operation, roll_arguments, options);
}

// The file `marker_path` names the new disk while its slots are copied back. It remains after an
// interruption, so it alone does not show that this command continues that swap.
Result<bool> should_continue_copy_back(const Roll& roll, NodeId id, const Arguments& arguments,
                                       const std::filesystem::path& marker_path) {
  const NodeInfo& node = roll.map->get_node(id);
  if (arguments.is_specified("restart") ||
      read_text_file(marker_path) != std::to_string(to_integer(node.disk_id))) {
    return false;
  }
  if (arguments.is_specified("resume")) return true;
  if (!node.is_up) return false;
  if (awaits_copy_to_node(*roll.map, id) ||
      std::chrono::file_clock::now() <=
          std::filesystem::last_write_time(marker_path) + kMaxResumeAge) {
    return true;
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "the disk of node={} was swapped over {} ago by a command that was interrupted; "
      "pass --resume to finish that swap, or --restart to begin another one",
      node.name, format_duration(kMaxResumeAge));
}

// Returns the time of a recent swap that this command repeats, if no saved progress remains of it.
// Only --restart or `node declare-lost` shows that the new disk must be replaced too.
Result<std::optional<WallTime>> find_repeated_swap(LongOperation& operation, const Roll& roll,
                                                   const Arguments& arguments) {
  const NodeInfo& node = roll.map->get_node(*roll.nodes.begin());
  const Result<std::optional<RollState>> saved = load_roll_state(roll.state_directory);
  DODECA_RETURN_IF_ERROR(saved);
  if (arguments.is_specified("restart") || node.is_declared_lost ||
      (*saved && (*saved)->old_disk_id == node.disk_id)) {
    return std::nullopt;
  }
  Result<std::optional<WallTime>> time = fetch_recent_replacement_time(operation, node.name);
  if (!time || !*time) return time;
  if (!node.is_up) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "node={} has had a new disk since {}, and is down; start it and repeat the "
                      "command, or pass --restart to replace that disk too",
                      node.name, format_timestamp(**time));
  }
  // execute_roll completes these swaps without its command.
  if (*saved || is_node_refilling(*roll.map, *roll.nodes.begin())) return std::nullopt;
  return time;
}

Result<Report> run_replace_disk(AdminClient& client, const Arguments& arguments) {
  const std::string name = arguments.get_text("name");
  DODECA_RETURN_IF_ERROR(client.fetch_map());
  LongOperation operation(client, arguments);
  const RollOptions options{.selector = {{name}, {}, arguments.is_specified("process-only")},
                            .expected_change = ExpectedChange::kNewDisk,
                            .may_use_spare_piece = !arguments.is_specified("min-pieces"),
                            .ignores_lost_objects = arguments.is_specified("no-copy")};
  const Result<Roll> roll = prepare_roll(operation, arguments, options);
  DODECA_RETURN_IF_ERROR(roll);
  const NodeId id = *roll->nodes.begin();
  const auto get_node = [&] { return client.get_connection().get_map()->get_node(id); };
  const std::filesystem::path marker_path = get_state_parent(arguments) / ("refill-" + name);
  Result<bool> is_copy_back_due = should_continue_copy_back(*roll, id, arguments, marker_path);
  DODECA_RETURN_IF_ERROR(is_copy_back_due);
  Result<Report> report = Report{.json = {{"state", "finished"}}};
  Result<std::optional<WallTime>> swap_time = std::nullopt;
  if (!*is_copy_back_due) swap_time = find_repeated_swap(operation, *roll, arguments);
  DODECA_RETURN_IF_ERROR(swap_time);
  if (*swap_time) {
    report->json["earlier_swap_time"] = format_timestamp(**swap_time);
    report->add_line(
        "The disk of {} was already replaced at {}. To replace it again, pass --restart.", name,
        format_timestamp(**swap_time));
    is_copy_back_due = awaits_copy_to_node(*roll->map, id);
  } else if (!*is_copy_back_due) {
    report = execute_roll(operation, arguments, options);
    if (!report || report->exit_status != ExitStatus::kSuccess) return report;
    is_copy_back_due = get_node().membership == NodeMembership::kDraining;
  }
  if (*is_copy_back_due) {
    DODECA_RETURN_IF_ERROR(replace_text_file(
        marker_path, std::to_string(to_integer(get_node().disk_id)), kPrivateFileMode));
    DODECA_RETURN_IF_ERROR(copy_slots_to_node(operation, id));
  }
  std::filesystem::remove(marker_path);
  if (build_role_index(*client.get_connection().get_map()).get_roles(id).slot_count == 0) {
    report->add_line("{} holds no slots. To fill it, run: dodeca rebalance start --wait", name);
  } else {
    report->add_line("The new disk of {} holds all pieces of its slots.", name);
  }
  return report;
}

// Appends the parameters that prepare_roll reads.
std::vector<Parameter> add_shared_parameters(std::vector<Parameter> parameters,
                                             std::string default_node_timeout) {
  parameters.insert(
      parameters.end(),
      {{.name = "exec",
        .description = "Shell command for a node; {node}, {rack} and {host} are replaced",
        .validate = validate_command},
       make_min_pieces_parameter(kWriteQuorum + 1),
       {"node-timeout", ValueType::kDuration, "Fail if a node is not back after this time",
        Occurrence::kOptional, std::move(default_node_timeout)},
       {"duration", ValueType::kDuration, "Length of a lease, extended as needed",
        Occurrence::kOptional, "15m"},
       {.name = "reason", .description = "Shown to other operators", .validate = validate_reason},
       {"resume", ValueType::kFlag, "Keep saved progress that is old or has another command"},
       {"restart", ValueType::kFlag, "Discard the saved progress, and begin again"},
       {"state-directory", ValueType::kPath,
        "Where progress is saved (default: beside the admin.toml)"}});
  return parameters;
}

}  // namespace

Commands make_roll_commands() {
  std::vector<Parameter> roll_parameters = {
      {"all", ValueType::kFlag, "Every storage node"},
      {"rack", ValueType::kName, "A rack's storage nodes", Occurrence::kRepeated},
      {"node", ValueType::kName, "A storage node, even if it is down", Occurrence::kRepeated},
      {.name = "monitor-exec",
       .description =
           "Shell command for each monitor of the selected racks and machines, with {monitor}",
       .validate = validate_command},
      {"no-restart", ValueType::kFlag, "The command restarts nothing, not even after its end"},
      {"expect-restart", ValueType::kFlag, "Wait for a restart, which is the default"},
      {"settle-time", ValueType::kDuration, "How long a node stays leased after its command failed",
       Occurrence::kOptional, "30s"},
      make_ignore_lost_objects_parameter(),
      {"dry-run", ValueType::kFlag, "Show the waves, and change nothing"}};
  const std::vector<Parameter> machine_parameters = make_machine_parameters();
  roll_parameters.insert(roll_parameters.begin() + 3, machine_parameters.begin(),
                         machine_parameters.end());
  Commands commands = {
      make_admin_command("maintenance roll", "Run a command on many nodes, in safe waves",
                         "--hosts-file machines.txt --exec 'ssh root@{host} shutdown -r +1'",
                         add_shared_parameters(roll_parameters, "1h"), run_roll),
      make_admin_command(
          "node replace-disk", "Copy a disk's slots away, hold a lease for its swap, and refill it",
          "r03n07",
          add_shared_parameters(
              {make_positional_parameter("name", ValueType::kName, "The node"),
               {"no-copy", ValueType::kFlag, "Swap at once, and refill the new disk by decoding"},
               machine_parameters.back()},
              "4h"),
          run_replace_disk),
  };
  for (Command& command : commands) {
    std::ranges::find(command.parameters, "timeout", &Parameter::name)->description =
        "Limit of the first contact, and if given, of each later wait";
  }
  return commands;
}

}  // namespace dodeca
