#include "monitor/state/commands.h"

#include "bucket/cors_section.h"
#include "map/id_ranges.h"
#include "map/map_changes.h"
#include "map/upgrade_state.h"
#include "monitor/state/archived_records.h"
#include "monitor/state/command_handlers.h"
#include "monitor/state/event_history.h"
#include "monitor/state/map_invariants.h"
#include "monitor/state/replay/retired_versions.h"

namespace dodeca {
namespace {

bool is_retired(const ClusterMap& map) {
  return map.header.feature_version < kMinServedFeatureVersion;
}

Status dispatch_command(CommandContext context, const Command& command) {
  if (is_retired(context.map)) return replay_command(context, command);
  return std::visit([&](const auto& value) { return execute_command(context, value); }, command);
}

}  // namespace

Status execute_command(CommandContext context, const command::AnnounceMonitorChange& command) {
  context.state.monitor_change = {context.time, command.origin};
  return {};
}

Status execute_command(CommandContext context, const command::RaiseFeatureVersion& command) {
  MapHeader& header = context.map.header;
  if (command.version <= header.feature_version) return {};
  if (command.version >= kFeatureVersion4 && may_have_unrecorded_returns(context.map)) {
    for (const NodeId id : get_node_ids(context.map))
      context.state.get_record(id).has_returned_under_lease |=
          context.map.get_node(id).lease.has_value();
  }
  header.feature_version = command.version;
  if (command.version >= kFeatureVersion4)
    migrate_cors_rules(context.map, context.state.bucket_configurations);
  // An owner then serves a sender of this map only after it has fetched the map itself.
  advance_witness_epoch(context.map);
  return {};
}

Status execute_command(CommandContext context, const command::SetReservedMonitor& command) {
  context.state.reserved_monitor = command.monitor;
  return {};
}

Status execute_command(CommandContext /*context*/, const command::RecordRestore& /*command*/) {
  return {};
}

BatchResult apply_batch(MonitorState& state, const CommandBatch& batch,
                        const CommandObserver& observer) {
  const bool is_new_cluster = state.map.epoch == kFoundingEpoch && state.map.nodes.empty();
  // Comparing with a copy costs under a millisecond, and no handler can forget to advance the
  // epoch.
  ++state.map.epoch;
  const ClusterMap unchanged_map = state.map;
  const std::uint64_t previous_throttle = state.throttle_bytes_per_second;
  const MonitorChange previous_change = state.monitor_change;
  const CommandContext context{state, state.map, batch.time};
  if (is_new_cluster) state.map.header.feature_version = batch.initial_feature_version;
  Status status;
  for (const Command& command : batch.commands) {
    if (observer) observer(state.map);
    status = dispatch_command(context, command);
  }
  if (is_retired(state.map)) {
    replay_placement_advance(state);
  } else {
    if (unchanged_map.header.feature_version < kFeatureVersion3)
      state.map.header.version_3_epoch = state.map.epoch;
    advance_placement(state);
    archive_node_records(state);
  }
  const std::uint64_t segment_id = is_retired(state.map) ? 0 : batch.segment_id;
  // The membership that follows an announcement makes a map without a batch.
  if (state.monitor_change != previous_change) record_segment(state.map, segment_id);
  if (state.map == unchanged_map) {
    --state.map.epoch;
  } else {
    record_segment(state.map, segment_id);
    assert_map_transition(unchanged_map, state.map);
  }
  // A plan with the same moves creates no map, so no node would ever report the next epoch.
  state.rebalance.start_epoch = std::min(state.rebalance.start_epoch, state.map.epoch);
  record_batch_events(unchanged_map, previous_throttle, batch, state);
  return {state.map.epoch, status ? std::nullopt : std::optional(status.error())};
}

}  // namespace dodeca
