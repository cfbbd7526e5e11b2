#pragma once

#include "protocol/reconciliation_protocol.h"
#include "store/store_maintenance.h"

namespace dodeca {

// The last time that the store refused a repair's blocks for lack of space.
class SpaceRefusal {
 public:
  void record_refusal(std::uint64_t piece_size, const StoreUsage& usage, TimePoint now) {
    min_piece_size_ =
        is_current(UINT64_MAX, usage, now) ? std::min(min_piece_size_, piece_size) : piece_size;
    free_bytes_ = get_free_bytes(usage);
    expiry_time_ = now + kLifetime;
  }
  // Returns whether the store has gained no space since, and so would refuse a piece of this size.
  // A smaller one than all that it has refused may fit.
  bool is_current(std::uint64_t piece_size, const StoreUsage& usage, TimePoint now) const {
    const std::int64_t free_bytes = get_free_bytes(usage);
    return piece_size >= min_piece_size_ && now < expiry_time_ &&
           (usage.is_full || free_bytes < kMaxRangeBytes) &&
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

  std::uint64_t min_piece_size_ = 0;  // Of the refusals since the last gain.
  std::int64_t free_bytes_ = 0;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace dodeca
