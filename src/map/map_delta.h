#pragma once

#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

struct SlotDelta {
  SlotIndex index = 0;
  SlotAssignment assignment;
};

// Lists only the changed slots, because the plan of a rebalance changes one in nearly every group.
struct GroupDelta {
  std::vector<SlotDelta> slots;
  Epoch min_changed_epoch = 0;
  GroupCheckpoint checkpoint;
  std::vector<RetainedHolder> retained_holders;
  Epoch early_write_horizon = 0;
};

// The difference between the maps of epoch - 1 and `epoch`.
struct MapDelta {
  Epoch epoch = 0;
  std::optional<MapHeader> header;
  std::map<NodeId, NodeInfo> nodes;
  std::map<GroupId, GroupDelta> groups;
  std::optional<std::optional<Barrier>> barrier;
  // An empty value removes the entry.
  std::map<std::string, std::optional<Bucket>> buckets;
  std::map<std::string, std::optional<AccessKey>> access_keys;
  std::map<BucketId, std::optional<Epoch>> deleted_buckets;
  std::map<std::string, std::optional<Identity>> identities;
  std::map<BucketId, std::optional<BucketVersioning>> versioned_buckets;
};

// Requires: `next` has the following epoch, and at least the nodes and groups of `previous`.
MapDelta compute_map_delta(const ClusterMap& previous, const ClusterMap& next);

// Returns kCorruption, and leaves `map` unchanged, if `delta` is not a valid successor of it.
Status apply_map_delta(ClusterMap& map, MapDelta delta);

// Returns kFailedPrecondition if this release lacks the feature version of `header`.
Status check_feature_version(const MapHeader& header);

// Checks the feature version of a received map, and that every id in it is in range.
Status validate_map(const ClusterMap& map);

}  // namespace dodeca
