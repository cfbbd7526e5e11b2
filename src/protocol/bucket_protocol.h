#pragma once

#include "protocol/monitor_protocol.h"

namespace dodeca {

// For the leader, from kFeatureVersion4. Returns the errors of apply_section_change.
struct SetBucketConfigurationRequest {
  static constexpr MethodId kMethod = MethodId::kSetBucketConfiguration;
  using Response = EpochResponse;

  SectionChange change;
  ChangeOrigin origin;
};

}  // namespace dodeca
