#include "simulation/cluster/checkers/map_checker.h"

#include <algorithm>

#include "map/admission.h"
#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/slot_holders.h"
#include "map/upgrade_state.h"

namespace dodeca {
namespace {

constexpr int kMinFlappingCount = 3;  // See docs/maintenance.md.

// Returns whether the change of the owner of `shard` meets every condition of a switch back in
// docs/rebalance.md. A rebuild or a move can also have a former owner as its destination.
// `previous` is the map on which the command ran.
bool is_switch_back(ShardId shard, const ClusterMap& previous, const ClusterMap& next) {
  const SlotAssignment& before = previous.get_slot(shard);
  const SlotAssignment& after = next.get_slot(shard);
  const NodeInfo& new_owner = previous.get_node(after.owner);
  if (before.previous_holder == kNoNode || previous.get_node(before.owner).is_up ||
      !new_owner.is_up || new_owner.lease ||
      !has_rebuild_sources(previous, shard, /*stalled_slots=*/{})) {
    return false;
  }
  const bool starts_rebuild = after.is_rebuild && !before.is_rebuild;
  return !starts_rebuild && keeps_rack_spread(previous, shard, after.owner) &&
         is_former_owner(previous.get_group(shard.group), shard.slot, after.owner);
}

// Returns the number of slots that count toward kWriteQuorum at the switch of `shard`. If
// the source is full and was unavailable, other full owners count despite their
// backlogs.
int count_switch_quorum_slots(ShardId shard, const ClusterMap& previous, const ClusterMap& next) {
  const SlotSet available_slots = get_available_slots(next, shard.group);
  if (get_available_slots(previous, shard.group).contains(shard.slot) ||
      !get_slots_on_full_disks(previous, shard.group).contains(shard.slot)) {
    return available_slots.size();
  }
  // A command batch updates is_disk_full after its switches.
  ClusterMap map_at_switch = next;
  for (const NodeId id : get_node_ids(previous)) {
    map_at_switch.get_node(id).is_disk_full = previous.get_node(id).is_disk_full;
  }
  return (available_slots | get_slots_on_full_disks(map_at_switch, shard.group)).size();
}

}  // namespace

MapChecker::MapChecker(SimulatedCluster& cluster) : cluster_(cluster), report_(cluster.report) {
  cluster.add_map_observer(std::bind_front(&MapChecker::observe_map, this));
  cluster.set_command_observer(std::bind_front(&MapChecker::observe_command, this));
}

void MapChecker::observe_command(const ClusterMap& map) {
  const ClusterMap& committed_map = cluster_.get_map();
  std::shared_ptr<const ClusterMap> copy;
  for (const ShardId shard : list_map_shards(committed_map)) {
    const SlotAssignment& slot = committed_map.get_slot(shard);
    if (slot.previous_holder == kNoNode || map.get_slot(shard).owner != slot.owner) continue;
    if (!copy) copy = std::make_shared<const ClusterMap>(map);
    command_maps_[shard] = copy;
  }
}

void MapChecker::observe_map(const ClusterMap& previous, const ClusterMap& next) {
  report_.count_event("map: epoch");
  log_debug("committed epoch={}", next.epoch);
  if (previous.header.settings != next.header.settings) {
    const Settings settings = parse_settings(next.header);
    for (const auto field : {&Settings::down_out_timeout, &Settings::urgent_down_out_timeout,
                             &Settings::lease_grace_period}) {
      min_settings_.*field = std::min(min_settings_.*field, settings.*field);
    }
  }
  for (std::size_t index = 0; index < previous.nodes.size(); ++index) {
    observe_node(NodeId(index), previous, next);
  }
  for (const ShardId shard : list_map_shards(previous)) check_slot(shard, previous, next);
  command_maps_.clear();
  for (const GroupId group : get_group_ids(previous)) {
    check_fence(group, previous, next);
    check_early_horizon(group, previous, next);
  }
  if (previous.barrier && !next.barrier) check_grant(next);
  if (next.barrier && next.barrier->epoch == next.epoch) {
    report_.count_event(previous.barrier ? "map: barrier retried" : "map: barrier begun");
  }
  if (previous.header.rebalance_state != next.header.rebalance_state &&
      next.header.rebalance_state == RebalanceState::kIdle) {
    report_.count_event("map: rebalance ended");
  }
}

void MapChecker::observe_node(NodeId id, const ClusterMap& previous, const ClusterMap& next) {
  const NodeInfo& before = previous.get_node(id);
  const NodeInfo& after = next.get_node(id);
  if (before == after) return;
  log_debug("node={} is_up={} membership={} lease={} start_epoch={} has_reported={} incomplete={}",
            after.name, after.is_up, to_integer(after.membership),
            after.lease ? to_integer(after.lease->state) : -1, after.start_epoch,
            after.has_reported, after.incomplete_groups.size());
  NodeTimes& times = node_times_[id];
  const TimePoint now = cluster_.simulator.get_time();
  observe_failures(id, previous, next);
  if (before.is_up && !after.is_up) {
    times.down_time = now;
    report_.count_event("map: node marked down");
  }
  if (before.membership != after.membership && after.membership == NodeMembership::kOut) {
    check_rebuild_timers(previous, id, min_settings_.down_out_timeout);
    report_.count_event(before.lease ? "map: leased node marked out" : "map: node marked out");
  }
  if (after.lease && after.lease->state == LeaseState::kGranted) {
    if (after.lease->epoch == next.epoch) times.lease_end_time = now + after.lease->duration;
  } else if (after.is_up) {
    times.lease_end_time.reset();
  } else if (before.lease && times.lease_end_time) {
    times.lease_end_time = std::min(*times.lease_end_time, now);
  }
}

void MapChecker::observe_failures(NodeId id, const ClusterMap& previous, const ClusterMap& next) {
  const NodeInfo& before = previous.get_node(id);
  const NodeInfo& after = next.get_node(id);
  NodeTimes& times = node_times_[id];
  Failures& failures = times.failures;
  const TimePoint now = cluster_.simulator.get_time();
  const bool has_changed = before.is_up != after.is_up || before.start_epoch != after.start_epoch;
  const bool has_failed = before.is_up && has_changed;
  if (has_failed && now - times.up_time >= parse_settings(next.header).down_out_timeout) {
    failures = {};
  }
  if (failures.outage_start_time && (has_failed || has_caught_up(after))) {
    failures.earlier_downtime += now - *std::exchange(failures.outage_start_time, std::nullopt);
  }
  if (has_failed) {
    ++failures.count;
    failures.outage_start_time = now;
  }
  if (after.lease || before.disk_id != after.disk_id) failures = {};
  if (has_changed && after.is_up) times.up_time = now;
}

void MapChecker::check_fence(GroupId id, const ClusterMap& previous, const ClusterMap& next) {
  if (get_changed_epoch(next, id) > get_changed_epoch(previous, id)) return;
  const SlotSet barrier_slots = get_barrier_slots(next, id);
  // Only the end of its granted lease lets an owner count without a fence.
  SlotSet added_slots = get_counted_slots(next, id) - get_counted_slots(previous, id);
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const std::optional<Lease>& lease =
        previous.get_node(previous.get_slot({id, slot}).owner).lease;
    if (lease && lease->state == LeaseState::kGranted) added_slots.erase(slot);
  }
  if (!(get_counted_slots(previous, id) - get_counted_slots(next, id)).empty()) {
    report_.add_violation("epoch={} counts fewer owners of group={} without a fence", next.epoch,
                          to_integer(id));
  } else if (barrier_slots.empty() ? !added_slots.empty()
                                   : get_barrier_slots(previous, id) != barrier_slots) {
    report_.add_violation("epoch={} changes the barrier owners of group={} without a fence",
                          next.epoch, to_integer(id));
  } else if (!get_barrier_slots(next, id).empty() && next.barrier->epoch == next.epoch) {
    report_.count_event("map: retried barrier keeps a group");
  }
}

