#pragma once

#include "map/machines.h"
#include "monitor/leader/failure_detector.h"

namespace dodeca {

// What a grant needs besides a completed barrier.
struct GrantConditions {
  int min_piece_count = kWriteQuorum;
  // The requested nodes that are admitted together with the pending ones.
  NodeSet leased_nodes;
  // The remaining monitors have replied in this Raft round or a later one. It follows the entry
  // that began the barrier, so a monitor that cannot write its log does not count.
  std::uint64_t min_reply_round = 0;
  std::optional<MonitorId> reserved_monitor;  // It is not among the remaining ones.
  HostSet reserved_hosts;                     // Their nodes count as unavailable.
  // Called when nothing else is missing. Returns whether the requesting process is still running.
  std::function<bool()> confirm_caller;
};

// Returns the barrier owners that have not reported its completion. Requires: a barrier exists.
NodeSet find_incomplete_barrier_owners(const ClusterMap& map, const FailureDetector& detector);

// Returns the command that grants, retries or withdraws the pending leases, if one is due. It needs
// only the map and the heartbeats, so a new leader continues the barrier of the old one.
std::optional<command::FinishBarrier> decide_barrier(const LeaderContext& context,
                                                     const FailureDetector& detector,
                                                     const GrantConditions& conditions);

}  // namespace dodeca
