#include "simulation/cluster/damage_tracker.h"

#include <algorithm>

#include "common/log.h"
#include "map/slot_holders.h"

namespace dodeca {
namespace {

bool has_slot_role(const ClusterMap& map, ShardId shard, NodeId node) {
  const SlotAssignment& slot = map.get_slot(shard);
  return slot.owner == node || slot.destination == node ||
         is_former_owner(map.get_group(shard.group), shard.slot, node);
}

}  // namespace

DamageTracker::DamageTracker(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.add_map_observer(std::bind_front(&DamageTracker::observe_map, this));
}

std::vector<DamageTracker::Damage> DamageTracker::list_node_damage(const Machine& machine,
                                                                   bool is_latent) const {
  const ClusterMap& map = cluster_.get_map();
  const std::optional<NodeId> id = find_node_by_name(map, machine.name);
  std::vector<Damage> damages;
  for (const ShardId shard : list_map_shards(map)) {
    if (id && has_slot_role(map, shard, *id)) {
      damages.push_back({shard, *id, map.epoch, is_latent});
    }
  }
  return damages;
}

bool DamageTracker::can_damage_node(const Machine& machine) const {
  return std::ranges::all_of(list_node_damage(machine, false), [&](const Damage& damage) {
    SlotSet slots = get_damaged_slots(damage.shard.group) | get_declared_slots(damage.shard.group);
    slots.insert(damage.shard.slot);
    return slots.size() <= kMaxDamagedSlotCount;
  });
}

void DamageTracker::record_damage(const Machine& machine, bool is_latent) {
  log_debug("damaged the disk of node={}: is_latent={}", machine.name, is_latent);
  std::ranges::copy(list_node_damage(machine, is_latent), std::back_inserter(damages_));
}

void DamageTracker::clear_latent_damage() {
  std::erase_if(damages_, [](const Damage& damage) { return damage.is_latent; });
}

SlotSet DamageTracker::get_damaged_slots(GroupId group) const {
  SlotSet slots;
  for (const Damage& damage : damages_) {
    if (damage.shard.group == group) slots.insert(damage.shard.slot);
  }
  return slots;
}

bool DamageTracker::is_shard_damaged(ShardId shard, NodeId node) const {
  return std::ranges::any_of(damages_, [&](const Damage& damage) {
    return damage.shard == shard && (damage.node == node || damage.node == kNoNode);
  });
}

SlotSet DamageTracker::get_declared_slots(GroupId group) const {
  const ClusterMap& map = cluster_.get_map();
  if (map.header.feature_version >= kFeatureVersion3) return {};
  const auto is_declared = [&](NodeId id) {
    return id != kNoNode && (map.get_node(id).is_declared_lost ||
                             pending_declarations_.contains(map.get_node(id).name));
  };
  SlotSet slots;
  for (SlotIndex index = 0; index < kSlotCount; ++index) {
    const SlotAssignment& slot = map.get_slot({group, index});
    if (is_declared(slot.owner) || is_declared(slot.previous_holder)) slots.insert(index);
  }
  return slots;
}

bool DamageTracker::has_latent_damage() const {
  return std::ranges::any_of(damages_, &Damage::is_latent);
}

void DamageTracker::observe_map(const ClusterMap& previous, const ClusterMap& next) {
  // Below kFeatureVersion3 a slot has two holders, so a rebuild during a switch abandons one.
  for (const ShardId shard : list_map_shards(previous)) {
    const SlotAssignment& before = previous.get_slot(shard);
    const SlotAssignment& after = next.get_slot(shard);
    if (previous.header.feature_version < kFeatureVersion3 && before.previous_holder != kNoNode &&
        after.owner != before.owner && after.owner != before.previous_holder) {
      damages_.push_back({shard, kNoNode, next.epoch});
      cluster_.report.count_event("map: rebuild abandons a holder");
    }
  }
  std::erase_if(damages_, [&](const Damage& damage) {
    const SlotAssignment& slot = next.get_slot(damage.shard);
    const NodeInfo& owner = next.get_node(slot.owner);
    if (damage.is_latent && has_slot_role(next, damage.shard, damage.node)) return false;
    if (slot.owner == damage.node && owner.start_epoch <= damage.epoch) return false;
    return slot.previous_holder == kNoNode && owner.has_reported &&
           !std::ranges::binary_search(owner.incomplete_groups, damage.shard.group);
  });
}

}  // namespace dodeca
