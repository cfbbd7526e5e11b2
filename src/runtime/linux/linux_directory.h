#pragma once

#include <filesystem>

#include "runtime/disk.h"
#include "runtime/linux/inline_executor.h"

namespace dodeca {

// See LinuxRuntime::open_directory. Destroying the directory blocks until the operations of
// cancelled callers have finished, and only then releases the lock.
Result<std::unique_ptr<Directory>> open_linux_directory(Runtime& runtime, Poller& poller,
                                                        InlineExecutor& inline_executor,
                                                        const std::filesystem::path& path);

}  // namespace dodeca
