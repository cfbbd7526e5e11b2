#pragma once

// The latest arrival among the requests that have written a bucket, a user or a role, at a majority
// of the monitors. It orders what the leader's BucketArrivalTable cannot: changes that an earlier
// leader has admitted, and the creation of an existing bucket, which needs no leader.

#include "cluster/cluster_connection.h"
#include "object/requester.h"

namespace dodeca {

// Must precede the request's effect and its response.
Task<Status> record_bucket_arrival(ClusterConnection& connection, std::string name,
                                   RequestArrival arrival);
// Returns kSuperseded if a recorded request may have arrived kMaxPromptWriteAge after `arrival`.
Task<Status> check_no_later_bucket_arrival(ClusterConnection& connection, std::string name,
                                           RequestArrival arrival);

}  // namespace dodeca
