#pragma once

#include <set>

#include "map/cluster_map.h"

namespace dodeca {

// The size of ClusterMap::deleted_buckets beyond which its oldest entry is forgotten.
inline constexpr std::size_t kMaxDeletedBucketCount = 4096;

// Returns the epoch up to which `map` may have forgotten deletions, or 0 if it has them all.
Epoch get_forgotten_deletion_epoch(const ClusterMap& map);
std::set<BucketId> list_existing_buckets(const ClusterMap& map);

// Recognizes the writes of deleted buckets, also of those that the map has forgotten.
class DeletedBucketFilter {
 public:
  bool is_deleted(const ClusterMap& map, BucketId bucket, Epoch begin_epoch);

 private:
  Epoch map_epoch_ = 0;  // Of the map that the other members describe.
  Epoch forgotten_epoch_ = 0;
  std::set<BucketId> existing_buckets_;
};

}  // namespace dodeca
