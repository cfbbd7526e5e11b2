#include "daemon/resource_limits.h"

#include "scratch_directory.h"

namespace dodeca {
namespace {

class ResourceLimitsTest : public ScratchDirectoryTest {
 protected:
  void create_file(const std::filesystem::path& name, std::string_view content) {
    std::filesystem::create_directories(directory_ / name.parent_path());
    write_file(name, content);
  }
};

TEST_F(ResourceLimitsTest, IsThePhysicalMemoryWithoutALimit) {
  const std::uint64_t physical_bytes = get_memory_limit(directory_);
  EXPECT_GT(physical_bytes, 64 << 20);
  create_file("proc/self/cgroup", "0::/\n");
  create_file("sys/fs/cgroup/memory.max", "max\n");
  EXPECT_EQ(get_memory_limit(directory_), physical_bytes);
}

TEST_F(ResourceLimitsTest, IsTheLowestLimitOfTheAncestors) {
  create_file("proc/self/cgroup", "0::/system.slice/gateway.service\n");
  create_file("sys/fs/cgroup/system.slice/gateway.service/memory.max", "3000\n");
  create_file("sys/fs/cgroup/system.slice/memory.max", "2000\n");
  EXPECT_EQ(get_memory_limit(directory_), 2000);
}

TEST_F(ResourceLimitsTest, ReadsTheVersion1GroupOfAContainer) {
  create_file("proc/self/cgroup", "5:cpu:/docker/1\n4:memory:/docker/1\n0::/\n");
  create_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000\n");
  EXPECT_EQ(get_memory_limit(directory_), 1000);
}

TEST_F(ResourceLimitsTest, RoundsTheCpuQuotaUp) {
  create_file("proc/self/cgroup", "5:cpu,cpuacct:/docker/1\n0::/a\n");
  create_file("sys/fs/cgroup/cpu.max", "max 100000\n");
  create_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  create_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(get_cpu_limit(directory_), UINT32_MAX);
  create_file("sys/fs/cgroup/a/cpu.max", "250000 100000\n");
  EXPECT_EQ(get_cpu_limit(directory_), 3);
  create_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(get_cpu_limit(directory_), 1);
}

TEST_F(ResourceLimitsTest, ConnectionsTakeAQuarterOfTheMemory) {
  EXPECT_EQ(compute_connection_limit(1 << 30, 64 << 20), 2048);
  EXPECT_EQ(compute_connection_limit(1 << 30, 512 << 20), 4096);
}

}  // namespace
}  // namespace dodeca
