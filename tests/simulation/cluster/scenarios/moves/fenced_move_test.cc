#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

// The upload adds 128 KiB per second to the source, which exceeds the throttle.
TEST(FencedMoveTest, ThrottledDrainFinishesDuringAnUpload) {
  ScriptedCluster cluster({.group_count = 1});
  Machine& source = *cluster.get_nodes()[0];
  const Machine& destination = cluster.add_node(source.rack);
  Machine& gateway = *cluster.get_gateways()[0];
  const auto writer = gateway.client->begin_write(cluster.make_key("video"));
  const auto append_rows = [&](std::size_t row_count) {
    return cluster.simulator.run_task(
        *gateway.process, writer->append(Buffer(std::string(row_count * kRowSize, 'x'))));
  };
  ASSERT_TRUE(cluster.call_leader(ThrottleRebalanceRequest{100 << 10}));
  ASSERT_TRUE(cluster.call_leader(CreateBucketRequest{"scratch", 78}));
  ASSERT_TRUE(append_rows(12));
  cluster.simulator.run_for(3s);
  ASSERT_TRUE(cluster.change_node(NodeAction::kDrain, source));

  const auto is_idle = [&] {
    return cluster.get_map().header.rebalance_state == RebalanceState::kIdle;
  };
  for (int count = 0; count < 40 && !cluster.wait_until(is_idle, 1s); ++count) {
    ASSERT_TRUE(append_rows(2));
    // Each deletion mark fences every group.
    const Epoch epoch = cluster.call_leader(DeleteBucketRequest{BucketId{78}}).value().mark_epoch;
    ASSERT_TRUE(
        cluster.call_leader(DeleteBucketRequest{BucketId{78}, BucketDeletionStep::kUnmark, epoch}));
  }
  ASSERT_TRUE(is_idle());
  ASSERT_TRUE(cluster.simulator.run_task(*gateway.process, writer->commit({})));
  cluster.simulator.run_for(5s);
  EXPECT_EQ(destination.node->get_store().find_shard(GroupId{0})->piece_bytes,
            cluster.read_object("video").value() / kDataSlotCount);
}

}  // namespace
}  // namespace dodeca
