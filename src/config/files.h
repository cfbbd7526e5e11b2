#pragma once

// Blocking file access for commands, which run outside an event loop.

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "common/result.h"
#include "http/text.h"
#include "runtime/linux/file_descriptor.h"

namespace dodeca {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPublicFileMode = 0644;

// Returns "cannot `action` `object`: " and the text of errno.
Failure make_errno_error(std::string_view action, std::string_view object);

// Returns an error for a file of more than `max_size` bytes.
Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_size);
// The same for at most 16 MiB without a null byte.
Result<std::string> read_text_file(const std::filesystem::path& path);
// Returns kAlreadyExists if the file exists. The content is durable after the call, and the name
// after sync_directory.
Status create_text_file(const std::filesystem::path& path, std::string_view content, mode_t mode);
// Replaces the file atomically and durably. Writers must exclude each other.
Status replace_text_file(const std::filesystem::path& path, std::string_view content, mode_t mode);
Status sync_directory(const std::filesystem::path& path);
// Creates the directory with mode 0700, and its parents. Succeeds if it exists.
Status create_private_directory(const std::filesystem::path& path);
// Waits for an exclusive advisory lock, which lasts until the descriptor is closed.
Result<FileDescriptor> lock_directory(const std::filesystem::path& path);

}  // namespace dodeca
