#pragma once

// An expiry checks its rule after its stage, and whoever invalidates that rule lists the stages
// afterwards. So the expiry sees the change, or else it is finished or made void before the change
// succeeds. Before kFeatureVersion5, no stage is listed.

#include "object/read/row_fetch.h"

namespace dodeca {

// For the promised ballot that removes the version `key`: ends the staged expiries of the other
// versions of its name, which may count on it as their successor.
Task<Status> end_version_expiries(ReadContext& context, ObjectKey key);

// For a committed change of the rules of `bucket`: ends its staged expiries in all groups.
Task<Status> end_bucket_expiries(ClusterConnection& connection, BucketId bucket);

}  // namespace dodeca
