#include "command/admin_client.h"
#include "common/log.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "monitor/recovery/backup.h"
#include "monitor/recovery/recovery.h"

namespace dodeca {
namespace {

// The state of a backup has arrived in one message, and the encryption adds to its size.
constexpr std::size_t kMaxBackupSize = 2 * kMaxMessageSize;

Result<Report> run_backup(AdminClient& client, const Arguments& arguments) {
  const Result<ClusterFile> cluster = load_admin_file(get_admin_file_path(arguments));
  DODECA_RETURN_IF_ERROR(cluster);
  const ClusterCredentials& credentials = cluster->connection.credentials;
  const auto response = client.call_leader(GetBackupRequest{});
  DODECA_RETURN_IF_ERROR(response);
  Result<Backup> backup = decode_backup(credentials, response->content.get_view());
  DODECA_RETURN_IF_ERROR(backup);
  const std::filesystem::path path = arguments.get_path("file");
  DODECA_RETURN_IF_ERROR(create_text_file(
      path, encrypt_backup(client.get_runtime(), credentials, std::move(backup->state)),
      kPrivateFileMode));
  DODECA_RETURN_IF_ERROR(sync_directory(path.parent_path()));
  Report report{.json = {{"epoch", response->epoch}, {"file", path.native()}}};
  report.add_line("Wrote map version {} to {}.", response->epoch, path.native());
  return report;
}

Failure make_source_error(std::string_view parameter, const std::filesystem::path& path,
                          const Error& error) {
  return make_error(ErrorCode::kFailedPrecondition, "cannot use --{} {}: {}", parameter,
                    path.native(), error.message);
}

Status load_backup(const std::filesystem::path& path, RecoveryOptions& options) {
  Result<Backup> backup =
      read_file(path, kMaxBackupSize).and_then(std::bind_front(decode_backup, options.credentials));
  if (!backup) return make_source_error("backup", path, backup.error());
  options.backup = std::move(backup->state);
  options.backup_lacks_access_keys = backup->lacks_access_keys;
  return {};
}

Status load_survivor(LinuxRuntime& runtime, const std::filesystem::path& path,
                     RecoveryOptions& options) {
  Result<MonitorState> state = runtime.open_directory(path).and_then([&](const auto& directory) {
    return runtime.run_task(
        load_survivor_state(runtime, *directory, options.credentials.cluster_id));
  });
  if (!state) return make_source_error("survivor", path, state.error());
  options.survivor = std::move(*state);
  return {};
}

Result<RecoveryOptions> make_recovery_options(LinuxRuntime& runtime, const Arguments& arguments) {
  const Result<ClusterFile> cluster = load_cluster_file(arguments.get_path("cluster-file"));
  DODECA_RETURN_IF_ERROR(cluster);
  RecoveryOptions options{.credentials = cluster->connection.credentials,
                          .monitor = {.name = arguments.get_text("name"),
                                      .rack = arguments.get_text("rack"),
                                      .address = arguments.get_address("listen")},
                          .monitor_addresses = cluster->connection.monitor_addresses,
                          .may_discard_access_keys = arguments.is_specified("discard-access-keys"),
                          .trusts_disks = arguments.is_specified("trust-disks"),
                          .origin = {get_operator_name(), arguments.get_text("reason")}};
  for (const std::string& address : arguments.get_list("node-address")) {
    options.node_addresses.push_back(*parse_address(address));
  }
  if (arguments.is_specified("backup"))
    DODECA_RETURN_IF_ERROR(load_backup(arguments.get_path("backup"), options));
  if (arguments.is_specified("survivor"))
    DODECA_RETURN_IF_ERROR(load_survivor(runtime, arguments.get_path("survivor"), options));
  return options;
}

Report make_recovery_report(const RecoveryOutcome& outcome, const Arguments& arguments) {
  const std::uint32_t id = to_integer(outcome.monitor_id);
  Report report{.json = {{"monitor_id", id},
                         {"found_epoch", outcome.found_epoch},
                         {"epoch", outcome.epoch},
                         {"informed_node_count", outcome.informed_node_count},
                         {"missing_nodes", outcome.missing_nodes},
                         {"is_rebalance_paused", outcome.is_rebalance_paused}}};
  report.add_line("Recovered map version {}, which continues as {} on {}.", outcome.found_epoch,
                  outcome.epoch, format_count(outcome.informed_node_count, "node"));
  if (!outcome.missing_nodes.empty()) {
    report.add_line("These nodes did not answer, and join when they return: {}",
                    format_names(outcome.missing_nodes));
  }
  report.add_line("1. Stop the old monitors for good, and erase their directories.");
  report.add_line("2. Add \"{}\" to added_monitors in every {}.", arguments.get_text("listen"),
                  kClusterFileName);
  report.add_line(
      "3. Run: dodeca monitor run --cluster-file {} --data-directory {} --name {} --id {} "
      "--listen {}",
      arguments.get_path("cluster-file").native(), arguments.get_path("data-directory").native(),
      arguments.get_text("name"), id, arguments.get_text("listen"));
  report.add_line("4. Add four more monitors, with ids from {}: dodeca monitor add", id + 1);
  if (outcome.is_rebalance_paused) report.add_line("5. Run: dodeca rebalance resume");
  return report;
}

Result<Report> run_recover(const Arguments& arguments) {
  set_log_level(LogLevel::kError);
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  Result<RecoveryOptions> options = make_recovery_options(*runtime, arguments);
  DODECA_RETURN_IF_ERROR(options);
  const std::filesystem::path path = arguments.get_path("data-directory");
  DODECA_RETURN_IF_ERROR(create_private_directory(path));
  DODECA_RETURN_IF_ERROR(sync_directory(path / ".."));
  const Result<std::unique_ptr<Directory>> directory = runtime->open_directory(path);
  DODECA_RETURN_IF_ERROR(directory);
  const Result<RecoveryOutcome> outcome =
      runtime->run_task(recover_monitors(*runtime, **directory, std::move(*options)));
  DODECA_RETURN_IF_ERROR(outcome);
  return make_recovery_report(*outcome, arguments);
}

}  // namespace

Commands make_recovery_commands() {
  return {
      make_admin_command("monitor backup", "Write the monitors' state to a new file",
                         "/var/backups/dodeca-2027-01-06",
                         {make_positional_parameter("file", ValueType::kPath, "Must not exist")},
                         run_backup),
      {"monitor recover",
       "Replace monitors that have lost their majority",
       "--cluster-file /etc/dodeca/cluster.toml --backup FILE \\\n"
       "    --name mon6 --rack r01 --listen 10.0.1.2:7000 --data-directory /var/lib/dodeca/mon6",
       {{"cluster-file", ValueType::kPath, "The cluster.toml", Occurrence::kRequired},
        {"data-directory", ValueType::kPath, "The new monitor's directory, empty or absent",
         Occurrence::kRequired},
        {"name", ValueType::kName, "The new monitor's name", Occurrence::kRequired},
        {"rack", ValueType::kName, "The new monitor's rack", Occurrence::kRequired},
        make_peer_address_parameter("listen", "The new monitor's address", Occurrence::kRequired),
        {"backup", ValueType::kPath, "A file of `monitor backup`, of any age"},
        {"survivor", ValueType::kPath, "The data directory of a stopped monitor"},
        {"discard-access-keys", ValueType::kFlag,
         "Recover even if a lost cluster secret makes them unreadable"},
        {"trust-disks", ValueType::kFlag,
         "Accept 8 owners per group instead of 10. Old copies of disks can then lose writes"},
        make_peer_address_parameter("node-address", "A running node", Occurrence::kRepeated),
        make_reason_parameter()},
       run_recover},
  };
}

}  // namespace dodeca
