#pragma once

#include <set>

#include "map/admission.h"

namespace dodeca {

// Decides which nodes are isolated: they reach the leader, but peers in two racks cannot reach
// them. A failed link is blamed on the end that has more failed links.
class IsolationDetector {
 public:
  struct Report {
    const std::vector<NodeId>* unreachable_nodes = nullptr;
    // The node has just returned from a partition. What it reports, and what is reported of it,
    // may describe connections that the partition broke, so it starts no suspicion.
    bool is_reconnecting = false;
  };
  // Of each node with a recent heartbeat, also if it reaches all of its peers.
  using Reports = std::map<NodeId, Report>;

  static constexpr std::size_t kMinReportingRackCount = 2;
  // Reports outlive a restart or a pause of their subject by less than this.
  static constexpr Duration kConfirmationDelay = 2s;
  // If most racks do not report a node, the reporters may be at fault. They get this long to find
  // that they cannot reach their other peers either.
  static constexpr Duration kMinorityConfirmationDelay = 10s;
  // A node stays isolated until it has been reachable for this long.
  static constexpr Duration kRecoveryDelay = 10s;

  // `is_new_leader` skips the confirmation of the nodes that the previous leader marked down.
  void update_isolation(const ClusterMap& map, const Reports& reports, TimePoint now,
                        bool is_new_leader);

  bool is_isolated(NodeId node) const;
  // The nodes that every other node must probe: those that are isolated, and those in any report.
  const std::vector<NodeId>& get_suspects() const { return suspects_; }

 private:
  struct Suspicion {
    TimePoint start_time;
    TimePoint last_time;
    bool is_confirmed = false;
  };

  std::map<NodeId, Suspicion> suspicions_;
  std::vector<NodeId> suspects_;
};

}  // namespace dodeca
