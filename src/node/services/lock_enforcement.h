#pragma once

#include "map/cluster_map.h"
#include "protocol/node_protocol.h"
#include "store/store.h"

namespace dodeca {

// Returns kFailedPrecondition if `request` stages or commits a write that the lock of the stored
// version forbids, by the clock of `runtime`. It makes lookups, so it runs in a step of the store.
Status check_object_lock(Runtime& runtime, const ClusterMap& map, Store& store,
                         const PutWriteRequest& request);

}  // namespace dodeca
