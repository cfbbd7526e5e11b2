#pragma once

// The steps around the swap of a disk that still reads. Its slots are copied to other nodes before
// the swap and back after it, so no group loses a piece, and many disks can be swapped at once.

#include "command/long_operation.h"

namespace dodeca {

// Drains the node if it is up and other nodes can take its slots, and waits until it holds none.
// Returns early if it is down, goes out or has no destination; its new disk is then refilled by
// decoding.
Status copy_slots_from_node(LongOperation& operation, const std::string& name);

// Ends the node's drain, starts a rebalance, and waits until no move to the node remains.
Status copy_slots_to_node(LongOperation& operation, const std::string& name);

}  // namespace dodeca
