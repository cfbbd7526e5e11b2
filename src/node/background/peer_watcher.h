#pragma once

#include "cluster/cluster_connection.h"

namespace dodeca {

// Finds the nodes that this one cannot reach, for the leader's IsolationDetector. It relies on the
// ordinary traffic, and pings the nodes that the leader suspects. If it cannot reach one of them
// that is up, it pings its other peers once.
//
// A node may be suspected because it is overloaded. So in a large cluster each check pings only a
// share of these nodes, in rotation, and the pings that one node gets do not grow with the cluster.
class PeerWatcher {
 public:
  explicit PeerWatcher(ClusterConnection& connection) : connection_(connection) {}

  void add_suspects(const std::vector<NodeId>& nodes);
  // Call for each heartbeat. Returns the peers that have been silent for `timeout`.
  std::vector<NodeId> check_peers(NodeId self, Duration timeout);

 private:
  ClusterConnection& connection_;
  std::map<NodeId, TimePoint> suspicion_end_times_;
  // Counts the consecutive checks that found a peer silent. Unlike a duration, this excludes the
  // time for which the peer was down or this process was paused.
  std::map<NodeId, int> missed_check_counts_;
  std::size_t check_count_ = 0;
  TimePoint next_check_time_;
  TimePoint next_full_check_time_;
};

}  // namespace dodeca
