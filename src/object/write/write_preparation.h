#pragma once

#include "cluster/cluster_connection.h"
#include "record/object_key.h"

namespace dodeca {

// Afterwards the map and the clock of `connection` can give a write of `key` its epoch and time.
Task<Status> refresh_map_and_clock(ClusterConnection& connection, const ObjectKey& key);

}  // namespace dodeca
