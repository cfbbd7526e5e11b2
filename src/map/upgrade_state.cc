#include "map/upgrade_state.h"

#include "map/id_ranges.h"

namespace dodeca {

Status check_served_version(Epoch epoch, FeatureVersion version) {
  if (version >= kMinServedFeatureVersion || epoch <= kFoundingEpoch) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the cluster has feature_version={}, and this release serves from {}: start "
                    "the monitors and nodes with this release, or run `dodeca cluster upgrade` "
                    "while every process has release 0.3",
                    version, kMinServedFeatureVersion);
}

bool has_unguarded_checkpoint(const ClusterMap& map, GroupId group) {
  const GroupCheckpoint& checkpoint = map.get_group(group).checkpoint;
  return checkpoint.epoch > 0 && checkpoint.horizon < map.header.version_3_epoch;
}

std::vector<GroupId> list_unguarded_groups(const ClusterMap& map) {
  std::vector<GroupId> groups;
  for (const GroupId group : get_group_ids(map)) {
    if (has_unguarded_checkpoint(map, group)) groups.push_back(group);
  }
  return groups;
}

bool may_have_unrecorded_returns(const ClusterMap& map) {
  return map.header.feature_version < kFeatureVersion4 &&
         map.header.version_3_epoch > kFoundingEpoch + 1;
}

}  // namespace dodeca
