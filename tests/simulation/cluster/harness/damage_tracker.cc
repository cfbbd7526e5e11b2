#include "simulation/cluster/harness/damage_tracker.h"

#include <algorithm>

#include "common/log.h"
#include "map/admission.h"
#include "map/id_ranges.h"
#include "map/slot_holders.h"
#include "simulation/cluster/checkers/garbage_checker.h"

namespace dodeca {
namespace {

bool has_slot_role(const ClusterMap& map, ShardId shard, NodeId node) {
  const SlotAssignment& slot = map.get_slot(shard);
  return slot.owner == node || slot.destination == node ||
         is_former_owner(map.get_group(shard.group), shard.slot, node);
}

// Returns whether `owner` runs, and has the pieces of its versions that began by `max_begin_epoch`.
bool has_pieces_of_versions(const Machine& owner, ShardId shard, Epoch max_begin_epoch) {
  if (owner.node == nullptr) return false;
  Store& store = owner.node->get_store();
  return std::ranges::all_of(list_records(store, shard), [&](const WriteRecord& record) {
    if (!record.version || record.begin_epoch > max_begin_epoch) return true;
    const auto write = store.find_write(shard, record.id).value_or(std::nullopt);
    return write && write->has_pieces;
  });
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
    SlotSet slots = get_damaged_slots(damage.shard.group);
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
  return std::ranges::any_of(
      damages_, [&](const Damage& damage) { return damage.shard == shard && damage.node == node; });
}

bool DamageTracker::has_latent_damage() const {
  return std::ranges::any_of(damages_, &Damage::is_latent);
}

void DamageTracker::observe_map(const ClusterMap& previous, const ClusterMap& next) {
  // A report in `next` was made under `previous` or an earlier map.
  for (const NodeId id : get_node_ids(previous)) {
    if (!previous.get_node(id).is_declared_lost) continue;
    for (Damage& damage : damages_) {
      damage.has_overlapped_declaration |= is_holder(previous.get_group(damage.shard.group), id);
    }
  }
  std::erase_if(damages_, [&](const Damage& damage) { return is_repaired(damage, next); });
}

bool DamageTracker::is_repaired(const Damage& damage, const ClusterMap& map) const {
  const SlotAssignment& slot = map.get_slot(damage.shard);
  const NodeInfo& owner = map.get_node(slot.owner);
  if (damage.is_latent && has_slot_role(map, damage.shard, damage.node)) return false;
  if (slot.owner == damage.node && owner.start_epoch <= damage.epoch) return false;
  return slot.previous_holder == kNoNode && owner.has_reported &&
         !std::ranges::binary_search(owner.incomplete_groups, damage.shard.group) &&
         (!damage.has_overlapped_declaration ||
          has_pieces_of_versions(cluster_.get_node(slot.owner), damage.shard, damage.epoch));
}

}  // namespace dodeca
