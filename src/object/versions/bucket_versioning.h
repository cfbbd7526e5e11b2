#pragma once

#include "cluster/cluster_connection.h"

namespace dodeca {

// Sends `request` to the leader. After a success, every operation that starts on any gateway
// follows the bucket's new versioning and default retention.
Task<Status> configure_versioning(ClusterConnection& connection,
                                  ConfigureVersioningRequest request);

}  // namespace dodeca
