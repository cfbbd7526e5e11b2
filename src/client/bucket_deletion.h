#pragma once

#include "client/object_client.h"

namespace dodeca {

// Deletes an empty bucket, together with its open uploads. Returns kFailedPrecondition if it has an
// object. After success, the map of `connection` lacks the bucket.
Task<Status> delete_bucket(ClusterConnection& connection, ObjectClient& client, BucketId bucket);

}  // namespace dodeca
