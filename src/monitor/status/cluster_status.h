#pragma once

#include "monitor/leader/gateway_registry.h"
#include "monitor/leader/history_verifier.h"
#include "monitor/leader/rebuild_scheduler.h"

namespace dodeca {

// Combines the committed state with the latest heartbeats. Requires: this monitor is the leader.
ClusterStatus make_cluster_status(const LeaderContext& context, HistoryVerifier& verifier,
                                  const FailureDetector& detector,
                                  const MoveScheduler& move_scheduler,
                                  const RebuildScheduler& rebuild_scheduler,
                                  const GatewayRegistry& gateways);

}  // namespace dodeca
