#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>

namespace dodeca {

// Returns the lowest of the physical memory and the memory limits of the process's control group
// and its ancestors, in bytes. /proc and /sys are read under `root_directory`.
std::uint64_t get_memory_limit(const std::filesystem::path& root_directory = "/");
// Returns the lowest CPU quota of those groups, rounded up to whole CPUs, or UINT32_MAX.
std::uint64_t get_cpu_limit(const std::filesystem::path& root_directory = "/");

// Returns how many connections all threads of a gateway may have. Beside its buffers, each takes
// up to 128 KiB. They get a quarter of `memory_bytes`, or `buffer_bytes` if that is more.
inline std::uint64_t compute_connection_limit(std::uint64_t memory_bytes,
                                              std::uint64_t buffer_bytes) {
  return std::max(memory_bytes / 4, buffer_bytes) / (128 << 10);
}

}  // namespace dodeca
