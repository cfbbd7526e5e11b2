#include "command/admin_client.h"

#include <pwd.h>
#include <unistd.h>

#include "common/log.h"
#include "common/units.h"
#include "config/cluster_file.h"

namespace dodeca {

std::string get_operator_name() {
  const char* sudo_user = std::getenv("SUDO_USER");
  const passwd* account = getpwuid(geteuid());
  const std::string user = account != nullptr ? account->pw_name : std::to_string(geteuid());
  return fmt::format("{}@{}", sudo_user != nullptr ? sudo_user : user, get_host_name());
}

namespace {

Result<Report> connect_and_run(const AdminHandler& handler, const Arguments& arguments) {
  const std::filesystem::path config_path = get_admin_file_path(arguments);
  if (config_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--config or DODECA_CONFIG must name the cluster's {}", kAdminFileName);
  }
  Result<ClusterFile> cluster = load_admin_file(config_path);
  DODECA_RETURN_IF_ERROR(cluster);
  AdminClient client(std::move(cluster->connection), arguments.get_duration("timeout"),
                     arguments.get_text("reason"));
  Result<Report> report = handler(client, arguments);
  if (!has_error_code(report, ErrorCode::kNoMajority)) return report;
  return make_error(ErrorCode::kNoMajority,
                    "no monitor majority within --timeout {}: {}\n"
                    "Start the monitors that are down, or check the network to them.",
                    arguments.get_text("timeout"), report.error().message);
}

}  // namespace

AdminClient::AdminClient(ConnectionOptions options, Duration timeout, std::string reason)
    : connection_(*runtime_, std::move(options)),
      timeout_(timeout),
      deadline_(runtime_->get_time() + timeout),
      origin_{get_operator_name(), std::move(reason)} {
  set_log_level(LogLevel::kError);
}

Result<MapPointer> AdminClient::fetch_map() {
  DODECA_RETURN_IF_ERROR(run_task(connection_.refresh_map(deadline_)));
  return connection_.get_map();
}

Status AdminClient::wait_for_map(const MapCondition& condition) {
  while (true) {
    const Result<std::string> missing = condition(*connection_.get_map());
    DODECA_RETURN_IF_ERROR(missing);
    if (missing->empty()) return {};
    if (get_remaining_duration() <= 0s) {
      return make_error(ErrorCode::kTimeout, "timeout={} expired: {}", format_duration(timeout_),
                        *missing);
    }
    const Epoch next_epoch = connection_.get_map()->epoch + 1;
    run_task(
        connection_.get_map_history().wait_for_epoch(next_epoch, runtime_->get_time() + 100ms));
  }
}

std::filesystem::path get_admin_file_path(const Arguments& arguments) {
  const char* variable = std::getenv("DODECA_CONFIG");
  return arguments.is_specified("config") || variable == nullptr ? arguments.get_text("config")
                                                                 : variable;
}

Command make_admin_command(std::string path, std::string summary, std::string example,
                           std::vector<Parameter> parameters, AdminHandler handler) {
  parameters.push_back({"config", ValueType::kPath, "The admin.toml (default $DODECA_CONFIG)"});
  parameters.push_back(
      {"timeout", ValueType::kDuration, "Fail after this time", Occurrence::kOptional, "30s"});
  return {std::move(path), std::move(summary), std::move(example), std::move(parameters),
          std::bind_front(connect_and_run, std::move(handler))};
}

void print_durability_warning(const std::string& warning) {
  if (!warning.empty()) fmt::print(stderr, "warning: {}\n", warning);
}

std::string get_host_name() {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  return host.data();
}

Parameter make_reason_parameter() {
  return {"reason", ValueType::kText, "Shown by `dodeca events`"};
}

}  // namespace dodeca
