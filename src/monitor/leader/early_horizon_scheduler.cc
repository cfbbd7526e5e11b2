#include "monitor/leader/early_horizon_scheduler.h"

#include <algorithm>

#include "map/admission.h"
#include "map/id_ranges.h"
#include "map/upgrade_state.h"

namespace dodeca {
namespace {

// A group's horizon advances at most once per sample, because each advance causes a checkpoint.
constexpr Duration kSampleInterval = 10s;

}  // namespace

void EarlyHorizonScheduler::append_commands(std::vector<Command>& commands,
                                            std::size_t max_group_count) {
  const ClusterMap& map = context_.map;
  const Epoch horizon = update_aged_epoch();
  std::set<std::pair<Epoch, GroupId>> groups;  // The lowest horizon first, so that none starves.
  for (const NodeId node : get_node_ids(map)) {
    if (!is_out_of_space(node)) continue;
    for (const GroupId group : detector_.find_heartbeat(node)->garbage.early_horizon_groups) {
      if (map.contains_shard({group})) groups.emplace(get_write_horizon(map, group), group);
    }
  }
  for (const auto& [present_horizon, group] : groups) {
    if (present_horizon >= horizon || max_group_count == 0) break;
    if (!needs_early_horizon(group)) continue;
    commands.emplace_back(command::AdvanceEarlyHorizon{group, horizon});
    --max_group_count;
  }
  const Epoch guard_epoch = map.header.version_3_epoch;
  for (const GroupId group : list_unguarded_groups(map)) {
    if (horizon < guard_epoch || max_group_count == 0) break;
    if (get_write_horizon(map, group) >= guard_epoch) continue;
    commands.emplace_back(command::AdvanceEarlyHorizon{group, guard_epoch});
    --max_group_count;
  }
}

Epoch EarlyHorizonScheduler::update_aged_epoch() {
  const TimePoint now = context_.get_time();
  if (samples_.empty() || now - samples_.back().time >= kSampleInterval)
    samples_.push_back({now, context_.map.epoch});
  for (; now - samples_.front().time >= kOutOfSpaceDuration; samples_.pop_front())
    aged_epoch_ = samples_.front().epoch;
  return aged_epoch_;
}

bool EarlyHorizonScheduler::is_out_of_space(NodeId node) const {
  const HeartbeatRequest* heartbeat = detector_.find_recent_heartbeat(node);
  return heartbeat != nullptr && heartbeat->garbage.is_out_of_space;
}

// Each checkpoint makes the destination of a move pull the records again, so frequent ones would
// keep a move from ending.
bool EarlyHorizonScheduler::needs_early_horizon(GroupId group) const {
  const ClusterMap& map = context_.map;
  int full_owner_count = 0;
  for (ShardId shard{group, 0}; shard.slot < kSlotCount; ++shard.slot) {
    const SlotAssignment& slot = map.get_slot(shard);
    if (map.header.rebalance_state == RebalanceState::kRunning && is_move_runnable(map, shard) &&
        !map.get_node(slot.destination).is_disk_full) {
      return false;
    }
    full_owner_count += is_out_of_space(slot.owner);
  }
  return full_owner_count > kSlotCount - kWriteQuorum;
}

}  // namespace dodeca
