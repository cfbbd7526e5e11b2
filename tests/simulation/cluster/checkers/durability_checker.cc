#include "simulation/cluster/checkers/durability_checker.h"

#include "map/admission.h"
#include "map/slot_holders.h"
#include "record/tail_key.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/checkers/tail_checker.h"

namespace dodeca {
namespace {

// Grants are about this many times rarer than acknowledgements.
constexpr double kGrantSamplingWeight = 50;
constexpr std::size_t kMaxRecordsPerOperation = 256;

// The guards of a conditional write, and its copies of expired writes, have its timestamp too.
bool is_own_version(const WriteRecord& record, const Operation& operation) {
  return record.key == operation.key && record.version &&
         record.version->tag.revisions.size() < kRevisionKindCount;
}

bool has_granted_lease(const NodeInfo& node) {
  return node.lease && node.lease->state == LeaseState::kGranted;
}

// Such a node keeps its shard only for lost objects.
bool is_retained_after_release(const ClusterMap& map, ShardId shard, NodeId holder) {
  const SlotAssignment& slot = map.get_slot(shard);
  return holder != slot.owner && slot.previous_holder == kNoNode;
}

}  // namespace

DurabilityChecker::DurabilityChecker(SimulatedCluster& cluster, const DamageTracker& damage,
                                     double disk_copy_probability)
    : cluster_(cluster), damage_(damage), disk_copy_probability_(disk_copy_probability) {
  // An event without a delay runs before any other process learns of the map.
  cluster.add_map_observer([this](const ClusterMap& previous, const ClusterMap& next) {
    cluster_.simulator.schedule_event(
        0s, [this, &previous, &next] { check_map_change(previous, next); });
  });
}

void DurabilityChecker::observe_acknowledgement(const Operation& operation) {
  cluster_.simulator.schedule_event(0s, [this, operation] { check_acknowledgement(operation); });
}

void DurabilityChecker::check_acknowledgement(const Operation& operation) {
  const std::optional<WriteRecord> record = find_record(operation);
  // A saved higher version has removed the write everywhere, or else the history check fails.
  if (!record) {
    cluster_.report.count_event("check: acknowledged write already superseded");
    return;
  }
  add_acknowledged_record(*record);
  cluster_.report.count_event("check: acknowledgement");
  sample_disk_copies(1, "P1: after a power loss at an acknowledgement");
}

void DurabilityChecker::observe_saved_write(const ObjectKey& key, const WriteId& id) {
  cluster_.simulator.schedule_event(0s, [this, key, id] { check_saved_write(key, id); });
}

void DurabilityChecker::check_saved_write(const ObjectKey& key, const WriteId& id) {
  const std::vector<WriteRecord> records = list_highest_versions(cluster_, key);
  const auto record = std::ranges::find(records, id, &WriteRecord::id);
  if (record == records.end()) return;
  add_acknowledged_record(*record);
  if (!record->has_tails()) return;
  const BlobReference& anchor = record->blobs.front();
  for (std::size_t index = 0; index < anchor.manifest->tails.size(); ++index) {
    const std::vector<WriteRecord> tails =
        list_highest_versions(cluster_, make_tail_key(key, anchor, index));
    const auto tail = std::ranges::find_if(tails, [](const WriteRecord& candidate) {
      return !candidate.version->is_tombstone && candidate.version->kind != WriteKind::kCopy;
    });
    if (tail == tails.end()) continue;
    add_acknowledged_record(*tail);
    cluster_.report.count_event("check: tail of an acknowledged head");
  }
}

void DurabilityChecker::add_acknowledged_record(const WriteRecord& record) {
  WriteRecord& highest = acknowledged_records_.try_emplace(record.key, record).first->second;
  if (highest.version->tag < record.version->tag) highest = record;
  check_record(inspector_, record, kWriteQuorum, "P1: at an acknowledgement");
}

std::optional<WriteRecord> DurabilityChecker::find_record(const Operation& operation) {
  const ClusterMap& map = cluster_.get_map();
  const GroupId group = get_group_of_key(map, operation.key);
  const WriteId first_id{std::uint64_t(operation.start_wall_time.time_since_epoch() / 1us)};
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const Machine& owner = cluster_.get_node(map.get_slot({group, slot}).owner);
    if (owner.node == nullptr) continue;
    Store& store = owner.node->get_store();
    const auto summaries = store.list_writes({group, slot}, first_id, kMaxRecordsPerOperation);
    if (!summaries) continue;
    for (const WriteSummary& summary : *summaries) {
      if (summary.id.timestamp_us != first_id.timestamp_us) break;
      const auto write = store.find_write({group, slot}, summary.id).value_or(std::nullopt);
      if (write && is_own_version(write->record, operation)) return write->record;
    }
  }
  return std::nullopt;
}

