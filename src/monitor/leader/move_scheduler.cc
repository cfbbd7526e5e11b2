#include "monitor/leader/move_scheduler.h"

#include <algorithm>

#include "map/availability.h"
#include "map/id_ranges.h"
#include "monitor/state/command_handlers.h"

namespace dodeca {
namespace {

// A switching slot is unavailable, so a destination gets no more than it can verify promptly.
constexpr std::uint32_t kMaxSwitchesPerNode = 64;
// A destination with this many finished copies does not wait for kSwitchInterval.
constexpr std::size_t kUrgentSwitchCount = 16;
// Every switch is followed by a release, and each map wakes every process, so the switches of
// destinations that are still copying are collected for this long.
constexpr Duration kSwitchInterval = 2s;
// Nearly every node syncs each map with switches or releases, so the commands of all destinations
// share maps, at a minimum interval that grows with the cluster.
constexpr Duration kBatchIntervalPerNode = 2ms;
constexpr Duration kMaxBatchInterval = 500ms;
// Divides the rate of moves during a rebuild. They do not stop, because a rebuild can be slowed by
// the full disk that they relieve.
constexpr std::uint64_t kRebuildYieldDivisor = 16;

}  // namespace

std::optional<Duration> estimate_duration(std::uint64_t bytes, std::uint64_t bytes_per_second) {
  constexpr std::uint64_t kMaxSeconds = Duration::max() / 1s - 1;
  if (bytes_per_second == 0) return std::nullopt;
  return std::chrono::seconds(std::min(bytes / bytes_per_second, kMaxSeconds) +
                              (bytes % bytes_per_second > 0));
}

std::uint64_t divide_rate(std::uint64_t rate, std::uint64_t weight, std::uint64_t total_weight,
                          std::size_t node_count) {
  const std::uint64_t share = weight == 0
                                  ? rate / std::max<std::size_t>(node_count, 1)
                                  : static_cast<unsigned __int128>(rate) * weight / total_weight;
  return std::max<std::uint64_t>(share, 1);
}

PlannerLimits MoveScheduler::get_planner_limits() const {
  PlannerLimits limits;
  std::uint64_t live_bytes = 0;
  std::uint64_t slot_count = 0;
  for (const NodeId id : get_node_ids(context_.map)) {
    const NodeInfo& node = context_.map.get_node(id);
    const std::uint64_t capacity_bytes = detector_.get_space(id).capacity_bytes;
    if (capacity_bytes < node.capacity_bytes) limits.reduced_capacities[id] = capacity_bytes;
    const std::uint32_t node_slot_count = context_.role_index.get_roles(id).slot_count;
    if (!node.is_up || node_slot_count == 0) continue;
    std::uint64_t node_bytes = detector_.get_live_bytes(id);
    if (const HeartbeatRequest* heartbeat = detector_.find_heartbeat(id)) {
      for (const auto& [group, bytes] : heartbeat->excess_bytes_by_group) {
        std::uint64_t& excess_bytes = limits.excess_bytes_by_group[group];
        excess_bytes = std::max(excess_bytes, bytes);
        node_bytes -= std::min(node_bytes, bytes);
      }
    }
    live_bytes += node_bytes;
    slot_count += node_slot_count;
  }
  limits.bytes_per_slot = live_bytes / std::max<std::uint64_t>(slot_count, 1);
  return limits;
}

Task<std::shared_ptr<int>> MoveScheduler::hold_switches() const {
  std::shared_ptr<int> token = planning_token_;
  if (context_.is_scheduled_batch_pending) co_await context_.scheduled_batch_finished.wait();
  co_return token;
}

Task<Result<MovePlan>> MoveScheduler::plan_moves(ClusterMap map) const {
  if (map.header.placement_state != PlacementState::kActive) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the placement is not active; dodeca status names the reason");
  }
  struct Planning {
    ClusterMap map;
    PlannerLimits limits;
    std::vector<PlannedMove> moves;
  };
  const auto planning = std::make_shared<Planning>(std::move(map), get_planner_limits());
  const std::vector<std::uint64_t> capacities = get_placement_capacities(context_.map);
  const std::shared_ptr<int> token = planning_token_;
  co_await context_.runtime.run_computation(
      [planning] { planning->moves = plan_rebalance(planning->map, planning->limits); });
  if (capacities != get_placement_capacities(context_.map) ||
      std::ranges::any_of(planning->moves, [&](const PlannedMove& move) {
        return get_ownership_epoch(context_.map, move.shard.group) > planning->map.epoch;
      })) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the placement of epoch={} has changed during the planning; try again",
                         planning->map.epoch);
  }
  co_return summarize_plan(planning->map, std::move(planning->moves));
}

