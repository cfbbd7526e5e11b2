#pragma once

#include "runtime/disk.h"

namespace dodeca {

// An index whose files keep replaced and removed rows until a compaction.
class CompactableIndex : public Index {
 public:
  // Compacts all files in the background if the recently flushed ones have at least
  // `min_flushed_bytes` and an eighth of the index, which bounds the write amplification. The file
  // system must have room for a copy of the index.
  virtual void request_compaction(std::uint64_t min_flushed_bytes) = 0;
  // Verifies the checksums of the first table file above `file_number` on the disk, bypassing the
  // caches. Advances `file_number` and returns the file's size, or 0 after `last_file_number`. If
  // that is 0, it is first set to the number of the newest file.
  virtual Task<Result<std::uint64_t>> verify_next_file(std::uint64_t& file_number,
                                                       std::uint64_t& last_file_number) = 0;
};

// An IndexOpener, which opens or creates a RocksDB database as a CompactableIndex.
Result<std::unique_ptr<Index>> open_rocksdb_index(const std::string& path,
                                                  CallbackQueue& completions);
// The same, but it first reads all files, and fails if one is unreadable.
Result<std::unique_ptr<Index>> read_and_open_rocksdb_index(const std::string& path,
                                                           CallbackQueue& completions);

}  // namespace dodeca
