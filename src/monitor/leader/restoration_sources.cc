#include "monitor/leader/restoration_sources.h"

#include <algorithm>

#include "map/admission.h"
#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/upgrade_state.h"

namespace dodeca {
namespace {

// Returns whether an available owner has neither restored the lost objects of `group` nor proven
// their loss again since `return_epoch`.
bool is_restoration_due(const ClusterMap& map, const FailureDetector& detector, GroupId group,
                        Epoch return_epoch) {
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const HeartbeatRequest* heartbeat = detector.find_heartbeat(map.get_slot({group, slot}).owner);
    if (heartbeat == nullptr) continue;
    const bool has_lost_objects =
        heartbeat->lost_count_by_group.contains(group) || heartbeat->needed_holders.contains(group);
    if (has_lost_objects && get_available_slots(map, group).contains(slot) &&
        (heartbeat->map_epoch < return_epoch ||
         heartbeat->groups_with_void_proofs.contains(group))) {
      return true;
    }
  }
  return false;
}

bool lacks_heartbeat(const ClusterMap& map, const FailureDetector& detector, GroupId group) {
  return std::ranges::any_of(map.get_group(group).slots, [&](const SlotAssignment& slot) {
    return map.get_node(slot.owner).is_up && detector.find_heartbeat(slot.owner) == nullptr;
  });
}

// Requires: lacks_heartbeat is false. An owner that has restarted reports no loss until it is
// synced.
bool may_have_lost_objects(const ClusterMap& map, const FailureDetector& detector, GroupId group) {
  const PlacementGroup& placement = map.get_group(group);
  return !placement.retained_holders.empty() ||
         get_synced_slots(map, group).size() < kWriteQuorum ||
         std::ranges::any_of(
             placement.slots,
             [&](const SlotAssignment& slot) {
               const HeartbeatRequest* heartbeat = detector.find_heartbeat(slot.owner);
               return heartbeat != nullptr && map.get_node(slot.owner).is_up &&
                      (heartbeat->lost_count_by_group.contains(group) ||
                       heartbeat->groups_with_void_proofs.contains(group));
             });
}

bool has_reported_loss(const PlacementGroup& placement, const FailureDetector& detector,
                       GroupId group) {
  return std::ranges::any_of(placement.slots, [&](const SlotAssignment& slot) {
    const HeartbeatRequest* heartbeat = detector.find_recent_heartbeat(slot.owner);
    return heartbeat != nullptr && heartbeat->lost_count_by_group.contains(group);
  });
}

// A node that is stopped under a lease has passed a barrier, which has used its pieces.
NodeSet list_absent_holders(const ClusterMap& map, const FailureDetector& detector, GroupId group) {
  const PlacementGroup& placement = map.get_group(group);
  NodeSet nodes;
  for (const auto& [slot, id] : placement.retained_holders) {
    const NodeInfo& node = map.get_node(id);
    if (is_retained_for_lost_objects(placement, id) && !node.is_up &&
        (node.is_declared_lost || !node.lease)) {
      nodes.insert(id);
    }
  }
  // Without a spare node, a lost one stays the owner.
  for (const SlotAssignment& slot : placement.slots) {
    if (map.get_node(slot.owner).is_declared_lost && has_reported_loss(placement, detector, group))
      nodes.insert(slot.owner);
  }
  return nodes;
}

}  // namespace

LostObjectHolders find_lost_object_holders(const ClusterMap& map, const FailureDetector& detector,
                                           const NodeSet& nodes) {
  LostObjectHolders holders;
  for (const GroupId group : get_group_ids(map)) {
    const NodeSet absent_nodes = list_absent_holders(map, detector, group);
    if (absent_nodes.empty()) continue;
    for (const NodeId id : nodes) {
      if (absent_nodes.contains(id) || map.get_node(id).is_declared_lost ||
          !is_holder(map.get_group(group), id)) {
        continue;
      }
      holders.requested_nodes.insert(id);
      holders.absent_nodes.insert(absent_nodes.begin(), absent_nodes.end());
    }
  }
  return holders;
}

std::map<NodeId, std::uint32_t> find_restoration_sources(const LeaderContext& context,
                                                         const FailureDetector& detector,
                                                         const NodeSet& nodes) {
  const ClusterMap& map = context.map;
  std::map<NodeId, std::uint32_t> group_count_by_node;
  for (const NodeId id : nodes) {
    const NodeInfo& node = map.get_node(id);
    if (!node.lease || node.lease->state != LeaseState::kGranted || node.is_declared_lost) continue;
    const bool has_returned =
        context.state.get_record(id).has_returned_under_lease || may_have_unrecorded_returns(map);
    for (const GroupId group : get_group_ids(map)) {
      if (is_holder(map.get_group(group), id) &&
          ((has_returned && (lacks_heartbeat(map, detector, group) ||
                             (!node.is_up && may_have_lost_objects(map, detector, group)))) ||
           is_restoration_due(map, detector, group, node.catch_up_epoch))) {
        ++group_count_by_node[id];
      }
    }
  }
  return group_count_by_node;
}

}  // namespace dodeca
