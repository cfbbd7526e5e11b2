#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <cstdlib>
#include <map>
#include <string>
#include <string_view>

namespace dodeca::raft {

// How often each fault and rare path occurred. The keys are string literals.
using EventCounts = std::map<std::string_view, std::uint64_t>;

struct SimulationResult {
  std::string violation;  // Empty if every property holds.
  std::uint64_t trace_hash = 0;
};

inline std::uint64_t get_environment_integer(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

struct SeedRange {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

inline SeedRange get_seed_range(std::uint64_t default_count) {
  return {get_environment_integer("DODECA_FIRST_SEED", 0),
          get_environment_integer("DODECA_SEED_COUNT", default_count)};
}

inline void print_event_counts(const EventCounts& counts) {
  for (const auto& [name, count] : counts) fmt::print("{:>12} {}\n", count, name);
}

}  // namespace dodeca::raft
