#pragma once

#include "protocol/admin_protocol.h"

namespace dodeca {

// Returns "0.1.0 (2 monitors, 240 nodes), 0.2.0 (3 monitors)", without the unknown versions.
std::string format_versions(const ClusterStatus& status);

// Names the next step if `version` is not the latest one.
std::string format_feature_version(FeatureVersion version);

}  // namespace dodeca
