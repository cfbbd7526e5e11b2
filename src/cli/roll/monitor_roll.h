#pragma once

#include "cli/roll/roll_context.h"

namespace dodeca {

// Returns the monitors of the selected racks and machines whose command has yet to succeed.
std::vector<MonitorInfo> list_remaining_monitors(const ClusterMap& map, const RollOptions& options,
                                                 const RollState& state);

// Runs the command of each remaining monitor, one at a time and the leader last, under a lease of
// the nodes on its machine. Each begins while all other voters are in the quorum and outside other
// operators' leases, and ends when the monitor has restarted and recovered. Stops at the first one
// that is added to the context's failures.
Status roll_monitors(RollContext& context);

}  // namespace dodeca
