#include "s3/abandonment/recreation_tracker.h"

namespace dodeca::s3 {

void RecreationTracker::observe_map(const ClusterMap& map, TimePoint now) {
  if (epoch_ == map.epoch) return;
  epoch_ = map.epoch;
  for (const auto& [id, epoch] : map.deleted_buckets) {
    if (epoch <= deletion_epoch_) continue;
    deletion_epoch_ = epoch;
    deletion_time_ = now;
  }
  std::map<BucketId, TimePoint> times;
  for (const auto& [name, bucket] : map.buckets) {
    auto entry = max_deletion_times_.extract(bucket.id);
    if (entry) {
      times.insert(std::move(entry));
    } else {
      times.emplace(bucket.id, deletion_time_);
    }
  }
  max_deletion_times_ = std::move(times);
}

TimePoint RecreationTracker::get_max_deletion_time(BucketId bucket) const {
  const auto entry = max_deletion_times_.find(bucket);
  return entry != max_deletion_times_.end() ? entry->second : deletion_time_;
}

}  // namespace dodeca::s3
