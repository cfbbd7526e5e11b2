#pragma once

#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {

// Injects random faults that stay within the guarantees. The constructor draws which kinds are
// enabled, how often they occur and how long they last.
class FaultInjector {
 public:
  explicit FaultInjector(CheckedCluster& cluster);

  void start_faults();
  // Ends every active fault, and injects no further one.
  void stop_faults();

 private:
  struct FaultKind {
    const char* name;
    int weight;
    // Returns false if the fault is not possible now.
    bool (FaultInjector::*inject)();
  };

  static std::span<const FaultKind> get_fault_kinds();

  void schedule_next_fault();
  bool should_skip_fault();
  void inject_random_fault();
  void observe_map(const ClusterMap& previous, const ClusterMap& next);
  void renew_replacement_node(const ClusterMap& map);
  // Runs `undo` after a random duration or at stop_faults.
  void schedule_undo(std::function<void()> undo);
  void schedule_restart(const MachineList& machines);
  // Runs `step` after `delay`, unless the faults have stopped.
  void schedule_step(Duration delay, std::function<void()> step);
  void hold_partition(Partition partition);
  void hold_partition_for(Duration duration, Partition partition);
  Duration draw_round_trip_delay();
  Machine& draw_victim(MachineKind kind);
  Machine& draw_victim();
  MachineList draw_subset(MachineList machines, std::size_t max_count);
  Operation draw_write();
  // Returns the delay after which the write is staged and its commit is about to be sent.
  Duration start_write_with_delayed_commit(const Operation& write);
  void start_read(int key_index);
  void hide_write_from_read(const Operation& write, const Operation& read);
  // Leases or restarts `owner`.
  void change_group_map(Machine& owner);
  Task<> request_lease(std::string node_name);
  void save_snapshot(const Machine& machine);
  Task<> wait_for_recovery(Machine& monitor);

  bool crash_machines(const MachineList& machines, CrashMode mode);
  void displace_new_owner(ShardId shard, NodeId owner);
  bool kill_node();
  bool cut_node_power();
  bool stop_node();
  bool cut_rack_power();
  bool cut_cluster_power();
  bool crash_monitor();
  bool roll_back_monitor();
  bool crash_gateway();
  bool interrupt_write();
  bool delay_commit();
  bool read_from_outdated_owners();
  bool install_old_disk();
  bool install_empty_disk();
  bool replace_one_directory();
  bool remove_index();
  bool replace_node_disk(bool is_empty);
  bool destroy_node();
  bool flip_bits();
  bool pause_process();
  bool stall_disk();
  bool saturate_disk();
  bool saturate_cpus();
  bool fail_disk();
  bool refuse_new_files();
  bool fill_disk();
  bool shift_wall_clock();
  bool reset_connections();
  bool partition_rack();
  bool partition_randomly();
  bool partition_monitors();
  bool partition_one_way();
  bool cut_gateway_links();

  CheckedCluster& cluster_;
  Random& random_;
  std::vector<const FaultKind*> weighted_kinds_;
  Duration mean_interval_;
  Duration max_duration_;
  std::size_t max_active_count_;
  double targeting_probability_;  // That a switch or a barrier causes a fault of a participant.

  bool is_enabled_ = false;
  std::map<std::uint64_t, std::function<void()>> undo_actions_;
  std::uint64_t fault_count_ = 0;
  std::uint64_t min_completed_count_ = 0;  // Of operations, by stall_deadline_.
  TimePoint stall_deadline_;
  std::uint64_t postponed_count_ = 0;
  MachineList targets_;  // Preferred victims of the fault that is being injected.
  std::map<Address, SimulatedDisk::Snapshot> snapshots_;
  TimePoint next_commit_delay_time_;
  bool has_unrecovered_rollback_ = false;
  Machine* destroyed_node_ = nullptr;
  Machine* replacement_node_ = nullptr;
};

}  // namespace dodeca
