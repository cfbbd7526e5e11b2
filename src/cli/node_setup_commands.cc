#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "command/admin_client.h"
#include "command/cluster_setup.h"
#include "common/name_list.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "config/toml.h"
#include "node/disk_ownership.h"
#include "report/admin_reports.h"
#include "store/directory_pair.h"
#include "store/log/log_format.h"

namespace dodeca {
namespace {

// Port 7200 is left to a monitor or a gateway on the same machine.
constexpr int kMonitoringPortOffset = 101;
constexpr std::uint64_t kDefaultCapacityPercent = 95;

Result<struct stat> get_file_status(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return make_errno_error("inspect", path.native());
  return status;
}

Result<std::string> choose_capacity(const Arguments& arguments, const std::filesystem::path& path) {
  if (arguments.is_specified("capacity")) return arguments.get_text("capacity");
  const Result<struct stat> status = get_file_status(path);
  DODECA_RETURN_IF_ERROR(status);
  const Result<struct stat> parent_status = get_file_status(path / "..");
  DODECA_RETURN_IF_ERROR(parent_status);
  if (status->st_dev == parent_status->st_dev) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is not a mount point; mount the disk, or give --capacity for a trial",
                      path.native());
  }
  const std::uint64_t size_mib = std::filesystem::space(path).capacity >> 20;
  return fmt::format("{}MiB", size_mib * kDefaultCapacityPercent / 100);
}

// A mistyped rack would count as a failure domain of its own.
std::optional<Refusal> check_against_cluster(const ClusterMap& map, const Arguments& arguments) {
  const std::string name = arguments.get_text("name");
  const std::string rack = arguments.get_text("rack");
  std::set<std::string> racks;
  for (const MonitorInfo& monitor : map.header.monitors) racks.insert(monitor.rack);
  for (const NodeInfo& node : map.nodes) {
    if (node.membership == NodeMembership::kRemoved) continue;
    racks.insert(node.rack);
    const bool has_address = node.address == arguments.get_address("listen");
    if (node.name == name ? node.rack != rack || !has_address : has_address) {
      return Refusal{"NODE_EXISTS", fmt::format("node {} is in rack {} at {}", node.name, node.rack,
                                                format_address(node.address))};
    }
  }
  if (racks.contains(rack) || arguments.is_specified("new-rack")) return std::nullopt;
  return Refusal{"UNKNOWN_RACK",
                 fmt::format("the cluster has no rack {}, only {}; if it is new, add --new-rack",
                             rack, format_names({racks.begin(), racks.end()}, racks.size()))};
}

// The node would start with the file of an earlier attempt, and not with the flags.
Result<std::optional<Refusal>> check_against_config(const std::filesystem::path& path,
                                                    const Arguments& arguments) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return std::nullopt;
  const Result<toml::table> table = parse_toml_file(path);
  DODECA_RETURN_IF_ERROR(table);
  for (const char* key : {"rack", "listen"}) {
    const std::string expected_value = arguments.get_text(key);
    const std::string value = (*table)[key].value_or(expected_value);
    if (value == expected_value) continue;
    return Refusal{"CONFIG_DIFFERS",
                   fmt::format("{} has {}={}, not {}; correct or remove that file", path.native(),
                               key, value, expected_value)};
  }
  return std::nullopt;
}