MovePlan MoveScheduler::summarize_plan(const ClusterMap& map,
                                       std::vector<PlannedMove> moves) const {
  std::map<std::string, RackPlan> racks;
  for (const NodeId id : get_node_ids(map)) {
    if (!contains_node(map, id)) continue;
    const NodeInfo& node = map.get_node(id);
    RackPlan& rack = racks[node.rack];
    rack.rack = node.rack;
    rack.planned_slot_count = rack.slot_count += context_.role_index.get_roles(id).slot_count;
    rack.planned_used_bytes = rack.used_bytes += detector_.get_live_bytes(id);
    rack.capacity_bytes += detector_.get_space(id).capacity_bytes;
    ++rack.node_count;
  }
  command::PlanMoves command{std::move(moves)};
  for (const PlannedMove& move : command.moves) {
    const std::uint32_t slot_count = context_.role_index.get_roles(move.source).slot_count;
    command.total_bytes += detector_.get_usage(move.source).piece_bytes / slot_count;
    const std::uint64_t bytes = detector_.get_live_bytes(move.source) / slot_count;
    RackPlan& source = racks[map.get_node(move.source).rack];
    RackPlan& destination = racks[map.get_node(move.destination).rack];
    ++destination.planned_slot_count;
    --source.planned_slot_count;
    destination.planned_used_bytes += bytes;
    source.planned_used_bytes -= std::min(bytes, source.planned_used_bytes);
  }
  const std::uint64_t throttle = context_.state.throttle_bytes_per_second;
  RebalancePlan summary{map.epoch, static_cast<std::uint32_t>(command.moves.size()),
                        command.total_bytes, throttle,
                        estimate_duration(command.total_bytes, throttle)};
  for (auto& [name, rack] : racks) summary.racks.push_back(std::move(rack));
  return MovePlan{std::move(command), std::move(summary)};
}

// The map counts a stalled owner as available until heartbeat_timeout. A switch meanwhile could
// leave its group without a write quorum, as could one beside an unreachable owner.
bool MoveScheduler::is_switch_held(ShardId shard, const SwitchLimits& limits) const {
  const ClusterMap& map = context_.map;
  const NodeSet& held_nodes = limits.held_nodes;
  SlotSet other_slots = get_available_slots(map, shard.group);
  other_slots.erase(shard.slot);
  const SlotSet reachable_slots =
      limits.reachability.select_reachable_slots(map.get_group(shard.group), other_slots);
  if (reachable_slots != other_slots && reachable_slots.size() < kWriteQuorum) return true;
  return held_nodes.contains(map.get_slot(shard).destination) ||
         std::ranges::any_of(map.get_group(shard.group).slots, [&](const SlotAssignment& slot) {
           const NodeInfo& owner = map.get_node(slot.owner);
           return held_nodes.contains(slot.owner) ||
                  (owner.is_up && !owner.lease && !detector_.find_recent_heartbeat(slot.owner));
         });
}

