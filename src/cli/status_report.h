#pragma once

#include "cli/report.h"
#include "monitor/admin_protocol.h"

namespace dodeca {

Report make_status_report(const ClusterStatus& status);

}  // namespace dodeca
