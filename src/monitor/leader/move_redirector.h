#pragma once

#include "map/planner.h"
#include "monitor/leader/failure_detector.h"

namespace dodeca {

// Gives a slot of a draining node another destination if the planned one has been down, or has
// failed to copy it, for urgent_down_out_timeout. The new one is in the same rack, so the plan
// keeps its spread.
class MoveRedirector {
 public:
  MoveRedirector(const LeaderContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  void append_commands(const std::function<PlannerLimits()>& get_limits,
                       std::vector<Command>& commands);

 private:
  // Returns the shards by the rack of their destination, and excludes the stalled destinations.
  std::map<std::string, std::vector<ShardId>> find_stalled_moves();
  // Returns a copy of the map in which only the possible destinations are up.
  ClusterMap make_planning_map(const std::string& rack) const;

  const LeaderContext& context_;
  const FailureDetector& detector_;
  TimePoint next_check_time_;
  // Of the copies that failed at every check since then, by shard and destination.
  std::map<std::pair<ShardId, NodeId>, TimePoint> stall_times_;
  // Until when a destination whose copy has stalled receives no redirected move. Each redirection
  // discards a copy, and the fault may be the source's.
  std::map<NodeId, TimePoint> exclusion_deadlines_;
};

}  // namespace dodeca
