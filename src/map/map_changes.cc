#include "map/map_changes.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/slot_holders.h"

namespace dodeca {
namespace {

void fence_barrier_groups(ClusterMap& map) {
  if (!map.barrier) return;
  for (const GroupId group : get_group_ids(map)) {
    // A group has no requested node left if its previous holder was dropped during the barrier.
    if (!get_barrier_slots(map, group).empty() && get_changed_epoch(map, group) < map.epoch) {
      map.get_group(group).min_changed_epoch = map.epoch;
    }
  }
}

void set_retained_holders(ClusterMap& map, ShardId shard, const std::vector<NodeId>& nodes) {
  std::vector<RetainedHolder>& holders = map.get_group(shard.group).retained_holders;
  std::erase_if(holders, [&](const RetainedHolder& holder) { return holder.slot == shard.slot; });
  for (const NodeId node : nodes) holders.push_back({shard.slot, node});
}

}  // namespace

void switch_slot(ClusterMap& map, ShardId shard, NodeId owner, NodeId previous_holder,
                 bool is_rebuild) {
  SlotAssignment& slot = map.get_slot(shard);
  std::erase(map.get_node(slot.owner).incomplete_groups, shard.group);
  std::vector<NodeId> nodes = list_former_owners(map.get_group(shard.group), shard.slot);
  nodes.push_back(slot.owner);
  std::erase_if(nodes, [&](NodeId node) { return node == owner || node == previous_holder; });
  set_retained_holders(map, shard, nodes);
  slot = {.owner = owner,
          .previous_holder = previous_holder,
          .destination = slot.destination == owner ? kNoNode : slot.destination,
          .is_rebuild = is_rebuild,
          .ownership_epoch = map.epoch};
  map.get_group(shard.group).min_changed_epoch = map.epoch;
}

void drop_previous_holder(ClusterMap& map, ShardId shard, const std::set<NodeId>& needed_holders) {
  map.get_group(shard.group).min_changed_epoch = get_changed_epoch(map, shard.group);
  std::vector<NodeId> nodes = list_former_owners(map.get_group(shard.group), shard.slot);
  std::erase_if(nodes, [&](NodeId node) { return !needed_holders.contains(node); });
  set_retained_holders(map, shard, nodes);
  SlotAssignment& slot = map.get_slot(shard);
  slot.previous_holder = kNoNode;
  slot.is_rebuild = false;
}

void drop_retained_holder(ClusterMap& map, NodeId node) {
  for (const GroupId id : get_group_ids(map)) {
    PlacementGroup& group = map.get_group(id);
    const auto holder = std::ranges::find(group.retained_holders, node, &RetainedHolder::node);
    if (holder == group.retained_holders.end()) continue;
    group.min_changed_epoch = get_changed_epoch(map, id);
    group.retained_holders.erase(holder);
  }
}

void set_lease(ClusterMap& map, NodeId node, std::optional<Lease> lease) {
  map.get_node(node).lease = std::move(lease);
  map.get_node(node).fence_epoch = map.epoch;
}

void relax_lease(ClusterMap& map, NodeId node, std::optional<Lease> lease) {
  if (map.header.feature_version < kFeatureVersion4) return set_lease(map, node, std::move(lease));
  DODECA_CHECK(map.get_node(node).lease);
  map.get_node(node).lease = std::move(lease);
}

Epoch get_node_version(const NodeInfo& node) {
  return std::max(node.fence_epoch, node.lease ? node.lease->epoch : 0);
}

void complete_barrier(ClusterMap& map) {
  if (map.header.feature_version < kFeatureVersion4 || !map.barrier)
    return set_barrier(map, std::nullopt);
  const Barrier barrier = *std::exchange(map.barrier, std::nullopt);
  for (const GroupId group : get_group_ids(map)) {
    const SlotSet barrier_slots = barrier.slots_by_group.at(to_integer(group));
    if (!barrier_slots.empty() && barrier_slots != get_counted_slots(map, group))
      map.get_group(group).min_changed_epoch = map.epoch;
  }
}

void set_barrier(ClusterMap& map, std::optional<Barrier> barrier) {
  fence_barrier_groups(map);
  map.barrier = std::move(barrier);
  fence_barrier_groups(map);
}

void repeat_barrier(ClusterMap& map, Barrier barrier) {
  for (const GroupId group : get_group_ids(map)) {
    if (get_barrier_slots(map, group) != barrier.slots_by_group.at(to_integer(group)))
      map.get_group(group).min_changed_epoch = map.epoch;
  }
  map.barrier = std::move(barrier);
}

void advance_witness_epoch(ClusterMap& map) {
  map.header.witness_epoch = map.header.fence_epoch = map.epoch;
}

}  // namespace dodeca
