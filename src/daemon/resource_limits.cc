#include "daemon/resource_limits.h"

#include <unistd.h>

#include <fstream>
#include <string>
#include <vector>

namespace dodeca {
namespace {

// Returns the directories of the process's control groups for `controller`, and of their ancestors.
// A container mounts its own group at the mount point, where only that last ancestor exists.
std::vector<std::filesystem::path> list_group_directories(
    const std::filesystem::path& root_directory, const std::string& controller) {
  std::vector<std::filesystem::path> directories;
  std::ifstream groups(root_directory / "proc/self/cgroup");
  std::string hierarchy_id;
  std::string controllers;
  std::string name;
  while (getline(groups, hierarchy_id, ':') && getline(groups, controllers, ':') &&
         getline(groups, name)) {
    const bool is_version1 = !controllers.empty();
    if (is_version1 && ("," + controllers + ",").find("," + controller + ",") == std::string::npos)
      continue;
    for (std::filesystem::path group = name;; group = group.parent_path()) {
      directories.push_back(root_directory / "sys/fs/cgroup" / controllers / group.relative_path());
      if (!group.has_relative_path()) break;
    }
  }
  return directories;
}

}  // namespace

std::uint64_t get_memory_limit(const std::filesystem::path& root_directory) {
  std::uint64_t lowest_limit = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  for (const std::filesystem::path& directory : list_group_directories(root_directory, "memory")) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
      if (std::uint64_t limit = 0; std::ifstream(directory / name) >> limit)
        lowest_limit = std::min(lowest_limit, limit);
    }
  }
  return lowest_limit;
}

std::uint64_t get_cpu_limit(const std::filesystem::path& root_directory) {
  std::int64_t lowest_limit = UINT32_MAX;
  for (const std::filesystem::path& directory : list_group_directories(root_directory, "cpu")) {
    std::int64_t quota_us = 0;
    std::int64_t period_us = 0;
    if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
      std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
      std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
    }
    if (quota_us > 0 && period_us > 0)
      lowest_limit = std::min(lowest_limit, (quota_us + period_us - 1) / period_us);
  }
  return lowest_limit;
}

}  // namespace dodeca
