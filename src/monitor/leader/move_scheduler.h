#pragma once

#include "common/rate_meter.h"
#include "monitor/leader/client_load.h"
#include "monitor/leader/failure_detector.h"
#include "monitor/leader/move_redirector.h"

namespace dodeca {

// Rounds up to seconds. Returns nothing for a rate of 0.
std::optional<Duration> estimate_duration(std::uint64_t bytes, std::uint64_t bytes_per_second);

struct MovePlan {
  command::PlanMoves command;
  RebalancePlan summary;
};

// The leader's part of a rebalance: the plan, the division of the throttle, and the switches.
class MoveScheduler {
 public:
  MoveScheduler(LeaderContext& context, const FailureDetector& detector,
                const ClientLoadTracker& client_load)
      : context_(context), detector_(detector), client_load_(client_load) {}

  // Plans a rebalance of `map`, which is the present map or a copy with other memberships.
  // That can take seconds, during which switches and rebuilds wait. Returns kUnavailable if the
  // owners or the nodes of the present map have changed by then.
  Task<Result<MovePlan>> plan_moves(ClusterMap map) const;
  // Holds further switches while the result exists, and waits until the map includes those that
  // were proposed before. A plan that lacked them would omit slots of a draining node.
  Task<std::shared_ptr<int>> hold_switches() const;
  bool is_planning() const { return planning_token_.use_count() > 1; }
  PlannerLimits get_planner_limits() const;

  // Appends the redirections, releases, switches and switches back that are due, also those of
  // rebuilds. No new switch starts in a group that involves one of `held_nodes`.
  void append_commands(const NodeSet& held_nodes, std::vector<Command>& commands);
  // Returns the share of `node` in the throttle, or nothing if that is unlimited. While
  // clients' latency is high, an unlimited throttle counts as the default one.
  std::optional<std::uint64_t> get_move_rate(NodeId node, bool is_rebuild_running) const;

  // Call periodically, for RebalanceStatus::measured_bytes_per_second.
  void sample_progress();
  RebalanceStatus get_status() const;

 private:
  // The commands that the nodes' reports allow.
  struct CommandBatch {
    std::vector<Command> releases;
    std::vector<Command> switches;
    bool has_rebuild_release = false;
    bool has_urgent_switch = false;  // Its destination has no other copy to run, or many that wait.
  };

  struct SwitchLimits {
    const NodeSet& held_nodes;
    Reachability reachability;
  };

  MovePlan summarize_plan(const ClusterMap& map, std::vector<PlannedMove> moves) const;
  void add_node_commands(const HeartbeatRequest& heartbeat, const SwitchLimits& limits,
                         CommandBatch& batch) const;
  bool is_switch_held(ShardId shard, const SwitchLimits& limits) const;
  std::uint64_t get_runnable_copy_count(NodeId node) const;
  std::uint64_t get_moved_bytes() const;

  LeaderContext& context_;
  const FailureDetector& detector_;
  const ClientLoadTracker& client_load_;
  MoveRedirector redirector_{context_, detector_};
  RateMeter move_rate_{5s};
  // Each running plan_moves holds a copy, which also its cancellation releases.
  std::shared_ptr<int> planning_token_ = std::make_shared<int>();
  TimePoint next_switch_time_;
  TimePoint next_batch_time_;
};

// Returns the part `weight` / `total_weight` of `rate`, and at least 1. A node with no weight gets
// an equal share among `node_count`, which bounds what it writes before its next heartbeat.
std::uint64_t divide_rate(std::uint64_t rate, std::uint64_t weight, std::uint64_t total_weight,
                          std::size_t node_count);

}  // namespace dodeca
