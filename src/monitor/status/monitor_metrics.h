#pragma once

#include "common/metrics_writer.h"
#include "monitor/leader/leader.h"

namespace dodeca {

// Only the leader adds the dodeca_cluster metrics, so that their sum over all monitors is right.
void write_monitor_metrics(const LeaderContext& context, const Leader& leader,
                           MetricsWriter& writer);

}  // namespace dodeca
