#pragma once

// Include toml++ only through this header. It asserts on some invalid input before it reports that
// input, and NDEBUG would turn those assertions into assumptions of the compiler.
#define TOML_ASSERT(condition) static_assert(true)

#include <toml++/toml.h>

#include <filesystem>

#include "common/result.h"

namespace dodeca {

// An error is kInvalidArgument, and names the file and the line.
Result<toml::table> parse_toml_file(const std::filesystem::path& path);

}  // namespace dodeca
