#pragma once

// The names, addresses, config files and disks of a local cluster. In the block 127.X, node N of
// rack R is 127.X.R.N, the monitor of that rack is 127.X.R.254, and gateway G is 127.X.0.G.

#include "local/manifest.h"

namespace dodeca {

// The limit of racks, of nodes per rack and of gateways: each number is one byte of an address.
inline constexpr std::uint32_t kMaxLocalCount = 250;

Status validate_shape(const ClusterShape& shape);

// These require that the directory is locked. They add to `manifest`, and do not save it.

// Writes the files of a new cluster with the shape and the address block of `manifest`.
Status create_cluster_layout(Manifest& manifest);
// Adds the next rack, and returns its name.
Result<std::string> create_rack_layout(Manifest& manifest, std::uint32_t node_count,
                                       std::uint64_t capacity_bytes);

// Deletes the contents of a stopped node's data directory, and formats it.
Status replace_node_disk(const Manifest& manifest, const LocalProcess& node);

void remove_directory_contents(const std::filesystem::path& directory);

}  // namespace dodeca
