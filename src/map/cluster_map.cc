#include "map/cluster_map.h"

#include <algorithm>

#include "record/group_range.h"

namespace dodeca {

std::optional<NodeId> find_node_by_name(const ClusterMap& map, std::string_view name) {
  const auto node = std::ranges::find_if(map.nodes, [&](const NodeInfo& candidate) {
    return candidate.name == name && candidate.membership != NodeMembership::kRemoved;
  });
  if (node == map.nodes.end()) return std::nullopt;
  return NodeId(node - map.nodes.begin());
}

std::string find_bucket_name(const ClusterMap& map, BucketId id) {
  for (const auto& [name, bucket] : map.buckets) {
    if (bucket.id == id) return name;
  }
  return "#" + std::to_string(to_integer(id));
}

KeyHash compute_key_hash(const ObjectKey& key) {
  return static_cast<KeyHash>(compute_long_key_hash(key));
}

GroupId get_group_of_key(const ClusterMap& map, const ObjectKey& key) {
  const int depth = std::bit_width(map.groups.size() / 2);  // No group has been split.
  return get_group_id(get_group_range(compute_placement_hash(key), depth), depth);
}

Epoch get_changed_epoch(const ClusterMap& map, GroupId group) {
  const PlacementGroup& placement = map.get_group(group);
  Epoch epoch = std::max(placement.min_changed_epoch, map.header.fence_epoch);
  for (const SlotAssignment& slot : placement.slots) {
    for (const NodeId holder : {slot.owner, slot.previous_holder}) {
      if (holder != kNoNode) epoch = std::max(epoch, map.get_node(holder).fence_epoch);
    }
  }
  for (const RetainedHolder& holder : placement.retained_holders) {
    epoch = std::max(epoch, map.get_node(holder.node).fence_epoch);
  }
  return epoch;
}

Epoch get_write_horizon(const ClusterMap& map, GroupId group) {
  return std::max(map.header.write_horizon, map.get_group(group).early_write_horizon);
}

Epoch get_ownership_epoch(const ClusterMap& map, GroupId group) {
  return std::ranges::max(map.get_group(group).slots, {}, &SlotAssignment::ownership_epoch)
      .ownership_epoch;
}

}  // namespace dodeca
