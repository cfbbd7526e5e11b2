#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

namespace dodeca {

// Returns the first `max_count` names, separated by commas, and the number of the others.
inline std::string format_names(const std::vector<std::string>& names, std::size_t max_count = 8) {
  const std::size_t count = std::min(names.size(), max_count);
  std::string text = fmt::format("{}", fmt::join(names.begin(), names.begin() + count, ", "));
  if (count < names.size()) text += fmt::format(" and {} more", names.size() - count);
  return text;
}

}  // namespace dodeca
