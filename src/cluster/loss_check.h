#pragma once

#include "cluster/group_route.h"

namespace dodeca {

// Returns the slots of which every holder is declared lost.
SlotSet find_abandoned_slots(const ClusterMap& map, GroupId group);
// Returns whether fewer than 8 slots of `group` are left, so that all of its stripes are lost.
inline bool is_group_abandoned(const ClusterMap& map, GroupId group) {
  return find_abandoned_slots(map, group).size() > kParitySlotCount;
}

// Returns whether a row of `record` has blocks in fewer than 8 slots. `verified_slots` have every
// block. A holder that does not answer counts as having its blocks, unless it is declared lost.
// An anchor needs no block.
Task<bool> has_undecodable_row(ClusterConnection& connection, WriteRecord record,
                               SlotSet verified_slots);

}  // namespace dodeca
