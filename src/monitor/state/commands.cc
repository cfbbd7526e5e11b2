#include "monitor/state/commands.h"

#include "bucket/cors_section.h"
#include "map/map_changes.h"
#include "monitor/state/archived_records.h"
#include "monitor/state/command_handlers.h"
#include "monitor/state/event_history.h"
#include "monitor/state/map_invariants.h"

namespace dodeca {
namespace {

constexpr Epoch kFoundingEpoch = 1;  // Lists the founding monitors.

Status execute_command(CommandContext context, const command::AnnounceMonitorChange& command) {
  context.state.monitor_change = {context.time, command.origin};
  return {};
}

Status execute_command(CommandContext context, const command::RaiseFeatureVersion& command) {
  MapHeader& header = context.map.header;
  if (command.version <= header.feature_version) return {};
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

}  // namespace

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
    status =
        std::visit([&](const auto& value) { return execute_command(context, value); }, command);
  }
  if (state.map.header.feature_version >= kFeatureVersion3 &&
      unchanged_map.header.feature_version < kFeatureVersion3)
    state.map.header.version_3_epoch = state.map.epoch;
  advance_placement(state);
  archive_node_records(state);
  // The membership that follows an announcement makes a map without a batch.
  if (state.monitor_change != previous_change) record_segment(state.map, batch.segment_id);
  if (state.map == unchanged_map) {
    --state.map.epoch;
  } else {
    record_segment(state.map, batch.segment_id);
    assert_map_transition(unchanged_map, state.map);
  }
  // A plan with the same moves creates no map, so no node would ever report the next epoch.
  state.rebalance.start_epoch = std::min(state.rebalance.start_epoch, state.map.epoch);
  record_batch_events(unchanged_map, previous_throttle, batch, state);
  return {state.map.epoch, status ? std::nullopt : std::optional(status.error())};
}

}  // namespace dodeca
