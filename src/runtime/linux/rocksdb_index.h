#pragma once

#include <filesystem>

#include "runtime/disk.h"
#include "runtime/linux/callback_queue.h"

namespace dodeca {

// Opens or creates the database in `path`. Blocks, and may run on any thread. `completions` must
// outlive the index.
Result<std::unique_ptr<Index>> open_rocksdb_index(const std::filesystem::path& path,
                                                  CallbackQueue& completions);

}  // namespace dodeca
