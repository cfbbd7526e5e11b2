#include <csignal>

#include "command/cluster_setup.h"
#include "command/command.h"
#include "config/cluster_file.h"
#include "local/bring_up.h"
#include "local/layout.h"
#include "map/settings.h"
#include "protocol/limits.h"

namespace dodeca {
namespace {

constexpr Duration kLauncherExitTimeout = 2s;

std::filesystem::path get_directory(const Arguments& arguments) {
  const std::filesystem::path path = std::filesystem::weakly_canonical(arguments.get_path("dir"));
  return path.has_filename() ? path : path.parent_path();
}

TimePoint get_deadline(Duration timeout) { return std::chrono::steady_clock::now() + timeout; }

std::pair<std::string, std::string> split_assignment(const std::string& text) {
  const std::size_t separator = text.find('=');
  return {text.substr(0, separator), text.substr(separator + 1)};
}

Status validate_assignment(const std::string& text) {
  if (text.find('=') == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" must be KEY=VALUE", text);
  }
  const auto [name, value] = split_assignment(text);
  DODECA_RETURN_IF_ERROR(validate_setting(name, value));
  return {};
}

Parameter make_count_parameter(std::string name, std::string description, std::string default_value,
                               std::uint32_t max_count) {
  return {std::move(name),       ValueType::kCount,        std::move(description),
          Occurrence::kOptional, std::move(default_value), max_count};
}

std::vector<Parameter> make_shape_parameters() {
  return {make_count_parameter("racks", "Number of racks", "12", kMaxLocalCount),
          make_count_parameter("nodes-per-rack", "Storage nodes per rack", "1", kMaxLocalCount),
          make_count_parameter("monitors", "Number of monitors", "5", kMaxMonitorCount),
          make_count_parameter("gateways", "Number of S3 gateways", "1", kMaxLocalCount),
          {"node-capacity", ValueType::kSize, "Quota of each node", Occurrence::kOptional, "1GiB"},
          {"fast-capacity", ValueType::kSize, "Give each node a fast directory with this quota"},
          {"copy-cache-size", ValueType::kSize,
           "Each node's memory for read copies (default as `node run`)"},
          make_group_count_parameter(),
          {"https", ValueType::kFlag, "Serve S3 over HTTPS, with a self-signed certificate"},
          {"no-gateway-cache", ValueType::kFlag, "Turn the object cache of the gateways off"},
          make_count_parameter("gateway-threads",
                               "Threads of each gateway (default as `gateway run`)", "", 256)};
}

Result<Report> run_up(const Arguments& arguments) {
  BringUpOptions options{.directory = get_directory(arguments),
                         .timeout = arguments.get_duration("timeout")};
  for (const Parameter& parameter : make_shape_parameters()) {
    const std::string& name = parameter.name;
    std::uint64_t& value = options.shape[name];
    if (arguments.get_text(name).empty()) continue;
    if (parameter.type == ValueType::kFlag) {
      value = 1;
    } else {
      value =
          parameter.type == ValueType::kSize ? arguments.get_size(name) : arguments.get_count(name);
    }
    if (arguments.is_specified(name)) options.specified_shape[name] = value;
  }
  std::ranges::transform(arguments.get_list("set"), std::back_inserter(options.settings),
                         split_assignment);
  const Result<Manifest> manifest = bring_up_cluster(options);
  DODECA_RETURN_IF_ERROR(manifest);

  Report report{.json = convert_to_json(*manifest)};
  const auto format_role_count = [&](Role role) {
    return format_count(filter_by_role(filter_running(manifest->processes), role).size(),
                        get_role_name(role));
  };
  report.add_line("The cluster accepts writes: {}, {}, {}.", format_role_count(Role::kNode),
                  format_role_count(Role::kMonitor), format_role_count(Role::kGateway));
  for (const Json& endpoint : report.json["endpoints"]) {
    report.add_line("S3 endpoint  {}", endpoint.get<std::string>());
  }
  if (is_https_enabled(manifest->shape)) {
    report.add_line("Certificate  {}", (options.directory / kCertificateFileName).native());
  }
  report.add_line("S3 keys      access_key and secret_key in {}",
                  (options.directory / kManifestFileName).native());
  report.add_line("Dashboard    http://{}/ with the password from `dodeca viewer-token`",
                  format_address(manifest->processes.front().get_monitoring_address()));
  report.add_line("Next         dodeca status --config {}",
                  (options.directory / kAdminFileName).native());
  return report;
}

Result<Processes> load_selected_processes(const Arguments& arguments) {
  const Result<Manifest> manifest = read_manifest(get_directory(arguments));
  DODECA_RETURN_IF_ERROR(manifest);
  return select_processes(*manifest,
                          {arguments.get_list("node"), arguments.get_list("rack"),
                           arguments.get_list("monitor"), arguments.get_list("gateway")});
}

// Saves the manifest whatever `status` is.
Result<Report> finish_command(const Arguments& arguments, const Status& status,
                              std::string_view verb, const Processes& selected,
                              const Processes& changed) {
  const Result<Manifest> manifest = update_manifest(get_directory(arguments));
  DODECA_RETURN_IF_ERROR(status);
  DODECA_RETURN_IF_ERROR(manifest);
  Report report{.json = {{"selected", get_names(selected)}, {"changed", get_names(changed)}}};
  if (changed.empty()) {
    report.add_line("Nothing to do for {}.", format_names(get_names(selected)));
  } else {
    report.add_line("{} {}.", verb, format_names(get_names(changed)));
  }
  return report;
}

Result<Report> run_signal(int signal_number, std::string_view verb, const Arguments& arguments) {
  const Result<Processes> selected = load_selected_processes(arguments);
  DODECA_RETURN_IF_ERROR(selected);
  const TimePoint deadline = get_deadline(arguments.get_duration("timeout"));
  const Status status = signal_number == SIGTERM
                            ? stop_processes(*selected, deadline)
                            : signal_processes(*selected, signal_number, deadline);
  return finish_command(arguments, status, verb, *selected, filter_running(*selected));
}

Result<Report> run_start(const Arguments& arguments) {
  const Result<Processes> selected = load_selected_processes(arguments);
  DODECA_RETURN_IF_ERROR(selected);
  const std::filesystem::path directory = get_directory(arguments);
  const Result<Processes> started = start_processes(directory, *selected);
  DODECA_RETURN_IF_ERROR(started);
  // Read again, to wait also for the processes that a concurrent command has started.
  const Result<Processes> running = load_selected_processes(arguments);
  DODECA_RETURN_IF_ERROR(running);
  const Status status =
      wait_until_listening(directory, *running, get_deadline(arguments.get_duration("timeout")));
  return finish_command(arguments, status, "Started", *selected, *started);
}

Result<Report> run_down(const Arguments& arguments) {
  const Result<Manifest> manifest = read_manifest(get_directory(arguments));
  DODECA_RETURN_IF_ERROR(manifest);
  const Processes& processes = manifest->processes;
  const Status stopped = stop_processes(processes, get_deadline(arguments.get_duration("timeout")));
  const Status killed = kill_processes(processes);
  // Signal 0 only waits. The launcher stays if a concurrent command has started a process.
  std::ignore =
      signal_processes({{.identity = manifest->launcher}}, 0, get_deadline(kLauncherExitTimeout));
  Result<Report> report =
      finish_command(arguments, killed, "Stopped", processes, filter_running(processes));
  DODECA_RETURN_IF_ERROR(report);
  report->json["used_sigkill"] = !stopped;
  if (!stopped) report->add_line("Used SIGKILL: {}.", stopped.error().message);
  report->add_line("The data remains in {}.", manifest->directory.native());
  return report;
}

Result<Report> run_add_rack(const Arguments& arguments) {
  std::optional<std::uint32_t> node_count;
  std::optional<std::uint64_t> capacity_bytes;
  if (arguments.is_specified("nodes")) node_count = arguments.get_count("nodes");
  if (arguments.is_specified("node-capacity")) capacity_bytes = arguments.get_size("node-capacity");
  const Result<Processes> nodes = add_rack(get_directory(arguments), node_count, capacity_bytes,
                                           arguments.get_duration("timeout"));
  DODECA_RETURN_IF_ERROR(nodes);
  Report report{.json = {{"rack", nodes->front().rack}, {"nodes", get_names(*nodes)}}};
  report.add_line("Rack {} joined with {}. To fill it, run: dodeca rebalance start",
                  nodes->front().rack, format_count(nodes->size(), "empty node"));
  return report;
}

Status replace_disks(const std::vector<std::string>& names, const Manifest& manifest) {
  const Result<Processes> nodes = select_processes(manifest, {.nodes = names});
  DODECA_RETURN_IF_ERROR(nodes);
  if (const Processes running = filter_running(*nodes); !running.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "node {0} is running; first run: dodeca local stop --dir {1} --node {0}",
                      running.front().name, manifest.directory.native());
  }
  for (const LocalProcess& node : *nodes) {
    DODECA_RETURN_IF_ERROR(replace_node_disk(manifest, node));
  }
  return {};
}

