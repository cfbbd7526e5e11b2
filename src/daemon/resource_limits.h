#pragma once

#include <cstdint>
#include <filesystem>

namespace dodeca {

// Returns the lowest of the physical memory and the memory limits of the process's control group
// and its ancestors, in bytes. /proc and /sys are read under `root_directory`.
std::uint64_t get_memory_limit(const std::filesystem::path& root_directory = "/");
// Returns the lowest CPU quota of those groups, rounded up to whole CPUs, or UINT32_MAX.
std::uint64_t get_cpu_limit(const std::filesystem::path& root_directory = "/");

}  // namespace dodeca
