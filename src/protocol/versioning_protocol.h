#pragma once

// The requests of versioning and object lock, from kFeatureVersion4.

#include "protocol/monitor_protocol.h"

namespace dodeca {

// For the leader. Returns kNotFound if the bucket is deleted, and kConditionFailed if object lock
// would be combined with any other state than enabled versioning.
struct SetBucketVersioningRequest {
  static constexpr MethodId kMethod = MethodId::kSetBucketVersioning;
  using Response = EpochResponse;

  BucketId bucket{};
  std::optional<bool> is_enabled;
  std::optional<DefaultRetention> object_lock;  // Enables it, with this default.
  ChangeOrigin origin;
};

// Reads the clock of a storage node.
struct GetWallTimeRequest {
  static constexpr MethodId kMethod = MethodId::kGetWallTime;
  struct Response {
    WallTime time;
  };
};

}  // namespace dodeca
