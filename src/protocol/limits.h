#pragma once

// What the monitors accept. The CLI checks the same, before it writes a file that depends on it.

#include "common/result.h"

namespace dodeca {

inline constexpr std::uint32_t kMaxMonitorCount = 9;
inline constexpr std::uint32_t kMaxGroupCount = 1 << 16;

// Checks the name of a node, a rack or a monitor. No shell interprets a valid name, and no program
// takes it for an option. `parameter` is for the error message.
Status validate_name(std::string_view parameter, std::string_view name);

}  // namespace dodeca
