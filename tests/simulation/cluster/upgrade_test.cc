#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"

namespace dodeca {
namespace {

TEST(UpgradeTest, NewClusterRegistersItsFirstNodeAtTheLatestFeatureVersion) {
  SimulatedCluster cluster(1, {});
  cluster.add_map_observer([](const ClusterMap& /*previous*/, const ClusterMap& next) {
    if (next.nodes.empty()) return;
    EXPECT_EQ(next.header.feature_version, kLatestFeatureVersion);
  });
  ASSERT_TRUE(cluster.bootstrap_cluster());
  for (const Machine* machine : cluster.get_nodes()) {
    EXPECT_EQ(machine->node->get_store().get_format_version(), kLatestFeatureVersion);
  }
}

}  // namespace
}  // namespace dodeca