Result<Report> run_replace_disk(const Arguments& arguments) {
  const std::vector<std::string> names = arguments.get_list("node");
  if (names.empty()) return make_error(ErrorCode::kInvalidArgument, "--node is required");
  DODECA_RETURN_IF_ERROR(
      update_manifest(get_directory(arguments), std::bind_front(replace_disks, names)));
  Report report{.json = {{"nodes", names}}};
  report.add_line("Replaced the disk of {}. Run `dodeca local start` next.", format_names(names));
  return report;
}

Command make_local_command(const std::string& name, std::string summary, const std::string& example,
                           std::vector<Parameter> parameters,
                           std::function<Result<Report>(const Arguments&)> run) {
  parameters.insert(parameters.begin(),
                    {"dir", ValueType::kPath, "The cluster's directory", Occurrence::kRequired});
  parameters.push_back({"timeout", ValueType::kDuration, "Stop waiting after this time",
                        Occurrence::kOptional, "2m"});
  return {"local " + name, std::move(summary), "--dir cluster" + example, std::move(parameters),
          std::move(run)};
}

}  // namespace

Commands make_local_commands() {
  const Parameter node{"node", ValueType::kName, "A storage node", Occurrence::kRepeated};
  const std::vector<Parameter> selectors = {
      node,
      {"rack", ValueType::kName, "A rack's storage nodes and its monitor", Occurrence::kRepeated},
      {"monitor", ValueType::kName, "A monitor", Occurrence::kRepeated},
      {"gateway", ValueType::kName, "A gateway", Occurrence::kRepeated}};
  std::vector<Parameter> up_parameters = make_shape_parameters();
  up_parameters.push_back({.name = "set",
                           .description = "KEY=VALUE, as for `config set`",
                           .occurrence = Occurrence::kRepeated,
                           .validate = validate_assignment});
  return {
      make_local_command("up", "Create or reopen a cluster, and wait until it accepts writes",
                         " --nodes-per-rack 3 --set down_out_timeout=1m", up_parameters, run_up),
      make_local_command("stop", "Send SIGTERM to the selected processes (default all), and wait",
                         " --rack r03", selectors, std::bind_front(run_signal, SIGTERM, "Stopped")),
      make_local_command("kill", "Send SIGKILL to the selected processes (default all)",
                         " --node r03n01 --monitor mon2", selectors,
                         std::bind_front(run_signal, SIGKILL, "Killed")),
      make_local_command("pause", "Send SIGSTOP to the selected processes (default all)",
                         " --node r03n01", selectors,
                         std::bind_front(run_signal, SIGSTOP, "Paused")),
      make_local_command("resume", "Send SIGCONT to the selected processes (default all)",
                         " --node r03n01", selectors,
                         std::bind_front(run_signal, SIGCONT, "Resumed")),
      make_local_command("start", "Start the selected processes (default all) if they are stopped",
                         " --rack r03", selectors, run_start),
      make_local_command(
          "add-rack", "Add a rack of empty nodes", " --nodes 3",
          {make_count_parameter("nodes", "Number of nodes (default as created)", "",
                                kMaxLocalCount),
           {"node-capacity", ValueType::kSize, "Quota of each node (default as created)"}},
          run_add_rack),
      make_local_command("replace-disk", "Erase and format the disk of a stopped node",
                         " --node r03n01", {node}, run_replace_disk),
      make_local_command("down", "Stop every process and keep the data", "", {}, run_down),
      {"local launcher",
       "Internal: the parent process of a local cluster's daemons",
       "",
       {},
       [](const Arguments&) { return run_launcher().map([] { return Report(); }); }},
  };
}

}  // namespace dodeca
