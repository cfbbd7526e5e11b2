#include "common/rare_path.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

class MapUpdateTest : public testing::Test {
 protected:
  MapUpdateTest() { rare_path_counts = &path_counts_; }
  ~MapUpdateTest() override { rare_path_counts = nullptr; }

  RarePathCounts path_counts_;
  ScriptedCluster cluster_{{.group_count = 64}};
};

// The map of 240 nodes has megabytes, and all nodes of a machine would copy it at the same time.
TEST_F(MapUpdateTest, NodesApplyTheMapsOfARebalanceInPlace) {
  for (int index = 0; index < 64; ++index) {
    ASSERT_TRUE(cluster_.put_object(std::to_string(index), 800));
  }
  cluster_.add_node("r01");
  cluster_.simulator.run_for(5s);
  path_counts_.clear();
  const Epoch initial_epoch = cluster_.get_map().epoch;

  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, *cluster_.get_nodes()[0]));
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return cluster_.get_map().header.rebalance_state == RebalanceState::kIdle; }, 60s));

  ASSERT_GE(cluster_.get_map().epoch, initial_epoch + 3);
  EXPECT_EQ(path_counts_["update copies a map that a task holds"], 0);
}

}  // namespace
}  // namespace dodeca
