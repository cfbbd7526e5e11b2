#pragma once

#include <map>

#include "common/ids.h"

namespace dodeca {

// The committed records of a bucket, without parity. A superseded one counts until it is freed.
struct BucketUsage {
  std::uint64_t object_count = 0;  // Each version and each delete marker counts.
  std::uint64_t object_bytes = 0;
  std::uint64_t upload_count = 0;  // Open multipart uploads.
  std::uint64_t part_bytes = 0;

  std::uint64_t get_total_bytes() const { return object_bytes + part_bytes; }
  BucketUsage& operator+=(const BucketUsage& other) {
    object_count += other.object_count;
    object_bytes += other.object_bytes;
    upload_count += other.upload_count;
    part_bytes += other.part_bytes;
    return *this;
  }
  bool operator==(const BucketUsage&) const = default;
};

using UsageByBucket = std::map<BucketId, BucketUsage>;

}  // namespace dodeca
