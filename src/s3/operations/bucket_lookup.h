#pragma once

// Resolves bucket names in a map that may be stale.

#include "s3/backend.h"
#include "s3/request/s3_error.h"

namespace dodeca::s3 {

// Returns NoSuchBucket only after the monitors have confirmed it.
Task<S3Result<BucketId>> find_bucket(Backend& backend, std::string name);
// Brings the mark of a finished deletion of `bucket` into the local map. It needs a read quorum or
// a monitor majority.
Task<Status> pass_deletion_fence(Backend& backend, BucketId bucket);
// Fails if `name` no longer has the id `bucket`. Call it after a quorum operation: the fence of a
// bucket deletion has then brought its mark into the local map.
Task<S3Status> confirm_bucket(Backend& backend, std::string name, BucketId bucket);

}  // namespace dodeca::s3
