#pragma once

#include "common/eviction_list.h"
#include "protocol/bucket_protocol.h"

namespace dodeca {

// Keeps a delayed change of a bucket from undoing a later one. It has the latest arrival of each
// recently changed bucket, in the memory of the leader. It also serves users and roles, whose names
// contain a slash.
class BucketArrivalTable {
 public:
  // Returns the errors of ChangeBucketRequest. `leadership_id` is the present one.
  Status admit_change(const std::string& bucket_name, const LeaderArrival& arrival,
                      std::uint64_t leadership_id);

 private:
  static constexpr std::size_t kMaxEntryCount = 16384;

  LruMap<std::string, LeaderArrival> latest_arrivals_{kMaxEntryCount};
};

}  // namespace dodeca
