#pragma once

// One week of operations on 12 racks of 20 nodes, while a rebalance fills a 13th rack.
// journal/customer-week.md describes the model and its limits.

#include "simulation/week/node_fleet.h"

namespace dodeca {

struct WeekOptions {
  std::uint64_t seed = 1;
  std::uint64_t node_capacity_bytes = 0;
  std::uint64_t node_used_bytes = 0;  // Of each of the 240 nodes, at the start.
  std::uint64_t throttle_bytes_per_second = kDefaultThrottle;
  // The 15 services are swaps of disks in all 12 racks, as `node replace-disk` performs them.
  bool swaps_disks = false;
};

struct WeekReport {
  int stall_count = 0;
  int reboot_count = 0;
  int leader_change_count = 0;
  int serviced_count = 0;
  int refusal_count = 0;
  Duration max_lease_wait{};
  Duration max_service_duration{};
  int swap_count = 0;
  std::string drain_refusal;
  Duration swap_duration{};  // From the start of the week until the last new disk has its slots.

  std::size_t lost_slot_count = 0;
  std::size_t rebuilt_slot_count = 0;      // Of the lost node.
  std::size_t needless_rebuild_count = 0;  // Slots of any other node.
  std::size_t voluntary_change_count = 0;  // Groups that a lease or a switch has affected.
  int min_pieces_after_voluntary_change = kSlotCount;
  std::optional<Duration> rebuild_delay;     // From the loss to the first rebuild.
  std::optional<Duration> rebuild_duration;  // From the loss until the node holds no slot.

  std::uint64_t bytes_per_slot = 0;
  std::uint64_t planned_bytes = 0;
  std::optional<Duration> rebalance_duration;
  Duration executed_duration{};  // The part of the week in which the leader ran.
  ClusterStatus final_status;
};

class CustomerWeek {
 public:
  explicit CustomerWeek(const WeekOptions& options);
  WeekReport run_week();

 private:
  template <class T>
  T run_task(Task<T> task) {
    return simulator_.run_task(monitor_.process, std::move(task));
  }
  TimePoint get_time() const { return monitor_.process.get_time(); }
  void schedule_event(Duration delay, std::function<void()> event);

  void add_rack(int rack);
  void create_cluster();
  void schedule_week();
  NodeId reserve_random_node();
  void interrupt_node(bool is_reboot);
  void lose_disk();
  Task<> request_service(NodeId node, TimePoint first_request_time);
  Task<> finish_service(NodeId node);
  void start_swaps();
  Task<> change_drain(NodeId node, NodeAction action);
  // Runs `event` once `condition` holds, which it tests every hour of the week.
  void schedule_when(std::function<bool()> condition, std::function<void()> event);

  void run_heartbeat_interval();
  void skip_quiet_period();
  void observe_map();
  void observe_group(GroupId group, const NodeSet& newly_leased_nodes);

  const WeekOptions options_;
  Simulator simulator_;
  Random& random_ = simulator_.get_random();
  WeekReport report_;
  DirectMonitor monitor_{simulator_};
  const ClusterMap& map_ = monitor_.context.map;
  NodeFleet fleet_;

  std::multimap<TimePoint, std::function<void()>> events_;
  TimePoint start_time_;
  TimePoint quiet_time_;    // No period is skipped before it.
  NodeSet reserved_nodes_;  // Subject of a fault or a service.
  NodeId lost_node_ = kNoNode;
  TimePoint loss_time_;
  MapPointer previous_map_;
};

}  // namespace dodeca
