#pragma once

#include "cli/roll/roll_context.h"

namespace dodeca {

struct WaveTimes {
  Duration lease{};
  Duration commands{};  // Until every command has ended and its node is up again.
  Duration catch_up{};  // From then until the release.
  Duration refill{};
};

// Runs the commands of `nodes` in parallel, keeps their leases extended, releases them when all
// have caught up, and waits for the refill of new disks. A node that fails is added to the
// context's failures and keeps its lease. Requires: each node whose command has not succeeded yet
// has a granted lease of this roll, which began or was extended after `lease_time`.
Status run_wave(RollContext& context, const NodeSet& nodes, TimePoint lease_time, WaveTimes& times);

}  // namespace dodeca
