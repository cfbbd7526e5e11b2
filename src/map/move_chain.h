#pragma once

#include <vector>

#include "map/placement_draft.h"

namespace dodeca {

// Transfers one slot from any of `sources` to any of `destinations` through a chain of replacements
// in distinct groups, which leaves the slot count of all other nodes as it is: an augmenting path.
// Chooses the chain that adds the fewest moves. Returns false if each adds more than
// `max_added_moves`. Internal to the planner. Requires: the two lists are disjoint.
bool apply_move_chain(PlacementDraft& draft, const std::vector<int>& sources,
                      const std::vector<int>& destinations, int max_added_moves);

}  // namespace dodeca
