#pragma once

#include "map/admission.h"
#include "monitor/leader/process_registry.h"
#include "monitor/state_machine.h"

namespace dodeca {

// What the leader's schedulers and request handlers share. The contents of the references change
// during any suspension.
class LeaderContext {
 public:
  LeaderContext(Runtime& runtime, MonitorStateMachine& state_machine, RaftNode& raft);

  TimePoint get_time() const { return runtime.get_time(); }
  // Converts a monotonic time for display.
  WallTime get_wall_time(TimePoint time) const {
    return runtime.get_wall_time() + (time - get_time());
  }
  const Settings& get_settings() const { return timers.get_settings(); }

  // Returns kNotLeader unless this monitor believes that it leads.
  Status check_leadership() const;
  // Returns the monitors that are not in the leader's quorum, or whose last reply preceded the Raft
  // round `min_round`.
  std::set<MonitorId> get_down_monitors(std::uint64_t min_round = 0) const;
  // Returns whether the urgent timer of `node` would start a rebuild.
  bool needs_urgent_rebuild(NodeId node) const;
  // Whether these monitors may have been restored from copies. The leader then commits no map,
  // which would begin a second history, so the liveness in `map` is outdated.
  bool awaits_acceptance() const {
    return map.header.placement_state == PlacementState::kActive && !is_history_accepted;
  }
  // Returns whether `node` was running, and waiting for that acceptance, within `max_age`.
  bool has_awaited_admission(NodeId node, Duration max_age) const;
  bool awaits_admission(NodeId node) const;

  // Returns the epoch after the commands, or the error of the last one. A command that an operator
  // requested must have the `origin` of the request.
  Task<Result<Epoch>> commit_commands(std::vector<Command> commands, ChangeOrigin origin = {});
  Task<Result<Epoch>> commit_command(Command command, ChangeOrigin origin = {});

  Runtime& runtime;
  RaftNode& raft;
  const MonitorState& state;
  const ClusterMap& map;
  MapTimers& timers;
  const RoleIndex& role_index;
  // Notified after each change of the map or of the leader.
  Notifier changed;
  // Whether the schedulers have proposed commands that `map` does not include yet.
  bool is_scheduled_batch_pending = false;
  Notifier scheduled_batch_finished;
  TimePoint election_time;       // When this monitor became the leader.
  std::uint64_t segment_id = 0;  // Of the HistorySegment of this term.
  // kReadQuorum owners of a group had no later map than a leader of this process. It outlasts a
  // term, because the restoration of a monitor ends its process. HistoryVerifier sets both fields.
  bool is_history_accepted = false;
  std::map<NodeId, TimePoint> admission_request_times;
  NodeSet starting_nodes;  // They have requested their admission, and sent no heartbeat since.
  // Raft changes the membership outside of the state machine, so no lease begins meanwhile.
  int monitor_change_count = 0;
  ProcessRegistry processes;
  FeatureVersion initial_feature_version = kLatestFeatureVersion;

 private:
  // A cache, since a status asks for each node.
  mutable Epoch urgent_nodes_epoch_ = 0;
  mutable NodeSet urgent_nodes_;
};

}  // namespace dodeca
