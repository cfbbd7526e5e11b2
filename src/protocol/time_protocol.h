#pragma once

#include "common/time.h"
#include "protocol/method_id.h"

namespace dodeca {

// Reads the clock of a storage node, from kFeatureVersion4.
struct GetWallTimeRequest {
  static constexpr MethodId kMethod = MethodId::kGetWallTime;
  struct Response {
    WallTime time;
  };
};

}  // namespace dodeca
