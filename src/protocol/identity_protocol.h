#pragma once

#include "map/identity_change.h"
#include "protocol/bucket_protocol.h"

namespace dodeca {

// For the leader, from kFeatureVersion4. Returns the errors of check_identity_limits and
// apply_identity_change. A success is as durable as the revocation of a key.
struct ChangeIdentityRequest {
  static constexpr MethodId kMethod = MethodId::kChangeIdentity;
  using Response = EpochResponse;

  IdentityChange change;
  ChangeOrigin origin;
  std::optional<LeaderArrival>
      arrival;  // As in ChangeBucketRequest. The default is the present time.
};

// A leader of an older release would ignore the user and the expiry time of a new key.
inline Status check_identity_support(const ClusterMap& map) {
  if (map.header.feature_version >= kFeatureVersion4) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "users, expiring keys, usage and quotas need feature_version={}; run `dodeca "
                    "cluster upgrade`",
                    kFeatureVersion4);
}

}  // namespace dodeca
