#pragma once

#include "cluster/cluster_connection.h"

namespace dodeca {

// Makes the head of `key` show the latest version of its history as of the call or later, with its
// present attributes. It writes nothing if the head does so already.
Task<Status> refresh_head(ClusterConnection& connection, ObjectKey key);

// What a write of a head does once `record` is saved, and owners have replied with `highest_tag`.
Task<Status> finish_versioned_write(ClusterConnection& connection, WriteRecord record,
                                    Tag highest_tag);

}  // namespace dodeca
