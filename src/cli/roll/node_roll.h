#pragma once

#include "cli/roll/wave_runner.h"

namespace dodeca {

struct WaveRecord {
  NodeSet nodes;
  WaveTimes times;
};

// Returns kNotFound for an unknown node or rack.
Result<NodeSet> resolve_selection(const ClusterMap& map, const RollOptions& options);

// Returns the waves of those `nodes` that are not finished, skipped or failed, with the other nodes
// of their machines. The ones in progress go first, then waves with a node that is down: they are
// unavailable, and so block the others.
std::vector<NodeSet> plan_remaining_waves(const ClusterMap& map, const RollOptions& options,
                                          const RollState& state, const NodeSet& nodes);

// Runs the remaining waves, and adds a record for each one that began. It continues after a
// failure, but omits the waves that failed nodes block, and stops if the command fails everywhere.
Status roll_nodes(RollContext& context, std::vector<WaveRecord>& records);

}  // namespace dodeca
