#include "map/deleted_buckets.h"

#include <algorithm>

#include "record/tail_key.h"

namespace dodeca {

Epoch get_forgotten_deletion_epoch(const ClusterMap& map) {
  if (map.deleted_buckets.size() < kMaxDeletedBucketCount) return 0;
  return std::ranges::min_element(map.deleted_buckets, {},
                                  [](const auto& entry) { return entry.second; })
      ->second;
}

std::set<BucketId> list_existing_buckets(const ClusterMap& map) {
  std::set<BucketId> buckets{kTailBucket};
  for (const auto& [name, bucket] : map.buckets) buckets.insert(bucket.id);
  return buckets;
}

bool DeletedBucketFilter::is_deleted(const ClusterMap& map, BucketId bucket, Epoch begin_epoch) {
  if (map.deleted_buckets.contains(bucket)) return true;
  if (map.deleted_buckets.size() < kMaxDeletedBucketCount) return false;
  if (std::exchange(map_epoch_, map.epoch) != map.epoch) {
    forgotten_epoch_ = get_forgotten_deletion_epoch(map);
    existing_buckets_ = list_existing_buckets(map);
  }
  // The bucket of a later write may be newer than `map`.
  return begin_epoch <= forgotten_epoch_ && !existing_buckets_.contains(bucket);
}

}  // namespace dodeca
