#pragma once

// The steps around the swap of a disk that still reads. Its slots are copied to other nodes before
// the swap and back after it, so no group loses a piece, and many disks can be swapped at once.

#include "cli/roll/roll_state.h"
#include "command/long_operation.h"

namespace dodeca {

// Drains the node if it is up and other nodes can take its slots, and waits until it holds none.
// Returns early if it is down before its drain, goes out or has no destination; its new disk is
// then refilled by decoding. Also returns early if an earlier run has begun the swap. If that
// run has only left its lease, the copy waits for the end of that lease.
Status copy_slots_from_node(LongOperation& operation, NodeId id, const RollState& saved_state);

// Returns whether copy_slots_to_node has yet to begin or to finish.
bool awaits_copy_to_node(const ClusterMap& map, NodeId id);

// Ends the node's drain, starts a rebalance, and waits until no move to the node remains and it has
// caught up. Fails if the node goes out.
Status copy_slots_to_node(LongOperation& operation, NodeId id);

}  // namespace dodeca
