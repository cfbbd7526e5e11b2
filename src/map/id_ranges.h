#pragma once

#include <boost/range/adaptor/transformed.hpp>
#include <boost/range/irange.hpp>

#include "map/cluster_map.h"

namespace dodeca {

// Returns the ids [0, count) in ascending order.
template <class Id>
auto make_id_range(std::size_t count) {
  return boost::irange(count) | boost::adaptors::transformed([](std::size_t id) { return Id(id); });
}

// Includes the removed nodes.
inline auto get_node_ids(const ClusterMap& map) { return make_id_range<NodeId>(map.nodes.size()); }

inline auto get_group_ids(const ClusterMap& map) {
  return make_id_range<GroupId>(map.groups.size());
}

inline auto get_shard_ids(const ClusterMap& map) {
  return boost::irange(map.groups.size() * kSlotCount) |
         boost::adaptors::transformed([](std::size_t index) {
           return ShardId{GroupId(index / kSlotCount), SlotIndex(index % kSlotCount)};
         });
}

inline bool contains_node(const ClusterMap& map, NodeId id) {
  return to_integer(id) < map.nodes.size() &&
         map.get_node(id).membership != NodeMembership::kRemoved;
}

}  // namespace dodeca
