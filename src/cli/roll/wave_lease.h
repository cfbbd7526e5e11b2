#pragma once

#include "cli/roll/roll_context.h"

namespace dodeca {

// Returns whether a roll leaves `node` alone: it is removed, or it is out and was not named.
bool is_skipped(const RollOptions& options, const NodeInfo& node);

// Waits in the monitors' queue until every one of `nodes` has a granted lease of this roll. Returns
// false if the wave has to be planned again, because a node is skipped now or the placement has
// changed. Unless it returns true, it leaves no lease on a node whose command has not begun.
Result<bool> acquire_wave_lease(RollContext& context, const NodeSet& nodes);

}  // namespace dodeca
