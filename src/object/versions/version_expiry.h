#pragma once

// Applies the lifecycle rules of the buckets.

#include "object/object_client.h"

namespace dodeca {

// Removes the versions and delete markers of one bucket that have expired and are not locked. It
// continues after a failed removal, and returns the last error.
Task<Status> expire_versions(ClusterConnection& connection, ObjectClient& client,
                             std::string bucket_name);

// Runs expire_versions for each bucket with rules: soon after they change, and once or twice a day.
// Any number of gateways may run it.
Task<> run_version_expiry(ClusterConnection& connection, ObjectClient& client);

}  // namespace dodeca
