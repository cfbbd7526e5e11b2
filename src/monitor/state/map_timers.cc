#include "monitor/state/map_timers.h"

#include "map/id_ranges.h"

namespace dodeca {
namespace {

bool is_in(const NodeInfo& node) {
  return node.membership == NodeMembership::kIn || node.membership == NodeMembership::kDraining;
}

struct RackCounts {
  bool is_down() const { return down_count >= 2 && down_count * 2 > node_count; }

  int node_count = 0;
  int down_count = 0;
};

}  // namespace

void MapTimers::observe_state(const MonitorState& state, TimePoint now, bool is_timely) {
  const ClusterMap& map = state.map;
  settings_ = parse_settings(map.header);
  nodes_.resize(map.nodes.size());
  observe_rack_returns(map, now);
  for (const NodeId id : get_node_ids(map)) {
    const NodeInfo& node = map.get_node(id);
    NodeTimers& timers = nodes_[to_integer(id)];
    // catch_up_epoch reveals a period of being up that lies inside a snapshot.
    const std::uint64_t liveness = node.catch_up_epoch * 2 + node.is_up;
    if (timers.liveness.value != liveness) {
      // observe_machine_leases clears it if the machine has no lease.
      timers.shares_machine_lease = !node.is_up && !node.lease;
      timers.machine_lease_end_time.reset();
    }
    timers.liveness.observe_value(liveness, now);
    timers.lease.observe_value(node.lease ? node.lease->epoch : 0, now);
    timers.lease_end.observe_value(state.get_record(id).lease_end_epoch, now);
    timers.failures.observe_node(node, now, settings_.down_out_timeout, is_timely);
  }
  barrier_.observe_value(map.barrier ? map.barrier->epoch : 0, now);
  write_horizon_.observe_value(map.header.next_write_horizon, now);
  epoch_ages_.observe_value(map.header.get_last_aged_epoch(), now);
  observe_machine_leases(map, now);
  observe_racks(map, now);
}

// A node that came up after the grant stops with its machine. One that has been down since before
// the grant has failed, and keeps its deadline.
void MapTimers::observe_machine_leases(const ClusterMap& map, TimePoint now) {
  std::map<std::uint32_t, TimePoint> expiry_by_host;
  for (const NodeId id : get_node_ids(map)) {
    const NodeInfo& node = map.get_node(id);
    if (!node.lease || node.lease->state != LeaseState::kGranted || node.lease->is_process_only)
      continue;
    TimePoint& expiry = expiry_by_host[node.address.host];
    expiry = std::max(expiry, get_lease_time(id) + node.lease->duration);
  }
  for (const NodeId id : get_node_ids(map)) {
    NodeTimers& timers = nodes_[to_integer(id)];
    if (!timers.shares_machine_lease) continue;
    const auto expiry = expiry_by_host.find(map.get_node(id).address.host);
    timers.shares_machine_lease = expiry != expiry_by_host.end();
    if (timers.shares_machine_lease) {
      timers.machine_lease_end_time = expiry->second;
    } else if (timers.machine_lease_end_time) {
      timers.machine_lease_end_time = std::min(*timers.machine_lease_end_time, now);
    }
  }
}

// Runs before the liveness timers observe `map`. A neighbor that has failed again since the first
// return postpones nothing, or else it could prevent a rebuild for good.
void MapTimers::observe_rack_returns(const ClusterMap& map, TimePoint now) {
  const auto was_down = [&](NodeId id) {
    return get_timers(id).liveness.value.value_or(1) % 2 == 0;
  };
  std::map<std::string, TimePoint> outage_start_by_rack;  // Of the nodes that return in `map`.
  for (const NodeId id : get_node_ids(map)) {
    if (!map.get_node(id).is_up || !was_down(id)) continue;
    NodeTimers& timers = nodes_[to_integer(id)];
    timers.first_rack_return_time = timers.last_rack_return_time = std::nullopt;
    TimePoint& time = outage_start_by_rack.try_emplace(map.get_node(id).rack, now).first->second;
    time = std::min(time, timers.liveness.start_time);
  }
  for (const auto& [rack, outage_start_time] : outage_start_by_rack) {
    RackCounts counts;
    std::vector<NodeTimers*> down_timers;
    for (const NodeId id : get_node_ids(map)) {
      const NodeInfo& node = map.get_node(id);
      if (!contains_node(map, id) || node.rack != rack || node.is_declared_lost) continue;
      ++counts.node_count;
      counts.down_count += was_down(id);
      if (!node.is_up) down_timers.push_back(&nodes_[to_integer(id)]);
    }
    if (!counts.is_down()) continue;
    for (NodeTimers* timers : down_timers) {
      if (!timers->first_rack_return_time) timers->first_rack_return_time = now;
      if (outage_start_time <= *timers->first_rack_return_time) timers->last_rack_return_time = now;
    }
  }
}

void MapTimers::observe_racks(const ClusterMap& map, TimePoint now) {
  std::map<std::string, RackCounts> counts_by_rack;
  for (const auto& [rack, recovery_time] : rack_recovery_times_) counts_by_rack[rack] = {};
  for (const NodeInfo& node : map.nodes) {
    if (!is_in(node)) continue;
    RackCounts& counts = counts_by_rack[node.rack];
    ++counts.node_count;
    counts.down_count += !node.is_up;
  }
  for (const auto& [rack, counts] : counts_by_rack) {
    if (counts.is_down()) {
      rack_recovery_times_[rack] = std::nullopt;
    } else if (is_rack_down(rack)) {
      rack_recovery_times_[rack] = now;
    }
  }
}

bool MapTimers::is_rack_down(const std::string& rack) const {
  const auto entry = rack_recovery_times_.find(rack);
  return entry != rack_recovery_times_.end() && !entry->second;
}

// A rack also stops being down when its other nodes go out, which must not postpone the deadline.
TimePoint MapTimers::get_rack_deadline(const std::string& rack, TimePoint down_time,
                                       Duration timeout) const {
  const auto entry = rack_recovery_times_.find(rack);
  if (entry == rack_recovery_times_.end()) return down_time;
  const TimePoint deadline = down_time + settings_.rack_down_out_timeout;
  return entry->second ? std::min(deadline, *entry->second + timeout) : deadline;
}

NodeDeadlines MapTimers::get_deadlines(const MonitorState& state, NodeId id) const {
  const NodeInfo& node = state.map.get_node(id);
  const NodeTimers& timers = get_timers(id);
  NodeDeadlines deadlines;
  if (node.lease && node.lease->state == LeaseState::kPending) return deadlines;
  if (node.lease) {
    deadlines.lease_expiry = timers.lease.start_time + node.lease->duration;
    deadlines.lease_grace_end = *deadlines.lease_expiry + settings_.lease_grace_period;
  } else if (state.get_record(id).lease_end_epoch != 0) {
    deadlines.lease_grace_end = timers.lease_end.start_time + settings_.lease_grace_period;
  }
  if (node.is_up || node.membership == NodeMembership::kRemoved) return deadlines;

  const TimePoint down_time = timers.liveness.start_time;
  // The nodes of a rack return one by one, so the last ones get a whole `timeout` after the others.
  const auto get_min_deadline = [&](Duration timeout) {
    const bool is_returning = timers.last_rack_return_time && !node.is_declared_lost;
    return std::max(deadlines.lease_grace_end.value_or(down_time),
                    is_returning ? *timers.last_rack_return_time + timeout : down_time);
  };
  if (!is_in(node)) {
    deadlines.out_rebuild =
        get_min_deadline(std::min(settings_.down_out_timeout, settings_.urgent_down_out_timeout));
    return deadlines;
  }
  const TimePoint machine_grace_end =
      timers.machine_lease_end_time ? *timers.machine_lease_end_time + settings_.lease_grace_period
                                    : down_time;
  const auto get_deadline = [&](Duration timeout) {
    const Duration remaining_duration =
        node.lease ? 0s : std::max<Duration>(timeout - timers.failures.get_earlier_downtime(), 0s);
    return std::max({down_time + remaining_duration, get_min_deadline(timeout), machine_grace_end,
                     get_rack_deadline(node.rack, down_time, timeout)});
  };
  deadlines.mark_out = get_deadline(settings_.down_out_timeout);
  if (!node.lease) deadlines.urgent_rebuild = get_deadline(settings_.urgent_down_out_timeout);
  return deadlines;
}

}  // namespace dodeca