void DurabilityChecker::check_map_change(const ClusterMap& previous, const ClusterMap& next) {
  for (std::size_t index = 0; index < previous.groups.size(); ++index) {
    const GroupCheckpoint& checkpoint = next.groups[index].checkpoint;
    if (checkpoint == previous.groups[index].checkpoint) continue;
    cluster_.report.count_event("map: checkpoint");
    record_collected_tombstones(GroupId(index), checkpoint.horizon);
  }
  std::erase_if(retained_shards_, [&](const auto& entry) {
    const auto [shard, node] = entry.first;
    if (is_holder(next.get_group(shard.group), node)) return next.get_slot(shard).owner == node;
    check_release(shard, node, entry.second);
    return true;
  });
  for (const ShardId shard : list_map_shards(previous)) {
    const NodeId old_owner = previous.get_slot(shard).owner;
    if (old_owner != next.get_slot(shard).owner) record_displaced_owner(next, shard, old_owner);
  }
  bool is_grant = false;
  for (std::size_t index = 0; index < previous.nodes.size(); ++index) {
    if (!has_granted_lease(next.nodes[index]) || has_granted_lease(previous.nodes[index])) continue;
    is_grant = true;
    grants_[NodeId(index)] = {next.nodes[index].is_declared_lost, find_lost_writes()};
  }
  if (!is_grant && previous.groups == next.groups) return;
  for (const auto& [key, record] : acknowledged_records_) {
    check_record(inspector_, record, kWriteQuorum,
                 is_grant ? "P3: at a grant" : "P5: at a change of the placement");
  }
  if (is_grant) sample_disk_copies(kGrantSamplingWeight, "P3: after a power loss at a grant");
}

void DurabilityChecker::record_collected_tombstones(GroupId group, Epoch horizon) {
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const Machine& owner = cluster_.get_node(cluster_.get_map().get_slot({group, slot}).owner);
    Store* store = inspector_.get_store(owner);
    if (store == nullptr) continue;
    for (const WriteRecord& record : list_records(*store, {group, slot})) {
      if (!record.version || !record.version->is_tombstone ||
          std::max(record.begin_epoch, record.version->tag.epoch) >= horizon) {
        continue;
      }
      Tag& tag = collected_tags_[record.key];
      if (record.version->tag <= tag) continue;
      tag = record.version->tag;
      check_tombstone_is_shared(group, record);
    }
  }
}

// Justifies is_collected: once the tombstone is removed, a lower version would be the highest.
void DurabilityChecker::check_tombstone_is_shared(GroupId group, const WriteRecord& tombstone) {
  const ClusterMap& map = cluster_.get_map();
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const Machine& owner = cluster_.get_node(map.get_slot({group, slot}).owner);
    Store* store = inspector_.get_store(owner);
    if (store == nullptr || damage_.get_damaged_slots(group).contains(slot)) continue;
    const auto write =
        store->find_highest_version({group, slot}, tombstone.key).value_or(std::nullopt);
    if (!write || write->record.version->tag >= tombstone.version->tag) continue;
    cluster_.report.add_violation(
        "checkpoint: epoch={} collects a tombstone of key={}, but owner={} has only value={}",
        map.epoch, tombstone.key.name, owner.name, write->record.version->attributes.etag);
  }
  cluster_.report.count_event("check: collected tombstone");
}

bool DurabilityChecker::is_collected(const WriteRecord& record) const {
  const auto entry = collected_tags_.find(record.key);
  return entry != collected_tags_.end() && record.version->tag <= entry->second;
}

void DurabilityChecker::record_displaced_owner(const ClusterMap& map, ShardId shard, NodeId node) {
  const Machine& machine = cluster_.get_node(node);
  const RetainedShard retained{machine.node != nullptr && inspector_.has_shard(machine, shard) &&
                                   !damage_.get_damaged_slots(shard.group).contains(shard.slot),
                               machine.disk_damage_count};
  if (is_holder(map.get_group(shard.group), node)) {
    retained_shards_[{shard, node}] = retained;
  } else {
    check_release(shard, node, retained);
  }
}

