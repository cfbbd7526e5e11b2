#pragma once

#include "monitor/state/monitor_state.h"

namespace dodeca {

// Each recovery continues at the next multiple of this. At 20 epochs per second, the monitors that
// it replaces would need 1,700 years to get there.
inline constexpr Epoch kEpochsPerRecovery = Epoch{1} << 40;

// Returns the state that continues `map`, the newest committed one, at `epoch`. Its only monitor is
// `monitor`, under an id that no earlier monitor has had. Every group is fenced, every node must
// reconcile, pending leases are withdrawn and a rebalance is paused.
//
// `base` is an older or uncommitted state of the same placement, or empty. It supplies what the map
// lacks: counters, the throttle and the used monitor ids. Its bucket configurations are those of
// `map`.
Result<MonitorState> make_recovered_state(MonitorState base, const ClusterMap& map, Epoch epoch,
                                          MonitorInfo monitor);

}  // namespace dodeca
