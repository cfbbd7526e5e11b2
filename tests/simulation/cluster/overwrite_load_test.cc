#include <gtest/gtest.h>

#include "map/admission.h"
#include "simulation/cluster/write_load.h"

namespace dodeca {
namespace {

// The owners are seconds apart, so one frees a version while another has yet to commit it.
TEST(OverwriteLoadTest, SaturatedOwnersDoNotPullBackFreedWrites) {
  SimulatedCluster cluster(1, {.group_count = 8, .node_capacity_bytes = 512 << 20});
  ASSERT_TRUE(cluster.bootstrap_cluster());
  for (Machine* node : cluster.get_nodes()) node->disk->get_options().device = {2ms, 4'000'000};
  cluster.simulator.run_for(2s);
  WriteLoad load(cluster, 4 << 20);
  load.limit_key_count(2);
  load.start_closed_loop(120);
  EXPECT_FALSE(cluster.wait_until(
      [&] { return !std::ranges::all_of(cluster.get_map().nodes, has_caught_up); }, 60s));
  ASSERT_TRUE(load.stop_load());
  EXPECT_EQ(load.get_total().failure_count, 0) << load.get_total().last_error;
  EXPECT_EQ(cluster.report.violation, "");
}

}  // namespace
}  // namespace dodeca
