#include "monitor/leader/rebuild_scheduler.h"

#include <algorithm>

#include "common/log.h"
#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/map_changes.h"

namespace dodeca {
namespace {

// Few at a time, so that the order by risk holds and a returning node keeps most of its slots.
constexpr std::uint32_t kMaxRebuildsPerNode = 4;
constexpr Duration kPlanInterval = 200ms;
// A series of rebuilds waits this long for the plan of a rebalance, which each would invalidate.
constexpr Duration kMaxPlanningDelay = 10s;
// The timers of a node can expire while it waits for admission. It then has this time to register.
constexpr Duration kRegistrationGracePeriod = 30s;

// A new owner accepts writes long before it has its pieces.
bool lacks_write_quorum(const ClusterMap& map, GroupId group) {
  return get_up_slots(map, group).size() < kWriteQuorum;
}

}  // namespace

NodeSet RebuildScheduler::append_timer_commands(std::vector<Command>& commands) const {
  const auto has_passed = [&](std::optional<TimePoint> deadline) {
    return deadline && *deadline <= context_.get_time();
  };
  NodeSet lost_nodes;
  for (const NodeId id : get_node_ids(context_.map)) {
    if (context_.has_awaited_admission(id, kRegistrationGracePeriod)) continue;
    const NodeInfo& node = context_.map.get_node(id);
    const NodeDeadlines deadlines = context_.timers.get_deadlines(context_.state, id);
    const bool is_out = node.membership == NodeMembership::kOut;
    // A node that is up in the map may have been stopped just before the expiry.
    if (has_passed(deadlines.lease_expiry) && (is_out || detector_.find_recent_heartbeat(id))) {
      log_info("the lease of node={} has expired", node.name);
      commands.emplace_back(command::ExpireLease{{id, get_node_version(node)}});
    } else if (has_passed(deadlines.mark_out)) {
      log_warning("marking node={} out; its slots will be rebuilt", node.name);
      commands.emplace_back(command::MarkOut{{id, get_node_version(node)}});
    } else if (has_passed(is_out ? deadlines.out_rebuild : deadlines.urgent_rebuild) &&
               context_.role_index.get_roles(id).slot_count > 0) {
      lost_nodes.insert(id);
    }
  }
  return lost_nodes;
}

std::vector<PlannedMove> RebuildScheduler::plan_rebuilds(const NodeSet& lost_nodes) {
  const ClusterMap& map = context_.map;
  const auto get_priority = [&](ShardId shard) {
    return std::pair(get_available_slots(map, shard.group).size(), shard);
  };
  std::vector<PlannedMove> moves;
  std::map<bool, std::vector<ShardId>> shards_by_rack_sharing;
  std::size_t shard_count = 0;
  sourceless_slot_count_ = 0;
  for (const ShardId shard : get_shard_ids(map)) {
    const SlotAssignment& slot = map.get_slot(shard);
    if (!lost_nodes.contains(slot.owner)) continue;
    const SlotSet stalled_slots = find_stalled_slots(shard.group);
    sourceless_slot_count_ += map.get_node(slot.owner).membership == NodeMembership::kOut &&
                              !has_rebuild_sources(map, shard, stalled_slots);
    if (!can_rebuild_shard(map, shard, stalled_slots)) continue;
    ++shard_count;
    // The destination of a planned move may already hold most of the pieces.
    if (slot.destination != kNoNode && can_receive_rebuild(map, shard, slot.destination)) {
      moves.push_back({shard, slot.owner, slot.destination});
    } else {
      shards_by_rack_sharing[context_.state.get_record(slot.owner).may_share_rack].push_back(shard);
    }
  }
  for (auto& [may_share_rack, shards] : shards_by_rack_sharing) {
    std::ranges::sort(shards, {}, get_priority);
    std::ranges::copy(
        plan_rebuild(map, shards, move_scheduler_.get_planner_limits(), may_share_rack),
        std::back_inserter(moves));
  }
  std::ranges::sort(moves, {}, [&](const PlannedMove& move) { return get_priority(move.shard); });
  blocked_slot_count_ = shard_count - moves.size();
  return moves;
}

void RebuildScheduler::append_commands(std::vector<Command>& commands) {
  is_rebuild_running_ = get_total_rebuild_weight() > 0;
  const bool is_slowed = is_rebuild_running_ && client_load_.get_rebuild_percent() < 100;
  urgent_nodes_ = is_slowed ? find_urgent_nodes() : NodeSet();
  if (!detector_.is_grace_period_over()) return;
  const NodeSet lost_nodes = append_timer_commands(commands);
  if (lost_nodes.empty()) blocked_slot_count_ = sourceless_slot_count_ = 0;
  if (lost_nodes.empty() || context_.get_time() < next_plan_time_) return;
  if (move_scheduler_.is_planning() && context_.get_time() < next_plan_time_ + kMaxPlanningDelay)
    return;
  next_plan_time_ = context_.get_time() + kPlanInterval;

  const ClusterMap& map = context_.map;
  std::map<NodeId, std::uint32_t> new_count_by_node;
  // Each choice of a rack assumes the present owners, so a group starts one rebuild per plan.
  std::set<GroupId> started_groups;
  for (const auto& [shard, source, destination] : plan_rebuilds(lost_nodes)) {
    // Its stalled slots do not count toward the limit, so it would otherwise receive all the
    // others.
    if (map.get_node(destination).is_disk_full &&
        context_.role_index.get_roles(destination).rebuilding_slot_count > 0) {
      continue;
    }
    std::uint32_t& new_count = new_count_by_node[destination];
    const bool must_wait = count_running_rebuilds(destination) + new_count >= kMaxRebuildsPerNode &&
                           !lacks_write_quorum(map, shard.group);
    if (must_wait || !started_groups.insert(shard.group).second) continue;
    ++new_count;
    commands.emplace_back(command::RebuildSlot{{shard, map.get_slot(shard).ownership_epoch},
                                               {source, get_node_version(map.get_node(source))},
                                               destination,
                                               find_stalled_slots(shard.group)});
  }
}

SlotSet RebuildScheduler::find_stalled_slots(GroupId group) const {
  SlotSet slots;
  for (SlotIndex index = 0; index < kSlotCount; ++index) {
    const SlotAssignment& slot = context_.map.get_slot({group, index});
    const HeartbeatRequest* heartbeat = detector_.find_recent_heartbeat(slot.owner);
    if (heartbeat == nullptr || heartbeat->map_epoch < slot.ownership_epoch) continue;
    const auto entry = heartbeat->stalled_groups.find(group);
    if (entry != heartbeat->stalled_groups.end() && entry->second == StallReason::kHoldersOut) {
      slots.insert(index);
    }
  }
  return slots;
}

NodeSet RebuildScheduler::find_urgent_nodes() const {
  const ClusterMap& map = context_.map;
  const auto is_at_risk = [&](GroupId group) {
    return get_available_slots(map, group).size() <= kWriteQuorum;
  };
  NodeSet nodes;
  for (const ShardId shard : context_.role_index.switching_shards) {
    const SlotAssignment& slot = map.get_slot(shard);
    if (slot.is_rebuild && is_at_risk(shard.group)) nodes.insert(slot.owner);
  }
  for (const NodeId id : get_node_ids(map)) {
    if (context_.state.get_record(id).is_refilling &&
        std::ranges::any_of(map.get_node(id).incomplete_groups, is_at_risk)) {
      nodes.insert(id);
    }
  }
  return nodes;
}

std::uint32_t RebuildScheduler::count_running_rebuilds(NodeId node) const {
  std::uint32_t count = context_.role_index.get_roles(node).rebuilding_slot_count;
  const HeartbeatRequest* heartbeat = count > 0 ? detector_.find_heartbeat(node) : nullptr;
  if (heartbeat == nullptr) return count;
  for (const auto& [group, reason] : heartbeat->stalled_groups) {
    if (!context_.map.contains_shard({group, 0})) continue;
    count -= std::ranges::count_if(
        context_.map.get_group(group).slots,
        [&](const SlotAssignment& slot) { return slot.owner == node && slot.is_rebuild; });
  }
  return count;
}

std::uint64_t RebuildScheduler::get_rebuild_weight(NodeId node) const {
  if (!context_.map.get_node(node).is_up || context_.map.get_node(node).lease) return 0;
  if (context_.state.get_record(node).is_refilling) {
    const HeartbeatRequest* heartbeat = detector_.find_heartbeat(node);
    const bool is_stalled = heartbeat != nullptr && !heartbeat->stalled_groups.empty() &&
                            std::ranges::all_of(heartbeat->incomplete_groups, [&](GroupId group) {
                              return heartbeat->stalled_groups.contains(group);
                            });
    if (!is_stalled) return kMaxRebuildsPerNode;
  }
  return count_running_rebuilds(node);
}

std::uint64_t RebuildScheduler::get_total_rebuild_weight() const {
  std::uint64_t weight = 0;
  for (const NodeId id : get_node_ids(context_.map)) weight += get_rebuild_weight(id);
  return weight;
}

std::uint64_t RebuildScheduler::get_rebuild_rate(NodeId node) const {
  const std::uint64_t weight = get_rebuild_weight(node);
  const std::uint64_t total_weight = weight > 0 ? get_total_rebuild_weight() : 0;
  const std::uint32_t percent =
      urgent_nodes_.contains(node) ? 100 : client_load_.get_rebuild_percent();
  return divide_rate(scale_rate(context_.get_settings().rebuild_bytes_per_second, percent), weight,
                     total_weight, context_.map.nodes.size());
}

}  // namespace dodeca
