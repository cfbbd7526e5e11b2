#pragma once

#include "command/long_operation.h"
#include "protocol/admin_protocol.h"

namespace dodeca {

Parameter make_rebalance_wait_parameter();

// Prints the progress of the rebalance until it is idle, also while it is paused, and returns its
// last status. An interrupt or an explicit --timeout ends only the wait.
Result<RebalanceStatus> wait_for_rebalance(LongOperation& operation);

}  // namespace dodeca