Result<std::string> format_node_config(const Arguments& arguments, const ClusterFile& cluster,
                                       const std::filesystem::path& data_directory) {
  const Result<std::string> capacity = choose_capacity(arguments, data_directory);
  DODECA_RETURN_IF_ERROR(capacity);
  const Address address = arguments.get_address("listen");
  const std::string monitoring_address =
      fmt::format("{}:{}", format_host(address), address.port + kMonitoringPortOffset);
  DODECA_RETURN_IF_ERROR(parse_address(monitoring_address));
  toml::table table{{"capacity", *capacity},
                    {"cluster_file", cluster.path.native()},
                    {"data_directory", data_directory.native()},
                    {"listen", format_address(address)},
                    {"monitoring_listen", monitoring_address},
                    {"rack", arguments.get_text("rack")}};
  for (const std::string name : {"certificate", "key"}) {
    if (!arguments.is_specified("monitoring-" + name)) continue;
    table.insert("monitoring_" + name, arguments.get_path("monitoring-" + name).native());
  }
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

// Fails unless the formatted directory at `path` can be that of the node `name`.
Status check_formatted_directory(const std::filesystem::path& path, ClusterId cluster_id,
                                 const std::string& name, bool has_config) {
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  const Result<std::unique_ptr<Directory>> directory = runtime->open_directory(path);
  // A running node holds the lock, and has made these checks.
  if (has_error_code(directory, ErrorCode::kFailedPrecondition)) return {};
  DODECA_RETURN_IF_ERROR(directory);
  DODECA_RETURN_IF_ERROR(runtime->run_task(store::read_layout(**directory, "data", cluster_id)));
  if (!has_config)
    DODECA_RETURN_IF_ERROR(runtime->run_task(store::check_directory_is_unpaired(**directory)));
  return runtime->run_task(check_disk_owner(**directory, name));
}

// The node runs as the owner of its directory, and this command usually as root.
Status change_file_owners(const std::filesystem::path& directory) {
  const Result<struct stat> status = get_file_status(directory);
  DODECA_RETURN_IF_ERROR(status);
  for (auto entry = std::filesystem::recursive_directory_iterator(directory); entry != end(entry);
       ++entry) {
    const std::filesystem::path& path = entry->path();
    if (path.filename() == "lost+found") {
      entry.disable_recursion_pending();
    } else if (lchown(path.c_str(), status->st_uid, -1) != 0 && errno != ENOENT) {
      return make_errno_error("change the owner of", path.native());
    }
  }
  return {};
}

struct NodeChanges {
  bool has_formatted = false;
  bool has_written_config = false;
};

Result<NodeChanges> prepare_node(const Arguments& arguments,
                                 const std::filesystem::path& config_path) {
  const Result<ClusterFile> cluster = load_admin_file(get_admin_file_path(arguments));
  DODECA_RETURN_IF_ERROR(cluster);
  const std::filesystem::path directory =
      arguments.get_path("data-root") / arguments.get_text("name");
  const Result<std::string> config = format_node_config(arguments, *cluster, directory);
  DODECA_RETURN_IF_ERROR(config);
  const Result<std::string> present_config = read_text_file(config_path);
  if (!has_error_code(present_config, ErrorCode::kNotFound)) DODECA_RETURN_IF_ERROR(present_config);
  const bool is_formatted = std::filesystem::exists(directory / store::kIdentityFileName);
  const ClusterId cluster_id = cluster->connection.credentials.cluster_id;
  if (is_formatted) {
    DODECA_RETURN_IF_ERROR(check_formatted_directory(
        directory, cluster_id, arguments.get_text("name"), present_config.has_value()));
  }
  if (!present_config)
    DODECA_RETURN_IF_ERROR(create_text_file(config_path, *config, kPublicFileMode));
  const Status status = is_formatted ? Status() : format_node_directory(directory, cluster_id);
  if (!status && !present_config) std::filesystem::remove(config_path);
  DODECA_RETURN_IF_ERROR(status);
  DODECA_RETURN_IF_ERROR(sync_directory(config_path.parent_path()));
  DODECA_RETURN_IF_ERROR(change_file_owners(directory));
  return NodeChanges{!is_formatted, !present_config};
}

Result<Report> run_add(AdminClient& client, const Arguments& arguments) {
  const Address address = arguments.get_address("listen");
  if (const auto listener = client.get_runtime().get_network().listen({address.host}, {});
      !listener) {
    return make_error(ErrorCode::kInvalidArgument, "listen={} is no address of this machine: {}",
                      format_address(address), listener.error().message);
  }
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const std::string name = arguments.get_text("name");
  ChangeResponse response{(*map)->epoch, check_against_cluster(**map, arguments),
                          fmt::format("Node {} can be added.", name)};
  const std::filesystem::path config_path =
      arguments.get_path("config-directory") / (name + ".toml");
  // A member's file may have the former name of a renamed rack.
  const bool is_member = std::ranges::any_of((*map)->nodes, [&](const NodeInfo& node) {
    return node.name == name && node.membership != NodeMembership::kRemoved;
  });
  if (!response.refusal && !is_member) {
    const Result<std::optional<Refusal>> refusal = check_against_config(config_path, arguments);
    DODECA_RETURN_IF_ERROR(refusal);
    response.refusal = *refusal;
  }
  if (response.refusal || arguments.is_specified("check")) return make_change_report(response);
  const Result<NodeChanges> changes = prepare_node(arguments, config_path);
  DODECA_RETURN_IF_ERROR(changes);
  response.message =
      changes->has_formatted
          ? fmt::format("Formatted node {}, with {}.", name, config_path.native())
          : fmt::format("Node {} is already formatted, with {}.", name, config_path.native());
  Result<Report> report = make_change_report(response);
  report->json["changed"] = changes->has_formatted || changes->has_written_config;
  return report;
}

}  // namespace

Commands make_node_setup_commands() {
  return {make_admin_command(
      "node add", "Format a mounted disk and write its config file, on its machine",
      "r03n07 --rack r03 --listen 10.0.3.17:7100",
      {make_positional_parameter("name", ValueType::kName, "The node"),
       {"rack", ValueType::kName, "Its failure domain", Occurrence::kRequired},
       make_peer_address_parameter("listen", "Its address. Its metrics get the port plus 101",
                                   Occurrence::kRequired),
       {"new-rack", ValueType::kFlag, "Confirm a rack that the cluster does not have yet"},
       {"capacity", ValueType::kSize, "Its quota (default 95% of the file system)"},
       {"data-root", ValueType::kPath, "Contains its mount point, which has its name",
        Occurrence::kOptional, "/srv/dodeca"},
       {"config-directory", ValueType::kPath, "Gets NAME.toml, unless that exists",
        Occurrence::kOptional, "/etc/dodeca/nodes"},
       {"monitoring-certificate", ValueType::kPath, "As for `node run`"},
       {"monitoring-key", ValueType::kPath, "As for `node run`"},
       {"check", ValueType::kFlag, "Only check the name, the rack and the address"}},
      run_add)};
}

}  // namespace dodeca
