#include "monitor/state_machine.h"

#include "map/map_changes.h"
#include "map/map_delta.h"
#include "map/upgrade_state.h"
#include "monitor/state/event_history.h"
#include "monitor/state/replay/retired_versions.h"

namespace dodeca {

Result<Buffer> MonitorStateMachine::apply_command(const Buffer& command) {
  const Result<CommandBatch> batch = deserialize<CommandBatch>(command);
  if (!batch) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot decode the log entry after epoch={}; a later release may have "
                      "written it, so upgrade this monitor",
                      state_.map.epoch);
  }
  const bool has_version = state_.map.epoch > kFoundingEpoch;
  const FeatureVersion previous_version = state_.map.header.feature_version;
  const BatchResult result = apply_batch(state_, *batch, command_observer_);
  DODECA_RETURN_IF_ERROR(check_feature_version(state_.map.header));
  has_unsaved_upgrade_ |= has_version && state_.map.header.feature_version > previous_version;
  publish_state(std::chrono::abs(runtime_.get_wall_time() - batch->time) <=
                FailureHistory::kMaxTimelyDelay);
  return Buffer(serialize(result));
}

void MonitorStateMachine::apply_membership(const std::vector<RaftMember>& members) {
  std::vector<MonitorInfo> monitors;
  for (const RaftMember& member : members) {
    monitors.push_back({member.id, member.name, member.rack, member.address, member.is_voter});
    if (const auto entry = state_.renamed_monitor_racks.find(member.id);
        entry != state_.renamed_monitor_racks.end()) {
      monitors.back().rack = entry->second;
    }
    // The addition of a member that has never voted can be repeated.
    if (member.is_voter) state_.used_monitor_ids.insert(member.id);
  }
  if (monitors == state_.map.header.monitors) return;
  ++state_.map.epoch;
  if (has_witness_epoch(state_.map)) advance_witness_epoch(state_.map);
  record_monitor_events(std::exchange(state_.map.header.monitors, std::move(monitors)), state_);
  publish_state(/*is_timely=*/false);
}

Buffer MonitorStateMachine::save_snapshot() {
  has_unsaved_upgrade_ = false;
  return Buffer(serialize(state_));
}

Result<MonitorState> decode_monitor_state(const Buffer& snapshot) {
  Result<MonitorState> state = deserialize<MonitorState>(snapshot);
  DODECA_RETURN_IF_ERROR(state);
  DODECA_RETURN_IF_ERROR(validate_map(state->map));
  if (state->node_records.size() != state->map.nodes.size()) {
    return make_error(ErrorCode::kCorruption, "the snapshot has record_count={} for node_count={}",
                      state->node_records.size(), state->map.nodes.size());
  }
  return state;
}

Status MonitorStateMachine::load_snapshot(const Buffer& snapshot) {
  Result<MonitorState> state = decode_monitor_state(snapshot);
  DODECA_RETURN_IF_ERROR(state);
  state_ = std::move(*state);
  timers_.clear_failure_histories();
  publish_state(/*is_timely=*/false);
  return {};
}

void MonitorStateMachine::publish_state(bool is_timely) {
  timers_.observe_state(state_, runtime_.get_time(), is_timely);
  if (state_.map.epoch == map_history_.get_map()->epoch) return;
  role_index_ = build_role_index(state_.map);
  map_history_.publish_map(state_.map, state_.bucket_configurations);
}

}  // namespace dodeca
