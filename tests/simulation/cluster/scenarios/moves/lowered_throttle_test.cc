#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

// The parameter is the phase of the request in the nodes' heartbeat interval, in ms.
class LoweredThrottleTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    cluster_.add_node(source_.rack);
    for (int index = 0; index < 40; ++index)
      ASSERT_TRUE(cluster_.put_object(std::to_string(index), 200'000));
    cluster_.simulator.run_for(3s + GetParam() * 1ms);
  }

  void expect_throttled_drain() {
    ASSERT_TRUE(cluster_.call_leader(request_));
    ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source_));
    cluster_.simulator.run_for(30s);
    EXPECT_GT(cluster_.get_status().traffic.moved_bytes, 0);
    EXPECT_LT(cluster_.get_status().traffic.moved_bytes, 100'000);
  }

  const ThrottleRebalanceRequest request_{1 << 10};
  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& source_ = *cluster_.get_nodes()[0];
};

TEST_P(LoweredThrottleTest, AppliesToADrainThatStartsAtOnce) { expect_throttled_drain(); }

TEST_P(LoweredThrottleTest, AppliesAfterARepetitionOnANewLeader) {
  ASSERT_FALSE(cluster_.call_leader(request_, 30ms));
  cluster_.crash_machine(cluster_.get_leader(), CrashMode::kPowerLoss);
  expect_throttled_drain();
}

INSTANTIATE_TEST_SUITE_P(Phases, LoweredThrottleTest, testing::Range(0, 500, 50));

}  // namespace
}  // namespace dodeca
