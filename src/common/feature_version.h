#pragma once

#include <cstdint>

namespace dodeca {

// Selects the messages and stored formats that a cluster may use. A process sends or stores nothing
// of a version above that of its map, so that the previous release can still replace it.
using FeatureVersion = std::uint32_t;

inline constexpr FeatureVersion kFeatureVersion1 = 1;  // Release 0.1.
inline constexpr FeatureVersion kFeatureVersion2 = 2;  // Release 0.2.
inline constexpr FeatureVersion kFeatureVersion3 = 3;  // Release 0.3.
inline constexpr FeatureVersion kFeatureVersion4 = 4;  // Release 0.4.
inline constexpr FeatureVersion kFeatureVersion5 = 5;  // Release 0.5.
inline constexpr FeatureVersion kLatestFeatureVersion = kFeatureVersion5;
// No request is served under a map of a lower version. Stored data of every version is readable.
inline constexpr FeatureVersion kMinServedFeatureVersion = kFeatureVersion3;

}  // namespace dodeca
