#pragma once

#include "cluster/delay_meter.h"
#include "map/cluster_map.h"
#include "rpc/rpc.h"

namespace dodeca {

// Records in `meter`, once per second, how long a majority of the voters of `map` takes to answer
// this monitor. That is what it would need for a commit as the leader. Never completes.
Task<> measure_quorum_round_trips(Runtime& runtime, RpcClient& client, const ClusterMap& map,
                                  DelayMeter& meter);

}  // namespace dodeca
