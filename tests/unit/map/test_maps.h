#pragma once

#include <fmt/core.h>

#include "map/cluster_map.h"

namespace dodeca {

// Returns an active map of available nodes, each in its own rack. Slot s of group g is owned by
// node (g + s) % node_count.
inline ClusterMap make_test_map(int node_count, int group_count) {
  ClusterMap map{.epoch = 1,
                 .header = {.placement_state = PlacementState::kActive,
                            .feature_version = kLatestFeatureVersion}};
  for (int index = 0; index < node_count; ++index) {
    map.nodes.push_back({.name = fmt::format("n{}", index),
                         .rack = fmt::format("r{}", index),
                         .address = {static_cast<std::uint32_t>(index + 1), 7000},
                         .capacity_bytes = 1 << 30,
                         .disk_id = DiskId(index + 1),
                         .boot_id = BootId(index + 1),
                         .is_up = true,
                         .start_epoch = 1,
                         .fence_epoch = 1,
                         .catch_up_epoch = 1,
                         .has_reported = true});
  }
  for (int index = 0; index < group_count; ++index) {
    PlacementGroup& group = map.groups.emplace_back();
    for (int slot = 0; slot < kSlotCount; ++slot) {
      group.slots[slot] = {.owner = NodeId((index + slot) % node_count), .ownership_epoch = 1};
    }
  }
  return map;
}

}  // namespace dodeca
