#pragma once

#include <map>

#include "common/time.h"
#include "simulation/cluster/checkers/linearizability_checker.h"
#include "simulation/cluster/harness/run_report.h"

namespace dodeca {

// Reports a violation if a client that sends the date of a version in If-Modified-Since would get
// 304 for the version that replaced it. It checks each two successive PUTs of `history` that
// overlap no other write. `dates` has the dates that reads have returned, by value.
void check_version_dates(std::span<const KeyAccess> history,
                         const std::map<std::uint64_t, WallTime>& dates, RunReport& report);

}  // namespace dodeca
