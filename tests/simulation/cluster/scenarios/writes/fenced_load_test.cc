#include <gtest/gtest.h>

#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/write_load.h"

namespace dodeca {
namespace {

// Fences every group each 100 ms. Requires: the bucket with id 78 exists.
void repeat_fences(ScriptedCluster& cluster, int fence_count) {
  for (int count = 0; count < fence_count; ++count) {
    const Epoch mark_epoch =
        cluster.call_leader(DeleteBucketRequest{BucketId{78}}).value().mark_epoch;
    EXPECT_TRUE(cluster.call_leader(
        DeleteBucketRequest{BucketId{78}, BucketDeletionStep::kUnmark, mark_epoch}));
    cluster.simulator.run_for(100ms);
  }
}

// Expects a write of `object_size` bytes to fail while the fences continue.
void expect_write_failure(ScriptedCluster& cluster, std::size_t object_size, int fence_count) {
  ASSERT_TRUE(cluster.call_leader(CreateBucketRequest{"scratch", 78}));
  WriteLoad load(cluster, object_size);
  load.start_closed_loop(1);
  repeat_fences(cluster, fence_count);
  EXPECT_GT(load.get_total().failure_count, 0);
  EXPECT_TRUE(load.stop_load());
  EXPECT_EQ(load.get_total().success_count, 0);
}

// The parameter is the size of the objects. The larger ones are streamed before their stage.
class FencedLoadTest : public testing::TestWithParam<std::size_t> {};

TEST_P(FencedLoadTest, FencesNeitherFailNorRepeatWritesOnSaturatedDisks) {
  ScriptedCluster cluster({.group_count = 1});
  ASSERT_TRUE(cluster.call_leader(CreateBucketRequest{"scratch", 78}));
  for (const Machine* node : cluster.get_nodes()) node->disk->get_options().device = {2ms, 500'000};
  cluster.simulator.run_for(2s);
  WriteLoad load(cluster, GetParam());
  load.start_closed_loop(4);
  repeat_fences(cluster, 60);
  EXPECT_GT(load.get_total().success_count, 0);
  EXPECT_TRUE(load.stop_load());
  EXPECT_EQ(load.get_total().failure_count, 0) << load.get_total().last_error;
  const std::uint64_t piece_bytes = load.get_total().success_count * GetParam() / kDataSlotCount;
  for (const Machine* node : cluster.get_nodes())
    EXPECT_LT(node->node->get_store().get_usage().client_bytes, piece_bytes * 11 / 10);
}

TEST_P(FencedLoadTest, WriteFailsWithThreePausedOwners) {
  ScriptedCluster cluster({.group_count = 1});
  for (int index = 0; index < 3; ++index) cluster.set_paused(*cluster.get_nodes()[index], true);
  expect_write_failure(cluster, GetParam(), /*fence_count=*/120);
}

TEST_P(FencedLoadTest, WriteFailsWithThreeStalledDisks) {
  ScriptedCluster cluster({.group_count = 1});
  for (int index = 0; index < 3; ++index)
    cluster.get_nodes()[index]->disk->get_options().device = {1h, 500'000};
  expect_write_failure(cluster, GetParam(), /*fence_count=*/400);
}

TEST_P(FencedLoadTest, WriteFailsWithUnsyncedOwners) {
  ScriptedCluster cluster({.group_count = 1});
  ASSERT_TRUE(cluster.put_object("saved", 100));
  const MachineList nodes = cluster.get_nodes();
  for (int index = 0; index < 6; ++index) cluster.replace_disk(*nodes[index], {});
  cluster.simulator.run_for(8s);
  for (int index = 0; index < 6; ++index) cluster.start_machine(*nodes[index]);
  cluster.simulator.run_for(5s);
  cluster.set_paused(*nodes.back(), true);  // Each repeated request waits for this owner.
  expect_write_failure(cluster, GetParam(), /*fence_count=*/120);
}

INSTANTIATE_TEST_SUITE_P(Sizes, FencedLoadTest, testing::Values(1 << 20, 3 << 20));

}  // namespace
}  // namespace dodeca
