#pragma once

#include "simulation/cluster/harness/damage_tracker.h"
#include "simulation/cluster/workloads/workload.h"

namespace dodeca {

// Checks the converses of P1, P2 and P4 while faults are active: an operation must succeed if its
// gateway, a quorum of the monitors and 10 available owners were unaffected throughout. A read
// may fail only if its version has kept 10 pieces, and needs one on a node that was declared lost.
class AvailabilityChecker {
 public:
  AvailabilityChecker(SimulatedCluster& cluster, const DamageTracker& damage);

  void check_operation(const Operation& operation, const Status& status);

 private:
  bool is_group_healthy(GroupId group, TimePoint start_time);
  // Must not be called in a task.
  bool needs_unreachable_pieces(const Operation& read);

  SimulatedCluster& cluster_;
  const DamageTracker& damage_;
  std::set<NodeId> declared_nodes_;  // Also those that have returned since.
  // Since when each slot has been available. An unavailable slot has no entry.
  std::map<ShardId, TimePoint> available_times_;
};

}  // namespace dodeca
