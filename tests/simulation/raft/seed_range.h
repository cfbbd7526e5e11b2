#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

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

// Runs the seeds that DODECA_FIRST_SEED and DODECA_SEED_COUNT select, up to the first violation.
template <class Simulation>
void check_seed_range(std::uint64_t default_seed_count) {
  const std::uint64_t first_seed = get_environment_integer("DODECA_FIRST_SEED", 0);
  const std::uint64_t seed_count = get_environment_integer("DODECA_SEED_COUNT", default_seed_count);
  EventCounts counts;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ASSERT_EQ(Simulation(seed, counts).run_seed().violation, "") << "seed=" << seed;
  }
  for (const auto& [name, count] : counts) fmt::print("{:>12} {}\n", count, name);
}

}  // namespace dodeca::raft
