#include "map/role_index.h"

#include "map/admission.h"
#include "map/id_ranges.h"

namespace dodeca {

bool is_slot_moving(const SlotAssignment& slot) {
  return slot.destination != kNoNode || (slot.previous_holder != kNoNode && !slot.is_rebuild);
}

RoleIndex build_role_index(const ClusterMap& map) {
  RoleIndex index{.roles_by_node = std::vector<NodeRoles>(map.nodes.size())};
  for (const ShardId shard : get_shard_ids(map)) {
    const SlotAssignment& slot = map.get_slot(shard);
    NodeRoles& owner = index.roles_by_node[to_integer(slot.owner)];
    ++owner.slot_count;
    const bool is_switching = slot.previous_holder != kNoNode;
    if (is_switching) {
      ++owner.switching_slot_count;
      owner.rebuilding_slot_count += slot.is_rebuild;
      ++index.roles_by_node[to_integer(slot.previous_holder)].previous_slot_count;
      index.switching_shards.push_back(shard);
    }
    if (is_slot_moving(slot)) index.moving_shards.push_back(shard);
    if (slot.destination != kNoNode && is_move_runnable(map, shard)) {
      ++index.roles_by_node[to_integer(slot.destination)].runnable_move_count;
    }
  }
  for (const PlacementGroup& group : map.groups) {
    for (const auto& [slot, node] : group.retained_holders) {
      if (group.slots[slot].previous_holder != kNoNode || !map.get_node(node).is_declared_lost) {
        ++index.roles_by_node[to_integer(node)].previous_slot_count;
      }
    }
  }
  return index;
}

}  // namespace dodeca
