#pragma once

// The files that `cluster init` writes: the identity that all daemons and operators share.

#include <filesystem>
#include <vector>

#include "cluster/cluster_connection.h"
#include "raft/raft_node.h"

namespace dodeca {

inline constexpr std::string_view kClusterFileName = "cluster.toml";
inline constexpr std::string_view kSecretFileName = "cluster.secret";
inline constexpr std::string_view kAdminFileName = "admin.toml";

struct ClusterFile {
  ConnectionOptions connection;
  std::vector<RaftMember> founding_monitors;
  std::filesystem::path path;
  std::filesystem::path secret_path;
  // Each permits reading metrics and the dashboard. They are derived from the secret and, during a
  // rotation, from the alternate one, and do not reveal them.
  std::vector<std::string> viewer_tokens;
  std::vector<Address> added_monitors;
};

// Parses "NAME,RACK,ADDRESS" values and numbers them from 1. Names and addresses must be distinct.
Result<std::vector<RaftMember>> parse_monitors(const std::vector<std::string>& specifications);

// Draws a cluster id and a secret, and writes the three files into the existing `directory`.
// Changes nothing if one of them exists.
Result<ClusterId> create_cluster_files(const std::filesystem::path& directory,
                                       const std::vector<std::string>& monitor_specifications);

// Also reads the secret, and refuses a secret file that other users can access.
Result<ClusterFile> load_cluster_file(const std::filesystem::path& path);
// Loads the cluster file that the operator's config at `path` references.
Result<ClusterFile> load_admin_file(const std::filesystem::path& path);

std::string format_cluster_id(ClusterId id);

}  // namespace dodeca
