#pragma once

#include "map/reachability.h"
#include "protocol/reachability_protocol.h"

namespace dodeca {

// What the gateways' NodeWatchers have reported to this leader. It has no I/O and no clock.
//
// A piece counts for a lease only if each serving gateway reaches it. A gateway does not serve if
// it can read no placement group, or if it is excluded: at least half of the gateways can read or
// write more groups. Such a gateway is not ready, so it blocks no lease. The best gateways are
// never excluded, so a fault that affects all of them removes none.
class ReachabilityTracker {
 public:
  // Every running gateway reports to a new leader within this time. A gateway whose last report is
  // older counts as stopped, and a probe is awaited for no longer.
  static constexpr Duration kReportTimeout = 3s;
  // Gateways notice a fault, and its end, at different times.
  static constexpr Duration kExclusionDelay = 3s;
  // A gateway that is cut off has stopped serving before its nodes count as unreachable.
  static constexpr Duration kMinSilence = kNodeSilenceTimeout + 1500ms;

  // Returns whether a node has been running, as its heartbeats show, for at least kMinSilence.
  using NodePredicate = std::function<bool(NodeId)>;

  // Call when reports could not arrive before `now`.
  void restart_discovery(TimePoint now) { discovery_end_time_ = now + kReportTimeout; }
  bool is_discovering(TimePoint now) const { return now < discovery_end_time_; }

  ReportReachabilityRequest::Response record_report(const ClusterMap& map,
                                                    const ReportReachabilityRequest& report,
                                                    const NodePredicate& is_running, TimePoint now);

  // Makes each gateway ping all nodes, unless it has been asked to since `min_time`.
  void request_probe(TimePoint min_time) { min_probe_time_ = std::max(min_probe_time_, min_time); }
  // Returns whether the result of such a probe is still expected of a serving gateway.
  bool awaits_probe(TimePoint min_time, TimePoint now) const;

  // The nodes that are known to be running and unreachable. They refuse a lease.
  Reachability get_known_reachability(TimePoint now) const;
  // Also has the nodes that may have failed, or whose replies are only late. They delay a lease.
  Reachability get_pessimistic_reachability(TimePoint now) const;
  // Returns the gateways that do not serve and cannot reach a running node, in ascending order.
  std::vector<std::string> list_isolated_gateways(TimePoint now) const;
  bool has_serving_gateway(TimePoint now) const;

 private:
  struct Probe {
    std::uint64_t id = 0;
    TimePoint start_time = TimePoint::min();
  };
  struct Gateway {
    bool is_running(TimePoint now) const { return now < report_time + kReportTimeout; }
    bool is_serving(TimePoint now) const { return is_running(now) && can_read && !is_excluded; }

    std::string name;
    TimePoint report_time;
    std::set<NodeId> unconfirmed_nodes;
    std::set<NodeId> unreachable_nodes;
    bool misses_running_node = false;
    BlockedGroupCounts blocked_groups;
    bool can_read = true;
    std::optional<TimePoint> outranked_time;  // Since when other gateways have done better.
    bool is_excluded = false;
    Probe requested_probe;
    Probe completed_probe;
  };

  bool is_outranked(const Gateway& gateway, TimePoint now) const;
  void update_exclusion(Gateway& gateway, bool was_excluded, TimePoint now) const;

  std::map<std::uint64_t, Gateway> gateways_;  // By process id.
  TimePoint discovery_end_time_ = TimePoint::min();
  TimePoint min_probe_time_ = TimePoint::min();
};

}  // namespace dodeca
