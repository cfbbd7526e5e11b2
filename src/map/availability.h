#pragma once

#include "map/cluster_map.h"

namespace dodeca {

// Returns the slots of `group` whose pieces are current, verified and reachable. This is the one
// count that admits every lease and switch. A slot is unavailable if its owner is down, out,
// unsynced, catching up or leased, or if the slot is in the middle of a switch.
SlotSet get_available_slots(const ClusterMap& map, GroupId group);

// Returns the slots that would be available if no node had a lease: the sources of a rebuild.
SlotSet get_synced_slots(const ClusterMap& map, GroupId group);
// The slots whose owners are full, and that are available or would be without their backlog.
SlotSet get_slots_on_full_disks(const ClusterMap& map, GroupId group);

// Returns the slots whose owners count toward a write quorum once they are synced. It loses a slot
// only together with a change of get_changed_epoch, and does not depend on failure detection.
SlotSet get_counted_slots(const ClusterMap& map, GroupId group);

// Returns the barrier owners of `group`, or the empty set if no barrier affects it.
SlotSet get_barrier_slots(const ClusterMap& map, GroupId group);

// Returns the slots whose owners are marked up. For routing only.
SlotSet get_up_slots(const ClusterMap& map, GroupId group);

}  // namespace dodeca
