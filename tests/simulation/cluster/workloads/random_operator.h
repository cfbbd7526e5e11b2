#pragma once

#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {

// Returns values for the timers that let them expire within a run.
std::map<std::string, std::string> draw_short_timer_settings(Random& random);

// Sends random operator commands, concurrently. The constructor draws which kinds are enabled.
class RandomOperator {
 public:
  explicit RandomOperator(CheckedCluster& cluster);

  void start_commands();
  // Waits for the pending commands, and starts the machines that it stopped under a lease.
  void stop_commands();
  // Lets a paused or throttled rebalance finish. Leases are left to expire.
  void resume_rebalance();

 private:
  using Command = void (RandomOperator::*)();

  void schedule_next_command();
  template <class Request>
  void send_request(const char* name, Request request);
  template <class Request>
  Task<> run_request(const char* name, Request request);
  // Returns whether the request succeeded without a refusal.
  template <class Request>
  Task<bool> call_leader(const char* name, Request request);
  Task<> run_upgrade(Duration delay);
  Task<> run_maintenance(RequestMaintenanceRequest request);
  void stop_leased_machines(const MachineList& machines);
  std::optional<std::string> draw_node_name(const std::function<bool(const NodeInfo&)>& predicate);

  void request_lease();
  void extend_lease();
  void release_lease();
  void add_node();
  void start_rebalance();
  void control_rebalance();
  void throttle_rebalance();
  void drain_node();
  void undrain_node();
  void declare_node_lost();
  void change_setting();
  void get_status();

  CheckedCluster& cluster_;
  Random& random_;
  std::vector<Command> weighted_commands_;
  Duration mean_interval_;
  bool is_enabled_ = false;
  int pending_count_ = 0;
  MachineList stopped_machines_;
  std::set<std::string> drained_nodes_;
};

}  // namespace dodeca
