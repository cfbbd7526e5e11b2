#include "daemon/daemon.h"

#include <csignal>

#include "common/log.h"
#include "config/cpu_affinity.h"
#include "daemon/code_mapping.h"

namespace dodeca {
namespace {

constexpr std::array<std::string_view, 4> kLogLevelNames = {"debug", "info", "warning", "error"};

Status validate_log_level(const std::string& name) {
  if (std::ranges::find(kLogLevelNames, name) != kLogLevelNames.end()) return {};
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" must be one of {}", name,
                    fmt::join(kLogLevelNames, ", "));
}

Status validate_log_format(const std::string& name) {
  if (name == "text" || name == "json") return {};
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" must be text or json", name);
}

}  // namespace

Command make_daemon_command(std::string path, std::string summary, std::string example,
                            std::vector<Parameter> parameters,
                            Result<Report> (*run)(const Arguments&)) {
  parameters.insert(parameters.begin(),
                    {"cluster-file", ValueType::kPath, "The cluster.toml of `cluster init`",
                     Occurrence::kRequired});
  parameters.push_back({.name = "log-level",
                        .description = "debug, info, warning or error",
                        .default_value = "info",
                        .validate = validate_log_level});
  parameters.push_back({.name = "log-format",
                        .description = "text or json",
                        .default_value = "text",
                        .validate = validate_log_format});
  parameters.push_back({.name = "cpus",
                        .description = "Run only on these CPUs, such as 0-11,14",
                        .validate = validate_cpu_list});
  std::ranges::copy(make_monitoring_parameters(), std::back_inserter(parameters));
  return {
      std::move(path),         std::move(summary), std::move(example), std::move(parameters), run,
      /*has_config_file=*/true};
}

Result<ClusterFile> prepare_daemon(const Arguments& arguments) {
  std::signal(SIGPIPE, SIG_IGN);  // A closed log pipe must not end a daemon.
  std::signal(SIGXFSZ, SIG_IGN);  // RLIMIT_FSIZE also applies to the files of the object cache.
  request_huge_code_pages();
  if (arguments.is_specified("cpus")) {
    DODECA_RETURN_IF_ERROR(restrict_to_cpus(arguments.get_text("cpus")));
  }
  set_log_level(static_cast<LogLevel>(
      std::ranges::find(kLogLevelNames, arguments.get_text("log-level")) - kLogLevelNames.begin()));
  set_log_format(arguments.get_text("log-format") == "json" ? LogFormat::kJson : LogFormat::kText);
  return load_cluster_file(arguments.get_path("cluster-file"));
}

Result<MonitoringOptions> make_monitoring_options(const Arguments& arguments,
                                                  const ClusterFile& cluster, std::string role,
                                                  std::string name) {
  return parse_monitoring_options(arguments).map([&](MonitoringOptions options) {
    options.viewer_tokens = cluster.viewer_tokens;
    options.role = std::move(role);
    options.name = std::move(name);
    return options;
  });
}

Result<Report> report_exit(const std::string& label, const Status& status) {
  if (!status) {
    return make_error(ErrorCode::kFailedPrecondition, "{}: {}", label, status.error().message);
  }
  log_info("{} stopped", label);
  return Report{.json = {{"stopped", true}}};
}

}  // namespace dodeca
