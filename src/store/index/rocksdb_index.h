#pragma once

#include "common/time.h"
#include "runtime/disk.h"

namespace dodeca {

// An index that fails to open or to read is tried once more after this time.
inline constexpr Duration kIndexRetryDelay = 1s;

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

}  // namespace dodeca
