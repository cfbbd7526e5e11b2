#include "simulation/cluster/checkers/availability_checker.h"

#include <algorithm>

#include "common/monitor_quorum.h"
#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/settings.h"
#include "map/slot_holders.h"
#include "simulation/cluster/harness/disk_inspector.h"

namespace dodeca {
namespace {

// The time in which the peers of a machine must notice that a fault has ended.
constexpr Duration kRecoveryTime = 2s;
// A younger write is merely slow, and must not fail because its key is contended.
constexpr Duration kMinRefusedWriteAge = 1s;

}  // namespace

AvailabilityChecker::AvailabilityChecker(SimulatedCluster& cluster, const DamageTracker& damage)
    : cluster_(cluster), damage_(damage) {
  cluster.add_map_observer([this](const ClusterMap& /*previous*/, const ClusterMap& next) {
    for (const NodeId id : get_node_ids(next)) {
      if (next.get_node(id).is_declared_lost) declared_nodes_.insert(id);
    }
    for (const ShardId shard : list_map_shards(next)) {
      // During a barrier, an owner that became available later is not counted.
      if ((get_available_slots(next, shard.group) & get_counted_slots(next, shard.group))
              .contains(shard.slot)) {
        available_times_.emplace(shard, cluster_.simulator.get_time());
      } else {
        available_times_.erase(shard);
      }
    }
  });
}

void AvailabilityChecker::check_operation(const Operation& operation, const Status& status) {
  const TimePoint time = operation.start_time - kRecoveryTime;
  const int healthy_count = std::ranges::count_if(
      cluster_.get_monitors(),
      [&](const Machine* monitor) { return monitor->is_healthy_since(time); });
  // Any of them may still be recovering.
  if (!is_monitor_quorum(cluster_.get_options().monitor_count, 0, healthy_count) ||
      !operation.gateway->is_healthy_since(time)) {
    return;
  }
  const ClusterMap& map = cluster_.get_map();
  const GroupId key_group = get_group_of_key(map, operation.key);
  for (std::size_t index = 0; index < map.groups.size(); ++index) {
    const bool is_used = operation.kind == OperationKind::kList || GroupId(index) == key_group;
    if (is_used && !is_group_healthy(GroupId(index), operation.start_time)) return;
  }
  cluster_.report.count_event("check: operation that must succeed");
  if (status) return;
  if (has_error_code(status, ErrorCode::kSuperseded) && operation.may_be_superseded &&
      cluster_.simulator.get_time() - operation.start_time > kMinRefusedWriteAge) {
    cluster_.report.count_event("check: delayed write refused");
    return;
  }
  // A write begins under a map that may be one second old.
  const Duration write_age = cluster_.simulator.get_time() - operation.start_time + 1s;
  if (operation.is_write() && write_age >= parse_settings(map.header).max_write_duration &&
      status.error().message.find("has exceeded max_write_duration") != std::string::npos) {
    cluster_.report.count_event("check: write refused after max_write_duration");
    return;
  }
  const std::string violation = fmt::format(
      "availability: kind={} of key={} on gateway={} failed after {} ms with a healthy quorum: {}",
      to_integer(operation.kind), operation.key.name, operation.gateway->name,
      (cluster_.simulator.get_time() - operation.start_time) / 1ms, status.error().message);
  cluster_.simulator.schedule_event(0s, [this, operation, violation] {
    const bool is_read = !operation.is_write() && operation.kind != OperationKind::kList;
    if (is_read && needs_unreachable_pieces(operation)) {
      cluster_.report.count_event("check: read without 8 reachable pieces");
    } else {
      cluster_.report.add_violation("{}", violation);
    }
  });
}

// A slot is available again once its holder is declared lost, although the new owner lacks the
// pieces of a lost object.
bool AvailabilityChecker::needs_unreachable_pieces(const Operation& read) {
  const ClusterMap& map = cluster_.get_map();
  const GroupId group = get_group_of_key(map, read.key);
  const auto is_reachable = [&](NodeId id) {
    return cluster_.get_node(id).is_healthy_since(read.start_time - kRecoveryTime);
  };
  DiskInspector inspector(cluster_, false);
  std::optional<WriteRecord> highest;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const NodeId owner = map.get_slot({group, slot}).owner;
    Store* store = is_reachable(owner) ? inspector.get_store(cluster_.get_node(owner)) : nullptr;
    if (store == nullptr) continue;
    const auto write = store->find_highest_version({group, slot}, read.key).value_or(std::nullopt);
    if (write && (!highest || write->record.version->tag > highest->version->tag)) {
      highest = write->record;
    }
  }
  if (!highest) return false;
  SlotSet reachable_slots;
  SlotSet declared_slots;
  SlotSet stored_slots;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    std::vector<NodeId> holders = list_former_owners(map.get_group(group), slot);
    holders.push_back(map.get_slot({group, slot}).owner);
    for (const NodeId id : holders) {
      if (!inspector.inspect_write(cluster_.get_node(id), {group, slot}, *highest).has_pieces)
        continue;
      stored_slots.insert(slot);
      if (is_reachable(id)) reachable_slots.insert(slot);
      if (declared_nodes_.contains(id)) declared_slots.insert(slot);
    }
  }
  return reachable_slots.size() < kDataSlotCount &&
         (reachable_slots | declared_slots).size() >= kDataSlotCount &&
         (stored_slots | damage_.get_damaged_slots(group)).size() >= kWriteQuorum;
}

bool AvailabilityChecker::is_group_healthy(GroupId group, TimePoint start_time) {
  SlotSet slots;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const auto entry = available_times_.find({group, slot});
    const Machine& owner = cluster_.get_node(cluster_.get_map().get_slot({group, slot}).owner);
    if (entry != available_times_.end() && entry->second < start_time &&
        owner.is_healthy_since(start_time - kRecoveryTime)) {
      slots.insert(slot);
    }
  }
  return (slots - damage_.get_damaged_slots(group)).size() >= kWriteQuorum;
}

}  // namespace dodeca
