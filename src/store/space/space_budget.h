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
                           std::uint64_t free_bytes, std::uint64_t unflushed_bytes = 0) {
    index_size_ = index_size;
    file_system_bytes_ = log_size + index_size + std::min(free_bytes, quota_bytes_);
    capacity_bytes_ = std::min(quota_bytes_, file_system_bytes_);
    free_bytes_ = free_bytes;
    const std::uint64_t max_peak_size = get_compaction_limit() + get_index_compaction_size();
    base_peak_size_ = std::max(max_peak_size,
                               std::min(base_peak_size_, get_peak_size(log_size, unflushed_bytes)));
  }
  std::uint64_t get_free_bytes() const { return free_bytes_; }

  // Returns the largest size of the log and the index that admits a record of `space_class`.
  std::uint64_t get_limit(SpaceClass space_class) const {
    const int part_count = static_cast<int>(space_class);
    const std::uint64_t margin = get_reserve() / 6 * part_count;
    if (space_class > SpaceClass::kMetadata) {
      const std::uint64_t total_margin = margin + get_index_growth();
      return std::min(capacity_bytes_ - total_margin,
                      subtract_from_file_system(total_margin + get_index_compaction_size()));
    }
    if (reserve_file_bytes_ == 0) return capacity_bytes_ - margin;
    // If another program has taken the reserve, records without blocks use that of the file.
    const std::uint64_t file_margin = std::min(margin, reserve_file_bytes_ / 4 * (part_count - 1));
    return std::min(quota_bytes_ - margin, subtract_from_file_system(file_margin));
  }
  // The free space that client blocks need for the index, beside the reserve.
  std::uint64_t get_index_margin() const {
    return get_index_growth() + get_index_compaction_size();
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
  std::uint64_t get_index_compaction_size() const {
    return std::min(index_size_, kMaxIndexCompactionSize);
  }
  // Estimates the size of the log and the index at the end of a compaction of the index, once that
  // has flushed records whose heads have `unflushed_bytes`. Each adds an entry and a key.
  std::uint64_t get_peak_size(std::uint64_t log_size, std::uint64_t unflushed_bytes) const {
    const std::uint64_t index_size = index_size_ + 2 * unflushed_bytes;
    return log_size + index_size + std::min(index_size, kMaxIndexCompactionSize);
  }
  // The largest get_peak_size that admits a deletion above get_compaction_limit. The margin is
  // relative to the store's own size if another program has taken the room, so the index can be
  // compacted once that program's files are gone. Half of the margin is for `is_preferred` records.
  std::uint64_t get_peak_size_limit(bool is_preferred) const {
    return base_peak_size_ + get_deletion_margin() / (is_preferred ? 1 : 2);
  }
  // The bytes of the records that may wait for a checkpoint although get_peak_size_limit is
  // reached. An index without room for its compaction shrinks only if deletions continue after each
  // one.
  std::uint64_t get_garbage_limit(bool is_preferred) const {
    constexpr std::uint64_t kPeakBytesPerRecordByte = 5;
    const std::uint64_t margin =
        std::max(get_deletion_margin(), free_bytes_ < index_size_ ? free_bytes_ / 2 : 0);
    return margin / (is_preferred ? 1 : 2) / kPeakBytesPerRecordByte;
  }
  // Whether the file system is about to lose the room for a compaction of the index.
  bool is_near_compaction_limit(std::uint64_t log_size, std::uint64_t unflushed_bytes) const {
    return get_peak_size(log_size, unflushed_bytes) + get_reserve() / 2 > file_system_bytes_;
  }
  // The `unflushed_bytes` at which the index is flushed while is_near_compaction_limit.
  std::uint64_t get_early_flush_size() const {
    return std::min(get_deletion_margin(),
                    reserve_file_bytes_ > 0 ? reserve_file_bytes_ : UINT64_MAX) /
           16;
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
  // RocksDB compacts a larger index in parts.
  static constexpr std::uint64_t kMaxIndexCompactionSize = 4ULL << 30;

  std::uint64_t subtract_from_file_system(std::uint64_t margin) const {
    return file_system_bytes_ - std::min(margin, file_system_bytes_);
  }
  // Deletions grow the index until its own compaction has merged them with what they remove.
  std::uint64_t get_index_growth() const { return std::min(index_size_ / 2, capacity_bytes_ / 4); }
  std::uint64_t get_deletion_margin() const { return get_reserve() / 6; }
  std::uint64_t get_reserve() const {
    return std::min(capacity_bytes_ / 2, std::max(6 * get_segment_size(), capacity_bytes_ / 50));
  }

  const std::uint64_t quota_bytes_;
  const std::uint64_t reserve_file_bytes_;
  std::uint64_t capacity_bytes_;
  std::uint64_t file_system_bytes_;  // Used by the store, or free.
  std::uint64_t index_size_ = 0;
  std::uint64_t free_bytes_ = 0;
  // The get_peak_size at get_compaction_limit, or its minimum since it has been above that.
  std::uint64_t base_peak_size_ = UINT64_MAX;
};

}  // namespace dodeca::store
