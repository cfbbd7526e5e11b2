#pragma once

#include <set>

#include "map/settings.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// Checks each committed map against its predecessor: the conditions of grants, switches and
// rebuilds (P3 and P5). It also counts the kinds of transitions.
class MapChecker {
 public:
  explicit MapChecker(SimulatedCluster& cluster);

  // Exempts the node from the rebuild timers, because an operator declares it lost.
  void allow_rebuild(const std::string& node_name) { declared_nodes_.insert(node_name); }

  // The cluster calls these: for each command of a batch, and then for the map that it has made.
  void observe_command(const ClusterMap& map);
  void observe_map(const ClusterMap& previous, const ClusterMap& next);

 private:
  // The failures of a node since its last lease, new disk or down_out_timeout of uptime.
  struct Failures {
    int count = 0;
    Duration earlier_downtime{};  // Down or catching up, before the last failure.
    std::optional<TimePoint> outage_start_time;
  };
  // In virtual time, of the commits.
  struct NodeTimes {
    TimePoint down_time;
    TimePoint up_time;
    Failures failures;
    std::optional<TimePoint> lease_end_time;  // Of a lease that it had since it was last up.
  };

  void observe_node(NodeId id, const ClusterMap& previous, const ClusterMap& next);
  void observe_failures(NodeId id, const ClusterMap& previous, const ClusterMap& next);
  void check_fence(GroupId id, const ClusterMap& previous, const ClusterMap& next);
  void check_early_horizon(GroupId id, const ClusterMap& previous, const ClusterMap& next);
  void check_grant(const ClusterMap& next);
  void check_slot(ShardId shard, const ClusterMap& previous, const ClusterMap& next);
  void check_rebuild_timers(const ClusterMap& map, NodeId id, Duration timeout);

  SimulatedCluster& cluster_;
  RunReport& report_;
  // The shortest values so far: a decision can be older than the change of a setting.
  Settings min_settings_ = parse_settings({});
  std::map<NodeId, NodeTimes> node_times_;
  std::set<std::string> declared_nodes_;
  // For each slot with a previous holder: the map of the last command that ran under its present
  // owner. If the owner changes, this is the map on which that change was decided.
  std::map<ShardId, std::shared_ptr<const ClusterMap>> command_maps_;
};

}  // namespace dodeca
