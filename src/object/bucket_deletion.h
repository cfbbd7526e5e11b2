#pragma once

#include "object/object_client.h"

namespace dodeca {

// Deletes an empty bucket, together with its open uploads. Returns kFailedPrecondition if it has an
// object. After success, the map of `connection` lacks the bucket.
Task<Status> delete_bucket(ClusterConnection& connection, BucketId bucket, ChangeOrigin origin = {},
                           Requester* requester = nullptr);

// Waits for the end of the deletion mark that `bucket` has, if any. Returns kNotFound if the bucket
// is deleted. A read must pass this before it returns an object: the listing of the deletion may
// have missed a commit that reached few owners before the mark.
Task<Status> wait_for_deletion_outcome(ClusterConnection& connection, BucketId bucket);
// Returns whether wait_for_deletion_outcome would do more than succeed.
bool is_bucket_marked_or_deleted(const ClusterMap& map, BucketId bucket);

}  // namespace dodeca
