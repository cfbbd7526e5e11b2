#pragma once

#include "monitor/state/commands.h"
#include "monitor/state/monitor_state.h"

namespace dodeca {

// Keeps one user from using up the cluster's buckets or the space for their settings: it may add
// to either only while as much stays free as its own buckets take. Returns the error that `command`
// has at the cluster's limit. Only the leader checks this, so running commands can add a little.
Status check_owner_share(const Command& command, const MonitorState& state);

}  // namespace dodeca
