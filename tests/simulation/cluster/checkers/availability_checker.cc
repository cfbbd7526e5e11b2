#include "simulation/cluster/checkers/availability_checker.h"

#include <algorithm>

#include "common/monitor_quorum.h"
#include "map/availability.h"
#include "map/settings.h"

namespace dodeca {
namespace {

// The time in which the peers of a machine must notice that a fault has ended.
constexpr Duration kRecoveryTime = 2s;

}  // namespace

AvailabilityChecker::AvailabilityChecker(SimulatedCluster& cluster, const DamageTracker& damage)
    : cluster_(cluster), damage_(damage) {
  cluster.add_map_observer([this](const ClusterMap& /*previous*/, const ClusterMap& next) {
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
  // A write begins under a map that may be one second old.
  const Duration write_age = cluster_.simulator.get_time() - operation.start_time + 1s;
  if (operation.is_write() && write_age >= parse_settings(map.header).max_write_duration &&
      status.error().message.find("has exceeded max_write_duration") != std::string::npos) {
    cluster_.report.count_event("check: write refused after max_write_duration");
    return;
  }
  cluster_.report.add_violation(
      "availability: kind={} of key={} on gateway={} failed after {} ms with a healthy quorum: {}",
      to_integer(operation.kind), operation.key.name, operation.gateway->name,
      (cluster_.simulator.get_time() - operation.start_time) / 1ms, status.error().message);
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
