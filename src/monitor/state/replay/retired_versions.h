#pragma once

// Applies the log entries of feature versions 1 and 2 as their releases did. No leader creates such
// entries, but a monitor that starts on an old directory must reach the maps that the nodes have.
// These rules must never change; PinnedLogTest checks them.

#include "monitor/state/command_handlers.h"

namespace dodeca {

// Replaces execute_command. Requires: the map is below kMinServedFeatureVersion.
Status replay_command(CommandContext context, const Command& command);
// Replaces advance_placement, with the same requirement.
void replay_placement_advance(MonitorState& state);

// Returns whether a change of the monitors advances the witness epoch of `map`.
inline bool has_witness_epoch(const ClusterMap& map) {
  return map.header.feature_version >= kFeatureVersion2;
}

}  // namespace dodeca
