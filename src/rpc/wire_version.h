#pragma once

#include <algorithm>

#include "common/feature_version.h"

namespace dodeca {

// The wire versions that a process can speak, including both ends.
struct WireVersionRange {
  std::uint32_t min_version = 0;
  std::uint32_t max_version = 0;

  void raise_min_version(std::uint32_t version) { min_version = std::max(min_version, version); }
};

// A process offers the wire versions that equal its feature versions. It raises the lower end to
// the feature version of its map, which excludes the previous release.
inline constexpr WireVersionRange kSupportedWireVersions{kMinServedFeatureVersion,
                                                         kLatestFeatureVersion};

}  // namespace dodeca
