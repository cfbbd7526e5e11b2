#include <gtest/gtest.h>

#include "simulation/cluster/scripted_cluster.h"
#include "simulation/cluster/write_load.h"

namespace dodeca {
namespace {

// The parameter is the size of the objects. The larger ones are streamed before their stage.
class FencedLoadTest : public testing::TestWithParam<std::size_t> {};

TEST_P(FencedLoadTest, FencesNeitherFailNorRepeatWritesOnSaturatedDisks) {
  ScriptedCluster cluster({.group_count = 1});
  ASSERT_TRUE(cluster.call_leader(CreateBucketRequest{"scratch", 78}));
  for (const Machine* node : cluster.get_nodes()) node->disk->get_options().device = {2ms, 500'000};
  cluster.simulator.run_for(2s);
  WriteLoad load(cluster, GetParam());
  load.start_closed_loop(4);
  for (int count = 0; count < 60; ++count) {
    const Epoch mark_epoch =
        cluster.call_leader(DeleteBucketRequest{BucketId{78}}).value().mark_epoch;
    EXPECT_TRUE(cluster.call_leader(
        DeleteBucketRequest{BucketId{78}, BucketDeletionStep::kUnmark, mark_epoch}));
    cluster.simulator.run_for(100ms);
  }
  EXPECT_GT(load.get_total().success_count, 0);
  EXPECT_TRUE(load.stop_load());
  EXPECT_EQ(load.get_total().failure_count, 0) << load.get_total().last_error;
  const std::uint64_t piece_bytes = load.get_total().success_count * GetParam() / kDataSlotCount;
  for (const Machine* node : cluster.get_nodes())
    EXPECT_LT(node->node->get_store().get_usage().client_bytes, piece_bytes * 11 / 10);
}

INSTANTIATE_TEST_SUITE_P(Sizes, FencedLoadTest, testing::Values(1 << 20, 3 << 20));

}  // namespace
}  // namespace dodeca
