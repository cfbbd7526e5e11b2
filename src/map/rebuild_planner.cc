#include <algorithm>
#include <tuple>

#include "map/admission.h"
#include "map/id_ranges.h"
#include "map/placement_topology.h"
#include "map/planner.h"
#include "map/slot_holders.h"

namespace dodeca {
namespace {

class RebuildPlanner {
 public:
  RebuildPlanner(const ClusterMap& map, const PlannerLimits& limits, bool may_share_rack)
      : map_(map),
        limits_(limits),
        // Lost nodes are included, so that the loss of a rack does not relax the spread.
        topology_(build_topology(
            map.nodes,
            [](const NodeInfo& node) { return node.membership != NodeMembership::kRemoved; })),
        may_share_rack_(may_share_rack),
        free_slot_counts_(compute_free_slot_counts(map, limits)),
        planned_slot_counts_(map.nodes.size()),
        slot_counts_(map.nodes.size()),
        parity_surpluses_(map.nodes.size()) {
    for (const ShardId shard : get_shard_ids(map)) {
      const SlotAssignment& assignment = map.get_slot(shard);
      count_slot(to_integer(get_final_owner(assignment)), shard.slot);
      if (assignment.destination == kNoNode) continue;
      planned_slot_counts_.at(to_integer(assignment.destination)) +=
          get_slot_weight(limits, shard.group);
    }
  }

  // Returns kNoNode if no node qualifies.
  NodeId assign_destination(ShardId shard, bool may_cancel_moves) {
    PlacementGroup& group =
        changed_groups_.try_emplace(shard.group, map_.get_group(shard.group)).first->second;
    SlotAssignment& assignment = group.slots[shard.slot];
    if (assignment.owner != map_.get_slot(shard).owner) return kNoNode;
    NodeId destination = find_best_destination(group, shard, /*respects_moves=*/true);
    if (destination == kNoNode && may_cancel_moves) {
      // The rebuild cancels the moves that conflict with it.
      PlacementGroup unplanned_group = group;
      for (SlotAssignment& slot : unplanned_group.slots) slot.destination = kNoNode;
      destination = find_best_destination(unplanned_group, shard, /*respects_moves=*/false);
    }
    if (destination == kNoNode) return kNoNode;
    assignment.owner = destination;
    count_slot(to_integer(destination), shard.slot);
    free_slot_counts_[to_integer(destination)] -= get_slot_weight(limits_, shard.group);
    return destination;
  }

 private:
  static NodeId get_final_owner(const SlotAssignment& slot) {
    return slot.destination != kNoNode ? slot.destination : slot.owner;
  }

  void count_slot(int node, int slot) {
    ++slot_counts_.at(node);
    parity_surpluses_[node] += get_parity_weight(slot);
  }

  // A slot that is being moved counts in the racks of both its owner and its destination.
  std::vector<int> count_other_pieces_by_rack(const PlacementGroup& group, int lost_slot) const {
    std::vector<int> piece_counts(topology_.racks.size());
    for (int slot = 0; slot < kSlotCount; ++slot) {
      if (slot == lost_slot) continue;
      const int rack = topology_.rack_by_node[to_integer(group.slots[slot].owner)];
      const int final_rack = topology_.rack_by_node[to_integer(get_final_owner(group.slots[slot]))];
      ++piece_counts[rack];
      if (final_rack != rack) ++piece_counts[final_rack];
    }
    return piece_counts;
  }

  // Prefers the rack with the fewest pieces, then the lowest utilization, then the parity ratio.
  NodeId find_best_destination(const PlacementGroup& group, ShardId shard,
                               bool respects_moves) const {
    const int slot = shard.slot;
    const std::int64_t weight = get_slot_weight(limits_, shard.group);
    const std::vector<int> piece_counts = count_other_pieces_by_rack(group, slot);
    const int lost_rack = topology_.rack_by_node[to_integer(group.slots[slot].owner)];
    std::tuple<int, double, int, NodeId> best{INT32_MAX, 0, 0, kNoNode};
    for (int node = 0; node < std::ssize(map_.nodes); ++node) {
      const auto id = static_cast<NodeId>(node);
      const NodeInfo& info = map_.nodes[node];
      if (!is_eligible_node(info)) continue;
      const int rack = topology_.rack_by_node[node];
      // The rack of the lost piece always qualifies, since the spread then stays as it is.
      const bool has_rack_room = may_share_rack_ || rack == lost_rack ||
                                 piece_counts[rack] < topology_.racks[rack].max_piece_count;
      const std::int64_t planned_count = respects_moves ? planned_slot_counts_[node] : 0;
      if (!has_rack_room || free_slot_counts_[node] - planned_count < weight) continue;
      const std::tuple candidate{piece_counts[rack],
                                 (slot_counts_[node] + 1.0) / (info.capacity_bytes + 1.0),
                                 parity_surpluses_[node] * get_parity_weight(slot), id};
      if (candidate < best && can_receive_rebuild(map_, shard, id) &&
          (!has_role(group, id) || is_former_owner(group, slot, id))) {
        best = candidate;
      }
    }
    return std::get<NodeId>(best);
  }

  const ClusterMap& map_;
  const PlannerLimits& limits_;
  PlacementTopology topology_;
  bool may_share_rack_;
  std::vector<std::int64_t> free_slot_counts_;
  std::vector<std::int64_t> planned_slot_counts_;  // The free slots that planned moves will take.
  std::vector<int> slot_counts_;                   // After the planned moves.
  std::vector<int> parity_surpluses_;
  std::map<GroupId, PlacementGroup> changed_groups_;
};

}  // namespace

std::vector<PlannedMove> plan_rebuild(const ClusterMap& map, const std::vector<ShardId>& shards,
                                      const PlannerLimits& limits, bool may_share_rack,
                                      bool may_cancel_moves) {
  RebuildPlanner planner(map, limits, may_share_rack);
  std::vector<PlannedMove> moves;
  for (const ShardId shard : shards) {
    if (!map.contains_shard(shard)) continue;
    const NodeId destination = planner.assign_destination(shard, may_cancel_moves);
    if (destination != kNoNode) moves.push_back({shard, map.get_slot(shard).owner, destination});
  }
  return moves;
}

}  // namespace dodeca
