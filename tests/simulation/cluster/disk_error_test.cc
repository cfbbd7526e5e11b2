#include "simulation/cluster/scripted_cluster.h"

namespace dodeca {
namespace {

TEST(DiskErrorTest, TransientReadErrorsOnFiveNodesLoseNoObject) {
  ScriptedCluster cluster({.group_count = 1, .node_capacity_bytes = 8 << 20});
  for (int index = 0; index < 6; ++index)
    ASSERT_TRUE(cluster.put_object(std::to_string(index), 2 * kRowSize));
  const auto nodes = std::span(cluster.get_nodes()).first(kParitySlotCount + 1);
  for (Machine* node : nodes) node->disk->get_options().read_failure_probability = 1;
  EXPECT_FALSE(cluster.run_audit().is_clean());
  cluster.simulator.run_for(40s);
  for (Machine* node : nodes) node->disk->get_options().read_failure_probability = 0;
  cluster.simulator.run_for(40s);
  EXPECT_EQ(cluster.get_health_check("OBJECTS_LOST").code, "");
  EXPECT_TRUE(cluster.run_audit().is_clean());
}

TEST(DiskErrorTest, IdleNodeReportsAStalledDataDirectoryBesideItsFastDirectory) {
  ScriptedCluster cluster({.group_count = 1, .fast_capacity_bytes = kMinFastCapacity});
  cluster.simulator.run_for(1min);
  SimulatedDiskOptions& options = cluster.get_nodes()[0]->disk->find_slow_disk()->get_options();
  options.is_stalled = true;
  cluster.simulator.run_for(22s);
  EXPECT_EQ(cluster.get_health_check("DISK_STALLED").code, "DISK_STALLED");
  options.is_stalled = false;
  EXPECT_TRUE(cluster.wait_for_all_pieces(1min));
}

}  // namespace
}  // namespace dodeca
