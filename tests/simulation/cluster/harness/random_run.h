#pragma once

#include "simulation/cluster/harness/run_report.h"

namespace dodeca {

// From this seed on, a run also has a TailWorkload.
inline constexpr std::uint64_t kFirstTailSeed = 1'000'000'000;

// Draws a cluster, a workload, faults and operator commands from `seed`, runs them, ends the faults
// and checks the final state. The result depends on nothing but `seed` and the code.
RunReport run_random_seed(std::uint64_t seed, bool uses_versions = false);

}  // namespace dodeca
