#pragma once

#include "cluster/group_route.h"

namespace dodeca {

// Returns the slots of which every holder is declared lost.
SlotSet find_abandoned_slots(const ClusterMap& map, GroupId group);

// Returns whether a row of `record` has blocks in fewer than 8 slots. `verified_slots` have every
// block. A holder that does not answer counts as having its blocks, unless it is declared lost.
Task<bool> has_undecodable_row(ClusterConnection& connection, WriteRecord record,
                               SlotSet verified_slots);

}  // namespace dodeca
