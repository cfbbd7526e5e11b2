#pragma once

// MonitorState::events. They are derived from the difference between two maps, so a rejected or
// repeated command leaves none. All of this is deterministic.

#include "monitor/state/commands.h"

namespace dodeca {

// A limit per code keeps a flapping node or a busy bucket creator from evicting other history.
inline constexpr std::size_t kMaxEventsPerCode = 500;

// Appends the events that describe how `batch` has changed `state`. `previous_map` has
// the epoch that a change produces.
void record_batch_events(const ClusterMap& previous_map, std::uint64_t previous_throttle,
                         const CommandBatch& batch, MonitorState& state);
// The same for a change of the Raft membership.
void record_monitor_events(const std::vector<MonitorInfo>& previous_monitors, MonitorState& state);
// Requires: `state` is that of make_recovered_state.
void record_recovery_event(Epoch last_recorded_epoch, WallTime time, ChangeOrigin origin,
                           MonitorState& state);

ListEventsRequest::Response list_events(const MonitorState& state,
                                        const ListEventsRequest& request);

}  // namespace dodeca
