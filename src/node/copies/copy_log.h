#pragma once

#include <deque>

#include "protocol/copy_protocol.h"
#include "runtime/disk.h"
#include "store/log/disk_time_budget.h"

namespace dodeca {

struct StoredCopy {
  std::uint64_t key_hash = 0;
  Tag tag;
  ReadCopy copy;
};

struct CopyLogOptions {
  Directory* directory = nullptr;
  Directory* index_directory = nullptr;  // On flash.
  std::string name;                      // The prefix of its files.
  std::uint64_t index_size = 0;          // A copy takes 16 bytes.
  // Of a hard disk, and null for flash.
  store::DiskTimeBudget* time_budget = nullptr;
};

// Read copies in a sequence of segment files, of which it deletes the oldest. A hash table in
// another file finds the last copy of a key with one read. Nothing is durable and no error is
// reported: after a crash or an error, a read returns an older copy, a damaged one or none, and the
// gateway rejects the first two. So a start reads no file.
class CopyLog {
 public:
  struct Hit {
    StoredCopy stored;
    bool is_due_for_eviction = false;  // It is in the oldest quarter of a full log.
  };

  // The directories must outlive the log.
  CopyLog(Runtime& runtime, CopyLogOptions options);

  // Gives up at `deadline`.
  Task<std::optional<Hit>> read_copy(std::uint64_t key_hash, TimePoint deadline);
  // The changes take effect later and in order. They are dropped if the disk cannot keep up.
  void append_copy(StoredCopy stored);
  void erase_copy(std::uint64_t key_hash);
  // Nothing is stored or evicted before the first call.
  void set_capacity(std::uint64_t capacity_bytes);

  std::uint64_t get_used_bytes() const { return used_bytes_; }
  bool has_free_space() const { return used_bytes_ < capacity_bytes_.value_or(0) / 8 * 7; }

 private:
  struct IndexEntry {
    std::uint32_t fingerprint = 0;
    std::uint32_t size = 0;      // 0 if the entry is free.
    std::uint64_t position = 0;  // The segment's number, and then the offset.
  };
  using Bucket = std::array<IndexEntry, 32>;
  struct Segment {
    std::shared_ptr<File> file;
    std::uint64_t size = 0;
  };
  struct Change {
    std::uint64_t key_hash = 0;
    BufferChain bytes;  // Empty for a removal.
  };

  void enqueue_change(Change change);
  Task<> run_writer();
  Task<> open_files();
  Task<> evict_segments();
  Task<Status> apply_change(Change change);
  Task<Result<IndexEntry>> append_bytes(BufferChain bytes);
  Task<Status> sync_segment(File& file);
  Task<Bucket> read_bucket(std::uint64_t key_hash, TimePoint deadline);
  std::uint64_t get_bucket_offset(std::uint64_t key_hash) const;
  std::string format_segment_name(std::uint64_t number) const;

  Runtime& runtime_;
  const CopyLogOptions options_;
  std::optional<std::uint64_t> capacity_bytes_;
  std::shared_ptr<File> index_;  // Null until it exists.
  std::map<std::uint64_t, Segment> segments_;
  std::uint64_t next_segment_number_ = 0;
  std::uint64_t used_bytes_ = 0;  // Of the segments.
  std::uint64_t unsynced_bytes_ = 0;
  std::deque<Change> changes_;
  std::uint64_t queued_bytes_ = 0;
  Notifier changed_;
  TaskScope tasks_;
};

}  // namespace dodeca
