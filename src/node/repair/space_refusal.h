#pragma once

#include "protocol/reconciliation_protocol.h"
#include "store/store_maintenance.h"

namespace dodeca {

// The last time that the store refused a repair's blocks for lack of space.
class SpaceRefusal {
 public:
  void record_refusal(const StoreUsage& usage, TimePoint now) {
    free_bytes_ = get_free_bytes(usage);
    expiry_time_ = now + kLifetime;
  }
  // Returns whether the store has gained no space since, and so would refuse the same blocks again.
  bool is_current(const StoreUsage& usage, TimePoint now) const {
    const std::int64_t free_bytes = get_free_bytes(usage);
    return now < expiry_time_ && (usage.is_full || free_bytes < kMaxRangeBytes) &&
           free_bytes < free_bytes_ + kMinGainBytes;
  }

 private:
  static constexpr std::int64_t kMaxRangeBytes = kMaxBlocksPerMessage * kMaxBlockSize;
  // Less is the fluctuation of the index. It is also the size of the smallest segment.
  static constexpr std::int64_t kMinGainBytes = 64 << 10;
  // The usage is no exact image of the store's limits, and a refused write can lose its sources.
  static constexpr Duration kLifetime = 10min;

  // Negative while repairs use the reserve.
  static std::int64_t get_free_bytes(const StoreUsage& usage) {
    return static_cast<std::int64_t>(usage.writable_capacity_bytes - usage.used_bytes);
  }

  std::int64_t free_bytes_ = 0;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace dodeca
