// An owner returns after the map has forgotten the deletion of a bucket that its disk has.

#include "map/deleted_buckets.h"
#include "simulation/cluster/harness/monitor_state_editor.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

class ForgottenBucketTest : public testing::Test {
 protected:
  void create_bucket(BucketId bucket) {
    ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"temporary", to_integer(bucket)}));
  }
  void delete_empty_bucket(BucketId bucket) {
    const Epoch mark_epoch = cluster_.call_leader(DeleteBucketRequest{bucket}).value().mark_epoch;
    ASSERT_TRUE(
        cluster_.call_leader(DeleteBucketRequest{bucket, BucketDeletionStep::kDelete, mark_epoch}));
  }
  // As after kMaxDeletedBucketCount further deletions, which would take a minute of CPU time.
  void replace_deleted_buckets() {
    for (Machine* monitor : cluster_.get_monitors())
      cluster_.crash_machine(*monitor, CrashMode::kKill);
    for (Machine* monitor : cluster_.get_monitors()) {
      edit_monitor_state(cluster_, *monitor, [](MonitorState& state) {
        ++state.map.epoch;
        state.map.deleted_buckets.clear();
        for (std::size_t index = 0; index < kMaxDeletedBucketCount; ++index)
          state.map.deleted_buckets[BucketId{100 + index}] = state.map.epoch;
      });
    }
    for (Machine* monitor : cluster_.get_monitors()) cluster_.start_machine(*monitor);
    cluster_.simulator.run_for(20s);
  }
  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*client_machine_.process, std::move(task));
  }

  ScriptedCluster cluster_{{.monitor_count = 3, .gateway_count = 1, .group_count = 1}};
  Machine& client_machine_ = cluster_.get_operator();
};

TEST_F(ForgottenBucketTest, ReturningOwnerDropsItsRecordsAndKeepsThoseOfExistingBuckets) {
  constexpr BucketId kOldBucket{UINT64_MAX};
  create_bucket(kOldBucket);
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(cluster_.put_object("kept", 1000));
  const ObjectKey key{kOldBucket, "object"};
  const std::unique_ptr<ObjectWriter> writer = client_machine_.client->begin_write(key);
  ASSERT_TRUE(run_task(writer->append(Buffer(std::string(1000, 'x')))));
  ASSERT_TRUE(run_task(writer->commit({})));
  ASSERT_TRUE(run_task(client_machine_.client->delete_object({kOldBucket, "tombstone"})));
  cluster_.simulator.run_for(5s);

  Machine& owner = *cluster_.get_nodes()[5];
  cluster_.crash_machine(owner, CrashMode::kKill);
  ASSERT_TRUE(run_task(client_machine_.client->delete_object(key)));
  delete_empty_bucket(kOldBucket);
  cluster_.simulator.run_for(1min);  // The other owners free the pieces.
  replace_deleted_buckets();
  cluster_.start_machine(owner);
  cluster_.simulator.run_for(1min);

  const ClusterStatus status = cluster_.get_status();
  EXPECT_EQ(status.health, Health::kOk) << status.health_checks.front().message;
  EXPECT_TRUE(cluster_.run_audit().is_clean());
  for (const Machine* node : cluster_.get_nodes())
    EXPECT_EQ(node->node->get_store().find_shard(GroupId{0})->write_count, 1) << node->name;
  EXPECT_EQ(cluster_.read_object("kept"), 1000);
}

}  // namespace
}  // namespace dodeca
