#pragma once

#include "cluster/cluster_connection.h"
#include "protocol/reachability_protocol.h"

namespace dodeca {

// Finds the nodes that a gateway process cannot reach, also while it is idle. The result decides
// its readiness, and goes to the leader's ReachabilityTracker.
//
// It pings the nodes in rotation at a bounded rate, and any node that leaves other calls
// unanswered. It pings all of them when one reply is late, and when the leader asks for a probe.
// A probe also opens a connection to each node, because a firewall can admit only the open ones.
class NodeWatcher {
 public:
  // Starts in the background. The event loop must not run between the destructions of the watcher
  // and of `connection`. `observe_isolation` is called with true when check_readiness begins to
  // fail for unreachable nodes, and with false when that ends.
  NodeWatcher(ClusterConnection& connection, std::string gateway_name,
              std::function<void(bool)> observe_isolation = nullptr);

  // Fails if the gateway can read no placement group, or if the leader has excluded it.
  Status check_readiness() const;
  // Fails if the gateway can write no placement group.
  Status check_write_quorum() const;

 private:
  struct NodeState {
    bool awaits_reply_since(TimePoint time) const {
      return unanswered_ping_time && answered_ping_time < time;
    }
    bool refuses_connections() const { return connect_failure_duration >= kNodeSilenceTimeout; }

    Address address;
    int pending_count = 0;
    TimePoint last_ping_time;
    std::optional<TimePoint> answered_ping_time;    // When the last answered ping was sent.
    std::optional<TimePoint> unanswered_ping_time;  // When the wait for the next reply began.
    Duration silence{};  // Of that wait, without the pauses of this process.
    bool is_late = false;
    bool is_unreachable = false;
    bool awaits_connection = false;
    Duration connect_failure_duration{};  // Of that wait, without the pauses of this process.
    TimePoint next_connect_time = TimePoint::min();
  };

  Task<> run_checks();
  Task<> send_reports();
  // Completes when each node has answered a new ping, or is late.
  Task<> probe_nodes(std::uint64_t probe_id);
  // Completes when `node` has accepted a connection, or is unreachable for the pings too.
  Task<> probe_connections(NodeId node);

  // Returns whether the reply of `node` has just become late.
  bool check_node(NodeId node);
  void update_isolation();
  void send_ping(NodeId node, std::size_t padding_size);
  void ping_all_nodes();
  void record_ping_result(NodeId node, TimePoint send_time, bool has_reply);
  // Returns the nodes of the map that are not removed, each of which then has a NodeState.
  std::vector<NodeId> update_nodes();

  // A node that has yet to answer its first ping counts only if `includes_untested_nodes` is set.
  BlockedGroupCounts count_blocked_groups(bool includes_untested_nodes) const;
  bool is_excluded() const { return runtime_.get_time() < exclusion_deadline_; }
  ReportReachabilityRequest make_report();

  ClusterConnection& connection_;
  Runtime& runtime_;
  const std::string gateway_name_;
  const std::function<void(bool)> observe_isolation_;
  const std::uint64_t process_id_ = runtime_.generate_random();
  std::vector<NodeState> nodes_;  // By node id.
  std::uint64_t probe_id_ = 0;
  TimePoint probe_start_time_ = TimePoint::min();
  TimePoint exclusion_deadline_ = TimePoint::min();
  bool is_isolated_ = false;
  TaskScope tasks_;
};

}  // namespace dodeca
