#pragma once

#include "cluster/cluster_connection.h"
#include "record/object_key.h"

namespace dodeca {

// Returns the median time of the owners of `key`, which no single clock can change, and passes it
// to the clock of `connection`. Of two medians it is the earlier. Requires: kFeatureVersion4.
Task<Result<WallTime>> read_cluster_time(ClusterConnection& connection, ObjectKey key);

// Returns the earliest date that any process can have given to a write of the group of `key` at
// `time`. That is its date by the clock of `connection`, unless the owners' clocks have no
// majority.
Task<WallTime> read_earliest_date(ClusterConnection& connection, ObjectKey key, TimePoint time);

// Returns whether the clock of `connection` needs read_cluster_time before it dates a write.
bool needs_cluster_time(ClusterConnection& connection);

}  // namespace dodeca
