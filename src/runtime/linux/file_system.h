#pragma once

// Properties of a mounted file system. journal/platform-assumptions.md has the evidence.

#include <filesystem>
#include <optional>

#include "common/result.h"

namespace dodeca {

struct FileSystemInfo {
  std::uint64_t id = 0;  // Equal for the paths on one file system of one machine, until it reboots.
  std::uint64_t size_bytes = 0;
};

// Returns nothing if `path` cannot be examined.
std::optional<FileSystemInfo> find_file_system(const std::filesystem::path& path);

// Returns what O_DIRECT requires of the offsets, sizes and buffers of a file: at least kPageSize.
std::size_t get_direct_io_alignment(int file_descriptor);

// Whether fdatasync writes the file's inode even if only its modification time has changed.
bool syncs_modification_time(int file_descriptor);

// Returns kFailedPrecondition if the file system of `directory` is known to lose synced data.
Status check_sync_durability(const std::filesystem::path& directory);

}  // namespace dodeca
