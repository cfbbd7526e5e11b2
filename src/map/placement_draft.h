#pragma once

#include <array>
#include <vector>

#include "map/placement_topology.h"

namespace dodeca {

// A modifiable copy of the owners of a map. Internal to the planner. Nodes, racks and groups are
// indexes. A node is "original" in a group if it is an owner in the map, and otherwise a newcomer;
// each newcomer costs one move, however often the draft changed before.
class PlacementDraft {
 public:
  using Owners = std::array<int, kSlotCount>;

  // `map` and `topology` must outlive the draft.
  PlacementDraft(const ClusterMap& map, const PlacementTopology& topology,
                 const PlannerLimits& limits);

  const PlacementTopology& get_topology() const { return topology_; }
  const Owners& get_owners(int group) const { return owners_[group]; }
  const Owners& get_original_owners(int group) const { return original_owners_[group]; }
  bool is_changed(int group) const { return owners_[group] != original_owners_[group]; }
  bool is_original(int group, int node) const {
    return find_slot(original_owners_[group], node) >= 0;
  }
  // Returns the slot of `node`, or -1.
  static int find_slot(const Owners& owners, int node);

  // Returns the groups in which `node` is an owner, in no particular order.
  const std::vector<int>& get_groups(int node) const { return groups_by_node_[node]; }
  int get_slot_count(int node) const { return static_cast<int>(groups_by_node_[node].size()); }
  int get_parity_surplus(int node) const { return parity_surpluses_[node]; }
  bool has_free_space(int node) const { return free_slot_counts_[node] > 0; }
  int count_pieces(int group, int rack) const;

  // Returns whether a piece may go from the rack of `source` to `rack` without a less even spread.
  bool can_move_to_rack(int group, int source, int rack) const;
  // Returns whether `node` has space and has no conflicting role in `group`.
  bool can_join(int group, int node) const;
  // Requires: `source` is an owner in `group`, and can_join(group, destination).
  void replace_owner(int group, int source, int destination);

  // Returns the difference to the map, ordered by shard.
  std::vector<PlannedMove> list_moves() const;

 private:
  void add_owner(int group, int slot, int node);
  void remove_owner(int group, int slot);
  Owners pair_moves_within_racks(int group) const;

  const ClusterMap& map_;
  const PlacementTopology& topology_;
  PlannerLimits limits_;
  std::vector<Owners> original_owners_;
  std::vector<Owners> owners_;
  std::vector<std::vector<int>> groups_by_node_;
  // The index of each group in groups_by_node_ of each of its owners.
  std::vector<std::array<int, kSlotCount>> list_indexes_;
  std::vector<int> parity_surpluses_;
  // A slot that leaves frees nothing, because the moves may run in any order.
  std::vector<std::int64_t> free_slot_counts_;
};

}  // namespace dodeca
