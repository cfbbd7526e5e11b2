#pragma once

// DIR/cluster.json: the description of a local cluster, for the `local` commands and for scripts.

#include <filesystem>
#include <map>
#include <vector>

#include "local/process_table.h"
#include "report/report.h"
#include "runtime/linux/file_descriptor.h"

namespace dodeca {

inline constexpr std::string_view kManifestFileName = "cluster.json";
inline constexpr std::string_view kCertificateFileName = "gateway.crt";
inline constexpr std::string_view kPrivateKeyFileName = "gateway.key";

enum class Role { kMonitor, kNode, kGateway };
std::string get_role_name(Role role);

struct LocalProcess {
  Address get_monitoring_address() const { return {address.host, 7200}; }

  std::string name;
  Role role = Role::kNode;
  std::string rack;  // Empty for a gateway.
  Address address;
  std::optional<ProcessIdentity> identity;  // Empty if it is stopped.
};

// The flags of the `local up` that created the cluster, by name. An absent flag has the value 0.
using ClusterShape = std::map<std::string, std::uint64_t>;

inline bool is_https_enabled(const ClusterShape& shape) {
  return shape.contains("https") && shape.at("https") != 0;
}

// Returns 0 if the nodes have no fast directory.
inline std::uint64_t get_fast_capacity(const ClusterShape& shape) {
  return shape.contains("fast-capacity") ? shape.at("fast-capacity") : 0;
}
inline std::string get_fast_directory_name(const LocalProcess& node) { return node.name + "-fast"; }

struct Manifest {
  std::filesystem::path directory;
  std::uint32_t address_block = 0;
  ClusterShape shape;
  std::string access_key;  // Empty until the monitors have created it.
  std::string secret_key;
  std::vector<LocalProcess> processes;
  std::optional<ProcessIdentity> launcher;
};

std::filesystem::path get_config_path(const std::filesystem::path& directory,
                                      const LocalProcess& process);
std::filesystem::path get_log_path(const std::filesystem::path& directory,
                                   const LocalProcess& process);

// Omits the secret key.
Json convert_to_json(const Manifest& manifest);
// Forgets the processes that have exited. Returns kNotFound if there is no such file.
Result<Manifest> load_manifest(const std::filesystem::path& directory);
// Forgets the processes that have exited, and replaces the file atomically. Requires: the
// directory is locked.
Status save_manifest(Manifest& manifest);

// Waits for the lock and loads the manifest. It writes nothing, so it works on a full disk.
Result<Manifest> read_manifest(const std::filesystem::path& directory);
// Locks the directory, applies `update` to the manifest and saves it. Returns the result.
Result<Manifest> update_manifest(const std::filesystem::path& directory,
                                 const std::function<Status(Manifest&)>& update = {});

}  // namespace dodeca
