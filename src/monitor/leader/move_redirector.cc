#include "monitor/leader/move_redirector.h"

#include "common/log.h"
#include "map/id_ranges.h"

namespace dodeca {
namespace {

constexpr Duration kCheckInterval = 5s;

}  // namespace

void MoveRedirector::append_commands(const std::function<PlannerLimits()>& get_limits,
                                     std::vector<Command>& commands) {
  const ClusterMap& map = context_.map;
  const TimePoint now = context_.get_time();
  if (map.header.feature_version < kFeatureVersion5 || now < next_check_time_) return;
  // This monitor has observed nothing in between.
  if (next_check_time_ <= context_.election_time + kCheckInterval ||
      map.header.rebalance_state != RebalanceState::kRunning) {
    stall_times_.clear();
    exclusion_deadlines_.clear();
  }
  next_check_time_ = now + kCheckInterval;
  if (map.header.rebalance_state != RebalanceState::kRunning || !detector_.is_grace_period_over())
    return;
  for (const auto& [rack, shards] : find_stalled_moves()) {
    for (const auto& [shard, source, destination] :
         plan_rebuild(make_planning_map(rack), shards, get_limits(), /*may_share_rack=*/false,
                      /*may_cancel_moves=*/false)) {
      if (has_role(map.get_group(shard.group), destination)) continue;
      const NodeId stalled_destination = map.get_slot(shard).destination;
      log_warning("moving group={} slot={} to node={}, because its copy to node={} has stalled",
                  to_integer(shard.group), shard.slot, map.get_node(destination).name,
                  map.get_node(stalled_destination).name);
      commands.emplace_back(command::RedirectMove{shard, stalled_destination, destination});
    }
  }
}

std::map<std::string, std::vector<ShardId>> MoveRedirector::find_stalled_moves() {
  const ClusterMap& map = context_.map;
  const TimePoint now = context_.get_time();
  const auto previous_stall_times = std::exchange(stall_times_, {});
  std::map<std::string, std::vector<ShardId>> shards_by_rack;
  for (const ShardId shard : context_.role_index.moving_shards) {
    const SlotAssignment& slot = map.get_slot(shard);
    const NodeInfo& source = map.get_node(slot.owner);
    if (slot.destination == kNoNode || !source.is_up ||
        source.membership != NodeMembership::kDraining) {
      continue;
    }
    // Leases and the outage of a whole rack postpone it.
    std::optional<TimePoint> deadline =
        context_.timers.get_deadlines(context_.state, slot.destination).urgent_rebuild;
    const HeartbeatRequest* heartbeat = detector_.find_recent_heartbeat(slot.destination);
    if (heartbeat != nullptr && heartbeat->stalled_copies.contains(shard.group)) {
      const std::pair copy(shard, slot.destination);
      const auto entry = previous_stall_times.find(copy);
      stall_times_[copy] = entry != previous_stall_times.end() ? entry->second : now;
      deadline = stall_times_[copy] + context_.get_settings().urgent_down_out_timeout;
    }
    if (!deadline) continue;
    TimePoint& exclusion_deadline = exclusion_deadlines_[slot.destination];
    exclusion_deadline = std::max(exclusion_deadline, now + kCheckInterval);
    if (now < *deadline) continue;
    exclusion_deadline =
        std::max(exclusion_deadline, now + context_.get_settings().down_out_timeout);
    shards_by_rack[map.get_node(slot.destination).rack].push_back(shard);
  }
  return shards_by_rack;
}

ClusterMap MoveRedirector::make_planning_map(const std::string& rack) const {
  ClusterMap map = context_.map;
  for (const NodeId id : get_node_ids(map)) {
    NodeInfo& node = map.get_node(id);
    node.is_up &= node.rack == rack && !node.is_disk_full;
  }
  for (const auto& [id, deadline] : exclusion_deadlines_) {
    if (context_.get_time() < deadline) map.get_node(id).is_up = false;
  }
  return map;
}

}  // namespace dodeca
