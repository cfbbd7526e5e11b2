#include "object/cache/object_cache.h"

#include <bit>

namespace dodeca {
namespace {

constexpr std::size_t kMinPartitionBytes = 32 << 20;
constexpr std::size_t kMaxPartitionCount = 64;
constexpr std::uint64_t kMaxUnreadObjectSize = 64 << 10;
constexpr RowIndex kMaxSmallBlobRowCount = 2;
constexpr std::size_t kBytesPerAnnouncementSlot = 2 << 10;
constexpr std::size_t kMaxAnnouncementSlotCount = 1 << 22;
constexpr std::size_t kUncachedAnnouncementSlotCount = 1 << 16;

// Each read of a key adds 1 to its stability, and each change that a read finds subtracts
// kChangePenalty. So a key that changes more often than every fourth read is not validated.
constexpr int kChangePenalty = 4;
constexpr int kMaxStability = 8;

// Two keys with equal hashes share an entry, which holds the version of one of them.
CacheKey make_version_key(const ObjectKey& key) {
  return {to_integer(key.bucket), std::hash<std::string>{}(key.name), UINT32_MAX};
}

// Requires: `cache_key` is the version key of `key`, and the mutex of `table` is held.
CacheValue* find_version_value(CachePartition& table, const CacheKey& cache_key,
                               const ObjectKey& key) {
  CacheValue* value = table.find_value(cache_key);
  return value != nullptr && value->record->key == key ? value : nullptr;
}

CacheKey make_row_key(const BlobId& blob, RowIndex row) {
  return {blob.timestamp_us, blob.random, row};
}

// The allocator has 4 size classes per power of two.
std::size_t get_allocation_size(std::size_t size) {
  const std::size_t step = std::max<std::size_t>(std::bit_floor(size) / 4, 16);
  return (size + step - 1) / step * step;
}

std::size_t estimate_record_bytes(const WriteRecord& record) {
  constexpr std::size_t kMetadataNodeBytes = 128;
  const ObjectAttributes& attributes = record.version->attributes;
  std::size_t byte_count = get_allocation_size(sizeof(record)) +
                           get_allocation_size(record.key.name.size()) +
                           get_allocation_size(attributes.etag.size()) +
                           get_allocation_size(record.blobs.size() * sizeof(BlobReference));
  for (const auto& [name, value] : attributes.metadata) {
    byte_count += kMetadataNodeBytes + get_allocation_size(name.size() + value.size());
  }
  return byte_count;
}

auto find_write(std::unordered_multimap<std::uint64_t, WriteId>& writes, const CacheKey& key,
                WriteId id) {
  const auto [first, last] = writes.equal_range(key.get_hash());
  const auto write =
      std::find_if(first, last, [id](const auto& entry) { return entry.second == id; });
  return write == last ? writes.end() : write;
}

Buffer copy_to_heap(std::span<const Buffer> parts, std::size_t size) {
  Buffer copy = Buffer::allocate_exactly(size);
  std::size_t offset = 0;
  for (const Buffer& part : parts) {
    offset += part.get_view().copy(copy.get_mutable_data() + offset, size - offset);
  }
  DODECA_CHECK(offset == size);
  return copy;
}

}  // namespace

ObjectCache::RunningWrite::RunningWrite(ObjectCache& cache, const ObjectKey& key, WriteId id)
    : cache_(cache), key_(make_version_key(key)), id_(id) {
  LockedPartition& partition = cache_.get_partition(key_);
  const std::lock_guard lock(partition.mutex);
  partition.running_writes.emplace(key_.get_hash(), id_);
}

ObjectCache::RunningWrite::~RunningWrite() {
  LockedPartition& partition = cache_.get_partition(key_);
  const std::lock_guard lock(partition.mutex);
  partition.running_writes.erase(find_write(partition.running_writes, key_, id_));
}

ObjectCache::LockedPartition::LockedPartition(std::size_t capacity_bytes)
    : table(capacity_bytes), fetched_rows(2 * capacity_bytes / kRowSize) {}

ObjectCache::ObjectCache(std::size_t capacity_bytes, RowCopier copy_large_row)
    : has_capacity_(capacity_bytes > 0),
      copy_large_row_(std::move(copy_large_row)),
      feeds_(has_capacity_ ? std::clamp(capacity_bytes / kBytesPerAnnouncementSlot, 1UL,
                                        kMaxAnnouncementSlotCount)
                           : kUncachedAnnouncementSlotCount) {
  const auto partition_count =
      std::clamp<std::size_t>(capacity_bytes / kMinPartitionBytes, 1, kMaxPartitionCount);
  while (partitions_.size() < partition_count)
    partitions_.emplace_back(capacity_bytes / partition_count);
}

CachedVersion ObjectCache::find_version(const ObjectKey& key) {
  if (!has_capacity_) return {};
  const CacheKey cache_key = make_version_key(key);
  LockedPartition& partition = get_partition(cache_key);
  const std::lock_guard lock(partition.mutex);
  CacheValue* value = find_version_value(partition.table, cache_key, key);
  if (value == nullptr) return {};
  value->stability = std::min(value->stability + 1, kMaxStability);
  return {value->record, value->stability > 0, value->clean_mark,
          partition.running_writes.contains(cache_key.get_hash())};
}

CachedVersion ObjectCache::peek_version(const ObjectKey& key, WriteId id) {
  const CacheKey cache_key = make_version_key(key);
  LockedPartition& partition = get_partition(cache_key);
  const std::lock_guard lock(partition.mutex);
  const CacheValue* value = find_version_value(partition.table, cache_key, key);
  if (value == nullptr) return {};
  return {value->record, value->stability > 0, value->clean_mark,
          find_write(partition.running_writes, cache_key, id) != partition.running_writes.end()};
}

bool ObjectCache::admit_write(const ObjectKey& key, std::uint64_t size) {
  if (!has_capacity_) return false;
  const CacheKey cache_key = make_version_key(key);
  LockedPartition& partition = get_partition(cache_key);
  const std::lock_guard lock(partition.mutex);
  // The row goes to another partition, which is about as full.
  return partition.table.contains_key(cache_key) ||
         (size <= kMaxUnreadObjectSize &&
          partition.table.get_free_bytes() > partition.table.get_used_bytes() / 8);
}

void ObjectCache::insert_version(const WriteRecord& record) {
  if (!has_capacity_) return;
  const CacheKey cache_key = make_version_key(record.key);
  LockedPartition& partition = get_partition(cache_key);
  auto copy = std::make_shared<const WriteRecord>(record);
  CacheValue old_value{.stability = kChangePenalty};
  {
    const std::lock_guard lock(partition.mutex);
    if (const CacheValue* value = find_version_value(partition.table, cache_key, record.key)) {
      if (value->record->version->tag >= record.version->tag) return;
      old_value = *value;
    }
    partition.table.put_value(cache_key,
                              {.record = std::move(copy), .stability = old_value.stability},
                              estimate_record_bytes(record));
  }
  if (old_value.record && old_value.record->blobs != record.blobs) {
    erase_first_rows(*old_value.record);
  }
}

void ObjectCache::mark_version_clean(const WriteRecord& record, CleanMark mark) {
  if (!has_capacity_ || mark.time == 0) return;
  const CacheKey cache_key = make_version_key(record.key);
  LockedPartition& partition = get_partition(cache_key);
  const std::lock_guard lock(partition.mutex);
  CacheValue* value = find_version_value(partition.table, cache_key, record.key);
  if (value != nullptr && value->record->version->tag == record.version->tag &&
      value->clean_mark.time < mark.time) {
    value->clean_mark = mark;
  }
}

void ObjectCache::report_outdated_version(const WriteRecord& record) {
  const CacheKey cache_key = make_version_key(record.key);
  LockedPartition& partition = get_partition(cache_key);
  const std::lock_guard lock(partition.mutex);
  if (CacheValue* value = partition.table.find_value(cache_key)) {
    value->stability = std::max(value->stability - kChangePenalty, -kMaxStability);
  }
}

// The other rows of a large object are left to the eviction.
void ObjectCache::erase_first_rows(const WriteRecord& record) {
  if (record.blobs.empty()) return;
  const BlobReference& blob = record.blobs.front();
  for (RowIndex row = 0; row < std::min(get_row_count(blob.size), kMaxSmallBlobRowCount); ++row) {
    const CacheKey cache_key = make_row_key(blob.id, row);
    LockedPartition& partition = get_partition(cache_key);
    const std::lock_guard lock(partition.mutex);
    partition.table.erase_value(cache_key);
  }
}

std::optional<BufferChain> ObjectCache::find_bytes(const BlobId& blob, ByteInterval interval) {
  BufferChain bytes;
  for (std::uint64_t offset = interval.begin; offset < interval.end;) {
    const CacheKey cache_key = make_row_key(blob, offset / kRowSize);
    const std::size_t row_offset = offset % kRowSize;
    const std::size_t length = std::min(kRowSize - row_offset, interval.end - offset);
    LockedPartition& partition = get_partition(cache_key);
    const std::lock_guard lock(partition.mutex);
    const CacheValue* value = partition.table.find_value(cache_key);
    if (value == nullptr || value->row.size() < row_offset + length) return std::nullopt;
    bytes.push_back(value->row.get_slice(row_offset, length));
    offset += length;
  }
  return bytes;
}

bool ObjectCache::admit_row(const BlobReference& blob, RowIndex row) {
  if (!has_capacity_) return false;
  const CacheKey cache_key = make_row_key(blob.id, row);
  LockedPartition& partition = get_partition(cache_key);
  const std::lock_guard lock(partition.mutex);
  if (partition.table.contains_key(cache_key)) return false;
  if (get_row_count(blob.size) <= kMaxSmallBlobRowCount ||
      partition.fetched_rows.contains_key(cache_key)) {
    return true;
  }
  partition.fetched_rows.insert_key(cache_key);
  return false;
}

void ObjectCache::insert_row(const BlobReference& blob, RowIndex row,
                             std::span<const Buffer> parts) {
  const std::size_t size = get_row_size(blob.size, row);
  Buffer copy =
      copy_large_row_ && size >= kMinLargeRowSize ? copy_large_row_(parts, size) : Buffer();
  if (copy.empty()) copy = copy_to_heap(parts, size);
  const CacheKey cache_key = make_row_key(blob.id, row);
  LockedPartition& partition = get_partition(cache_key);
  const std::lock_guard lock(partition.mutex);
  partition.table.put_value(cache_key, {.row = std::move(copy)}, get_allocation_size(size));
}

std::size_t ObjectCache::get_used_bytes() {
  std::size_t byte_count = 0;
  for (LockedPartition& partition : partitions_) {
    const std::lock_guard lock(partition.mutex);
    byte_count += partition.table.get_used_bytes();
  }
  return byte_count;
}

}  // namespace dodeca
