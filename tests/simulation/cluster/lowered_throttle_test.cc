#include "simulation/cluster/scripted_cluster.h"

namespace dodeca {
namespace {

// The parameter is the phase of the request in the nodes' heartbeat interval, in ms.
class LoweredThrottleTest : public testing::TestWithParam<int> {};

TEST_P(LoweredThrottleTest, AppliesToADrainThatStartsAtOnce) {
  ScriptedCluster cluster({.group_count = 1});
  Machine& source = *cluster.get_nodes()[0];
  cluster.add_node(source.rack);
  for (int index = 0; index < 40; ++index)
    ASSERT_TRUE(cluster.put_object(std::to_string(index), 200'000));
  cluster.simulator.run_for(3s + GetParam() * 1ms);
  ASSERT_TRUE(cluster.call_leader(ThrottleRebalanceRequest{1 << 10}));
  ASSERT_TRUE(cluster.change_node(NodeAction::kDrain, source));
  cluster.simulator.run_for(30s);
  EXPECT_GT(cluster.get_status().traffic.moved_bytes, 0);
  EXPECT_LT(cluster.get_status().traffic.moved_bytes, 100'000);
}

INSTANTIATE_TEST_SUITE_P(Phases, LoweredThrottleTest, testing::Range(0, 500, 50));

}  // namespace
}  // namespace dodeca
