#pragma once

#include "map/settings.h"
#include "monitor/state/failure_history.h"
#include "monitor/state/monitor_state.h"

namespace dodeca {

// When the timers of one node expire. An empty field has no running timer.
struct NodeDeadlines {
  std::optional<TimePoint> lease_expiry;
  std::optional<TimePoint> lease_grace_end;
  // From then on, its slots in groups with fewer than 10 available pieces are rebuilt.
  std::optional<TimePoint> urgent_rebuild;
  std::optional<TimePoint> mark_out;
  std::optional<TimePoint>
      out_rebuild;  // From then on, the slots of a node that is out are rebuilt.
};

// The times, on the monotonic clock of this monitor, at which it applied the changes that start
// timers. Every monitor keeps them, so a new leader continues the timers of the old one. A monitor
// applies a change after its commit and again after a restart, which can only lengthen a timer.
class MapTimers {
 public:
  // Call after each change of `state`. For `is_timely`, see FailureHistory::observe_node.
  void observe_state(const MonitorState& state, TimePoint now, bool is_timely = false);
  // Call when this monitor becomes the leader.
  void discount_failure_histories() {
    for (NodeTimers& timers : nodes_) timers.failures.discount_delays();
  }
  // Call when this monitor has skipped changes, which may have ended a history.
  void clear_failure_histories() {
    for (NodeTimers& timers : nodes_) timers.failures.clear_failures();
  }

  const Settings& get_settings() const { return settings_; }
  // Returns when `node` was last registered or marked up or down.
  TimePoint get_liveness_time(NodeId node) const { return get_timers(node).liveness.start_time; }
  // Returns when the lease of `node` was requested, granted or extended.
  TimePoint get_lease_time(NodeId node) const { return get_timers(node).lease.start_time; }
  TimePoint get_barrier_time() const { return barrier_.start_time; }
  TimePoint get_write_horizon_time() const { return write_horizon_.start_time; }
  TimePoint get_epoch_ages_time() const { return epoch_ages_.start_time; }
  // Returns whether at least two nodes, and more than half of those that are in, are down.
  bool is_rack_down(const std::string& rack) const;
  bool is_flapping(NodeId node, TimePoint now) const {
    return get_timers(node).failures.is_flapping(now, settings_.down_out_timeout);
  }
  bool is_in_crash_loop(NodeId node) const {
    return get_timers(node).failures.is_in_crash_loop(settings_.down_out_timeout);
  }
  // Requires: `state` is the last observed one.
  NodeDeadlines get_deadlines(const MonitorState& state, NodeId node) const;

 private:
  // Restarts whenever the observed value changes.
  struct ChangeTimer {
    void observe_value(std::uint64_t new_value, TimePoint now) {
      if (std::exchange(value, new_value) != new_value) start_time = now;
    }

    std::optional<std::uint64_t> value;
    TimePoint start_time;
  };
  struct NodeTimers {
    ChangeTimer liveness;
    ChangeTimer lease;
    ChangeTimer lease_end;
    FailureHistory failures;
    // During its present outage: when the first and the last node returned from one of its rack.
    std::optional<TimePoint> first_rack_return_time;
    std::optional<TimePoint> last_rack_return_time;
    // It was marked down without a lease on a leased machine, which has had a lease ever since.
    bool shares_machine_lease = false;
    std::optional<TimePoint> machine_lease_end_time;  // The expiry or release of that lease.
  };

  const NodeTimers& get_timers(NodeId node) const { return nodes_.at(to_integer(node)); }
  void observe_rack_returns(const ClusterMap& map, TimePoint now);
  void observe_machine_leases(const ClusterMap& map, TimePoint now);
  void observe_racks(const ClusterMap& map, TimePoint now);
  TimePoint get_rack_deadline(const std::string& rack, TimePoint down_time, Duration timeout) const;

  Settings settings_ = parse_settings({});
  std::vector<NodeTimers> nodes_;
  ChangeTimer barrier_;
  ChangeTimer write_horizon_;
  ChangeTimer epoch_ages_;
  // The racks that have been down, and when that ended. The time is empty while they are down.
  std::map<std::string, std::optional<TimePoint>> rack_recovery_times_;
};

}  // namespace dodeca
