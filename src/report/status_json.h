#pragma once

#include "protocol/admin_protocol.h"
#include "report/report.h"

namespace dodeca {

// The output of `dodeca status --json`. Scripts rely on its fields; see docs/cli.md.
Json convert_to_json(const ClusterStatus& status);

// The derived values that the text output shows too.
UsableCapacity get_usable_capacity(const ClusterStatus& status);
std::string get_leader_name(const ClusterStatus& status);
std::ptrdiff_t count_monitors_in_quorum(const ClusterStatus& status);

}  // namespace dodeca
