#pragma once

#include "map/availability.h"
#include "map/id_ranges.h"

namespace dodeca {

// Returns by node id whether the node is a barrier owner of any group.
inline std::vector<bool> find_barrier_owners(const ClusterMap& map) {
  std::vector<bool> is_barrier_owner(map.nodes.size());
  for (const ShardId shard : get_shard_ids(map)) {
    if (get_barrier_slots(map, shard.group).contains(shard.slot)) {
      is_barrier_owner[to_integer(map.get_slot(shard).owner)] = true;
    }
  }
  return is_barrier_owner;
}

}  // namespace dodeca
