#pragma once

#include "runtime/disk.h"

namespace rocksdb {
class Env;
}

namespace dodeca {

struct IndexCompactionRequest {
  std::uint64_t min_flushed_bytes = 0;  // Bounds the write amplification.
  std::uint64_t free_bytes = 0;         // Of the file system.
};

// An index whose files keep replaced and removed rows until a compaction.
class CompactableIndex : public Index {
 public:
  // Compacts all files in the background if the recently flushed ones have at least
  // `min_flushed_bytes`. Without room for the output, it merges only the files above the last
  // level. It is then repeated once those files or `free_bytes` have grown by `min_flushed_bytes`.
  virtual void request_compaction(IndexCompactionRequest request) = 0;
  // Whether a compaction is running, or `request` would start one. It lists all files.
  virtual bool is_compaction_due(IndexCompactionRequest request) = 0;
  virtual Task<> wait_for_compaction() = 0;
  // Verifies the checksums of the first table file above `file_number` on the disk, bypassing the
  // caches. Advances `file_number` and returns the file's size, or 0 after `last_file_number`. If
  // that is 0, it is first set to the number of the newest file.
  virtual Task<Result<std::uint64_t>> verify_next_file(std::uint64_t& file_number,
                                                       std::uint64_t& last_file_number) = 0;
};

// An IndexOpener, which opens or creates a RocksDB database as a CompactableIndex.
Result<std::unique_ptr<Index>> open_rocksdb_index(const std::string& path,
                                                  CallbackQueue& completions);
// The same, with the files and threads of `environment`, which must outlive the index.
Result<std::unique_ptr<Index>> open_rocksdb_index_in(rocksdb::Env& environment,
                                                     const std::string& path,
                                                     CallbackQueue& completions);
// Like open_rocksdb_index, but it first reads all files, and fails if one is unreadable.
Result<std::unique_ptr<Index>> read_and_open_rocksdb_index(const std::string& path,
                                                           CallbackQueue& completions);

}  // namespace dodeca
