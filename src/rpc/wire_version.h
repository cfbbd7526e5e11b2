#pragma once

#include <cstdint>

namespace dodeca {

// The wire versions that a process can speak, including both ends.
struct WireVersionRange {
  std::uint32_t min_version = 0;
  std::uint32_t max_version = 0;
};

// docs/wire-protocol.md says when to raise each end.
inline constexpr WireVersionRange kSupportedWireVersions{1, 1};

}  // namespace dodeca
