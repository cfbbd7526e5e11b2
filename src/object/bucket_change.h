#pragma once

#include "cluster/cluster_connection.h"
#include "object/requester.h"
#include "protocol/identity_protocol.h"

namespace dodeca {

// Has the leader commit `change`, and returns the resulting epoch. From kFeatureVersion4, it
// returns kSuperseded instead of undoing a change of the bucket whose request arrived later than
// that of `requester`, which may be null. After a change of the lifecycle rules has succeeded,
// nothing expires by the earlier ones.
Task<Result<Epoch>> change_bucket(ClusterConnection& connection, ChangeBucketRequest::Change change,
                                  const Requester* requester);
// The same for a user or a role. Requires: kFeatureVersion4.
Task<Result<Epoch>> change_identity(ClusterConnection& connection, ChangeIdentityRequest request,
                                    const Requester& requester);

}  // namespace dodeca
