#include "node/reconciliation/group_view.h"

#include "map/availability.h"

namespace dodeca {

GroupView make_group_view(const ClusterMap& map, GroupId group) {
  const auto make_peer_view = [&](NodeId id) {
    const NodeInfo& node = map.get_node(id);
    return PeerView{node.address, node.is_up, node.membership == NodeMembership::kOut};
  };
  GroupView view{.group = group,
                 .changed_epoch = get_changed_epoch(map, group),
                 .up_slots = get_up_slots(map, group),
                 .available_slots = get_available_slots(map, group)};
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const SlotAssignment& assignment = map.get_slot({group, slot});
    view.owners[slot] = make_peer_view(assignment.owner);
    if (assignment.previous_holder != kNoNode) {
      view.previous_holders[slot] = make_peer_view(assignment.previous_holder);
      view.previous_holders[slot]->is_lost |= assignment.is_rebuild;
    }
  }
  return view;
}

}  // namespace dodeca
