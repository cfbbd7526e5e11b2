#include <algorithm>
#include <cmath>
#include <tuple>

#include "map/move_chain.h"
#include "map/placement_draft.h"
#include "map/planner.h"

namespace dodeca {
namespace {

// Slots go from nodes above their source threshold to nodes below their destination threshold.
struct Thresholds {
  const std::vector<int>& source;
  const std::vector<int>& destination;
};

class RebalancePlanner {
 public:
  RebalancePlanner(const ClusterMap& map, const PlacementTopology& topology,
                   const PlannerLimits& limits)
      : map_(map),
        topology_(topology),
        draft_(map, topology, limits),
        shares_(compute_slot_shares(map.nodes, topology, map.groups.size())),
        surpluses_(map.nodes.size()) {
    for (int node = 0; node < std::ssize(map.nodes); ++node) {
      min_counts_.push_back(static_cast<int>(std::floor(shares_[node] + kShareTolerance)));
      max_counts_.push_back(static_cast<int>(std::ceil(shares_[node] - kShareTolerance)));
      if (is_eligible_node(map.nodes[node])) eligible_nodes_.push_back(node);
      update_surplus(node);
    }
  }

  std::vector<PlannedMove> plan_moves() {
    for (int group = 0; group < std::ssize(map_.groups); ++group) {
      for (const int node : draft_.get_original_owners(group)) {
        if (!is_eligible_node(map_.nodes[node])) relocate_piece(group, node);
      }
      even_out_racks(group);
      even_out_hosts(group);
    }
    // Cheap transfers come first, and among them those that correct two nodes at once.
    const std::array<Thresholds, 3> phases = {
        {{max_counts_, min_counts_}, {max_counts_, max_counts_}, {min_counts_, min_counts_}}};
    for (const int max_added_moves : {0, 1, 2, INT32_MAX}) {
      for (const Thresholds& thresholds : phases) {
        if (max_added_moves == 1) apply_direct_moves(thresholds);
        while (apply_move_chain(draft_, list_sources(thresholds), list_destinations(thresholds),
                                max_added_moves)) {
        }
      }
    }
    return draft_.list_moves();
  }

 private:
  // Noise of under one slot breaks ties. Without it, equal sources and destinations would take
  // turns in a fixed order, and each destination would copy from only a few sources.
  void update_surplus(int node) {
    constexpr int kNoiseSteps = 1024;
    const int count = draft_.get_slot_count(node);
    surpluses_[node] = count - shares_[node] +
                       static_cast<double>(hash_to_index(node, count, kNoiseSteps)) / kNoiseSteps;
  }

  void replace_owner(int group, int source, int destination) {
    draft_.replace_owner(group, source, destination);
    update_surplus(source);
    update_surplus(destination);
  }

  // Returns the surplus of `node` in slots of the same kind, data or parity, as `slot`.
  double get_surplus_for_slot(int node, int slot) const {
    const double parity_surplus = static_cast<double>(draft_.get_parity_surplus(node)) / kSlotCount;
    return surpluses_[node] + (slot < kDataSlotCount ? -parity_surplus : parity_surplus);
  }

  // Moves the piece of `source` to a rack below its maximum, preferably one below its minimum.
  void relocate_piece(int group, int source) {
    const int slot = PlacementDraft::find_slot(draft_.get_owners(group), source);
    std::tuple<bool, double, int> best{true, HUGE_VAL, -1};
    for (int index = 0; index < std::ssize(topology_.racks); ++index) {
      const PlacementRack& rack = topology_.racks[index];
      const int piece_count =
          draft_.count_pieces(group, index) - (index == topology_.rack_by_node[source] ? 1 : 0);
      if (piece_count >= rack.max_piece_count) continue;
      for (const int node : rack.nodes) {
        const std::tuple candidate{piece_count >= rack.min_piece_count,
                                   get_surplus_for_slot(node, slot), node};
        if (candidate < best && draft_.can_join(group, source, node)) best = candidate;
      }
    }
    if (std::get<int>(best) >= 0) replace_owner(group, source, std::get<int>(best));
  }

  // Returns the owner that should leave its rack for an even spread, or -1.
  int find_misplaced_owner(int group, bool has_underfilled_rack) const {
    std::tuple<bool, bool, double, int> best{false, false, -HUGE_VAL, -1};
    for (int slot = 0; slot < kSlotCount; ++slot) {
      const int node = draft_.get_owners(group)[slot];
      const PlacementRack& rack = topology_.racks[topology_.rack_by_node[node]];
      const int piece_count = draft_.count_pieces(group, topology_.rack_by_node[node]);
      if (piece_count <= (has_underfilled_rack ? rack.min_piece_count : rack.max_piece_count))
        continue;
      best = std::max(
          best, {piece_count > rack.max_piece_count, draft_.get_host_allowance(group, node) < 0,
                 get_surplus_for_slot(node, slot), node});
    }
    return std::get<int>(best);
  }

  // A rack whose nodes cannot take a piece does not count.
  bool has_underfilled_rack(int group) const {
    for (int index = 0; index < std::ssize(topology_.racks); ++index) {
      const PlacementRack& rack = topology_.racks[index];
      if (rack.min_piece_count > 0 && draft_.count_pieces(group, index) < rack.min_piece_count &&
          std::ranges::any_of(rack.nodes,
                              [&](int node) { return draft_.can_join(group, -1, node); })) {
        return true;
      }
    }
    return false;
  }

  void even_out_racks(int group) {
    for (int attempt = 0; attempt < kSlotCount; ++attempt) {
      const int node = find_misplaced_owner(group, has_underfilled_rack(group));
      if (node < 0) return;
      relocate_piece(group, node);
    }
  }

