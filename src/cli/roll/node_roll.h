#pragma once

#include "cli/roll/wave_runner.h"

namespace dodeca {

struct WaveRecord {
  NodeSet nodes;
  WaveTimes times;
};

// Returns kNotFound for an unknown node or rack.
Result<NodeSet> resolve_selection(const ClusterMap& map, const RollOptions& options);

// Returns the waves of those `nodes` that are neither finished nor skipped. The ones in progress
// go first, then waves with a node that is down: they are unavailable, and so block the others.
std::vector<NodeSet> plan_remaining_waves(const ClusterMap& map, const RollOptions& options,
                                          const RollState& state, const NodeSet& nodes);

// With --expect-restart, whose command may reboot a machine: returns a warning that names the nodes
// outside `wave` that have the IP address of one inside. Otherwise returns the empty string.
std::string describe_shared_hosts(const ClusterMap& map, const RollOptions& options,
                                  const NodeSet& wave);

// Runs the remaining waves, and adds a record for each one that began. Stops after a wave that adds
// to the context's failures.
Status roll_nodes(RollContext& context, const NodeSet& nodes, std::vector<WaveRecord>& records);

}  // namespace dodeca
