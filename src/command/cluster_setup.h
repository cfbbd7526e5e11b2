#pragma once

// The steps of creating a cluster that the `local` commands share with the manual procedure.

#include "command/admin_client.h"

namespace dodeca {

// Creates `path` if it does not exist. Fails, and changes nothing, unless it is empty.
Status format_node_directory(const std::filesystem::path& path, ClusterId cluster_id);

// Returns why some write would be refused, or the empty string if every one is accepted.
std::string describe_write_blocker(const ClusterMap& map);

Parameter make_group_count_parameter();

// Fails if `capacity_bytes` is too small for a fast directory.
Status check_fast_capacity(std::uint64_t capacity_bytes);

}  // namespace dodeca
