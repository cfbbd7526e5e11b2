#pragma once

#include "monitor/status/cluster_overview.h"

namespace dodeca {

// Returns a page that has no script, references nothing and reloads itself. After an error, the
// page says that `monitor_name` reaches no leader.
std::string render_dashboard(const Result<ClusterOverview>& overview,
                             std::string_view monitor_name);

}  // namespace dodeca
