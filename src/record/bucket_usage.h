#pragma once

#include <map>

#include "common/ids.h"

namespace dodeca {

// Only the shards of the first slots count usage. Two of them are left in any writable group.
inline constexpr SlotIndex kUsageSlotCount = 4;

struct BucketUsage {
  BucketUsage& operator+=(const BucketUsage& other) {
    object_count += other.object_count;
    size_bytes += other.size_bytes;
    return *this;
  }
  bool operator==(const BucketUsage&) const = default;

  std::uint64_t object_count = 0;  // With the noncurrent versions, and without delete markers.
  std::uint64_t size_bytes = 0;    // Of those and of the parts of open uploads, without parity.
};

using BucketUsages = std::map<BucketId, BucketUsage>;

struct WriteRecord;

// Returns what `record` adds to the usage of its bucket while an owner stores it.
BucketUsage get_record_usage(const WriteRecord& record);

}  // namespace dodeca
