#pragma once

#include <algorithm>

#include "cluster/cluster_connection.h"

namespace dodeca {

// Returns a random delay for work that all nodes would otherwise start at the same instant. It is
// within `window`, which shrinks in proportion for a cluster of fewer than 240 nodes.
inline Duration draw_staggering_delay(ClusterConnection& connection, Duration window) {
  constexpr std::int64_t kFullNodeCount = 240;
  const std::int64_t node_count = std::min(std::ssize(connection.get_map()->nodes), kFullNodeCount);
  const Duration scaled_window = window * node_count / kFullNodeCount;
  return Duration(connection.get_runtime().generate_random() % (scaled_window.count() + 1));
}

}  // namespace dodeca
