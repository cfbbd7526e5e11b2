#pragma once

#include "runtime/disk.h"

namespace dodeca {

// An IndexOpener, which opens or creates a RocksDB database.
Result<std::unique_ptr<Index>> open_rocksdb_index(const std::string& path,
                                                  CallbackQueue& completions);

}  // namespace dodeca
