#pragma once

#include "map/cluster_map.h"

namespace dodeca {

struct NodeRoles {
  std::uint32_t slot_count = 0;             // Owned.
  std::uint32_t previous_slot_count = 0;    // As a former owner that a repair may wait for.
  std::uint32_t switching_slot_count = 0;   // Owned, with a previous holder. Includes rebuilds.
  std::uint32_t rebuilding_slot_count = 0;  // Owned, and being rebuilt.
  std::uint32_t runnable_move_count = 0;    // As destination; see is_move_runnable.

  bool holds_slots() const { return slot_count + previous_slot_count > 0; }
};

// What one pass over the placement table finds.
struct RoleIndex {
  std::vector<NodeRoles> roles_by_node;
  std::vector<ShardId> switching_shards;  // Have a previous holder.
  std::vector<ShardId> moving_shards;     // Have a destination, or a switch that is no rebuild.

  const NodeRoles& get_roles(NodeId node) const { return roles_by_node.at(to_integer(node)); }
};

RoleIndex build_role_index(const ClusterMap& map);
// Returns whether a planned move of `slot` has not been released yet.
bool is_slot_moving(const SlotAssignment& slot);

}  // namespace dodeca
