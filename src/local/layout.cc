#include "local/layout.h"

#include <atomic>
#include <future>

#include "command/cluster_setup.h"
#include "common/units.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "local/self_signed_certificate.h"
#include "store/store.h"

namespace dodeca {
namespace {

constexpr std::uint16_t kMonitorPort = 7000;
constexpr std::uint16_t kNodePort = 7100;
constexpr std::uint16_t kGatewayPort = 9000;
constexpr std::uint32_t kMonitorHostNumber = 254;
// Each process costs several fsync calls, which overlap well.
constexpr std::size_t kMaxProvisioningThreads = 32;

Address make_address(const Manifest& manifest, std::uint32_t rack_number, std::uint32_t host_number,
                     std::uint16_t port) {
  return {127U << 24 | manifest.address_block << 16 | rack_number << 8 | host_number, port};
}

std::string make_rack_name(std::uint32_t rack_number) { return fmt::format("r{:02}", rack_number); }

void append_nodes(Manifest& manifest, std::uint32_t rack_number, std::uint32_t node_count) {
  const std::string rack = make_rack_name(rack_number);
  for (std::uint32_t number = 1; number <= node_count; ++number) {
    manifest.processes.push_back({fmt::format("{}n{:02}", rack, number), Role::kNode, rack,
                                  make_address(manifest, rack_number, number, kNodePort)});
  }
}

// The paths are relative, so that a stopped cluster can be moved.
std::string format_config(const LocalProcess& process, const ClusterShape& shape) {
  std::string text = fmt::format("cluster_file = \"../{}\"\nlisten = \"{}\"\n", kClusterFileName,
                                 format_address(process.address));
  text +=
      fmt::format("monitoring_listen = \"{}\"\n", format_address(process.get_monitoring_address()));
  if (process.role == Role::kGateway) text += "drain_delay = \"0s\"\n";  // It has no load balancer.
  if (process.role != Role::kGateway) {
    text += fmt::format("name = \"{0}\"\ndata_directory = \"../{0}\"\n", process.name);
  } else if (shape.at("gateway-threads") != 0) {
    text += fmt::format("threads = {}\n", shape.at("gateway-threads"));
  }
  if (process.role == Role::kGateway && is_https_enabled(shape)) {
    text += fmt::format("tls_certificate = \"../{}\"\ntls_key = \"../{}\"\n", kCertificateFileName,
                        kPrivateKeyFileName);
  }
  if (process.role == Role::kGateway && shape.at("no-gateway-cache") != 0) {
    text += "cache_size = \"0\"\n";
  }
  if (process.role == Role::kNode) {
    text +=
        fmt::format("rack = \"{}\"\ncapacity = \"{}B\"\n", process.rack, shape.at("node-capacity"));
  }
  if (const auto size = shape.find("copy-cache-size");
      process.role == Role::kNode && size != shape.end() && size->second > 0) {
    text += fmt::format("copy_cache_size = \"{}B\"\n", size->second);
  }
  if (process.role == Role::kNode && get_fast_capacity(shape) > 0) {
    text += fmt::format("fast_directory = \"../{}\"\nfast_capacity = \"{}B\"\n",
                        get_fast_directory_name(process), get_fast_capacity(shape));
  }
  return text;
}

Status provision_process(const std::filesystem::path& directory, const LocalProcess& process,
                         const ClusterShape& shape, ClusterId cluster_id) {
  DODECA_RETURN_IF_ERROR(create_text_file(get_config_path(directory, process),
                                          format_config(process, shape), kPublicFileMode));
  if (process.role == Role::kGateway) return {};
  if (process.role == Role::kMonitor) return create_private_directory(directory / process.name);
  if (get_fast_capacity(shape) > 0)
    DODECA_RETURN_IF_ERROR(
        format_node_directory(directory / get_fast_directory_name(process), cluster_id));
  return format_node_directory(directory / process.name, cluster_id);
}

Status provision_processes(const std::filesystem::path& directory,
                           std::span<const LocalProcess> processes, const ClusterShape& shape) {
  const Result<ClusterFile> cluster = load_cluster_file(directory / kClusterFileName);
  DODECA_RETURN_IF_ERROR(cluster);
  std::atomic<std::size_t> next_index = 0;
  const auto run_worker = [&]() -> Status {
    for (std::size_t index = next_index++; index < processes.size(); index = next_index++) {
      DODECA_RETURN_IF_ERROR(provision_process(directory, processes[index], shape,
                                               cluster->connection.credentials.cluster_id));
    }
    return {};
  };
  std::vector<std::future<Status>> workers(std::min(processes.size(), kMaxProvisioningThreads));
  for (std::future<Status>& worker : workers) worker = std::async(std::launch::async, run_worker);
  for (std::future<Status>& worker : workers) {
    DODECA_RETURN_IF_ERROR(worker.get());
  }
  return sync_directory(get_config_path(directory, processes.front()).parent_path());
}

}  // namespace

Status validate_shape(const ClusterShape& shape) {
  const std::uint64_t rack_count = shape.at("racks");
  if (rack_count * shape.at("nodes-per-rack") < kSlotCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--racks {} times --nodes-per-rack {} must be at least {}, a node per piece",
                      rack_count, shape.at("nodes-per-rack"), kSlotCount);
  }
  if (get_fast_capacity(shape) > 0 && get_fast_capacity(shape) < kMinFastCapacity) {
    return make_error(ErrorCode::kInvalidArgument, "--fast-capacity {} must be at least {}",
                      format_size(get_fast_capacity(shape)), format_size(kMinFastCapacity));
  }
  if (shape.at("monitors") > rack_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--monitors {} must be at most --racks {}: each needs a different rack",
                      shape.at("monitors"), rack_count);
  }
  return {};
}

