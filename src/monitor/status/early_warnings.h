#pragma once

// The conditions that have stopped nothing yet: clocks, certificates, monitor disks, read errors
// and flapping nodes.

#include "common/metrics_writer.h"
#include "monitor/leader/leader_context.h"
#include "monitor/status/health_codes.h"

namespace dodeca {

void check_early_warnings(const LeaderContext& context, HealthChecks& checks);
void write_early_warning_metrics(const LeaderContext& context, MetricsWriter& writer);

}  // namespace dodeca
