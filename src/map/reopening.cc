#include "map/reopening.h"

#include "map/availability.h"
#include "map/id_ranges.h"

namespace dodeca {

SlotSet get_remaining_slots(const ClusterMap& map, GroupId group) {
  SlotSet slots;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (!map.get_node(map.get_slot({group, slot}).owner).is_declared_lost) slots.insert(slot);
  }
  return slots;
}

ReopeningPlan plan_reopening(const ClusterMap& map) {
  ReopeningPlan plan;
  if (map.header.placement_state != PlacementState::kActive) return plan;
  for (const GroupId group : get_group_ids(map)) {
    const int synced_count = get_synced_slots(map, group).size();
    if (synced_count >= kReadQuorum - 1 || map.header.reopening_groups.contains(group)) continue;
    plan.groups.push_back(group);
    plan.min_synced_count = std::min(plan.min_synced_count, synced_count);
    for (const SlotAssignment& slot : map.get_group(group).slots) {
      const NodeInfo& owner = map.get_node(slot.owner);
      if (!owner.is_up && !owner.is_declared_lost) ++plan.group_count_by_blocking_node[slot.owner];
    }
  }
  return plan;
}

void finish_reopening(ClusterMap& map) {
  std::erase_if(map.header.reopening_groups,
                [&](GroupId group) { return get_synced_slots(map, group).size() >= kReadQuorum; });
}

void cancel_reopening(ClusterMap& map, NodeId node) {
  if (map.get_node(node).is_declared_lost) return;
  std::erase_if(map.header.reopening_groups,
                [&](GroupId group) { return is_holder(map.get_group(group), node); });
}

}  // namespace dodeca