Status create_cluster_layout(Manifest& manifest) {
  std::vector<std::string> monitors;
  for (std::uint32_t number = 1; number <= manifest.shape.at("monitors"); ++number) {
    const LocalProcess monitor{fmt::format("mon{}", number), Role::kMonitor, make_rack_name(number),
                               make_address(manifest, number, kMonitorHostNumber, kMonitorPort)};
    monitors.push_back(
        fmt::format("{},{},{}", monitor.name, monitor.rack, format_address(monitor.address)));
    manifest.processes.push_back(monitor);
  }
  for (std::uint32_t number = 1; number <= manifest.shape.at("racks"); ++number) {
    append_nodes(manifest, number, manifest.shape.at("nodes-per-rack"));
  }
  for (std::uint32_t number = 1; number <= manifest.shape.at("gateways"); ++number) {
    manifest.processes.push_back({fmt::format("gw{}", number), Role::kGateway, "",
                                  make_address(manifest, 0, number, kGatewayPort)});
  }
  DODECA_RETURN_IF_ERROR(create_cluster_files(manifest.directory, monitors));
  if (is_https_enabled(manifest.shape))
    DODECA_RETURN_IF_ERROR(create_gateway_certificate(manifest));
  DODECA_RETURN_IF_ERROR(create_private_directory(
      get_config_path(manifest.directory, manifest.processes.front()).parent_path()));
  return provision_processes(manifest.directory, manifest.processes, manifest.shape);
}

Result<std::string> create_rack_layout(Manifest& manifest, std::uint32_t node_count,
                                       std::uint64_t capacity_bytes) {
  std::uint32_t rack_number = 1;
  for (const LocalProcess& process : manifest.processes) {
    rack_number = std::max(rack_number, (process.address.host >> 8 & 0xff) + 1);
  }
  if (rack_number > kMaxLocalCount) {
    return make_error(ErrorCode::kFailedPrecondition, "a local cluster has at most {} racks",
                      kMaxLocalCount);
  }
  append_nodes(manifest, rack_number, node_count);
  const auto nodes = std::span(manifest.processes).last(node_count);
  // An interrupted attempt may have left these. No node has run on them.
  for (const LocalProcess& node : nodes) {
    if (std::filesystem::remove(get_config_path(manifest.directory, node))) {
      std::filesystem::remove_all(manifest.directory / node.name);
      std::filesystem::remove_all(manifest.directory / get_fast_directory_name(node));
    }
  }
  ClusterShape shape = manifest.shape;
  shape["node-capacity"] = capacity_bytes;
  DODECA_RETURN_IF_ERROR(provision_processes(manifest.directory, nodes, shape));
  return make_rack_name(rack_number);
}

Status replace_node_disk(const Manifest& manifest, const LocalProcess& node) {
  const Result<ClusterFile> cluster = load_cluster_file(manifest.directory / kClusterFileName);
  DODECA_RETURN_IF_ERROR(cluster);
  const std::filesystem::path path = manifest.directory / node.name;
  if (std::filesystem::exists(path)) {
    // The lock excludes a daemon that was started by hand. The directory itself stays, since it may
    // be a mount point.
    const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
    const Result<std::unique_ptr<Directory>> lock = runtime->open_directory(path);
    DODECA_RETURN_IF_ERROR(lock);
    remove_directory_contents(path);
  }
  return format_node_directory(path, cluster->connection.credentials.cluster_id);
}

void remove_directory_contents(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::filesystem::remove_all(entry.path());
  }
}

}  // namespace dodeca
