#include <sys/resource.h>

#include "command/cluster_setup.h"
#include "common/log.h"
#include "daemon/daemon.h"
#include "daemon/service_process.h"
#include "runtime/linux/file_system.h"
#include "store/store.h"

namespace dodeca {
namespace {

// 128 segments, 256 index files, and the connections of a small cluster.
constexpr rlim_t kMinNodeDescriptorCount = 1024;

template <class Options>
Result<Report> run_service(const Arguments& arguments, const ClusterFile& cluster,
                           const std::string& role, const Options& options,
                           Status (*run_process)(const std::filesystem::path&, const Options&,
                                                 const MonitoringOptions&)) {
  const std::string name = arguments.get_text("name");
  const auto monitoring = make_monitoring_options(arguments, cluster, role, name);
  DODECA_RETURN_IF_ERROR(monitoring);
  const std::string label = fmt::format("{} {}", role, name);
  const std::filesystem::path data_directory = arguments.get_path("data-directory");
  if (const Status status = check_sync_durability(data_directory); !status) {
    // A cluster on loopback is a trial, whose user may be unable to change the file system.
    if (!options.listen_address.is_loopback()) return report_exit(label, status);
    log_warning("{}", status.error().message);
  }
  return report_exit(label, run_process(data_directory, options, *monitoring));
}

Result<Report> run_monitor(const Arguments& arguments) {
  const Result<ClusterFile> cluster = prepare_daemon(arguments);
  DODECA_RETURN_IF_ERROR(cluster);
  const std::vector<RaftMember>& founders = cluster->founding_monitors;
  MonitorOptions options{.credentials = cluster->connection.credentials,
                         .initial_members = founders};
  const std::string name = arguments.get_text("name");
  const auto founder = std::ranges::find(founders, name, &RaftMember::name);
  if (arguments.is_specified("id")) {
    if (arguments.get_count("id") <= founders.size() || !arguments.is_specified("listen")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "an added monitor needs listen, and an id above {}; a founding one, no id",
                        founders.size());
    }
    options.id = MonitorId{arguments.get_count("id")};
    options.listen_address = arguments.get_address("listen");
  } else if (founder == founders.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name \"{}\" is not a founding monitor in {}; an added monitor needs an id",
                      name, arguments.get_text("cluster-file"));
  } else if (arguments.is_specified("listen") &&
             arguments.get_address("listen") != founder->address) {
    return make_error(ErrorCode::kInvalidArgument,
                      "listen={} differs from {}, the address of {} in {}",
                      arguments.get_text("listen"), format_address(founder->address), name,
                      arguments.get_text("cluster-file"));
  } else {
    options.id = founder->id;
    options.listen_address = founder->address;
  }
  return run_service(arguments, *cluster, "monitor", options, run_monitor_process);
}

Result<Report> run_node(const Arguments& arguments) {
  const Result<ClusterFile> cluster = prepare_daemon(arguments);
  DODECA_RETURN_IF_ERROR(cluster);
  if (rlimit limit{};
      getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_max < kMinNodeDescriptorCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "RLIMIT_NOFILE={} must be at least {}: raise the limit of open files",
                      limit.rlim_max, kMinNodeDescriptorCount);
  }
  const std::uint64_t capacity_bytes = arguments.get_size("capacity");
  return run_service(arguments, *cluster, "node",
                     NodeOptions{.name = arguments.get_text("name"),
                                 .rack = arguments.get_text("rack"),
                                 .listen_address = arguments.get_address("listen"),
                                 .capacity_bytes = capacity_bytes,
                                 .credentials = cluster->connection.credentials,
                                 .monitor_addresses = cluster->connection.monitor_addresses,
                                 .reserve_file_bytes = get_reserve_file_size(capacity_bytes)},
                     run_node_process);
}

Result<Report> run_format(const Arguments& arguments) {
  const Result<ClusterFile> cluster = load_cluster_file(arguments.get_path("cluster-file"));
  DODECA_RETURN_IF_ERROR(cluster);
  const ClusterId cluster_id = cluster->connection.credentials.cluster_id;
  const std::filesystem::path path = arguments.get_path("data-directory").lexically_normal();
  DODECA_RETURN_IF_ERROR(format_node_directory(path, cluster_id));
  Report report{
      .json = {{"data_directory", path.native()}, {"cluster_id", format_cluster_id(cluster_id)}}};
  report.add_line("Formatted {} for cluster {}.", path.native(), format_cluster_id(cluster_id));
  return report;
}

// `node format` accepts the config file of `node run`, and needs only its paths.
std::vector<Parameter> make_node_parameters(Occurrence occurrence) {
  return {{"data-directory", ValueType::kPath, "The node's disk", Occurrence::kRequired},
          {"name", ValueType::kName, "The node's name, unique in the cluster", occurrence},
          {"rack", ValueType::kName, "The node's failure domain", occurrence},
          make_peer_address_parameter("listen", "The address that peers connect to", occurrence),
          {"capacity", ValueType::kSize, "The quota of the data directory", occurrence}};
}

}  // namespace

Commands make_service_commands() {
  return {
      make_daemon_command(
          "monitor run", "Run a monitor in the foreground", "--config /etc/dodeca/monitor.toml",
          {{"data-directory", ValueType::kPath, "An existing directory, empty at the first start",
            Occurrence::kRequired},
           {"name", ValueType::kName, "The monitor's name", Occurrence::kRequired},
           {"id", ValueType::kCount, "For an added monitor: a number that no monitor has had"},
           make_peer_address_parameter("listen", "For an added monitor: its address",
                                       Occurrence::kOptional)},
          run_monitor),
      make_daemon_command("node format", "Prepare an empty directory as a node's disk",
                          "--config /etc/dodeca/nodes/r03n07.toml",
                          make_node_parameters(Occurrence::kOptional), run_format),
      make_daemon_command("node run", "Run a storage node in the foreground",
                          "--config /etc/dodeca/nodes/r03n07.toml --name r03n07",
                          make_node_parameters(Occurrence::kRequired), run_node),
  };
}

}  // namespace dodeca
