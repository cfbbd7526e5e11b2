#pragma once

// A file that names its own inode, and so shows whether a monitor's directory has been copied. A
// copy of the whole file system keeps the inodes, and is not detected.

#include <filesystem>

#include "common/result.h"

namespace dodeca {

inline constexpr const char* kDirectoryMarkerName = "directory-marker";

// Returns false if `directory` has no marker.
bool is_copied_directory(const std::filesystem::path& directory);
// Replaces the marker by a new inode. It blocks. A power loss leaves the former or the new one.
Status write_directory_marker(const std::filesystem::path& directory);

}  // namespace dodeca