void MapChecker::check_early_horizon(GroupId id, const ClusterMap& previous,
                                     const ClusterMap& next) {
  const PlacementGroup& group = previous.get_group(id);
  if (group.early_write_horizon == next.get_group(id).early_write_horizon) return;
  if (has_unguarded_checkpoint(previous, id) &&
      next.get_group(id).early_write_horizon == previous.header.version_3_epoch) {
    return;
  }
  report_.count_event("map: early horizon");
  const auto full_count = std::ranges::count_if(group.slots, [&](const SlotAssignment& slot) {
    return previous.get_node(slot.owner).is_disk_full || next.get_node(slot.owner).is_disk_full;
  });
  if (kSlotCount - full_count >= kWriteQuorum) {
    report_.add_violation("epoch={} advances the early horizon of group={} with full_count={}",
                          next.epoch, to_integer(id), full_count);
  }
}

void MapChecker::check_grant(const ClusterMap& next) {
  bool is_granted = false;
  std::set<std::string> leased_racks;
  std::set<std::uint32_t> leased_hosts;
  for (const NodeInfo& node : next.nodes) {
    is_granted |= node.lease && node.lease->epoch == next.epoch;
    if (node.lease && node.lease->covers_rack) leased_racks.insert(node.rack);
    if (node.lease && !node.lease->is_process_only) leased_hosts.insert(node.address.host);
  }
  report_.count_event(is_granted ? "map: lease granted" : "map: lease withdrawn");
  if (!is_granted) return;
  const auto remaining_count =
      std::ranges::count_if(next.header.monitors, [&](const MonitorInfo& monitor) {
        return !leased_racks.contains(monitor.rack) && !leased_hosts.contains(monitor.address.host);
      });
  if (2 * remaining_count <= std::ssize(next.header.monitors)) {
    report_.add_violation("P3: the grant at epoch={} leaves monitor_count={}", next.epoch,
                          remaining_count);
  }
  const auto is_newly_leased = [&](NodeId id) {
    return id != kNoNode && next.get_node(id).lease && next.get_node(id).lease->epoch == next.epoch;
  };
  for (const ShardId shard : list_map_shards(next)) {
    const SlotAssignment& slot = next.get_slot(shard);
    const bool has_leased_former_owner =
        slot.previous_holder != kNoNode &&
        std::ranges::any_of(list_former_owners(next.get_group(shard.group), shard.slot),
                            is_newly_leased);
    if (!is_newly_leased(slot.owner) && !has_leased_former_owner) continue;
    const int slot_count = get_available_slots(next, shard.group).size();
    if (slot_count < kWriteQuorum) {
      report_.add_violation("P3: the grant at epoch={} leaves group={} with slot_count={}",
                            next.epoch, to_integer(shard.group), slot_count);
    }
  }
}

