#include "daemon/memory_limit.h"

#include "scratch_directory.h"

namespace dodeca {
namespace {

class MemoryLimitTest : public ScratchDirectoryTest {
 protected:
  void create_file(const std::filesystem::path& name, std::string_view content) {
    std::filesystem::create_directories(directory_ / name.parent_path());
    write_file(name, content);
  }
};

TEST_F(MemoryLimitTest, IsThePhysicalMemoryWithoutALimit) {
  const std::uint64_t physical_bytes = get_memory_limit(directory_);
  EXPECT_GT(physical_bytes, 64 << 20);
  create_file("proc/self/cgroup", "0::/\n");
  create_file("sys/fs/cgroup/memory.max", "max\n");
  EXPECT_EQ(get_memory_limit(directory_), physical_bytes);
}

TEST_F(MemoryLimitTest, IsTheLowestLimitOfTheAncestors) {
  create_file("proc/self/cgroup", "0::/system.slice/gateway.service\n");
  create_file("sys/fs/cgroup/system.slice/gateway.service/memory.max", "3000\n");
  create_file("sys/fs/cgroup/system.slice/memory.max", "2000\n");
  EXPECT_EQ(get_memory_limit(directory_), 2000);
}

TEST_F(MemoryLimitTest, ReadsTheVersion1GroupOfAContainer) {
  create_file("proc/self/cgroup", "5:cpu:/docker/1\n4:memory:/docker/1\n0::/\n");
  create_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000\n");
  EXPECT_EQ(get_memory_limit(directory_), 1000);
}

}  // namespace
}  // namespace dodeca
