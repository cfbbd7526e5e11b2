#include "simulation/cluster/checkers/status_checker.h"

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

using testing::EndsWith;

class StatusBytesCheckTest : public testing::Test {
 protected:
  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& node_ = *cluster_.get_nodes()[0];
};

TEST_F(StatusBytesCheckTest, AcceptsCapacityThatChangesWhileTheStatusIsInFlight) {
  Machine& machine = cluster_.get_operator();
  const auto partition = cluster_.add_partition({{&machine}, cluster_.get_monitors()});
  cluster_.simulator.schedule_event(3 * kHeartbeatInterval + 1s,
                                    [&] { cluster_.set_free_bytes(node_, 100 << 20); });
  cluster_.simulator.schedule_event(10s, [&] { cluster_.remove_partition(partition); });
  const SampledStatus sampled = sample_status(cluster_);
  ASSERT_TRUE(sampled.status);
  EXPECT_GT(sampled.node_bytes.at(&node_).size(), 1);
  check_status_bytes(cluster_, sampled);
  EXPECT_EQ(cluster_.report.violation, "");
}

TEST_F(StatusBytesCheckTest, RejectsValueThatTheStoreNeverHad) {
  for (const auto field :
       {&NodeStatus::used_bytes, &NodeStatus::reclaimable_bytes, &NodeStatus::capacity_bytes}) {
    SampledStatus sampled = sample_status(cluster_);
    ASSERT_TRUE(sampled.status);
    sampled.status->nodes[0].*field += 1;
    check_status_bytes(cluster_, sampled);
    EXPECT_THAT(std::exchange(cluster_.report.violation, ""), EndsWith("unlike its disk"));
  }
}

TEST_F(StatusBytesCheckTest, RejectsValueFromBeforeTheSamples) {
  const ClusterStatus old_status = cluster_.get_status();
  ASSERT_TRUE(cluster_.put_object("key", 100'000));
  cluster_.simulator.run_for(kStatusSettleDuration);
  SampledStatus sampled = sample_status(cluster_);
  sampled.status = old_status;
  check_status_bytes(cluster_, sampled);
  EXPECT_THAT(std::exchange(cluster_.report.violation, ""), EndsWith("unlike its disk"));
}

}  // namespace
}  // namespace dodeca
