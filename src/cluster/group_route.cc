#include "cluster/group_route.h"

#include "map/availability.h"

namespace dodeca {
namespace {

Holder make_holder(const ClusterMap& map, NodeId id, SlotIndex slot) {
  if (id == kNoNode) return {.slot = slot};
  const NodeInfo& node = map.get_node(id);
  return {
      id,  node.address, node.is_up, node.membership == NodeMembership::kOut, node.is_declared_lost,
      slot};
}

}  // namespace

GroupRoute make_route(const ClusterMap& map, GroupId group) {
  GroupRoute route{group, map.epoch, get_changed_epoch(map, group), get_counted_slots(map, group),
                   get_available_slots(map, group)};
  for (int slot = 0; slot < kSlotCount; ++slot) {
    const SlotAssignment& assignment = map.get_group(group).slots[slot];
    route.holders[slot] = make_holder(map, assignment.owner, slot);
    route.holders[kSlotCount + slot] = make_holder(map, assignment.previous_holder, slot);
  }
  for (const auto& [slot, node] : map.get_group(group).retained_holders) {
    route.holders.push_back(make_holder(map, node, slot));
  }
  return route;
}

GroupRoute make_route(ClusterConnection& connection, const ObjectKey& key) {
  const MapPointer map = connection.get_map();
  return make_route(*map, get_group_of_key(*map, key));
}

bool is_route_stale(ClusterConnection& connection, const GroupRoute& route) {
  const MapPointer map = connection.get_map();
  return map->epoch != route.map_epoch &&
         get_changed_epoch(*map, route.group) != route.changed_epoch;
}

SlotSet get_responsive_slots(ClusterConnection& connection, const GroupRoute& route,
                             Duration max_unresponsive_duration) {
  SlotSet slots;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    const Address address = route.holders[slot].address;
    if (connection.get_rpc_client().get_unresponsive_duration(address) <
        max_unresponsive_duration) {
      slots.insert(slot);
    }
  }
  return slots;
}

Status check_placement(const ClusterMap& map) {
  if (map.header.placement_state == PlacementState::kActive) return {};
  return make_error(ErrorCode::kUnavailable, "the map of epoch={} has no active placement",
                    map.epoch);
}

Task<Status> wait_for_placement(ClusterConnection& connection, TimePoint deadline) {
  while (!check_placement(*connection.get_map())) {
    const Epoch next_epoch = connection.get_map()->epoch + 1;
    if (!co_await connection.get_map_history().wait_for_epoch(next_epoch, deadline)) break;
  }
  co_return check_placement(*connection.get_map());
}

}  // namespace dodeca
