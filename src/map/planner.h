#pragma once

// Deterministic placement. Only nodes whose membership is kIn receive slots, in proportion to their
// capacity, whether they are up or not.

#include <vector>

#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

struct PlannedMove {
  ShardId shard;
  NodeId source = kNoNode;
  NodeId destination = kNoNode;

  bool operator==(const PlannedMove&) const = default;
};

struct PlannerLimits {
  // The expected live bytes of one slot. A node receives no slot that would take its slots past
  // full_ratio of its capacity.
  std::uint64_t bytes_per_slot = 0;
  double full_ratio = 0.9;
  // By node id: what each file system offers, if it is less than NodeInfo::capacity_bytes.
  std::map<NodeId, std::uint64_t> reduced_capacities;
  // The groups with unusually large slots, and the bytes by which each exceeds bytes_per_slot.
  std::map<GroupId, std::uint64_t> excess_bytes_by_group;
};

// Returns the first table, with only the owners set. Fails with fewer than 12 eligible nodes, and
// if `group_count` is not a power of two.
Result<std::vector<PlacementGroup>> plan_initial_placement(const std::vector<NodeInfo>& nodes,
                                                           std::size_t group_count);

// Returns the fewest moves, ordered by shard, that spread each group evenly over the racks, balance
// the slots and empty the draining nodes. Existing destinations are ignored. A destination is no
// owner or previous holder in its group, so the moves can run in any order. Afterwards each node
// has its share rounded down or up, if `limits` allows. The slots of lost nodes are left to
// plan_rebuild. Returns no moves with fewer than 12 eligible nodes.
std::vector<PlannedMove> plan_rebalance(const ClusterMap& map, const PlannerLimits& limits);

// Returns a new owner for as many of `shards` as possible, whose owners are lost. Each destination
// is up, has no lease and holds no other slot of the group. Planned moves yield if they leave no
// such node and `may_cancel_moves` is set. A group gets more pieces in one rack than an even spread
// requires only if `may_share_rack` is set; a rack counts until its nodes are removed. Earlier
// shards take precedence. Repeated shards and those outside the map are skipped.
std::vector<PlannedMove> plan_rebuild(const ClusterMap& map, const std::vector<ShardId>& shards,
                                      const PlannerLimits& limits, bool may_share_rack,
                                      bool may_cancel_moves = true);

}  // namespace dodeca
