#pragma once

// A node never gives up a history that it has followed. A starting node therefore takes no map from
// monitors that may have been restored from copies. docs/monitor-recovery.md has the rule.

#include "cluster/cluster_connection.h"
#include "node/storage_node.h"

namespace dodeca {

// The connection defers its subscription.
ConnectionOptions make_connection_options(const NodeOptions& options);

// Succeeds if the node `name`, with the map of `connection`, may follow the leader.
Task<Status> request_admission(ClusterConnection& connection, std::string name, Duration timeout);

// Like request_admission, but also finds monitors that the map of `connection` does not name. It
// follows the later maps on a temporary connection with `options`.
Task<Status> discover_leader_and_request_admission(ClusterConnection& connection,
                                                   ConnectionOptions options, std::string name,
                                                   Duration timeout);

}  // namespace dodeca
