#pragma once

#include "monitor/leader/isolation_detector.h"
#include "monitor/leader/leader_context.h"
#include "monitor/leader/reachability_tracker.h"

namespace dodeca {

// The leader's record of the last heartbeat of each node, and the commands that follow from it.
class FailureDetector {
 public:
  explicit FailureDetector(const LeaderContext& context) : context_(context) {}

  // Gives every node a whole heartbeat_timeout, because heartbeats could not arrive before now.
  void restart_grace_period() {
    grace_start_time_ = context_.get_time();
    gateways_.restart_discovery(grace_start_time_);
  }
  void clear_heartbeats() {
    observations_.clear();
    isolation_ = {};
    gateways_ = {};
  }
  // Returns whether every running node has had the time to be marked up by this leader.
  bool is_grace_period_over() const;
  // Whether some running nodes may not have sent a heartbeat to this leader yet.
  bool is_new_leader() const;

  // Ignores a heartbeat that is out of order or from a process that is not registered. Returns
  // whether the schedulers have something new to consider.
  bool record_heartbeat(HeartbeatRequest heartbeat);

  // Returns the last heartbeat of the registered process of `node`, or null.
  const HeartbeatRequest* find_heartbeat(NodeId node) const;
  // The same, if the node is up and serving and has missed at most one heartbeat.
  const HeartbeatRequest* find_recent_heartbeat(NodeId node) const;
  // Returns NodeInfo::is_up, corrected for a leader that may not mark nodes down yet.
  bool is_node_up(NodeId node) const;
  // Returns the nodes that the map shows as up, but that have not reported as serving since
  // `min_heartbeat_time`, or not the result of a write probe that ended after `min_probe_time`,
  // or that miss writes because of a slow link.
  NodeSet find_unconfirmed_nodes(TimePoint min_probe_time, TimePoint min_heartbeat_time) const;
  // Returns the usage of the last heartbeat, or else the committed one.
  NodeUsage get_usage(NodeId node) const;
  // Without a heartbeat that tells more, the node has its registered capacity and no garbage.
  NodeSpace get_space(NodeId node) const;
  std::uint64_t get_live_bytes(NodeId node) const;
  // Returns the average piece bytes of the slots of the nodes that satisfy `is_included`.
  std::uint64_t estimate_bytes_per_slot(bool (*is_included)(const NodeInfo&)) const;
  // Returns the traffic that heartbeats have reported and that is not yet committed.
  TrafficCounters get_uncommitted_traffic() const;

  // Gateways report the nodes that their writes leave out. That marks no node down.
  void record_slow_nodes(const std::vector<NodeId>& nodes);
  bool is_slow(NodeId node) const;

  // A node that only gateways cannot reach stays up, because a rebuild would repair nothing.
  ReportReachabilityRequest::Response record_gateway_report(
      const ReportReachabilityRequest& report);
  ReachabilityTracker& get_gateways() { return gateways_; }
  const ReachabilityTracker& get_gateways() const { return gateways_; }
  Reachability get_reachability() const {
    return gateways_.get_known_reachability(context_.get_time());
  }

  // Call before append_liveness_commands.
  void update_isolation();
  bool is_isolated(NodeId node) const { return isolation_.is_isolated(node); }
  const std::vector<NodeId>& get_suspects() const { return isolation_.get_suspects(); }

  // Appends the commands that mark nodes up or down and record their incomplete groups.
  void append_liveness_commands(std::vector<Command>& commands);
  // Returns the commands that commit the changed traffic, and also the changed sizes if
  // `includes_sizes` is set.
  std::vector<Command> make_usage_commands(bool includes_sizes) const;

 private:
  struct Observation {
    HeartbeatRequest heartbeat;
    TimePoint time;
    TimePoint first_time;       // Of the first heartbeat of this process.
    TimePoint resumption_time;  // Of the first heartbeat after a gap of kNodeSilenceTimeout.
    TimePoint full_disk_deadline = TimePoint::min();  // The disk counts as full until then.
    // Its heartbeats have resumed, and its connections to peers may be broken until then.
    TimePoint reconnection_deadline = TimePoint::min();
  };

  const Observation* find_observation(NodeId node) const;
  NodeSet find_nodes_with_saturated_links() const;
  bool has_run_steadily(NodeId node) const;
  bool is_restarting_repeatedly(NodeId node) const;
  bool is_alive(NodeId node) const;
  const char* get_down_reason(NodeId node) const;
  std::optional<command::ReportGroups> make_group_report(NodeId node) const;

  const LeaderContext& context_;
  std::map<NodeId, Observation> observations_;
  std::map<NodeId, TimePoint> slow_report_times_;
  IsolationDetector isolation_;
  ReachabilityTracker gateways_;
  TimePoint next_progress_time_;
  TimePoint grace_start_time_;
};

}  // namespace dodeca
