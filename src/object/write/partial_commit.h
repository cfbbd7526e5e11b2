#pragma once

#include "cluster/cluster_connection.h"
#include "protocol/node_protocol.h"

namespace dodeca {

// For an ordered write of `key` that overtakes a stalled write, whose commit may be on too few
// owners for a read to find it. Sends `query` to every responsive owner, and writes the highest
// version of the name back. Returns false if the call must be repeated.
Task<Result<bool>> write_back_partial_commit(ClusterConnection& connection, ObjectKey key,
                                             HistoryQuery query);

}  // namespace dodeca
