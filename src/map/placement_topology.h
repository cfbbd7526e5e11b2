#pragma once

// What a correct placement looks like for a node list. Internal to the planner.

#include <cstdint>
#include <vector>

#include "map/planner.h"

namespace dodeca {

// Bounds the rounding error of a computed share, in slots.
inline constexpr double kShareTolerance = 1e-6;

struct PlacementRack {
  std::vector<int> nodes;  // Indexes of the included nodes.
  // The pieces of one group that an even spread puts in this rack. They differ by at most 1.
  int min_piece_count = 0;
  int max_piece_count = 0;
};

struct PlacementTopology {
  std::vector<PlacementRack> racks;
  std::vector<int> rack_by_node;  // For all nodes, included or not.
  int included_node_count = 0;
};

inline bool is_eligible_node(const NodeInfo& node) {
  return node.membership == NodeMembership::kIn;
}

PlacementTopology build_topology(const std::vector<NodeInfo>& nodes,
                                 bool (*is_included)(const NodeInfo&));

// Returns the ideal slot count of each node: proportional to its capacity as far as the piece
// counts of its rack and the limit of one slot per group allow. Requires: 12 included nodes.
std::vector<double> compute_slot_shares(const std::vector<NodeInfo>& nodes,
                                        const PlacementTopology& topology, std::size_t group_count);

// Returns how many more slots each node may receive. A previous holder still uses its space.
std::vector<std::int64_t> compute_free_slot_counts(const ClusterMap& map,
                                                   const PlannerLimits& limits);
// Returns how many of those free slots one slot of `group` takes.
std::int64_t get_slot_weight(const PlannerLimits& limits, GroupId group);

// The sum over the slots of a node is its parity surplus, in twelfths of a slot. It is zero if the
// node has data and parity slots in the ratio of the code.
constexpr int get_parity_weight(int slot) {
  return slot < kDataSlotCount ? -kParitySlotCount : kDataSlotCount;
}

// Returns a pseudorandom value in [0, bound) that depends only on the arguments.
constexpr std::size_t hash_to_index(std::uint64_t first_key, std::uint64_t second_key,
                                    std::size_t bound) {
  return (mix_bits((first_key << 32) + second_key + 1) >> 32) * bound >> 32;
}

}  // namespace dodeca
