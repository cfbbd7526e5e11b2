#pragma once

#include <string_view>

#include "common/result.h"

namespace dodeca {

// Validates a setting by the rules of release 0.1, whose monitors do so while they apply the log.
// Returns whether `value` is the default of that release. These rules must never change.
Result<bool> check_version1_setting(std::string_view name, std::string_view value);

}  // namespace dodeca
