#pragma once

#include "cluster/map_history.h"
#include "map/role_index.h"
#include "monitor/state/commands.h"
#include "monitor/state/map_timers.h"
#include "raft/raft_node.h"

namespace dodeca {

// Deserializes and validates a snapshot.
Result<MonitorState> decode_monitor_state(const Buffer& snapshot);

// Applies the Raft log to a MonitorState, and keeps what this monitor derives from it.
class MonitorStateMachine final : public RaftStateMachine {
 public:
  explicit MonitorStateMachine(Runtime& runtime, CommandObserver command_observer = {})
      : runtime_(runtime), command_observer_(std::move(command_observer)), map_history_(runtime) {}

  // `command` is a serialized CommandBatch. Returns a serialized BatchResult.
  Result<Buffer> apply_command(const Buffer& command) override;
  void apply_membership(const std::vector<RaftMember>& members) override;
  // True after an upgrade, so that no restart replays the entries of an earlier feature version.
  bool needs_snapshot() const override { return has_unsaved_upgrade_; }
  Buffer save_snapshot() override;
  Status load_snapshot(const Buffer& snapshot) override;

  // These references stay valid, but their contents change during any suspension.
  const MonitorState& get_state() const { return state_; }
  MapTimers& get_timers() { return timers_; }
  const RoleIndex& get_role_index() const { return role_index_; }
  MapHistory& get_map_history() { return map_history_; }

 private:
  void publish_state(bool is_timely);

  Runtime& runtime_;
  CommandObserver command_observer_;
  MonitorState state_;
  MapTimers timers_;
  RoleIndex role_index_;
  MapHistory map_history_;
  bool has_unsaved_upgrade_ = false;
};

}  // namespace dodeca
