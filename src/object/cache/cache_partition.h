#pragma once

#include <unordered_map>
#include <vector>

#include "common/buffer.h"
#include "common/eviction_list.h"
#include "object/cache/announcement_feeds.h"
#include "record/write_record.h"

namespace dodeca {

struct CacheKey {
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  std::uint32_t index = 0;

  std::uint64_t get_hash() const { return mix_bits(mix_bits(high + index) ^ low); }
  bool operator==(const CacheKey&) const = default;
};

// A row, or the version of a key.
struct CacheValue {
  Buffer row;
  std::shared_ptr<const WriteRecord> record;
  int stability = 0;
  CleanMark clean_mark;
};

// Remembers about `capacity` recent keys by a fingerprint.
class RecentKeyFilter {
 public:
  explicit RecentKeyFilter(std::size_t capacity) : fingerprints_(capacity + 1) {}

  void insert_key(const CacheKey& key) { get_slot(key) = get_fingerprint(key); }
  bool contains_key(const CacheKey& key) { return get_slot(key) == get_fingerprint(key); }

 private:
  static std::uint32_t get_fingerprint(const CacheKey& key) { return mix_bits(key.get_hash()) | 1; }
  std::uint32_t& get_slot(const CacheKey& key) {
    return fingerprints_[(key.get_hash() >> 16) % fingerprints_.size()];
  }

  std::vector<std::uint32_t> fingerprints_;
};

// A table that is bounded in bytes, with S3-FIFO eviction: a new entry enters the probation queue,
// and moves to the main queue only if it is used again. A scan therefore replaces only the
// probation queue. Not thread-safe.
class CachePartition {
 public:
  explicit CachePartition(std::size_t capacity_bytes);

  // Counts as a use. The pointer is null after a miss, and valid until the next change.
  CacheValue* find_value(const CacheKey& key);
  bool contains_key(const CacheKey& key) const { return entries_.contains(key); }
  // Inserts or replaces. `value_bytes` is the memory that `value` keeps allocated.
  void put_value(const CacheKey& key, CacheValue value, std::size_t value_bytes);
  void erase_value(const CacheKey& key);
  std::size_t get_used_bytes() const {
    return probation_.get_total_weight() + main_.get_total_weight();
  }
  std::size_t get_free_bytes() const { return capacity_bytes_ - get_used_bytes(); }

 private:
  struct Entry : EvictionHook {
    CacheKey key;
    CacheValue value;
    int use_count = 0;
    bool is_in_main_queue = false;
  };
  using Queue = EvictionList<Entry>;
  struct KeyHash {
    std::size_t operator()(const CacheKey& key) const noexcept { return key.get_hash(); }
  };

  Queue& get_queue(const Entry& entry) { return entry.is_in_main_queue ? main_ : probation_; }
  void evict_entries();

  std::size_t capacity_bytes_;
  std::unordered_map<CacheKey, Entry, KeyHash> entries_;
  Queue probation_;
  Queue main_;
  RecentKeyFilter evicted_keys_;  // Of the probation queue. They return to the main queue.
};

}  // namespace dodeca
