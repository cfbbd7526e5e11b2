#pragma once

#include <string>

namespace dodeca {

// Returns the release that this binary was built from, such as "0.1.0".
std::string get_release_version();

}  // namespace dodeca
