#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace dodeca::store {

// The value is the number of sixths of the reserve that a record must leave free.
enum class SpaceClass {
  kClientBlocks = 6,
  kRepairBlocks = 4,
  kMetadata = 2,
  kDeletion = 1,  // The last sixth is for compaction and the index.
};

// Divides the quota, or the space of the file system if that is smaller, among the record classes.
class SpaceBudget {
 public:
  SpaceBudget(std::uint64_t quota_bytes, std::uint64_t reserve_file_bytes)
      : quota_bytes_(quota_bytes),
        reserve_file_bytes_(reserve_file_bytes),
        capacity_bytes_(quota_bytes),
        file_system_bytes_(quota_bytes) {}

  std::uint64_t get_segment_size() const {
    return std::clamp<std::uint64_t>(quota_bytes_ / 64, 64 << 10, 256 << 20);
  }
  // A multiple of the page size. The journal is a part of the reserve.
  std::uint64_t get_journal_size() const {
    return std::clamp<std::uint64_t>(std::bit_floor(quota_bytes_ / 256), 32 << 10, 4 << 20);
  }
  std::uint64_t get_capacity() const { return capacity_bytes_; }
  std::uint64_t get_index_size() const { return index_size_; }
  void update_measurements(std::uint64_t log_size, std::uint64_t index_size,
                           std::uint64_t free_bytes) {
    index_size_ = index_size;
    file_system_bytes_ = log_size + index_size + std::min(free_bytes, quota_bytes_);
    capacity_bytes_ = std::min(quota_bytes_, file_system_bytes_);
  }

  // Returns the largest size of the log and the index that admits a record of `space_class`.
  std::uint64_t get_limit(SpaceClass space_class) const {
    const int part_count = static_cast<int>(space_class);
    const std::uint64_t margin = get_reserve() / 6 * part_count;
    if (reserve_file_bytes_ == 0 || space_class > SpaceClass::kMetadata) {
      return capacity_bytes_ - margin;
    }
    // If another program has taken the reserve, records without blocks use that of the file.
    return std::min(quota_bytes_ - margin,
                    file_system_bytes_ - std::min(margin, reserve_file_bytes_ / 4 * part_count));
  }
  // Whether the file system has room for copies of `live_bytes`, and then for an index flush. A
  // compaction that ends midway consumes space and frees none. That of a pinned segment frees none
  // until its blobs expire, so it must not use the space of the reserve file.
  bool can_compact(std::uint64_t log_size, std::uint64_t live_bytes, bool is_pinned) const {
    const std::uint64_t margin = is_pinned ? reserve_file_bytes_ : reserve_file_bytes_ / 8;
    return reserve_file_bytes_ == 0 ||
           log_size + index_size_ + live_bytes + margin <= file_system_bytes_;
  }
  // Whether client blocks are refused, or will be soon.
  bool is_nearly_full(std::uint64_t log_size) const {
    return log_size + index_size_ + get_reserve() > get_limit(SpaceClass::kClientBlocks);
  }

 private:
  std::uint64_t get_reserve() const {
    return std::min(capacity_bytes_ / 2, std::max(6 * get_segment_size(), capacity_bytes_ / 50));
  }

  const std::uint64_t quota_bytes_;
  const std::uint64_t reserve_file_bytes_;
  std::uint64_t capacity_bytes_;
  std::uint64_t file_system_bytes_;  // Used by the store, or free.
  std::uint64_t index_size_ = 0;
};

}  // namespace dodeca::store
