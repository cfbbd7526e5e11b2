#include "map/availability.h"

#include <algorithm>

namespace dodeca {
namespace {

template <class Predicate>
SlotSet select_slots(const ClusterMap& map, GroupId group, Predicate predicate) {
  SlotSet selected;
  const PlacementGroup& placement = map.get_group(group);
  for (int index = 0; index < kSlotCount; ++index) {
    const SlotAssignment& slot = placement.slots[index];
    if (predicate(slot, map.get_node(slot.owner))) selected.insert(index);
  }
  return selected;
}

bool is_serving(const SlotAssignment& slot, const NodeInfo& owner) {
  return owner.is_up && owner.membership != NodeMembership::kOut && owner.has_reported &&
         slot.previous_holder == kNoNode;
}

bool is_synced(GroupId group, const SlotAssignment& slot, const NodeInfo& owner) {
  return is_serving(slot, owner) && !std::ranges::binary_search(owner.incomplete_groups, group);
}

}  // namespace

SlotSet get_available_slots(const ClusterMap& map, GroupId group) {
  return select_slots(map, group, [&](const SlotAssignment& slot, const NodeInfo& owner) {
    return !owner.lease && is_synced(group, slot, owner);
  });
}

SlotSet get_synced_slots(const ClusterMap& map, GroupId group) {
  return select_slots(map, group, [&](const SlotAssignment& slot, const NodeInfo& owner) {
    return is_synced(group, slot, owner);
  });
}

SlotSet get_slots_on_full_disks(const ClusterMap& map, GroupId group) {
  return select_slots(map, group, [](const SlotAssignment& slot, const NodeInfo& owner) {
    return owner.is_disk_full && !owner.lease && is_serving(slot, owner);
  });
}

SlotSet get_counted_slots(const ClusterMap& map, GroupId group) {
  const SlotSet barrier_slots = get_barrier_slots(map, group);
  if (!barrier_slots.empty()) return barrier_slots;
  return select_slots(map, group,
                      [](const SlotAssignment&, const NodeInfo& owner) { return !owner.lease; });
}

SlotSet get_barrier_slots(const ClusterMap& map, GroupId group) {
  return map.barrier ? map.barrier->slots_by_group.at(to_integer(group)) : SlotSet{};
}

SlotSet get_up_slots(const ClusterMap& map, GroupId group) {
  return select_slots(map, group,
                      [](const SlotAssignment&, const NodeInfo& owner) { return owner.is_up; });
}

}  // namespace dodeca
