#pragma once

#include "cluster/cluster_connection.h"
#include "store/store.h"

namespace dodeca {

// Raises the format version of `store` to the feature version of the map. Completes when that is
// the latest one.
Task<> upgrade_store_format(ClusterConnection& connection, Store& store);

}  // namespace dodeca
