#include <sys/resource.h>

#include "command/cluster_setup.h"
#include "common/log.h"
#include "common/units.h"
#include "daemon/daemon.h"
#include "daemon/service_process.h"
#include "runtime/linux/file_system.h"
#include "store/store.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kMaxDefaultCopyCacheBytes = 256 << 20;

// 128 segments, 256 index files, and the connections of a small cluster.
constexpr rlim_t kMinNodeDescriptorCount = 1024;

using RunProcess =
    std::function<Status(const std::filesystem::path& data_directory, const MonitoringOptions&)>;

// Returns the empty path for a node with one directory.
Result<std::filesystem::path> get_fast_directory(const Arguments& arguments) {
  if (!arguments.is_specified("fast-directory")) return std::filesystem::path();
  // The empty component gives both paths a trailing separator.
  const auto resolve_path = [&](const char* name) {
    return (std::filesystem::absolute(arguments.get_path(name)).lexically_normal() / "").native();
  };
  const std::string fast_path = resolve_path("fast-directory");
  const std::string data_path = resolve_path("data-directory");
  if (fast_path.starts_with(data_path) || data_path.starts_with(fast_path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "fast_directory={} and data_directory={} must be separate", fast_path,
                      data_path);
  }
  if (arguments.get_size("fast-capacity") < kMinFastCapacity) {
    return make_error(ErrorCode::kInvalidArgument, "fast_capacity={} must be at least {}",
                      arguments.get_text("fast-capacity"), format_size(kMinFastCapacity));
  }
  return arguments.get_path("fast-directory").lexically_normal();
}

Result<Report> run_service(const Arguments& arguments, const ClusterFile& cluster,
                           const std::string& role, Address listen_address,
                           const std::filesystem::path& fast_directory,
                           const RunProcess& run_process) {
  const std::string name = arguments.get_text("name");
  const auto monitoring = make_monitoring_options(arguments, cluster, role, name);
  DODECA_RETURN_IF_ERROR(monitoring);
  const std::string label = fmt::format("{} {}", role, name);
  const std::filesystem::path data_directory = arguments.get_path("data-directory");
  Status status = check_sync_durability(data_directory);
  if (status && !fast_directory.empty()) status = check_sync_durability(fast_directory);
  if (!status) {
    // A cluster on loopback is a trial, whose user may be unable to change the file system.
    if (!listen_address.is_loopback()) return report_exit(label, status);
    log_warning("{}", status.error().message);
  }
  return report_exit(label, run_process(data_directory, *monitoring));
}

Result<Report> run_monitor(const Arguments& arguments) {
  const Result<ClusterFile> cluster = prepare_daemon(arguments);
  DODECA_RETURN_IF_ERROR(cluster);
  const std::vector<RaftMember>& founders = cluster->founding_monitors;
  MonitorOptions options{.credentials = cluster->connection.credentials,
                         .initial_members = founders};
  // Only a group that exists can have gained a monitor, so an empty directory must not found one.
  if (!cluster->added_monitors.empty()) {
    options.initial_members.clear();
    log_info("added_monitors is set, so an empty data directory waits for the existing monitors");
  }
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
  return run_service(arguments, *cluster, "monitor", options.listen_address, {},
                     [&](const auto& path, const auto& monitoring) {
                       return run_monitor_process(path, options, monitoring);
                     });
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
  const Result<std::filesystem::path> fast_directory = get_fast_directory(arguments);
  DODECA_RETURN_IF_ERROR(fast_directory);
  std::uint64_t capacity_bytes = arguments.get_size("capacity");
  // The placement gives a node slots in proportion to its capacity.
  const auto file_system = find_file_system(arguments.get_path("data-directory"));
  if (file_system && file_system->size_bytes < capacity_bytes) {
    log_warning("capacity={} exceeds the file system; using its size={}",
                format_size(capacity_bytes), format_size(file_system->size_bytes));
    capacity_bytes = file_system->size_bytes;
  }
  const std::uint64_t log_capacity_bytes =
      fast_directory->empty() ? capacity_bytes : arguments.get_size("fast-capacity");
  const NodeOptions options{
      .name = arguments.get_text("name"),
      .rack = arguments.get_text("rack"),
      .listen_address = arguments.get_address("listen"),
      .capacity_bytes = capacity_bytes,
      .credentials = cluster->connection.credentials,
      .monitor_addresses = cluster->connection.monitor_addresses,
      .reserve_file_bytes = get_reserve_file_size(log_capacity_bytes),
      .fast_capacity_bytes = log_capacity_bytes,
      .file_system_id = file_system ? file_system->id : 0,
      .copy_cache_bytes = arguments.is_specified("copy-cache-size")
                              ? arguments.get_size("copy-cache-size")
                              : std::min(capacity_bytes / 16, kMaxDefaultCopyCacheBytes)};
  return run_service(arguments, *cluster, "node", options.listen_address, *fast_directory,
                     [&](const auto& path, const auto& monitoring) {
                       return run_node_process(path, *fast_directory, options, monitoring);
                     });
}

Result<Report> run_format(const Arguments& arguments) {
  const Result<ClusterFile> cluster = load_cluster_file(arguments.get_path("cluster-file"));
  DODECA_RETURN_IF_ERROR(cluster);
  const ClusterId cluster_id = cluster->connection.credentials.cluster_id;
  const std::filesystem::path path = arguments.get_path("data-directory").lexically_normal();
  const Result<std::filesystem::path> fast_path = get_fast_directory(arguments);
  DODECA_RETURN_IF_ERROR(fast_path);
  std::vector<std::pair<std::string, std::filesystem::path>> targets{{"data_directory", path}};
  if (!fast_path->empty()) targets.emplace_back("fast_directory", *fast_path);
  // Of two directories, one may be in use while the other is new.
  const auto is_formatted = [](const auto& target) {
    return std::filesystem::exists(target.second / "identity");
  };
  if (!std::ranges::all_of(targets, is_formatted)) std::erase_if(targets, is_formatted);
  Report report;
  for (const auto& [key, target] : targets) {
    DODECA_RETURN_IF_ERROR(format_node_directory(target, cluster_id));
    report.json[key] = target.native();
    report.add_line("Formatted {} for cluster {}.", target.native(), format_cluster_id(cluster_id));
  }
  report.json["cluster_id"] = format_cluster_id(cluster_id);
  return report;
}

// `node format` accepts the config file of `node run`, and needs only its paths.
std::vector<Parameter> make_node_parameters(Occurrence occurrence) {
  return {{"data-directory", ValueType::kPath, "The node's disk", Occurrence::kRequired},
          {"name", ValueType::kName, "The node's name, unique in the cluster", occurrence},
          {"rack", ValueType::kName, "The node's failure domain", occurrence},
          make_peer_address_parameter("listen", "The address that peers connect to", occurrence),
          {"capacity", ValueType::kSize, "The quota of the data directory", occurrence},
          {.name = "fast-directory",
           .type = ValueType::kPath,
           .description = "A directory on flash for the index, the records and the small pieces",
           .required_parameters = {"fast-capacity"}},
          {.name = "fast-capacity",
           .type = ValueType::kSize,
           .description = "The quota of the fast directory",
           .required_parameters = {"fast-directory"}},
          {"copy-cache-size", ValueType::kSize,
           "The memory for read copies of small objects (default: 1/16 of the capacity, at most "
           "256MiB)"}};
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
