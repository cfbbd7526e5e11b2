#pragma once

// Include toml++ only through this header. It asserts on some invalid input before it reports that
// input, and NDEBUG would turn those assertions into assumptions of the compiler.
#define TOML_ASSERT(condition) static_assert(true)

#include <toml++/toml.h>
