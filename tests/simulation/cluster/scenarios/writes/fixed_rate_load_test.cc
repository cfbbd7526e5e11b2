// Writes that arrive regardless of the responses, at a rate that one disk cannot sustain.

#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/write_load.h"

namespace dodeca {
namespace {

TEST(FixedRateLoadTest, OneSlowDiskDelaysNoWrite) {
  ScriptedCluster cluster({.group_count = 8, .node_capacity_bytes = 128 << 20});
  for (Machine* node : cluster.get_nodes()) node->disk->get_options().device = {200us, 4'000'000};
  cluster.simulator.run_for(2s);
  WriteLoad load(cluster, 32 << 10);
  load.start_open_loop(5ms);
  EXPECT_LT(load.measure_interval(2s).max_latency, 1s);
  cluster.get_nodes()[0]->disk->get_options().device = {1200us, 4'000'000 / 6};
  cluster.wait_until([&] { return load.get_total().max_latency > 3s; }, 60s);
  ASSERT_TRUE(load.stop_load());
  EXPECT_EQ(load.get_total().failure_count, 0) << load.get_total().last_error;
  EXPECT_LE(load.get_total().max_latency, 3s);
}

// The first sample of this disk ends early, because its window is about to overflow.
TEST(FixedRateLoadTest, DiskAtHalfSpeedIsLeftOutOfAHighRate) {
  ScriptedCluster cluster({.group_count = 8, .node_capacity_bytes = 256 << 20});
  for (Machine* node : cluster.get_nodes()) node->disk->get_options().device = {200us, 4'000'000};
  cluster.get_nodes()[0]->disk->get_options().device = {400us, 2'000'000};
  cluster.simulator.run_for(2s);
  WriteLoad load(cluster, 32 << 10);
  load.start_open_loop(1800us);
  cluster.simulator.run_for(25s);
  ASSERT_TRUE(load.stop_load());
  EXPECT_EQ(load.get_total().failure_count, 0) << load.get_total().last_error;
  EXPECT_LE(load.get_total().max_latency, 5s);
}

}  // namespace
}  // namespace dodeca
