#pragma once
#include <cstdlib>
#define EXPERIMENT(name, fallback) ([] { static const long value = std::getenv("X_" #name) ? std::atol(std::getenv("X_" #name)) : long(fallback); return value; }())

#include <string_view>

namespace dodeca {

// Logs the violated invariant and aborts the process.
[[noreturn]] void abort_on_failed_check(std::string_view condition, const char* file, int line);

}  // namespace dodeca

// Asserts an invariant, also in release builds. Invalid input must return an error instead.
#define DODECA_CHECK(condition) \
  ((condition) ? void() : ::dodeca::abort_on_failed_check(#condition, __FILE__, __LINE__))