void DurabilityChecker::check_release(ShardId shard, NodeId holder, RetainedShard retained) {
  const ClusterMap& map = cluster_.get_map();
  if (damage_.is_shard_damaged(shard, holder) ||
      damage_.is_shard_damaged(shard, map.get_slot(shard).owner)) {
    return;
  }
  const Machine& source = cluster_.get_node(holder);
  const Machine& owner = cluster_.get_node(map.get_slot(shard).owner);
  if (retained.was_stored && retained.disk_damage_count == source.disk_damage_count &&
      !inspector_.has_shard(source, shard)) {
    cluster_.report.add_violation("P5: node={} removed group={} before its release at epoch={}",
                                  source.name, to_integer(shard.group), map.epoch);
  }
  for (const auto& [key, record] : acknowledged_records_) {
    if (get_group_of_key(map, key) != shard.group || record.blobs.empty()) continue;
    const HeldWrite copy = inspector_.inspect_write(owner, shard, record);
    if (copy.has_pieces || copy.has_higher_version) continue;
    // The previous holder may not have collected the version and its tombstone.
    if (!copy.has_version && is_collected(record)) continue;
    const HeldWrite original = inspector_.inspect_write(source, shard, record);
    if (!original.has_version || !original.has_pieces) continue;
    cluster_.report.add_violation(
        "P5: epoch={} releases node={} from group={}, but owner={} lacks key={} value={}",
        map.epoch, source.name, to_integer(shard.group), owner.name, key.name,
        record.version->attributes.etag);
  }
  cluster_.report.count_event("check: release");
}

SlotSet DurabilityChecker::add_holding_slots(DiskInspector& inspector, const WriteRecord& record,
                                             SlotSet slots, int slot_count,
                                             const HolderFilter& is_counted) {
  const ClusterMap& map = cluster_.get_map();
  const GroupId group = get_group_of_key(map, record.key);
  // The running nodes come first, since the others need a copy of their disk.
  for (const bool is_running : {true, false}) {
    for (SlotIndex slot = 0; slot < kSlotCount && slots.size() < slot_count; ++slot) {
      std::vector<NodeId> holders = list_former_owners(map.get_group(group), slot);
      holders.insert(holders.begin(), map.get_slot({group, slot}).owner);
      for (const NodeId id : holders) {
        if (slots.contains(slot) || !is_counted({group, slot}, id)) continue;
        const Machine& machine = cluster_.get_node(id);
        if ((machine.node != nullptr) != is_running) continue;
        const HeldWrite held = inspector.inspect_write(machine, {group, slot}, record);
        if ((held.has_version && held.has_pieces) || held.has_higher_version) slots.insert(slot);
      }
    }
  }
  return slots;
}

std::set<WriteId> DurabilityChecker::find_lost_writes() {
  const ClusterMap& map = cluster_.get_map();
  const auto is_source = [&](ShardId shard, NodeId id) {
    const NodeInfo& node = map.get_node(id);
    return !is_retained_after_release(map, shard, id) || node.is_up ||
           (has_granted_lease(node) && !node.is_declared_lost);
  };
  std::set<WriteId> ids;
  for (const auto& [key, record] : acknowledged_records_) {
    if (!map.get_group(get_group_of_key(map, key)).retained_holders.empty() &&
        add_holding_slots(inspector_, record, {}, kDataSlotCount, is_source).size() <
            kDataSlotCount) {
      ids.insert(record.id);
    }
  }
  return ids;
}

void DurabilityChecker::check_record(DiskInspector& inspector, const WriteRecord& record,
                                     int slot_count, const char* occasion) {
  if (is_collected(record)) return;
  const ClusterMap& map = cluster_.get_map();
  const GroupId group = get_group_of_key(map, record.key);
  const SlotSet damaged_slots = damage_.get_damaged_slots(group);
  // A quorum must not depend on a leased node, but a complete stripe includes its piece.
  const auto is_counted = [&](ShardId shard, NodeId id) {
    if (slot_count == kSlotCount || !has_granted_lease(map.get_node(id))) return true;
    const Grant& grant = grants_[id];
    return grant.lost_writes.contains(record.id) ||
           (grant.was_declared_lost && is_retained_after_release(map, shard, id));
  };
  const SlotSet slots = add_holding_slots(inspector, record, damaged_slots, slot_count, is_counted);
  if (slots.size() >= slot_count) return;
  cluster_.report.add_violation(
      "{} in epoch={}, key={} value={} of group={} is only in slots={:012b} damaged_slots={:012b}",
      occasion, map.epoch, record.key.name, record.version->attributes.etag, to_integer(group),
      (slots - damaged_slots).bits, damaged_slots.bits);
}

void DurabilityChecker::sample_disk_copies(double weight, const char* occasion) {
  if (cluster_.simulator.get_random().draw_bool(weight * disk_copy_probability_)) {
    check_disk_copies(kWriteQuorum, occasion);
  }
}

void DurabilityChecker::check_disk_copies(int slot_count, const char* occasion) {
  DiskInspector inspector(cluster_, true);
  for (const auto& [key, record] : acknowledged_records_) {
    check_record(inspector, record, slot_count, occasion);
  }
}

}  // namespace dodeca
