#pragma once

// The former owners of a slot. Each may have acknowledged writes, so it keeps its shard and serves
// piece reads until the present owner no longer needs it.

#include "map/cluster_map.h"

namespace dodeca {

// Returns the previous holder of `slot`, if any, and then its retained holders.
std::vector<NodeId> list_former_owners(const PlacementGroup& group, SlotIndex slot);
bool is_former_owner(const PlacementGroup& group, SlotIndex slot, NodeId node);

// Returns whether giving `shard` to `node` puts no more pieces into one rack than the fullest rack
// of the group has now.
bool keeps_rack_spread(const ClusterMap& map, ShardId shard, NodeId node);

}  // namespace dodeca
