#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace dodeca {

using RarePathCounts = std::map<std::string_view, std::uint64_t>;

// Null except in a simulation, which reports whether its faults reach these paths.
inline thread_local RarePathCounts* rare_path_counts = nullptr;

// `name` must be a string literal.
inline void count_rare_path(std::string_view name) {
  if (rare_path_counts != nullptr) ++(*rare_path_counts)[name];
}

}  // namespace dodeca
