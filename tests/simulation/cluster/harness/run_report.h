#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <map>
#include <string>

#include "common/log.h"

namespace dodeca {

// The result of one simulated run.
struct RunReport {
  // Keeps the first violation only, because later ones are usually its consequences.
  template <class... Args>
  void add_violation(fmt::format_string<Args...> format, Args&&... arguments) {
    if (!violation.empty()) return;
    violation = fmt::vformat(format, fmt::make_format_args(arguments...));
    log_error("violation: {}", violation);
  }
  void count_event(const std::string& name, std::uint64_t count = 1) {
    event_counts[name] += count;
  }

  std::string violation;                              // Empty if every property holds.
  std::map<std::string, std::uint64_t> event_counts;  // Of operations, faults and rare paths.
  std::uint64_t trace_hash = 0;
};

}  // namespace dodeca
