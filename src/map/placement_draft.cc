#include "map/placement_draft.h"

#include <algorithm>

#include "map/admission.h"

namespace dodeca {

PlacementDraft::PlacementDraft(const ClusterMap& map, const PlacementTopology& topology,
                               const PlannerLimits& limits)
    : map_(map),
      topology_(topology),
      limits_(limits),
      original_owners_(map.groups.size()),
      owners_(map.groups.size()),
      groups_by_node_(map.nodes.size()),
      list_indexes_(map.groups.size()),
      parity_surpluses_(map.nodes.size()),
      free_slot_counts_(compute_free_slot_counts(map, limits)) {
  for (int group = 0; group < std::ssize(map.groups); ++group) {
    for (int slot = 0; slot < kSlotCount; ++slot) {
      original_owners_[group][slot] = to_integer(map.groups[group].slots[slot].owner);
      add_owner(group, slot, original_owners_[group][slot]);
    }
  }
}

int PlacementDraft::find_slot(const Owners& owners, int node) {
  const auto owner = std::ranges::find(owners, node);
  return owner == owners.end() ? -1 : static_cast<int>(owner - owners.begin());
}

int PlacementDraft::count_pieces(int group, int rack) const {
  return static_cast<int>(std::ranges::count_if(
      owners_[group], [&](int node) { return topology_.rack_by_node[node] == rack; }));
}

bool PlacementDraft::can_move_to_rack(int group, int source, int rack) const {
  const int source_rack = topology_.rack_by_node[source];
  return rack == source_rack ||
         (count_pieces(group, rack) < topology_.racks[rack].max_piece_count &&
          count_pieces(group, source_rack) > topology_.racks[source_rack].min_piece_count);
}

bool PlacementDraft::can_join(int group, int node) const {
  if (!is_eligible_node(map_.nodes[node]) || find_slot(owners_[group], node) >= 0) return false;
  if (is_original(group, node)) return true;
  return free_slot_counts_[node] >= get_slot_weight(limits_, GroupId(group)) &&
         !is_holder(map_.groups[group], static_cast<NodeId>(node));
}

void PlacementDraft::replace_owner(int group, int source, int destination) {
  const int slot = find_slot(owners_[group], source);
  remove_owner(group, slot);
  // An original node returns to its own slot, whose newcomer takes the vacant one.
  const int original_slot = find_slot(original_owners_[group], destination);
  if (original_slot >= 0 && original_slot != slot) {
    const int newcomer = owners_[group][original_slot];
    remove_owner(group, original_slot);
    add_owner(group, slot, newcomer);
  }
  add_owner(group, original_slot >= 0 ? original_slot : slot, destination);
}

std::vector<PlannedMove> PlacementDraft::list_moves() const {
  std::vector<PlannedMove> moves;
  for (int group = 0; group < std::ssize(owners_); ++group) {
    if (!is_changed(group)) continue;
    const Owners owners = pair_moves_within_racks(group);
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (owners[slot] == original_owners_[group][slot]) continue;
      moves.push_back({{static_cast<GroupId>(group), slot},
                       static_cast<NodeId>(original_owners_[group][slot]),
                       static_cast<NodeId>(owners[slot])});
    }
  }
  return moves;
}

void PlacementDraft::add_owner(int group, int slot, int node) {
  owners_[group][slot] = node;
  list_indexes_[group][slot] = get_slot_count(node);
  groups_by_node_[node].push_back(group);
  parity_surpluses_[node] += get_parity_weight(slot);
  if (node != original_owners_[group][slot])
    free_slot_counts_[node] -= get_slot_weight(limits_, GroupId(group));
}

void PlacementDraft::remove_owner(int group, int slot) {
  const int node = owners_[group][slot];
  std::vector<int>& groups = groups_by_node_[node];
  const int last_group = groups.back();
  const int list_index = list_indexes_[group][slot];
  groups[list_index] = last_group;
  list_indexes_[last_group][find_slot(owners_[last_group], node)] = list_index;
  groups.pop_back();
  owners_[group][slot] = -1;
  parity_surpluses_[node] -= get_parity_weight(slot);
  if (node != original_owners_[group][slot])
    free_slot_counts_[node] += get_slot_weight(limits_, GroupId(group));
}

// If one move left a rack and another entered it, the second could run first and exceed the piece
// count of the rack. Exchanging their destinations makes every order safe.
PlacementDraft::Owners PlacementDraft::pair_moves_within_racks(int group) const {
  const std::vector<int>& racks = topology_.rack_by_node;
  const Owners& sources = original_owners_[group];
  Owners destinations = owners_[group];
  const auto changes_rack = [&](int slot) {
    return racks[sources[slot]] != racks[destinations[slot]];
  };
  for (int slot = 0; slot < kSlotCount; ++slot) {
    for (int other = 0; other < kSlotCount && changes_rack(slot); ++other) {
      if (changes_rack(other) && racks[destinations[other]] == racks[sources[slot]]) {
        std::swap(destinations[slot], destinations[other]);
      }
    }
  }
  return destinations;
}

}  // namespace dodeca
