#pragma once

#include "cli/admin_client.h"
#include "monitor/admin_protocol.h"

namespace dodeca {

// Asks the monitors in the quorum, because the leader does not know their versions. The version of
// one that does not answer within a second stays empty.
void fetch_monitor_versions(AdminClient& client, std::vector<MonitorStatus>& monitors);

// Returns "0.1.0 (2 monitors, 240 nodes), 0.2.0 (3 monitors)", without the unknown versions.
std::string format_versions(const ClusterStatus& status);

}  // namespace dodeca