  // Moves pieces from hosts above their limit to other hosts of the same rack.
  void even_out_hosts(int group) {
    while (true) {
      std::tuple<double, int, int> best{HUGE_VAL, -1, -1};
      for (int slot = 0; slot < kSlotCount; ++slot) {
        const int source = draft_.get_owners(group)[slot];
        if (draft_.get_host_allowance(group, source) >= 0) continue;
        for (const int node : topology_.racks[topology_.rack_by_node[source]].nodes) {
          if (!draft_.can_join(group, source, node)) continue;
          const double cost = get_surplus_for_slot(node, slot) - get_surplus_for_slot(source, slot);
          best = std::min(best, {cost, source, node});
        }
      }
      const auto [cost, source, destination] = best;
      if (source < 0) return;
      replace_owner(group, source, destination);
    }
  }

  std::vector<int> list_sources(const Thresholds& thresholds) const {
    std::vector<int> nodes = eligible_nodes_;
    std::erase_if(nodes, [&](int node) { return !is_source(thresholds, node); });
    return nodes;
  }
  std::vector<int> list_destinations(const Thresholds& thresholds) const {
    std::vector<int> nodes = eligible_nodes_;
    std::erase_if(nodes, [&](int node) { return !is_destination(thresholds, node); });
    return nodes;
  }
  bool is_source(const Thresholds& thresholds, int node) const {
    return draft_.get_slot_count(node) > thresholds.source[node];
  }
  bool is_destination(const Thresholds& thresholds, int node) const {
    return draft_.get_slot_count(node) < thresholds.destination[node] &&
           draft_.has_free_space(node);
  }

  // Returns a group that can go from `source` to `destination`, or -1. Prefers the kind of slot
  // that brings both nodes closer to the ratio of the code.
  int find_movable_group(int source, int destination) const {
    const bool prefers_parity =
        draft_.get_parity_surplus(source) - draft_.get_parity_surplus(destination) >
        kDataSlotCount - kParitySlotCount;
    const std::vector<int>& groups = draft_.get_groups(source);
    const std::size_t start = hash_to_index(source, groups.size(), groups.size());
    int fallback_group = -1;
    for (std::size_t step = 0; step < groups.size(); ++step) {
      const int group = groups[(start + step) % groups.size()];
      if (!draft_.can_move_to_rack(group, source, topology_.rack_by_node[destination]) ||
          !draft_.can_join(group, source, destination)) {
        continue;
      }
      const int slot = PlacementDraft::find_slot(draft_.get_owners(group), source);
      if ((slot >= kDataSlotCount) == prefers_parity) return group;
      fallback_group = group;
    }
    return fallback_group;
  }

  // Repeatedly moves a slot from the fullest possible source to the emptiest destination.
  void apply_direct_moves(const Thresholds& thresholds) {
    for (const int node : eligible_nodes_) update_surplus(node);
    const auto get_surplus = [&](int node) { return surpluses_[node]; };
    // A source that has nothing for one node of a rack rarely has anything for the others.
    std::vector<std::vector<int>> sources_by_rack(topology_.racks.size(), list_sources(thresholds));
    std::vector<int> destinations = list_destinations(thresholds);
    while (!destinations.empty()) {
      const auto destination = std::ranges::min_element(destinations, {}, get_surplus);
      std::vector<int>& sources = sources_by_rack[topology_.rack_by_node[*destination]];
      if (sources.empty() || !is_destination(thresholds, *destination)) {
        destinations.erase(destination);
        continue;
      }
      const auto source = std::ranges::max_element(sources, {}, get_surplus);
      const int group =
          is_source(thresholds, *source) ? find_movable_group(*source, *destination) : -1;
      if (group >= 0) {
        replace_owner(group, *source, *destination);
      } else {
        sources.erase(source);
      }
    }
  }

  const ClusterMap& map_;
  const PlacementTopology& topology_;
  PlacementDraft draft_;
  std::vector<double> shares_;
  std::vector<double> surpluses_;  // Slot count minus share, with noise.
  std::vector<int> min_counts_;    // The shares, rounded down.
  std::vector<int> max_counts_;    // The shares, rounded up.
  std::vector<int> eligible_nodes_;
};

// The slots of lost nodes take part in the planning, so that their rebuild has room, but a
// rebalance does not move them. Nor may it use a spread that only their loss has relaxed.
void erase_moves_of_rebuild(const ClusterMap& map, const PlacementTopology& topology,
                            std::vector<PlannedMove>& moves) {
  const PlacementTopology topology_before_loss =
      build_topology(map.nodes, [](const NodeInfo& node) {
        return is_eligible_node(node) || node.membership == NodeMembership::kOut;
      });
  const auto is_lost = [&](NodeId node) {
    return map.get_node(node).membership == NodeMembership::kOut;
  };
  std::erase_if(moves, [&](const PlannedMove& move) {
    const int rack = topology.rack_by_node[to_integer(move.destination)];
    const bool enters_relaxed_rack =
        rack != topology.rack_by_node[to_integer(move.source)] &&
        topology.racks[rack].max_piece_count > topology_before_loss.racks[rack].max_piece_count;
    return is_lost(move.source) ||
           (enters_relaxed_rack && std::ranges::any_of(map.get_group(move.shard.group).slots,
                                                       is_lost, &SlotAssignment::owner));
  });
}

}  // namespace

std::vector<PlannedMove> plan_rebalance(const ClusterMap& map, const PlannerLimits& limits) {
  const PlacementTopology topology = build_topology(map.nodes, is_eligible_node);
  if (topology.included_node_count < kSlotCount) return {};
  std::vector<PlannedMove> moves = RebalancePlanner(map, topology, limits).plan_moves();
  erase_moves_of_rebuild(map, topology, moves);
  return moves;
}

}  // namespace dodeca
