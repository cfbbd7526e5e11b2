// A repair reads about as much as it stores.

#include "object/bucket_deletion.h"
#include "object/tails/linked_copy.h"
#include "record/summary_tree.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kObjectSize = 8 << 20;
constexpr std::uint64_t kPieceSize = kObjectSize / kDataSlotCount;

class WastedRepairTest : public testing::Test {
 protected:
  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*operator_.process, std::move(task));
  }
  void put_objects(int count) {
    for (int index = 0; index < count; ++index)
      ASSERT_TRUE(cluster_.put_object(std::to_string(index), kObjectSize));
    cluster_.simulator.run_for(3s);
  }
  void copy_object(const std::string& name, const ObjectKey& key) {
    const WriteRecord source =
        run_task(operator_.client->get_record(cluster_.make_key(name))).value();
    ASSERT_TRUE(run_task(write_linked_copy(*operator_.process, *operator_.client, source, {key})));
  }
  std::uint64_t count_read_bytes() const {
    std::uint64_t byte_count = 0;
    for (const Machine* node : cluster_.get_nodes())
      byte_count += node->disk->get_counters().read_bytes;
    return byte_count;
  }
  bool is_rebalance_idle() const {
    return cluster_.get_map().header.rebalance_state == RebalanceState::kIdle;
  }
  // The node returns with room for about half of the 12 pieces that it has missed.
  void fill_node_with_backlog() {
    cluster_.crash_machine(node_, CrashMode::kKill);
    put_objects(12);
    node_.capacity_bytes = 8 << 20;
    cluster_.start_machine(node_);
    cluster_.simulator.run_for(20s);
  }
  void rename_bucket() {
    cluster_.simulator.run_for(5s);
    ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"other", 2}));
    copy_object("0", {BucketId{2}, "copy"});
    ASSERT_TRUE(cluster_.delete_object("0"));
    ASSERT_TRUE(run_task(delete_bucket(*operator_.connection, cluster_.get_bucket())));
  }
  std::uint64_t measure_catch_up_bytes() {
    cluster_.simulator.run_for(10s);
    EXPECT_TRUE(cluster_.wait_for_all_pieces(1min));
    return cluster_.get_status().traffic.catch_up_bytes;
  }

  ScriptedCluster cluster_{{.group_count = 4}};
  Machine& operator_ = cluster_.get_operator();
  Machine& node_ = *cluster_.get_nodes()[0];
};

TEST_F(WastedRepairTest, FullNodeFetchesNothingUntilItHasSpace) {
  fill_node_with_backlog();
  const std::uint64_t initial_read_bytes = count_read_bytes();
  cluster_.simulator.run_for(30s);
  EXPECT_LT(count_read_bytes() - initial_read_bytes, kObjectSize);
  EXPECT_FALSE(cluster_.wait_for_all_pieces(1s));

  for (int index = 0; index < 8; ++index)
    ASSERT_TRUE(cluster_.delete_object(std::to_string(index)));
  EXPECT_TRUE(cluster_.wait_for_all_pieces(kBlobRetention + 30s));
}

// The source needs 250 ms per piece, and a deletion mark fences every group each 100 ms.
TEST_F(WastedRepairTest, FencesDiscardNoReadOfADrain) {
  constexpr int kObjectCount = 6;
  constexpr BucketId kBucket{78};
  put_objects(kObjectCount);
  cluster_.add_node(node_.rack);
  ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"scratch", to_integer(kBucket)}));
  cluster_.simulator.run_for(3s);
  node_.disk->get_options().device = {0s, 4 * kPieceSize};
  const std::uint64_t initial_read_bytes = node_.disk->get_counters().read_bytes;
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, node_));
  for (int count = 0; count < 200 && !is_rebalance_idle(); ++count) {
    cluster_.simulator.run_for(100ms);
    const Epoch epoch = cluster_.call_leader(DeleteBucketRequest{kBucket}).value().mark_epoch;
    ASSERT_TRUE(
        cluster_.call_leader(DeleteBucketRequest{kBucket, BucketDeletionStep::kUnmark, epoch}));
  }
  EXPECT_TRUE(is_rebalance_idle());
  EXPECT_LT(node_.disk->get_counters().read_bytes - initial_read_bytes,
            (kObjectCount + 1) * kPieceSize);
}

