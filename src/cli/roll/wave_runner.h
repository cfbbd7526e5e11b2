#pragma once

#include "cli/roll/roll_context.h"

namespace dodeca {

struct WaveTimes {
  Duration lease{};
  Duration commands{};  // Until every command has ended and its node is up again.
  Duration catch_up{};  // From then until the release.
  Duration refill{};
};

// Runs the commands of those `nodes` that have work in parallel; the others only share their
// machines. Keeps the leases extended, releases them when all have caught up, and waits for the
// refill of new disks. A node that fails is added to the context's failures. Its machine keeps its
// leases, unless only the command failed, the lease is not from an earlier run, and the node has
// kept running for options.settle_time.
// Requires: acquire_wave_lease has succeeded for `nodes`.
Status run_wave(RollContext& context, const NodeSet& nodes, bool runs_commands, WaveTimes& times);

}  // namespace dodeca