void MoveScheduler::add_node_commands(const HeartbeatRequest& heartbeat, const SwitchLimits& limits,
                                      CommandBatch& batch) const {
  const ClusterMap& map = context_.map;
  const NodeProcess process{heartbeat.node, heartbeat.boot_id};
  std::int64_t switch_count = context_.role_index.get_roles(process.node).switching_slot_count;
  for (const ShardOwnership& ownership : heartbeat.verified_shards) {
    command::ReleaseSlot release{process, heartbeat.map_epoch, ownership};
    const auto needed = heartbeat.needed_holders.find(ownership.shard.group);
    if (needed != heartbeat.needed_holders.end()) release.needed_holders = needed->second;
    if (!can_release_slot(map, release)) continue;
    batch.releases.emplace_back(release);
    batch.has_rebuild_release |= map.get_slot(ownership.shard).is_rebuild;
    switch_count -= map.get_slot(ownership.shard).previous_holder != kNoNode;
  }
  // The copies in an older report belong to a cancelled plan, and the node will remove them.
  if (heartbeat.map_epoch < context_.state.rebalance.start_epoch) return;
  for (const ShardOwnership& ownership : heartbeat.copied_shards) {
    if (switch_count >= kMaxSwitchesPerNode) break;
    if (is_present_ownership(map, ownership) &&
        map.get_slot(ownership.shard).destination == process.node &&
        can_switch_to_destination(map, ownership.shard) &&
        !is_switch_held(ownership.shard, limits)) {
      batch.switches.emplace_back(command::SwitchSlot{process, ownership});
      batch.has_urgent_switch |= heartbeat.runnable_copy_count == 0 ||
                                 heartbeat.copied_shards.size() >= kUrgentSwitchCount;
      ++switch_count;
    }
  }
}

void MoveScheduler::append_commands(const NodeSet& held_nodes, std::vector<Command>& commands) {
  const ClusterMap& map = context_.map;
  for (const ShardId shard : context_.role_index.switching_shards) {
    if (can_switch_back(map, shard)) {
      commands.emplace_back(command::SwitchBack{{shard, map.get_slot(shard).ownership_epoch}});
    }
  }
  redirector_.append_commands([this] { return get_planner_limits(); }, commands);
  const SwitchLimits limits{held_nodes, detector_.get_reachability()};
  CommandBatch batch;
  for (const NodeId id : get_node_ids(map)) {
    if (const HeartbeatRequest* heartbeat = detector_.find_recent_heartbeat(id)) {
      add_node_commands(*heartbeat, limits, batch);
    }
  }
  const TimePoint now = context_.get_time();
  const bool is_last_batch =
      batch.releases.size() + batch.switches.size() == context_.role_index.moving_shards.size();
  const bool is_batch_due = now >= next_batch_time_ || is_last_batch;
  const bool should_switch =
      is_batch_due && !is_planning() && (batch.has_urgent_switch || now >= next_switch_time_);
  // Lease requests and rebuilds do not wait for the interval.
  const bool should_release = is_batch_due || !held_nodes.empty() || batch.has_rebuild_release;
  if (should_switch) next_switch_time_ = now + kSwitchInterval;
  if (!should_switch) batch.switches.clear();
  if (!should_release || (batch.releases.empty() && batch.switches.empty())) return;
  next_batch_time_ =
      now + std::min<Duration>(kBatchIntervalPerNode * map.nodes.size(), kMaxBatchInterval);
  std::ranges::move(batch.releases, std::back_inserter(commands));
  std::ranges::move(batch.switches, std::back_inserter(commands));
}

std::uint64_t MoveScheduler::get_runnable_copy_count(NodeId node) const {
  const std::uint32_t planned_count = context_.role_index.get_roles(node).runnable_move_count;
  if (planned_count == 0) return 0;
  // The plan stands in for a missing report, or else the first destination to report would get the
  // whole throttle.
  const HeartbeatRequest* heartbeat = detector_.find_heartbeat(node);
  if (heartbeat == nullptr || heartbeat->map_epoch < context_.state.rebalance.start_epoch) {
    return planned_count;
  }
  return detector_.find_recent_heartbeat(node) ? heartbeat->runnable_copy_count : 0;
}

