#include "daemon/memory_limit.h"

#include <unistd.h>

#include <fstream>
#include <string>

namespace dodeca {
namespace {

// A container mounts its own group at `mount_point`, where only that last ancestor exists.
std::uint64_t read_lowest_limit(const std::filesystem::path& mount_point,
                                std::filesystem::path group, const char* file_name) {
  std::uint64_t lowest_limit = UINT64_MAX;
  for (;; group = group.parent_path()) {
    std::ifstream file(mount_point / group.relative_path() / file_name);
    if (std::uint64_t limit = 0; file >> limit) lowest_limit = std::min(lowest_limit, limit);
    if (!group.has_relative_path()) return lowest_limit;
  }
}

}  // namespace

std::uint64_t get_memory_limit(const std::filesystem::path& root_directory) {
  std::uint64_t limit = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  const std::filesystem::path mount_point = root_directory / "sys/fs/cgroup";
  std::ifstream groups(root_directory / "proc/self/cgroup");
  std::string hierarchy_id;
  std::string controllers;
  std::string group;
  while (getline(groups, hierarchy_id, ':') && getline(groups, controllers, ':') &&
         getline(groups, group)) {
    if (controllers.empty()) {
      limit = std::min(limit, read_lowest_limit(mount_point, group, "memory.max"));
    } else if (controllers == "memory") {
      limit = std::min(limit,
                       read_lowest_limit(mount_point / "memory", group, "memory.limit_in_bytes"));
    }
  }
  return limit;
}

}  // namespace dodeca
