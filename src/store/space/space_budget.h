#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace dodeca::store {

// The value is the number of sixths of the reserve that a record must leave free.
enum class SpaceClass {
  kClientBlocks = 6,
  kRepairBlocks = 4,
  kMetadata = 3,
  // The last two sixths are for one compaction, an index flush, the journal and the reserve file.
  kDeletion = 2,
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

  // Release 0.1.0 had no such margin. The migration of its rows frees about as much.
  void set_index_margin(bool has_index_margin) { has_index_margin_ = has_index_margin; }

  // Returns the largest size of the log and the index that admits a record of `space_class`.
  std::uint64_t get_limit(SpaceClass space_class) const {
    const int part_count = static_cast<int>(space_class);
    const std::uint64_t margin = get_reserve() / 6 * part_count;
    if (space_class > SpaceClass::kMetadata) {
      // Deletions grow the index until its own compaction has merged them with what they remove.
      const std::uint64_t index_margin = has_index_margin_ ? index_size_ / 2 : 0;
      const std::uint64_t total_margin = margin + std::min(index_margin, capacity_bytes_ / 4);
      return std::min(capacity_bytes_ - total_margin,
                      subtract_from_file_system(total_margin + get_index_compaction_size()));
    }
    if (reserve_file_bytes_ == 0) return capacity_bytes_ - margin;
    // If another program has taken the reserve, records without blocks use that of the file.
    const std::uint64_t file_margin = std::min(margin, reserve_file_bytes_ / 4 * (part_count - 1));
    return std::min(quota_bytes_ - margin, subtract_from_file_system(file_margin));
  }
  // The limit for a record without blocks that the quota never refuses.
  std::uint64_t get_file_system_limit(SpaceClass space_class = SpaceClass::kDeletion) const {
    const std::uint64_t margin =
        (reserve_file_bytes_ > 0 ? reserve_file_bytes_ / 4 : get_reserve() / 6) *
        (static_cast<int>(space_class) - 1);
    return subtract_from_file_system(margin);
  }
  // The limit that leaves the file system room to compact a segment and the index.
  std::uint64_t get_compaction_limit() const {
    return subtract_from_file_system(get_reserve() / 3 + get_index_compaction_size());
  }
  // RocksDB compacts a larger index in parts.
  std::uint64_t get_index_compaction_size() const {
    return std::min<std::uint64_t>(index_size_, 4ULL << 30);
  }
  // Whether the file system has room for copies of `copied_bytes`, and then for an index flush. A
  // compaction that ends midway consumes space and frees none.
  bool can_compact(std::uint64_t log_size, std::uint64_t copied_bytes) const {
    return reserve_file_bytes_ == 0 ||
           log_size + index_size_ + copied_bytes + reserve_file_bytes_ / 8 <= file_system_bytes_;
  }
  // Whether client blocks are refused, or will be soon.
  bool is_nearly_full(std::uint64_t log_size) const {
    return log_size + index_size_ + get_reserve() > get_limit(SpaceClass::kClientBlocks);
  }
  // Returns the space that clients could fill beside `live_bytes` of the log.
  std::uint64_t get_headroom(std::uint64_t live_bytes) const {
    const std::uint64_t limit = get_limit(SpaceClass::kClientBlocks);
    return limit - std::min(limit, live_bytes + index_size_);
  }

 private:
  std::uint64_t subtract_from_file_system(std::uint64_t margin) const {
    return file_system_bytes_ - std::min(margin, file_system_bytes_);
  }
  std::uint64_t get_reserve() const {
    return std::min(capacity_bytes_ / 2, std::max(6 * get_segment_size(), capacity_bytes_ / 50));
  }

  const std::uint64_t quota_bytes_;
  const std::uint64_t reserve_file_bytes_;
  std::uint64_t capacity_bytes_;
  std::uint64_t file_system_bytes_;  // Used by the store, or free.
  std::uint64_t index_size_ = 0;
  bool has_index_margin_ = true;
};

}  // namespace dodeca::store