std::optional<std::uint64_t> MoveScheduler::get_move_rate(NodeId node,
                                                          bool is_rebuild_running) const {
  std::uint64_t throttle = context_.state.throttle_bytes_per_second;
  const bool is_unlimited = throttle == RebalanceStatus::kUnlimitedRate;
  if (is_rebuild_running) {
    const std::uint64_t budget = context_.get_settings().rebuild_bytes_per_second;
    throttle = (is_unlimited ? budget : std::min(throttle, budget)) / kRebuildYieldDivisor;
  } else if (is_unlimited) {
    if (client_load_.get_rebalance_percent() == 100) return std::nullopt;
    throttle = kDefaultThrottle;
  }
  const std::uint64_t weight = get_runnable_copy_count(node);
  std::uint64_t total_weight = 0;
  if (weight > 0) {
    for (const NodeId id : get_node_ids(context_.map)) total_weight += get_runnable_copy_count(id);
  }
  return divide_rate(client_load_.limit_rebalance_rate(throttle), weight, total_weight,
                     context_.map.nodes.size());
}

std::uint64_t MoveScheduler::get_moved_bytes() const {
  const bool is_idle = context_.map.header.rebalance_state == RebalanceState::kIdle;
  return context_.state.rebalance.moved_bytes +
         (is_idle ? 0 : detector_.get_uncommitted_traffic().moved_bytes);
}

void MoveScheduler::sample_progress() {
  if (context_.map.header.rebalance_state != RebalanceState::kRunning) {
    move_rate_.clear_samples();
    return;
  }
  move_rate_.add_sample(context_.get_time(), get_moved_bytes());
}

RebalanceStatus MoveScheduler::get_status() const {
  const ClusterMap& map = context_.map;
  const RebalanceProgress& progress = context_.state.rebalance;
  RebalanceStatus status{.state = map.header.rebalance_state,
                         .moved_bytes = get_moved_bytes(),
                         .total_move_count = progress.total_move_count,
                         .throttle_bytes_per_second = context_.state.throttle_bytes_per_second};
  status.rate_percent = client_load_.get_rebalance_percent();
  if (const std::uint64_t throttle = status.throttle_bytes_per_second;
      throttle != RebalanceStatus::kUnlimitedRate) {
    status.rate_percent = std::max<std::uint32_t>(
        status.rate_percent,
        static_cast<unsigned __int128>(client_load_.limit_rebalance_rate(throttle)) * 100 /
            throttle);
  }
  status.total_bytes = std::max(progress.total_bytes, status.moved_bytes);
  std::set<std::string> racks;
  for (const ShardId shard : context_.role_index.moving_shards) {
    const SlotAssignment& slot = map.get_slot(shard);
    ++status.remaining_move_count;
    if (slot.destination == kNoNode) continue;
    const HeartbeatRequest* heartbeat = detector_.find_heartbeat(slot.destination);
    const bool is_stalled = heartbeat != nullptr && heartbeat->stalled_copies.contains(shard.group);
    status.waiting_move_count += is_stalled || !is_move_runnable(map, shard);
    racks.insert(map.get_node(slot.destination).rack);
  }
  status.destination_racks.assign(racks.begin(), racks.end());
  if (progress.planned_capacities.empty()) {
    // After a recovery, the nodes' counters include the bytes of earlier rebalances.
    const std::uint64_t bytes_per_slot = detector_.estimate_bytes_per_slot(has_caught_up);
    const std::uint32_t move_count = std::max(status.total_move_count, status.remaining_move_count);
    status.total_bytes = bytes_per_slot * move_count;
    status.moved_bytes = bytes_per_slot * (move_count - status.remaining_move_count);
  }
  if (status.state == RebalanceState::kIdle && status.total_move_count > 0) {
    const std::vector<ClusterEvent>& events = context_.state.events;
    const auto last_event = std::find_if(
        events.rbegin(), events.rend(),
        [](const ClusterEvent& event) { return event.code.starts_with("REBALANCE_"); });
    status.was_cancelled = last_event != events.rend() && last_event->code == "REBALANCE_CANCELLED";
  }
  if (status.state != RebalanceState::kRunning) return status;
  status.measured_bytes_per_second = static_cast<std::uint64_t>(move_rate_.get_rate_per_second());
  if (status.waiting_move_count > 0) return status;  // Nobody knows when those will run.
  status.remaining_duration =
      estimate_duration(status.total_bytes - status.moved_bytes, status.measured_bytes_per_second);
  return status;
}

}  // namespace dodeca
