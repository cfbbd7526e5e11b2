#pragma once

#include <map>

#include "map/cluster_map.h"

namespace dodeca::s3 {

// Bounds when the buckets have replaced others of their names, by the gateway's monotonic clock.
// The owners order only the writes of one bucket id, so they cannot refuse a write that was meant
// for the replaced bucket.
class RecreationTracker {
 public:
  // Should follow each change of the local map. A later call gives later bounds.
  void observe_map(const ClusterMap& map, TimePoint now);
  // Returns a time at which every earlier bucket with the name of `bucket` had been deleted.
  TimePoint get_max_deletion_time(BucketId bucket) const;

 private:
  std::optional<Epoch> epoch_;
  // The map does not name deleted buckets, so these two describe the last deletion of any name.
  Epoch deletion_epoch_ = 0;
  TimePoint deletion_time_ = TimePoint::min();
  std::map<BucketId, TimePoint> max_deletion_times_;
};

}  // namespace dodeca::s3
