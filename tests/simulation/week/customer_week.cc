#include "simulation/week/customer_week.h"

#include "map/id_ranges.h"

namespace dodeca {
namespace {

constexpr int kNodesPerRack = 20;
constexpr int kInitialNodeCount = kSlotCount * kNodesPerRack;
constexpr std::uint32_t kGroupCount = 4096;
constexpr Duration kDay = 24h;
constexpr int kDayCount = 7;

constexpr int kStallsPerDay = 24;
constexpr int kRebootsPerDay = 6;
constexpr int kLeaderChangesPerDay = 3;
constexpr int kWorkdayCount = 5;
constexpr int kServicesPerWorkday = 3;
constexpr Duration kLeaseDuration = 1h;
constexpr Duration kLeaseRetryInterval = 5min;
constexpr Duration kSwapPollInterval = 1h;

// The leader runs for this long before and after each event, and between skipped periods. It
// exceeds heartbeat_timeout, for which the leader suspends its timers after a skipped period.
constexpr Duration kActiveDuration = 4s;
constexpr Duration kMaxSkippedDuration = 5min;
// The leader cannot know of a more recent stop.
constexpr Duration kDetectionDelay = 1500ms;

}  // namespace

CustomerWeek::CustomerWeek(const WeekOptions& options)
    : options_(options),
      simulator_(options.seed),
      report_{.bytes_per_slot = options.node_used_bytes * kNodesPerRack / kGroupCount},
      fleet_(monitor_, report_.bytes_per_slot) {}

WeekReport CustomerWeek::run_week() {
  create_cluster();
  start_time_ = get_time();
  previous_map_ = monitor_.state_machine.get_map_history().get_map();
  schedule_week();
  while (get_time() < start_time_ + kDayCount * kDay || !events_.empty()) {
    while (!events_.empty() && events_.begin()->first <= get_time()) {
      events_.extract(events_.begin()).mapped()();
      quiet_time_ = get_time() + kActiveDuration;
    }
    if (get_time() >= quiet_time_ && !map_.barrier) skip_quiet_period();
    run_heartbeat_interval();
  }
  while (get_time() < quiet_time_) run_heartbeat_interval();
  report_.final_status = run_task(monitor_.leader.handle_request(GetStatusRequest{})).value();
  return report_;
}

void CustomerWeek::schedule_event(Duration delay, std::function<void()> event) {
  events_.emplace(get_time() + delay, std::move(event));
}

void CustomerWeek::add_rack(int rack) {
  for (int index = 1; index <= kNodesPerRack; ++index) {
    run_task(fleet_.add_node(fmt::format("r{:02}n{:02}", rack, index), fmt::format("r{:02}", rack),
                             options_.node_capacity_bytes));
  }
}

void CustomerWeek::create_cluster() {
  monitor_.map_observer = [this] {
    fleet_.adopt_map();
    if (previous_map_) observe_map();
  };
  for (int rack = 1; rack <= kSlotCount; ++rack) add_rack(rack);
  run_task(monitor_.topology.handle_request(InitializePlacementRequest{kGroupCount})).value();
  add_rack(kSlotCount + 1);
  for (int count = 0; count < 10; ++count) run_heartbeat_interval();
  run_task(monitor_.topology.handle_request(
               ThrottleRebalanceRequest{options_.throttle_bytes_per_second}))
      .value();
  report_.planned_bytes =
      run_task(monitor_.topology.handle_request(ControlRebalanceRequest{})).value().total_bytes;
  quiet_time_ = get_time() + kActiveDuration;
}

void CustomerWeek::schedule_week() {
  const auto schedule_daily = [this](int count, const std::function<void()>& event) {
    for (int index = 0; index < count * kDayCount; ++index) {
      // The last hour is quiet, so that the final status is that of a settled cluster.
      schedule_event(index / count * kDay + random_.draw_duration(0s, kDay - 1h), event);
    }
  };
  schedule_daily(kStallsPerDay, [this] { interrupt_node(false); });
  schedule_daily(kRebootsPerDay, [this] { interrupt_node(true); });
  const auto change_leader = [this] {
    ++report_.leader_change_count;
    monitor_.log.change_leader();
  };
  schedule_daily(kLeaderChangesPerDay, change_leader);
  for (int day = 0; day < kWorkdayCount; ++day) {
    for (int index = 0; index < kServicesPerWorkday && !options_.swaps_disks; ++index) {
      schedule_event(day * kDay + 9h + index * 1min, [this] {
        monitor_.process.spawn(request_service(reserve_random_node(), get_time()));
      });
    }
    schedule_event(day * kDay + 9h + 20min, change_leader);
  }
  if (options_.swaps_disks) schedule_event(9h, [this] { start_swaps(); });
  // Its timer and its rebuild overlap the maintenance and a leader change of the third day.
  schedule_event(2 * kDay + 8h + 55min, [this] { lose_disk(); });
}

NodeId CustomerWeek::reserve_random_node() {
  while (true) {
    const auto node = NodeId(random_.draw_bits() % map_.nodes.size());
    if (reserved_nodes_.insert(node).second) return node;
  }
}

void CustomerWeek::interrupt_node(bool is_reboot) {
  const NodeId node = reserve_random_node();
  ++(is_reboot ? report_.reboot_count : report_.stall_count);
  fleet_.stop_node(node);
  schedule_event(is_reboot ? random_.draw_duration(2min, 4min) : 30s, [this, node, is_reboot] {
    is_reboot ? monitor_.process.spawn(fleet_.restart_node(node)) : fleet_.resume_node(node);
    schedule_event(kActiveDuration, [this, node] { reserved_nodes_.erase(node); });
  });
}

void CustomerWeek::lose_disk() {
  while (to_integer(lost_node_ = reserve_random_node()) >= kInitialNodeCount) {
    reserved_nodes_.erase(lost_node_);
  }
  loss_time_ = get_time();
  report_.lost_slot_count = fleet_.get_node(lost_node_).owned_groups.size();
  fleet_.stop_node(lost_node_);
}

Task<> CustomerWeek::request_service(NodeId node, TimePoint first_request_time) {
  const auto response = co_await monitor_.leader.get_maintenance_service().handle_request(
      RequestMaintenanceRequest{{.nodes = {map_.get_node(node).name}}, kLeaseDuration});
  if (!response || response->refusal) {
    ++report_.refusal_count;
    schedule_event(kLeaseRetryInterval, [this, node, first_request_time] {
      monitor_.process.spawn(request_service(node, first_request_time));
    });
    co_return;
  }
  report_.max_lease_wait = std::max(report_.max_lease_wait, get_time() - first_request_time);
  fleet_.stop_node(node);
  // Always above down_out_timeout, and sometimes within the grace period after the lease.
  const Duration duration = random_.draw_duration(35min, kLeaseDuration + 10min);
  report_.max_service_duration = std::max(report_.max_service_duration, duration);
  schedule_event(duration, [this, node] {
    if (options_.swaps_disks) fleet_.replace_disk(node);
    monitor_.process.spawn(fleet_.restart_node(node));
  });
  schedule_event(duration + 5min, [this, node] { monitor_.process.spawn(finish_service(node)); });
}

Task<> CustomerWeek::finish_service(NodeId node) {
  const ReleaseMaintenanceRequest request{{.nodes = {map_.get_node(node).name}}};
  while (!co_await monitor_.leader.get_maintenance_service().handle_request(request)) {
    co_await monitor_.process.sleep_for(kHeartbeatInterval);
  }
  ++report_.serviced_count;
  if (!options_.swaps_disks) {
    reserved_nodes_.erase(node);
    co_return;
  }
  co_await change_drain(node, NodeAction::kUndrain);
  while (!co_await monitor_.topology.handle_request(ControlRebalanceRequest{})) {
    co_await monitor_.process.sleep_for(kHeartbeatInterval);
  }
  schedule_when([this, node] { return fleet_.get_node(node).incoming_shards.empty(); },
                [this, node] {
                  report_.swap_count += !fleet_.get_node(node).owned_groups.empty();
                  report_.swap_duration = get_time() - start_time_;
                  reserved_nodes_.erase(node);
                });
}

void CustomerWeek::start_swaps() {
  for (int index = 0; index < kWorkdayCount * kServicesPerWorkday; ++index) {
    auto node = NodeId(index % kSlotCount * kNodesPerRack);
    while (!reserved_nodes_.insert(node).second) node = NodeId(to_integer(node) + 1);
    monitor_.process.spawn(change_drain(node, NodeAction::kDrain));
    schedule_when(
        [this, node] { return !monitor_.context.role_index.get_roles(node).holds_slots(); },
        [this, node] { monitor_.process.spawn(request_service(node, get_time())); });
  }
}

Task<> CustomerWeek::change_drain(NodeId node, NodeAction action) {
  const ChangeNodeRequest request{action, map_.get_node(node).name};
  while (true) {
    const Result<ChangeResponse> response = co_await monitor_.topology.handle_request(request);
    if (response) co_return;
    if (has_error_code(response, ErrorCode::kFailedPrecondition)) {
      report_.drain_refusal = response.error().message;
      co_return;
    }
    co_await monitor_.process.sleep_for(kHeartbeatInterval);
  }
}

void CustomerWeek::schedule_when(std::function<bool()> condition, std::function<void()> event) {
  if (get_time() > start_time_ + kDayCount * kDay) return;
  schedule_event(kSwapPollInterval, [this, condition, event] {
    condition() ? event() : schedule_when(condition, event);
  });
}

void CustomerWeek::run_heartbeat_interval() {
  monitor_.process.spawn(fleet_.send_heartbeats());
  simulator_.run_for(kHeartbeatInterval);
  fleet_.transfer_bytes(kHeartbeatInterval);
  report_.executed_duration += kHeartbeatInterval;
}

// The clocks advance, and the nodes go on transferring at their last budgets.
void CustomerWeek::skip_quiet_period() {
  TimePoint end_time = get_time() + kMaxSkippedDuration;
  if (!events_.empty()) end_time = std::min(end_time, events_.begin()->first - kActiveDuration);
  const Duration duration = end_time - get_time();
  if (duration < kActiveDuration) return;
  monitor_.process.pause();
  simulator_.run_for(duration);
  fleet_.transfer_bytes(duration);
  monitor_.process.resume();
  quiet_time_ = get_time() + kActiveDuration;
}

void CustomerWeek::observe_map() {
  NodeSet newly_leased_nodes;
  for (const NodeId id : get_node_ids(map_)) {
    const auto is_granted = [id](const ClusterMap& map) {
      return map.get_node(id).lease && map.get_node(id).lease->state == LeaseState::kGranted;
    };
    if (is_granted(map_) && !is_granted(*previous_map_)) newly_leased_nodes.insert(id);
  }
  for (const GroupId group : get_group_ids(map_)) {
    if (!newly_leased_nodes.empty() || map_.get_group(group).min_changed_epoch == map_.epoch) {
      observe_group(group, newly_leased_nodes);
    }
  }
  if (!report_.rebalance_duration && map_.header.rebalance_state == RebalanceState::kIdle) {
    report_.rebalance_duration = get_time() - start_time_;
  }
  if (lost_node_ != kNoNode && !report_.rebuild_duration &&
      !monitor_.context.role_index.get_roles(lost_node_).holds_slots()) {
    report_.rebuild_duration = get_time() - loss_time_;
  }
  previous_map_ = monitor_.state_machine.get_map_history().get_map();
}

void CustomerWeek::observe_group(GroupId group, const NodeSet& newly_leased_nodes) {
  bool is_voluntary = false;
  for (SlotIndex index = 0; index < kSlotCount; ++index) {
    const SlotAssignment& slot = map_.get_slot({group, index});
    const SlotAssignment& previous = previous_map_->get_slot({group, index});
    is_voluntary |= newly_leased_nodes.contains(slot.owner);
    if (slot.ownership_epoch == previous.ownership_epoch) continue;
    if (!slot.is_rebuild) {
      is_voluntary |= slot.owner == previous.destination;  // Otherwise it is a switch back.
    } else if (previous.owner != lost_node_) {
      ++report_.needless_rebuild_count;
    } else if (report_.rebuilt_slot_count++ == 0) {
      report_.rebuild_delay = get_time() - loss_time_;
    }
  }
  if (!is_voluntary) return;
  ++report_.voluntary_change_count;
  report_.min_pieces_after_voluntary_change =
      std::min(report_.min_pieces_after_voluntary_change,
               fleet_.count_available_pieces(group, get_time() - kDetectionDelay));
}

}  // namespace dodeca
