#include "map/placement_topology.h"

#include <algorithm>
#include <map>

#include "map/id_ranges.h"

namespace dodeca {
namespace {

// Returns the smallest scale in [0, max_scale] at which the nondecreasing `get_total` reaches
// `total`.
template <class Function>
double solve_for_scale(double total, double max_scale, const Function& get_total) {
  // Capacities span 64 binary orders of magnitude, and a double has 53 significant bits.
  constexpr int kBisectionCount = 128;
  double min_scale = 0;
  for (int step = 0; step < kBisectionCount; ++step) {
    const double scale = (min_scale + max_scale) / 2;
    (get_total(scale) < total ? min_scale : max_scale) = scale;
  }
  return max_scale;
}

// Deals the pieces of a group to the racks in rounds, until 12 are dealt or no node is left.
void set_piece_counts(std::vector<PlacementRack>& racks) {
  int piece_count = 0;
  for (int round = 1; round <= kSlotCount && piece_count < kSlotCount; ++round) {
    piece_count = 0;
    for (PlacementRack& rack : racks) {
      rack.min_piece_count = rack.max_piece_count;
      rack.max_piece_count = std::min(round, static_cast<int>(rack.nodes.size()));
      piece_count += rack.max_piece_count;
    }
  }
}

}  // namespace

PlacementTopology build_topology(const std::vector<NodeInfo>& nodes,
                                 bool (*is_included)(const NodeInfo&)) {
  PlacementTopology topology;
  std::map<std::string_view, int> racks_by_name;
  for (int node = 0; node < std::ssize(nodes); ++node) {
    const int rack =
        racks_by_name.try_emplace(nodes[node].rack, racks_by_name.size()).first->second;
    topology.racks.resize(racks_by_name.size());
    topology.rack_by_node.push_back(rack);
    if (!is_included(nodes[node])) continue;
    topology.racks[rack].nodes.push_back(node);
    ++topology.included_node_count;
  }
  set_piece_counts(topology.racks);
  return topology;
}

std::vector<double> compute_slot_shares(const std::vector<NodeInfo>& nodes,
                                        const PlacementTopology& topology,
                                        std::size_t group_count) {
  // A scale is a number of slots per byte of capacity.
  const auto max_share = static_cast<double>(group_count);
  const auto get_node_share = [&](int node, double scale) {
    const auto capacity =
        static_cast<double>(std::max<std::uint64_t>(nodes[node].capacity_bytes, 1));
    return std::min(scale * capacity, max_share);
  };
  const auto sum_node_shares = [&](const PlacementRack& rack, double scale) {
    double sum = 0;
    for (const int node : rack.nodes) sum += get_node_share(node, scale);
    return sum;
  };
  const auto get_rack_share = [&](const PlacementRack& rack, double scale) {
    return std::clamp(sum_node_shares(rack, scale), rack.min_piece_count * max_share,
                      rack.max_piece_count * max_share);
  };
  const double cluster_scale =
      solve_for_scale(kSlotCount * max_share, max_share, [&](double scale) {
        double sum = 0;
        for (const PlacementRack& rack : topology.racks) sum += get_rack_share(rack, scale);
        return sum;
      });

  std::vector<double> shares(nodes.size());
  for (const PlacementRack& rack : topology.racks) {
    const double rack_scale =
        solve_for_scale(get_rack_share(rack, cluster_scale), max_share,
                        [&](double scale) { return sum_node_shares(rack, scale); });
    for (const int node : rack.nodes) shares[node] = get_node_share(node, rack_scale);
  }
  return shares;
}

std::vector<std::int64_t> compute_free_slot_counts(const ClusterMap& map,
                                                   const PlannerLimits& limits) {
  constexpr double kUnlimitedSlotCount = 1e12;
  std::vector<std::int64_t> free_counts;
  free_counts.reserve(map.nodes.size());
  for (const NodeInfo& node : map.nodes) {
    const auto reduced = limits.reduced_capacities.find(NodeId(free_counts.size()));
    const std::uint64_t capacity_bytes =
        reduced != limits.reduced_capacities.end() ? reduced->second : node.capacity_bytes;
    const double max_count = limits.bytes_per_slot == 0
                                 ? kUnlimitedSlotCount
                                 : limits.full_ratio * capacity_bytes / limits.bytes_per_slot;
    free_counts.push_back(static_cast<std::int64_t>(std::min(kUnlimitedSlotCount, max_count)));
  }
  for (const GroupId id : get_group_ids(map)) {
    const PlacementGroup& group = map.get_group(id);
    const std::int64_t weight = get_slot_weight(limits, id);
    for (const SlotAssignment& slot : group.slots) {
      free_counts.at(to_integer(slot.owner)) -= weight;
      if (slot.previous_holder != kNoNode)
        free_counts.at(to_integer(slot.previous_holder)) -= weight;
    }
    for (const auto& [slot, node] : group.retained_holders)
      free_counts.at(to_integer(node)) -= weight;
  }
  return free_counts;
}

std::int64_t get_slot_weight(const PlannerLimits& limits, GroupId group) {
  const auto excess = limits.excess_bytes_by_group.find(group);
  if (excess == limits.excess_bytes_by_group.end() || limits.bytes_per_slot == 0) return 1;
  return static_cast<std::int64_t>(1 + excess->second / limits.bytes_per_slot);
}

}  // namespace dodeca
