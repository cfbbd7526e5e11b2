#include <sys/stat.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <regex>
#include <sstream>

#include "command/admin_client.h"
#include "command/cluster_setup.h"
#include "common/name_list.h"
#include "common/units.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "report/admin_reports.h"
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

std::filesystem::path get_node_directory(const Arguments& arguments, const char* root_parameter) {
  return arguments.get_path(root_parameter) / arguments.get_text("name");
}

bool is_formatted(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / store::kIdentityFileName);
}

bool has_fast_directory(const std::string& config) {
  return std::regex_search(config, std::regex(R"((^|\n)\s*fast_directory\s*=)"));
}

Status check_fast_root(const Arguments& arguments) {
  const std::filesystem::path root = arguments.get_path("fast-root");
  if (!std::filesystem::is_directory(root)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--fast-root {} is not a directory; mount the flash there", root.native());
  }
  const std::uint64_t size = std::filesystem::space(root).capacity;
  if (arguments.get_size("fast-capacity") <= size) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "--fast-capacity {} exceeds the {} of the file system of {}",
                    arguments.get_text("fast-capacity"), format_size(size), root.native());
}

// A mistyped rack would count as a failure domain of its own, or put one machine in two racks.
std::optional<Refusal> check_against_cluster(const ClusterMap& map, const Arguments& arguments) {
  const std::string name = arguments.get_text("name");
  const std::string rack = arguments.get_text("rack");
  const Address address = arguments.get_address("listen");
  const bool is_new = std::ranges::none_of(map.nodes, [&](const NodeInfo& node) {
    return node.name == name && node.membership != NodeMembership::kRemoved;
  });
  std::set<std::string> racks;
  for (const MonitorInfo& monitor : map.header.monitors) racks.insert(monitor.rack);
  for (const NodeInfo& node : map.nodes) {
    if (node.membership == NodeMembership::kRemoved) continue;
    racks.insert(node.rack);
    const bool has_address = node.address == address;
    if (node.name == name ? node.rack != rack || !has_address : has_address) {
      return Refusal{"NODE_EXISTS", fmt::format("node {} is in rack {} at {}", node.name, node.rack,
                                                format_address(node.address))};
    }
    // The address of a node that is down may belong to another machine by now.
    if (is_new && node.is_up && node.rack != rack &&
        format_host(node.address) == format_host(address)) {
      return Refusal{"WRONG_RACK",
                     fmt::format("machine {} runs node {} of rack {}, so it is not in rack {}",
                                 format_host(address), node.name, node.rack, rack)};
    }
  }
  if (racks.contains(rack) || arguments.is_specified("new-rack")) return std::nullopt;
  return Refusal{"UNKNOWN_RACK",
                 fmt::format("the cluster has no rack {}, only {}; if it is new, add --new-rack",
                             rack, format_names({racks.begin(), racks.end()}, racks.size()))};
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
  if (arguments.is_specified("fast-capacity")) {
    table.insert("fast_capacity", arguments.get_text("fast-capacity"));
    table.insert("fast_directory", get_node_directory(arguments, "fast-root").native());
  }
  for (const std::string name : {"certificate", "key"}) {
    if (!arguments.is_specified("monitoring-" + name)) continue;
    table.insert("monitoring_" + name, arguments.get_path("monitoring-" + name).native());
  }
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

// The node runs as the owner of its data directory, and this command usually as root.
Status format_for_owner(const std::vector<std::filesystem::path>& directories,
                        const std::filesystem::path& data_directory, ClusterId cluster_id) {
  DODECA_RETURN_IF_ERROR(create_private_directory(data_directory));
  const Result<struct stat> status = get_file_status(data_directory);
  DODECA_RETURN_IF_ERROR(status);
  for (const std::filesystem::path& directory : directories) {
    DODECA_RETURN_IF_ERROR(format_node_directory(directory, cluster_id));
    for (const std::filesystem::path& path : {directory, directory / store::kIdentityFileName}) {
      if (chown(path.c_str(), status->st_uid, -1) != 0) {
        return make_errno_error("change the owner of", path.native());
      }
    }
  }
  return {};
}

// Returns whether it changed anything.
Result<bool> prepare_node(const Arguments& arguments, const std::filesystem::path& config_path) {
  const Result<ClusterFile> cluster = load_admin_file(get_admin_file_path(arguments));
  DODECA_RETURN_IF_ERROR(cluster);
  const std::filesystem::path data_directory = get_node_directory(arguments, "data-root");
  const Result<std::string> config = format_node_config(arguments, *cluster, data_directory);
  DODECA_RETURN_IF_ERROR(config);
  const Result<std::string> present_config = read_text_file(config_path);
  if (!has_error_code(present_config, ErrorCode::kNotFound)) DODECA_RETURN_IF_ERROR(present_config);
  std::vector directories{data_directory};
  if (arguments.is_specified("fast-capacity")) {
    if (present_config && !has_fast_directory(*present_config)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} exists without fast_directory; add that key and fast_capacity first",
                        config_path.native());
    }
    DODECA_RETURN_IF_ERROR(check_fast_root(arguments));
    directories.push_back(get_node_directory(arguments, "fast-root"));
  }
  if (!present_config) {
    if (const auto used = std::ranges::find_if(directories, is_formatted);
        used != directories.end()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} is already formatted, but {} is missing", used->native(),
                        config_path.native());
    }
    DODECA_RETURN_IF_ERROR(create_text_file(config_path, *config, kPublicFileMode));
  }
  std::erase_if(directories, is_formatted);
  if (directories.empty()) return false;
  const Status status =
      format_for_owner(directories, data_directory, cluster->connection.credentials.cluster_id);
  if (!status && !present_config && std::ranges::none_of(directories, is_formatted)) {
    std::filesystem::remove(config_path);
  }
  DODECA_RETURN_IF_ERROR(status);
  DODECA_RETURN_IF_ERROR(sync_directory(config_path.parent_path()));
  return true;
}

Result<Report> run_add(AdminClient& client, const Arguments& arguments) {
  if (arguments.is_specified("fast-capacity")) {
    DODECA_RETURN_IF_ERROR(check_fast_capacity(arguments.get_size("fast-capacity")));
  }
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const std::string name = arguments.get_text("name");
  ChangeResponse response{(*map)->epoch, check_against_cluster(**map, arguments),
                          fmt::format("Node {} can be added.", name)};
  if (response.refusal || arguments.is_specified("check")) return make_change_report(response);
  const std::filesystem::path config_path =
      arguments.get_path("config-directory") / (name + ".toml");
  const Result<bool> has_changed = prepare_node(arguments, config_path);
  DODECA_RETURN_IF_ERROR(has_changed);
  response.message =
      *has_changed
          ? fmt::format("Formatted node {}, with {}.", name, config_path.native())
          : fmt::format("Node {} is already formatted, with {}.", name, config_path.native());
  Result<Report> report = make_change_report(response);
  report->json["changed"] = *has_changed;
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
       {"fast-capacity", ValueType::kSize, "Give it a directory on flash, with this quota"},
       {"fast-root", ValueType::kPath, "Gets its directory on flash, which has its name",
        Occurrence::kOptional, "/srv/dodeca-fast"},
       {"config-directory", ValueType::kPath, "Gets NAME.toml, unless that exists",
        Occurrence::kOptional, "/etc/dodeca/nodes"},
       {"monitoring-certificate", ValueType::kPath, "As for `node run`"},
       {"monitoring-key", ValueType::kPath, "As for `node run`"},
       {"check", ValueType::kFlag, "Only check the name, the rack and the address"}},
      run_add)};
}

}  // namespace dodeca