void MapChecker::check_slot(ShardId shard, const ClusterMap& previous, const ClusterMap& next) {
  const SlotAssignment& before = previous.get_slot(shard);
  const SlotAssignment& after = next.get_slot(shard);
  if (before == after) return;
  const auto get_name = [&](NodeId id) { return id == kNoNode ? "-" : next.get_node(id).name; };
  const std::string description = fmt::format(
      "epoch={} group={} slot={} owner={} previous_holder={} destination={} is_rebuild={}",
      next.epoch, to_integer(shard.group), shard.slot, get_name(after.owner),
      get_name(after.previous_holder), get_name(after.destination), after.is_rebuild);
  log_debug("{}", description);
  if (before.owner == after.owner) return;
  if (next.get_node(after.owner).lease) {
    report_.add_violation("P3: a leased node receives a slot: {}", description);
  }
  if (list_former_owners(next.get_group(shard.group), shard.slot).size() > 1) {
    report_.count_event("map: slot has several former owners");
  }
  const auto command_map = command_maps_.find(shard);
  if (command_map != command_maps_.end() && is_switch_back(shard, *command_map->second, next)) {
    report_.count_event("map: switch back");
  } else if (after.is_rebuild) {
    const bool is_out = next.get_node(before.owner).membership == NodeMembership::kOut;
    if (previous.get_node(before.owner).lease && next.get_node(before.owner).lease) {
      report_.add_violation("P3: a leased node is rebuilt: {}", description);
    }
    if (!is_out) {
      check_rebuild_timers(previous, before.owner, min_settings_.urgent_down_out_timeout);
    }
    report_.count_event(is_out ? "map: rebuild" : "map: urgent rebuild");
  } else {
    const int available_count = count_switch_quorum_slots(shard, previous, next);
    if (available_count < kWriteQuorum ||
        previous.header.rebalance_state != RebalanceState::kRunning) {
      report_.add_violation("P5: switch with available_count={} rebalance_state={}: {}",
                            available_count, to_integer(previous.header.rebalance_state),
                            description);
    }
    report_.count_event("map: switch");
  }
}

void MapChecker::check_rebuild_timers(const ClusterMap& map, NodeId id, Duration timeout) {
  const NodeInfo& node = map.get_node(id);
  if (declared_nodes_.contains(node.name)) return;
  const NodeTimes& times = node_times_[id];
  TimePoint deadline = node.lease ? times.down_time : times.down_time + timeout;
  // The timer of a flapping node includes its earlier outages.
  if (times.failures.count >= kMinFlappingCount) {
    if (deadline > cluster_.simulator.get_time()) report_.count_event("map: flapping node rebuilt");
    deadline -= times.failures.earlier_downtime;
  }
  if (times.lease_end_time) {
    deadline = std::max(deadline, *times.lease_end_time + min_settings_.lease_grace_period);
  }
  const Duration remaining = deadline - cluster_.simulator.get_time();
  if (node.is_up || remaining > 0s) {
    report_.add_violation("P3: node={} with is_up={} is rebuilt {} ms early, after epoch={}",
                          node.name, node.is_up, remaining / 1ms, map.epoch);
  }
}

}  // namespace dodeca
