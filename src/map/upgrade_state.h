#pragma once

// What feature versions 1 and 2 can have left in a cluster. None of it remains at kFeatureVersion4.

#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

// Lists only the founding monitors. The first log entry after it sets the feature version.
inline constexpr Epoch kFoundingEpoch = 1;

// Returns kUnavailable, with the remedy, if no request may be served under the map of `epoch`.
Status check_served_version(Epoch epoch, FeatureVersion version);
inline Status check_served_version(const ClusterMap& map) {
  return check_served_version(map.epoch, map.header.feature_version);
}

// Returns whether a collection without guards may have removed the tombstone of a write of `group`
// that is not yet before the checkpoint's horizon. An index rebuild could revive that write.
bool has_unguarded_checkpoint(const ClusterMap& map, GroupId group);
std::vector<GroupId> list_unguarded_groups(const ClusterMap& map);

// Returns whether a node may have returned under a present lease before the monitors recorded such
// returns. The map does not show the age of a lease, because an extension replaces its epoch.
bool may_have_unrecorded_returns(const ClusterMap& map);

}  // namespace dodeca
