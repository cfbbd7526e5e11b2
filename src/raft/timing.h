#pragma once

#include "common/time.h"

namespace dodeca::raft {

inline constexpr Duration kTickInterval = 50ms;
inline constexpr int kHeartbeatTicks = 2;
inline constexpr int kMinElectionTicks = 12;
// Also how long a leader goes without a quorum before it steps down.
inline constexpr int kMaxElectionTicks = 24;
// What a member that has resigned, or that is slow, adds to its election timeout.
inline constexpr int kDeferralTicks = 2 * kMaxElectionTicks;
// How long a write of the leader may be pending before it steps down, even with a quorum.
inline constexpr int kMaxStalledTicks = 100;
inline constexpr int kSnapshotRetryTicks = 20;

}  // namespace dodeca::raft
