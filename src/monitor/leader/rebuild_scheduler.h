#pragma once

#include "monitor/leader/move_scheduler.h"

namespace dodeca {

// The leader's decisions that follow from timers: the expiry of leases, marking nodes out, and the
// start of rebuilds, fewest available pieces first.
class RebuildScheduler {
 public:
  RebuildScheduler(const LeaderContext& context, const FailureDetector& detector,
                   const MoveScheduler& move_scheduler, const ClientLoadTracker& client_load)
      : context_(context),
        detector_(detector),
        move_scheduler_(move_scheduler),
        client_load_(client_load) {}

  void append_commands(std::vector<Command>& commands);
  // Returns the share of `node` in rebuild_bytes_per_second. High latency of clients lowers it,
  // unless the node rebuilds a group that has no more than kWriteQuorum available pieces.
  std::uint64_t get_rebuild_rate(NodeId node) const;
  // Returns whether a node was rebuilding or refilling a slot at the last append_commands. A slot
  // that makes no progress does not count, so it holds no budget.
  bool is_rebuild_running() const { return is_rebuild_running_; }
  // Returns the number of slots that are due for a rebuild and had no eligible destination.
  std::size_t get_blocked_slot_count() const { return blocked_slot_count_; }
  // Returns the number of slots of nodes that are out whose group has too few synced owners.
  std::size_t get_sourceless_slot_count() const { return sourceless_slot_count_; }

 private:
  // Returns the nodes whose slots are due for a rebuild.
  NodeSet append_timer_commands(std::vector<Command>& commands) const;
  std::vector<PlannedMove> plan_rebuilds(const NodeSet& lost_nodes);
  // Returns the slots whose owners report StallReason::kHoldersOut.
  SlotSet find_stalled_slots(GroupId group) const;
  NodeSet find_urgent_nodes() const;
  std::uint32_t count_running_rebuilds(NodeId node) const;
  std::uint64_t get_rebuild_weight(NodeId node) const;
  std::uint64_t get_total_rebuild_weight() const;

  const LeaderContext& context_;
  const FailureDetector& detector_;
  const MoveScheduler& move_scheduler_;
  const ClientLoadTracker& client_load_;
  NodeSet urgent_nodes_;  // Maintained only while rebuilds are slowed.
  TimePoint next_plan_time_;
  std::size_t blocked_slot_count_ = 0;
  std::size_t sourceless_slot_count_ = 0;
  bool is_rebuild_running_ = false;
};

}  // namespace dodeca
