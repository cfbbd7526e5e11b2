#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "object/cache/cache_partition.h"
#include "protocol/node_protocol.h"

namespace dodeca {

struct CachedVersion {
  std::shared_ptr<const WriteRecord> record;  // Null after a miss.
  // If false, the key changes so often that a validation is expected to cost more than it saves.
  bool is_stable = true;
  CleanMark clean_mark;
  bool is_write_running = false;
};

// Who has validated the cached version or the home's copy that a read has returned.
enum class CacheOutcome : std::uint8_t { kMonitors, kOwners, kMiss, kCopyMark, kCopyOwners };
inline constexpr std::array kCacheOutcomeNames = {"validated_by_monitors", "validated_by_owners",
                                                  "miss", "copy_validated_by_monitors",
                                                  "copy_validated_by_owners"};

// The versions and decoded rows that the threads of one gateway share. Rows are immutable. A
// version may be outdated, so a read must validate it: see object/cache/version_validator.h and
// object/cache/witness_validator.h. Thread-safe.
class ObjectCache {
 public:
  // Registers a write that will insert its version if it succeeds, for the lifetime of this object.
  class RunningWrite {
   public:
    RunningWrite(ObjectCache& cache, const ObjectKey& key, WriteId id);
    RunningWrite(const RunningWrite&) = delete;
    RunningWrite& operator=(const RunningWrite&) = delete;
    ~RunningWrite();

   private:
    ObjectCache& cache_;
    CacheKey key_;
    WriteId id_;
  };

  // Returns a copy of the first `size` bytes of `parts` that is cheaper to send than the heap's, or
  // an empty buffer. It must be thread-safe.
  using RowCopier = std::function<Buffer(std::span<const Buffer> parts, std::size_t size)>;
  static constexpr std::size_t kMinLargeRowSize = 128 << 10;

  // With a capacity of 0 it has only the feeds. `copy_large_row` may be null. It gets the rows of
  // at least kMinLargeRowSize.
  explicit ObjectCache(std::size_t capacity_bytes, RowCopier copy_large_row = nullptr);

  // Counts as a read of `key`.
  CachedVersion find_version(const ObjectKey& key);
  // Unlike find_version, this is no read of `key`. Only the write `id` counts as running.
  CachedVersion peek_version(const ObjectKey& key, WriteId id);
  // Returns whether a write of `size` bytes should be inserted: if it replaces a cached version, or
  // if it is small and evicts nothing.
  bool admit_write(const ObjectKey& key, std::uint64_t size);
  // Has no effect if a higher version is cached. Requires: `record` is a live version of an object,
  // and was saved or returned by a read.
  void insert_version(const WriteRecord& record);
  // Records that a validation, begun after `mark` was taken, has found `record` to be the latest
  // version and no write to be staged.
  void mark_version_clean(const WriteRecord& record, CleanMark mark);
  // Records that a read has found `record`, a result of find_version, to be outdated.
  void report_outdated_version(const WriteRecord& record);

  // Returns the bytes of `interval` without a copy, if all of its rows are cached.
  std::optional<BufferChain> find_bytes(const BlobId& blob, ByteInterval interval);
  // Returns whether the caller should insert a row that it has fetched. A row of a large blob is
  // admitted only on its second fetch, so a single download allocates nothing.
  bool admit_row(const BlobReference& blob, RowIndex row);
  // Copies `parts`, because a slice keeps its whole receive buffer allocated. Requires: they are
  // verified, and their concatenation starts with the row's bytes.
  void insert_row(const BlobReference& blob, RowIndex row, std::span<const Buffer> parts);

  std::size_t get_used_bytes();
  void count_read(CacheOutcome outcome) { ++read_counts_[to_integer(outcome)]; }
  std::uint64_t get_read_count(CacheOutcome outcome) const {
    return read_counts_[to_integer(outcome)];
  }
  AnnouncementFeeds& get_feeds() { return feeds_; }

 private:
  struct alignas(64) LockedPartition {
    explicit LockedPartition(std::size_t capacity_bytes);

    std::mutex mutex;
    CachePartition table;
    RecentKeyFilter fetched_rows;
    std::unordered_multimap<std::uint64_t, WriteId> running_writes;  // By the hash of the key.
  };

  LockedPartition& get_partition(const CacheKey& key) {
    return partitions_[key.get_hash() % partitions_.size()];
  }
  void erase_first_rows(const WriteRecord& record);

  const bool has_capacity_;
  const RowCopier copy_large_row_;
  std::deque<LockedPartition> partitions_;
  AnnouncementFeeds feeds_;
  std::array<std::atomic<std::uint64_t>, kCacheOutcomeNames.size()> read_counts_{};
};

}  // namespace dodeca
