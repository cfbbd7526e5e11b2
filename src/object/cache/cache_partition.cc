#include "object/cache/cache_partition.h"

namespace dodeca {
namespace {

constexpr std::size_t kEntryOverheadBytes = 192;
constexpr std::size_t kCapacityBytesPerEvictedKey = 16 << 10;
constexpr std::size_t kProbationShareDivisor = 10;
constexpr int kMaxUseCount = 3;

}  // namespace

CachePartition::CachePartition(std::size_t capacity_bytes)
    : capacity_bytes_(capacity_bytes),
      evicted_keys_(capacity_bytes / kCapacityBytesPerEvictedKey) {}

CacheValue* CachePartition::find_value(const CacheKey& key) {
  const auto position = entries_.find(key);
  if (position == entries_.end()) return nullptr;
  Entry& entry = *position->second;
  if (entry.use_count < kMaxUseCount) ++entry.use_count;
  return &entry.value;
}

void CachePartition::put_value(const CacheKey& key, CacheValue value, std::size_t value_bytes) {
  if (value_bytes + kEntryOverheadBytes > capacity_bytes_) {
    erase_value(key);
    return;
  }
  const auto [position, is_new] = entries_.try_emplace(key);
  if (is_new) position->second = std::make_unique<Entry>();
  Entry& entry = *position->second;
  if (is_new) {
    entry.key = key;
    entry.is_in_main_queue = evicted_keys_.contains_key(key);
  }
  entry.value = std::move(value);
  get_queue(entry).append_entry(entry, value_bytes + kEntryOverheadBytes);
  evict_entries();
}

void CachePartition::erase_value(const CacheKey& key) {
  const auto position = entries_.find(key);
  if (position == entries_.end()) return;
  get_queue(*position->second).remove_entry(*position->second);
  entries_.erase(position);
}

void CachePartition::evict_entries() {
  while (get_used_bytes() > capacity_bytes_) {
    const bool is_probation_full =
        probation_.get_total_weight() > capacity_bytes_ / kProbationShareDivisor;
    Entry& entry = (is_probation_full ? probation_ : main_).get_oldest();
    if (entry.use_count == 0) {
      if (!entry.is_in_main_queue) evicted_keys_.insert_key(entry.key);
      erase_value(CacheKey(entry.key));
      continue;
    }
    const std::size_t byte_count = entry.weight;
    get_queue(entry).remove_entry(entry);
    --entry.use_count;
    entry.is_in_main_queue = true;
    main_.append_entry(entry, byte_count);
  }
}

}  // namespace dodeca
