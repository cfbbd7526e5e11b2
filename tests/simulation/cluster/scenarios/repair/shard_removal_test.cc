#include <gtest/gtest.h>

#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {
namespace {

// Leaves the store as a write does that was queued before the node's slot changed to another one.
Task<Status> replace_shard(Store& store, ShardId assigned_shard, ShardId stale_shard) {
  DODECA_CO_RETURN_IF_ERROR(co_await store.remove_shard(assigned_shard));
  co_return co_await store.set_marks(stale_shard, {});
}

TEST(ShardRemovalScenarioTest, RemovesShardThatLateWriteCreatesForAnotherSlot) {
  CheckedCluster cluster(/*seed=*/1, {});
  cluster.simulator.run_for(5s);
  const ShardId assigned_shard{GroupId(0), 0};
  const ShardId stale_shard{GroupId(0), 1};
  Machine& owner = cluster.get_node(cluster.get_map().get_slot(assigned_shard).owner);
  Store& store = owner.node->get_store();
  ASSERT_TRUE(cluster.simulator.run_task(*owner.process,
                                         replace_shard(store, assigned_shard, stale_shard)));
  EXPECT_TRUE(cluster.wait_until(
      [&] {
        const ShardStatus* status = store.find_shard(stale_shard.group);
        return status == nullptr || status->id != stale_shard;
      },
      10s));
  EXPECT_EQ(cluster.report.violation, "");
}

}  // namespace
}  // namespace dodeca
