#pragma once

// The `local` operations that talk to the monitors. After a failure or an interrupt, they kill the
// processes that they started.

#include "local/process_control.h"

namespace dodeca {

struct BringUpOptions {
  std::filesystem::path directory;
  ClusterShape shape;            // For a new cluster.
  ClusterShape specified_shape;  // The entries that an existing cluster must match.
  std::vector<std::pair<std::string, std::string>> settings;
  Duration timeout{};
};

// Creates or reopens a cluster, and returns once it accepts writes.
Result<Manifest> bring_up_cluster(const BringUpOptions& options);

// Returns the new nodes once they have registered. An empty parameter takes the value with which
// the cluster was created.
Result<Processes> add_rack(const std::filesystem::path& directory,
                           std::optional<std::uint32_t> node_count,
                           std::optional<std::uint64_t> capacity_bytes, Duration timeout);

}  // namespace dodeca
