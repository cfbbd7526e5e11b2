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
};

// An IndexOpener, which opens or creates a RocksDB database as a CompactableIndex.
Result<std::unique_ptr<Index>> open_rocksdb_index(const std::string& path,
                                                  CallbackQueue& completions);
// The same, but it first reads all files, and fails if one is unreadable.
Result<std::unique_ptr<Index>> read_and_open_rocksdb_index(const std::string& path,
                                                           CallbackQueue& completions);

}  // namespace dodeca
