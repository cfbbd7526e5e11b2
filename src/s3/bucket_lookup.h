#pragma once

// Resolves bucket names in a map that may be stale.

#include "s3/backend.h"
#include "s3/s3_error.h"

namespace dodeca::s3 {

// Returns NoSuchBucket only after the monitors have confirmed it.
Task<S3Result<BucketId>> find_bucket(Backend& backend, std::string name);
// Fails if `name` no longer has the id `bucket`. Call it after a quorum operation: the fence of a
// bucket deletion has then brought its mark into the local map.
Task<S3Status> confirm_bucket(Backend& backend, std::string name, BucketId bucket);
// Brings the mark of a finished deletion of `bucket`, and each finished change of its versioning,
// into the local map, without the leader. If it fails, the local map is the best answer.
Task<Status> pass_bucket_fence(Backend& backend, BucketId bucket);

}  // namespace dodeca::s3
