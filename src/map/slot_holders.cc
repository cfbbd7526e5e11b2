#include "map/slot_holders.h"

#include <algorithm>

namespace dodeca {

std::vector<NodeId> list_former_owners(const PlacementGroup& group, SlotIndex slot) {
  std::vector<NodeId> nodes;
  if (const NodeId node = group.slots[slot].previous_holder; node != kNoNode) nodes.push_back(node);
  for (const RetainedHolder& holder : group.retained_holders) {
    if (holder.slot == slot) nodes.push_back(holder.node);
  }
  return nodes;
}

bool is_former_owner(const PlacementGroup& group, SlotIndex slot, NodeId node) {
  return std::ranges::count(list_former_owners(group, slot), node) > 0;
}

bool keeps_rack_spread(const ClusterMap& map, ShardId shard, NodeId node) {
  const std::string& rack = map.get_node(node).rack;
  if (rack == map.get_node(map.get_slot(shard).owner).rack) return true;
  std::map<std::string_view, int> piece_count_by_rack;
  int max_piece_count = 0;
  for (const SlotAssignment& slot : map.get_group(shard.group).slots) {
    max_piece_count =
        std::max(max_piece_count, ++piece_count_by_rack[map.get_node(slot.owner).rack]);
  }
  return piece_count_by_rack[rack] < max_piece_count;
}

}  // namespace dodeca