TEST_F(WastedRepairTest, MoveFetchesAndVerifiesALinkedPieceOnce) {
  put_objects(1);
  for (int index = 0; index < 20; ++index)
    copy_object("0", cluster_.make_key(fmt::format("copy{}", index)));
  const Machine& destination = cluster_.add_node(node_.rack);
  cluster_.simulator.run_for(3s);
  const std::uint64_t initial_read_bytes = node_.disk->get_counters().read_bytes;
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, node_));
  ASSERT_TRUE(cluster_.wait_until([this] { return is_rebalance_idle(); }, 1min));
  EXPECT_LT(node_.disk->get_counters().read_bytes - initial_read_bytes, 2 * kPieceSize);
  // One read each for the write that owns the blob, and for all of its links.
  EXPECT_LT(destination.disk->get_counters().read_bytes, 3 * kPieceSize);
}

TEST_F(WastedRepairTest, RestartedNodeKeepsTheLinkedPiecesOfADeletedBucket) {
  put_objects(1);
  cluster_.stop_node(node_);
  rename_bucket();
  cluster_.start_machine(node_);
  EXPECT_LT(measure_catch_up_bytes(), kPieceSize);
  const auto buckets =
      cluster_.simulator.run_task(*node_.process, node_.node->get_store().list_buckets());
  EXPECT_FALSE(buckets.value().contains(cluster_.get_bucket()));
}

// The link needs 24 s for the missed pieces.
TEST_F(WastedRepairTest, DeletedBucketIsRemovedBeforeTheMissedPiecesArrive) {
  put_objects(1);
  cluster_.stop_node(node_);
  rename_bucket();
  for (int index = 0; index < 6; ++index) {
    const auto writer = operator_.client->begin_write({BucketId{2}, std::to_string(index)});
    ASSERT_TRUE(run_task(writer->append(Buffer(std::string(kObjectSize, 'x')))));
    ASSERT_TRUE(run_task(writer->commit({})));
  }
  cluster_.simulator.get_network().limit_link_rate({node_.address.host}, kPieceSize / 4);
  cluster_.start_machine(node_);
  cluster_.simulator.run_for(15s);
  const auto buckets =
      cluster_.simulator.run_task(*node_.process, node_.node->get_store().list_buckets());
  EXPECT_FALSE(buckets.value().contains(cluster_.get_bucket()));
}

TEST_F(WastedRepairTest, PartitionedNodeKeepsTheLinkedPiecesOfADeletedBucket) {
  put_objects(1);
  cluster_.simulator.get_network().isolate_host(node_.address.host);
  rename_bucket();
  cluster_.simulator.run_for(30s);  // The requests for the node time out.
  cluster_.reset_connections(node_);
  cluster_.simulator.get_network().heal_partitions();
  EXPECT_LT(measure_catch_up_bytes(), kPieceSize);
}

// A pull begins with the latest range of write ids, which has only the tombstone.
TEST_F(WastedRepairTest, RestartedNodeKeepsTheLinkedPiecesOfADeletedObject) {
  put_objects(1);
  ASSERT_FALSE(
      cluster_.call_leader(RequestMaintenanceRequest{{.nodes = {node_.name}}, 2h}).value().refusal);
  cluster_.stop_node(node_);
  cluster_.simulator.run_for(5s);
  copy_object("0", cluster_.make_key("copy"));
  cluster_.simulator.run_for(std::chrono::microseconds(1LL << kSummaryShifts[1]));
  ASSERT_TRUE(cluster_.delete_object("0"));
  cluster_.simulator.run_for(5s);
  cluster_.start_machine(node_);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{.nodes = {node_.name}}}));
  EXPECT_LT(measure_catch_up_bytes(), kPieceSize);
}

}  // namespace
}  // namespace dodeca
