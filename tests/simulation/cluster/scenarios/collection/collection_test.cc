#include <gtest/gtest.h>

#include "cluster/group_route.h"
#include "object/bucket_deletion.h"
#include "object/list/listing.h"
#include "object/multipart/multipart.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {
namespace {

constexpr Duration kMaxWriteDuration = 3s;
constexpr Duration kCollectionTimeout = 60s;
constexpr int kKeyCount = 24;
constexpr BucketId kOtherBucket{2};

class CollectionTest : public testing::Test {
 protected:
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  void run_for(Duration duration) { cluster_.simulator.run_for(duration); }
  template <class T>
  T run_on_gateway(Task<T> task) {
    return cluster_.simulator.run_task(*gateway_.process, std::move(task));
  }
  void run_on_keys(OperationKind kind, int first_index = 0, int step = 1) {
    for (int index = first_index; index < kKeyCount; index += step) {
      ASSERT_TRUE(cluster_.run_operation({kind, &gateway_, index, 4000}))
          << cluster_.workload.get_last_error();
    }
  }
  void delete_even_keys_and_overwrite_others() {
    run_on_keys(OperationKind::kDelete, 0, 2);
    run_on_keys(OperationKind::kPut, 1, 2);
  }
  void expect_only_odd_keys() {
    for (Machine* gateway : cluster_.get_gateways()) {
      for (int index = 0; index < kKeyCount; ++index) {
        const auto record = cluster_.simulator.run_task(
            *gateway->process, gateway->client->get_record(cluster_.workload.get_key(index)));
        EXPECT_EQ(has_error_code(record, ErrorCode::kNotFound), index % 2 == 0) << index;
      }
      const auto page = cluster_.simulator.run_task(
          *gateway->process,
          list_objects(*gateway->connection, *gateway->client, {cluster_.get_bucket()}));
      EXPECT_EQ(page.value().entries.size(), kKeyCount / 2);
    }
  }
  void wait_for_collection() {
    run_for(5s);
    ASSERT_TRUE(cluster_.wait_until([&] { return check_no_garbage(cluster_).has_value(); },
                                    kCollectionTimeout))
        << cluster_.report.violation << check_no_garbage(cluster_).error().message;
  }
  bool has_checkpoint() {
    return std::ranges::any_of(cluster_.get_map().groups,
                               [](const auto& group) { return group.checkpoint.epoch > 0; });
  }
  std::uint64_t sum_shards(std::uint64_t ShardStatus::* field) {
    std::uint64_t sum = 0;
    for (const Machine* machine : cluster_.get_nodes()) {
      if (machine->node == nullptr) continue;
      const Store& store = machine->node->get_store();
      for (const ShardId shard : store.list_shards()) sum += store.find_shard(shard.group)->*field;
    }
    return sum;
  }
  void start_rebalance_to_new_rack() {
    const Machine& node = cluster_.add_node("r13");
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return find_node_by_name(cluster_.get_map(), node.name).has_value(); }, 10s));
    ASSERT_GT(cluster_.call_leader(ControlRebalanceRequest{}).value().total_move_count, 0);
  }
  void wait_for_rebalance() {
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return cluster_.get_map().header.rebalance_state == RebalanceState::kIdle; }, 120s));
  }
  // Streams the first batches of an object.
  std::unique_ptr<ObjectWriter> start_upload(ObjectKey key) {
    std::unique_ptr<ObjectWriter> writer = gateway_.client->begin_write(std::move(key));
    EXPECT_TRUE(run_on_gateway(writer->append(Buffer(std::string(3 * kRowSize, 'x')))));
    run_for(200ms);
    return writer;
  }
  Task<Status> put_object(ObjectKey key) {
    const std::unique_ptr<ObjectWriter> writer = gateway_.client->begin_write(std::move(key));
    DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(std::string(100, 'x'))));
    co_return co_await writer->commit({});
  }
  // Stores an empty version on the owner of slot 0, like a writer that crashes during its commit.
  GroupRoute commit_on_first_owner(const ObjectKey& key, bool is_tombstone) {
    const GroupRoute route = make_route(*gateway_.connection, key);
    WriteRecord record{{1, to_integer(key.bucket)}, cluster_.get_map().epoch, key};
    constexpr std::uint64_t kCounter = 1ULL << 42;  // Above the time in milliseconds.
    record.version = Version{{record.begin_epoch, kCounter, record.id}, is_tombstone};
    std::ignore = gateway_.connection->get_rpc_client().call(
        route.holders[0].address, PutWriteRequest{route.make_header(0), record}, 10s);
    run_for(20ms);
    return route;
  }
  void create_other_bucket(BucketId bucket = kOtherBucket) {
    ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"other", to_integer(bucket)}));
  }
  Status delete_other_bucket(BucketId bucket = kOtherBucket) {
    Machine& machine = cluster_.get_operator();
    return cluster_.simulator.run_task(*machine.process,
                                       delete_bucket(*machine.connection, bucket));
  }

  CheckedCluster cluster_{1,
                          {.settings = {{"max_write_duration", "3s"}}},
                          {.key_count = kKeyCount, .hot_key_probability = 0.1}};
  Machine& gateway_ = *cluster_.get_gateways()[0];
};

TEST_F(CollectionTest, TombstonesAreCollectedAndThenEpochsStop) {
  run_on_keys(OperationKind::kPut);
  run_on_keys(OperationKind::kDelete);
  EXPECT_GE(sum_shards(&ShardStatus::write_count), kKeyCount * kWriteQuorum);
  wait_for_collection();
  EXPECT_EQ(sum_shards(&ShardStatus::write_count), 0);
  run_for(2s);
  const Epoch epoch = cluster_.get_map().epoch;
  run_for(20 * kMaxWriteDuration);
  EXPECT_EQ(cluster_.get_map().epoch, epoch);
}

TEST_F(CollectionTest, OverwritesNeedNoCheckpoint) {
  for (int round = 0; round < 10; ++round) {
    run_on_keys(OperationKind::kPut);
    run_for(kMaxWriteDuration);
  }
  EXPECT_TRUE(check_no_garbage(cluster_));
  EXPECT_FALSE(has_checkpoint());
}

TEST_F(CollectionTest, StoppedNodesDelayCheckpointsAndRestoreNothing) {
  run_on_keys(OperationKind::kPut);
  run_for(1s);
  const MachineList stopped_nodes = {cluster_.get_nodes()[2], cluster_.get_nodes()[9]};
  for (Machine* node : stopped_nodes) cluster_.crash_machine(*node, CrashMode::kKill);
  delete_even_keys_and_overwrite_others();
  start_rebalance_to_new_rack();
  run_for(10 * kMaxWriteDuration);
  EXPECT_FALSE(has_checkpoint());
  for (Machine* node : stopped_nodes) cluster_.start_machine(*node);
  expect_only_odd_keys();
  wait_for_rebalance();
  wait_for_collection();
  expect_only_odd_keys();
}

TEST_F(CollectionTest, DisksFromBeforeCheckpointRestoreNothing) {
  run_on_keys(OperationKind::kPut);
  run_for(1s);
  std::vector<SimulatedDisk::Snapshot> old_contents;
  for (const Machine* node : cluster_.get_nodes())
    old_contents.push_back(node->disk->take_snapshot());
  run_on_keys(OperationKind::kDelete, 0, 2);
  wait_for_collection();
  for (const int index : {0, 5}) {
    Machine& node = *cluster_.get_nodes()[index];
    cluster_.replace_disk(node, old_contents[index]);
    cluster_.damage.record_damage(node, false);
    cluster_.start_machine(node);
  }
  wait_for_collection();
  expect_only_odd_keys();
  const TrafficCounters traffic = cluster_.call_leader(GetStatusRequest{}).value().traffic;
  EXPECT_EQ(traffic.catch_up_bytes + traffic.rebuilt_bytes, 0) << "the pieces must be kept";
}

TEST_F(CollectionTest, CopyFromBeforeCheckpointRestoresNothing) {
  run_on_keys(OperationKind::kPut);
  ASSERT_TRUE(cluster_.call_leader(ThrottleRebalanceRequest{1}));
  start_rebalance_to_new_rack();
  const Store& destination = cluster_.get_nodes().back()->node->get_store();
  const auto has_record = [&](ShardId shard) {
    return destination.find_shard(shard.group)->write_count > 0;
  };
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return std::ranges::any_of(destination.list_shards(), has_record); }, 10s));
  delete_even_keys_and_overwrite_others();
  wait_for_collection();
  ASSERT_EQ(cluster_.get_map().header.rebalance_state, RebalanceState::kRunning);
  ASSERT_TRUE(cluster_.call_leader(ThrottleRebalanceRequest{0}));
  wait_for_rebalance();
  wait_for_collection();
  expect_only_odd_keys();
}

// The previous holder stops before it collects, so only its disk has the last acknowledged write.
TEST_F(CollectionTest, RebuildOmitsVersionBelowCollectedTombstoneOfFailedDelete) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"down_out_timeout", "5s"}));
  const ObjectKey key = cluster_.workload.get_key(0);
  Machine& owner = *cluster_.list_owners(key)[0];
  cluster_.add_node(owner.rack);
  run_for(1s);
  ASSERT_TRUE(cluster_.run_operation({OperationKind::kPut, &gateway_, 0, 100}));
  Machine& failing_gateway = *cluster_.get_gateways()[1];
  cluster_.workload.start_operation({OperationKind::kDelete, &failing_gateway, 0});
  run_for(1us);
  cluster_.crash_machine(failing_gateway, CrashMode::kPowerLoss);
  cluster_.start_machine(failing_gateway);
  const GroupRoute route = commit_on_first_owner(key, /*is_tombstone=*/true);

  ASSERT_TRUE(cluster_.simulator.run_until([&] { return has_checkpoint(); }, kCollectionTimeout));
  cluster_.crash_machine(owner, CrashMode::kPowerLoss);
  const auto is_released = [&] {
    const SlotAssignment& slot = cluster_.get_map().get_slot({route.group, 0});
    return slot.owner != route.holders[0].node && slot.previous_holder == kNoNode;
  };
  EXPECT_TRUE(cluster_.wait_until(is_released, 60s));
  cluster_.start_machine(owner);
  EXPECT_TRUE(
      has_error_code(run_on_gateway(gateway_.client->get_record(key)), ErrorCode::kNotFound));
}

TEST_F(CollectionTest, UploadBeyondMaxWriteDurationIsRefusedAndFreed) {
  const ObjectKey key = cluster_.workload.get_key(0);
  const std::unique_ptr<ObjectWriter> writer = start_upload(key);
  run_for(500ms);  // The owners defer the sync of streamed blocks.
  EXPECT_GT(sum_shards(&ShardStatus::piece_bytes), 0);
  run_for(3 * kMaxWriteDuration - 500ms);
  EXPECT_FALSE(run_on_gateway(writer->commit({})));
  EXPECT_TRUE(
      has_error_code(run_on_gateway(gateway_.client->get_record(key)), ErrorCode::kNotFound));
  EXPECT_EQ(sum_shards(&ShardStatus::piece_bytes), 0);
}

TEST_F(CollectionTest, UploadWithinMaxWriteDurationSucceedsInEveryPhase) {
  create_other_bucket();
  // The workload may overwrite each of its own tombstones before that needs a checkpoint.
  ASSERT_TRUE(run_on_gateway(gateway_.client->delete_object({kOtherBucket, "deleted"})));
  cluster_.workload.set_enabled(true);
  for (int round = 0; round < 10; ++round) {
    const std::unique_ptr<ObjectWriter> writer = start_upload({kOtherBucket, "slow"});
    run_for(kMaxWriteDuration - 1300ms);
    EXPECT_TRUE(run_on_gateway(writer->commit({}))) << round;
  }
  EXPECT_TRUE(has_checkpoint());
  EXPECT_EQ(cluster_.workload.get_failure_count(), 0) << cluster_.workload.get_last_error();
}

TEST_F(CollectionTest, CheckpointWaitsForCommitOnStalledDisk) {
  create_other_bucket();
  ASSERT_TRUE(run_on_gateway(gateway_.connection->refresh_map(gateway_.process->get_time() + 10s)));
  const GroupRoute route = make_route(*gateway_.connection, {kOtherBucket, "key"});
  WriteRecord record{{1, 1}, cluster_.get_map().epoch, {kOtherBucket, "key"}, {{{1, 1}, 100}}};
  const auto blocks = encode_row(record.id, 0, Buffer(std::string(100, 'x')));
  const auto send_record = [&](SlotIndex slot) {
    std::ignore = gateway_.connection->get_rpc_client().call(
        route.holders[slot].address,
        PutWriteRequest{route.make_header(slot), record, {blocks[slot]}}, 10s);
  };
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) send_record(slot);
  const auto get_header = [&] { return cluster_.get_map().header; };
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return get_header().next_write_horizon > record.begin_epoch; }, 10s));
  run_for(kMaxWriteDuration - 100ms);

  // One owner admits the commit just before the horizon passes it, and applies it after the others
  // have asked for its records. The writer sends nothing else.
  Machine& owner = cluster_.get_node(route.holders[0].node);
  cluster_.set_disk_stalled(owner, true);
  record.version = Version{.tag = {record.begin_epoch, 1, record.id}};
  send_record(0);
  run_for(4s);
  ASSERT_GT(get_header().write_horizon, record.begin_epoch);
  cluster_.set_disk_stalled(owner, false);
  run_for(10ms);
  // Keeps anti-entropy from spreading the record while freed pieces are still readable.
  const auto partition = cluster_.add_partition({{&owner}, cluster_.get_nodes()});
  run_for(kBlobRetention + 5s);
  cluster_.remove_partition(partition);
  wait_for_collection();
  EXPECT_TRUE(run_on_gateway(gateway_.client->open_object(record.key, {})));
}

TEST_F(CollectionTest, GatewayWithMapBelowHorizonWrites) {
  Machine& stale_gateway = *cluster_.get_gateways()[1];
  ASSERT_TRUE(cluster_.run_operation({OperationKind::kPut, &stale_gateway, 0, 100}));
  const auto partition = cluster_.add_partition({{&stale_gateway}});
  run_on_keys(OperationKind::kDelete);
  wait_for_collection();
  cluster_.remove_partition(partition);
  ASSERT_LT(stale_gateway.connection->get_map()->epoch, cluster_.get_map().header.write_horizon);
  EXPECT_TRUE(cluster_.run_operation({OperationKind::kPut, &stale_gateway, 0, 3 * kRowSize}))
      << cluster_.workload.get_last_error();
}

TEST_F(CollectionTest, PieceBytesStayBoundedWhileLeasedRackIsStopped) {
  ASSERT_FALSE(
      cluster_.call_leader(RequestMaintenanceRequest{{.racks = {"r12"}}, 1h}).value().refusal);
  Machine& stopped_node = *cluster_.get_nodes()[11];
  cluster_.stop_node(stopped_node);
  constexpr std::uint64_t kUploadPieceBytes = 2 * kRowSize * kSlotCount / kDataSlotCount;
  for (int round = 0; round < 30; ++round) {
    run_on_keys(OperationKind::kPut);
    run_on_keys(OperationKind::kDelete);
    start_upload(cluster_.workload.get_key(0));
    run_for(kMaxWriteDuration);
    EXPECT_LE(sum_shards(&ShardStatus::piece_bytes), 3 * kUploadPieceBytes) << round;
    EXPECT_EQ(sum_shards(&ShardStatus::write_count), kKeyCount * (kSlotCount - 1)) << round;
  }
  EXPECT_FALSE(has_checkpoint());
  cluster_.start_machine(stopped_node);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{.racks = {"r12"}}}));
}

TEST_F(CollectionTest, RecordCountStaysBoundedUnderDeletesOfNewKeys) {
  create_other_bucket();
  for (int index = 0; index < 1000; ++index) {
    const ObjectKey key{kOtherBucket, std::to_string(index)};
    ASSERT_TRUE(run_on_gateway(put_object(key)));
    ASSERT_TRUE(run_on_gateway(gateway_.client->delete_object(key)));
    run_for(100ms);
    ASSERT_LE(sum_shards(&ShardStatus::write_count), 120 * kSlotCount) << index;
  }
}

TEST_F(CollectionTest, OpenUploadSurvivesCheckpointsAndLatePartDoesNot) {
  create_other_bucket();
  ObjectClient& client = *gateway_.client;
  const ObjectKey key{kOtherBucket, "key"};
  const ObjectKey upload_key =
      make_upload_key(key, run_on_gateway(client.create_upload(key, {})).value());
  for (const int number : {1, 2, 3}) {
    ASSERT_TRUE(run_on_gateway(put_object(make_part_key(upload_key, number))));
  }
  ASSERT_TRUE(run_on_gateway(client.delete_object(key)));
  wait_for_collection();
  const auto select_two_parts = [](const OpenUpload& upload) -> Result<AssembledObject> {
    return AssembledObject{{upload.parts.at(0).blob.value(), upload.parts.at(1).blob.value()}};
  };
  ASSERT_TRUE(run_on_gateway(complete_upload(client, upload_key, {1, 3}, select_two_parts)));
  wait_for_collection();

  // Its writer had read that the upload was open, and the tombstone is collected by now.
  ASSERT_TRUE(run_on_gateway(put_object(make_part_key(upload_key, 4))));
  wait_for_collection();
  EXPECT_EQ(sum_shards(&ShardStatus::write_count), kSlotCount);
  EXPECT_EQ(sum_shards(&ShardStatus::piece_bytes), 2 * get_piece_size(100) * kSlotCount);
  EXPECT_TRUE(run_on_gateway(client.open_object(key, {.offset = 150})));
}

TEST_F(CollectionTest, DeletedBucketLosesItsOpenUploadsAlsoOnStoppedNode) {
  create_other_bucket();
  const ObjectKey key{kOtherBucket, "key"};
  const ObjectKey upload_key =
      make_upload_key(key, run_on_gateway(gateway_.client->create_upload(key, {})).value());
  for (const ObjectKey& written_key : {key, make_part_key(upload_key, 1)}) {
    ASSERT_TRUE(run_on_gateway(put_object(written_key)));
  }
  const Epoch fence_epoch = cluster_.get_map().header.fence_epoch;
  EXPECT_TRUE(has_error_code(delete_other_bucket(), ErrorCode::kFailedPrecondition));
  EXPECT_EQ(cluster_.get_map().header.fence_epoch, fence_epoch);

  Machine& stopped_node = *cluster_.get_nodes()[3];
  cluster_.crash_machine(stopped_node, CrashMode::kKill);
  ASSERT_TRUE(run_on_gateway(gateway_.client->delete_object(key)));
  ASSERT_TRUE(delete_other_bucket());
  EXPECT_TRUE(delete_other_bucket());
  EXPECT_FALSE(run_on_gateway(put_object(key)));
  // A delayed repetition of the request that created the bucket.
  create_other_bucket();
  EXPECT_FALSE(cluster_.get_map().buckets.contains("other"));
  cluster_.start_machine(stopped_node);
  run_for(2s);
  EXPECT_EQ(sum_shards(&ShardStatus::write_count), 0);
  EXPECT_EQ(sum_shards(&ShardStatus::piece_bytes), 0);
}

TEST_F(CollectionTest, PutAndConcurrentBucketDeletionNeverBothSucceed) {
  int put_count = 0;
  int deletion_count = 0;
  for (int round = 0; round < 200; ++round) {
    const BucketId bucket{100U + round};
    const ObjectKey key{bucket, "key"};
    create_other_bucket(bucket);
    std::optional<Status> put_status;
    const auto put_later = [](Runtime& runtime, Duration delay, Task<Status> put,
                              std::optional<Status>& status) -> Task<> {
      co_await runtime.sleep_for(delay);
      status = co_await std::move(put);
    };
    TaskScope scope;
    scope.spawn(put_later(*gateway_.process, round * 40us, put_object(key), put_status));
    const bool is_deleted = delete_other_bucket(bucket).has_value();
    ASSERT_TRUE(cluster_.wait_until([&] { return put_status.has_value(); }, 20s));
    ASSERT_NE(put_status->has_value(), is_deleted) << round;
    ++(is_deleted ? deletion_count : put_count);
    if (is_deleted) continue;
    ASSERT_TRUE(run_on_gateway(gateway_.client->delete_object(key)));
    ASSERT_TRUE(delete_other_bucket(bucket));
  }
  EXPECT_GT(put_count, 0);
  EXPECT_GT(deletion_count, 0);
}

// The listing of a deletion asks 8 owners, so it can miss a commit that has reached only one.
TEST_F(CollectionTest, ReadUnderMarkReturnsObjectOnlyIfBucketSurvives) {
  for (const auto step : {BucketDeletionStep::kDelete, BucketDeletionStep::kUnmark}) {
    const BucketId bucket{100U + to_integer(step)};
    const ObjectKey key{bucket, "key"};
    create_other_bucket(bucket);
    run_for(1s);
    commit_on_first_owner(key, /*is_tombstone=*/false);
    const Epoch mark_epoch = cluster_.call_leader(DeleteBucketRequest{bucket}).value().mark_epoch;
    std::vector<bool> outcomes;  // Whether each read has found the object.
    const auto run_read = [](auto read, std::vector<bool>& outcomes) -> Task<> {
      const auto result = co_await std::move(read);
      if constexpr (requires { result->entries; }) {
        outcomes.push_back(!result.value().entries.empty());
      } else {
        outcomes.push_back(!has_error_code(result, ErrorCode::kNotFound));
      }
    };
    TaskScope scope;
    run_for(100ms);
    scope.spawn(run_read(gateway_.client->get_record(key), outcomes));
    scope.spawn(run_read(gateway_.client->open_object(key, {}), outcomes));
    run_for(100ms);  // For the write-back.
    scope.spawn(run_read(list_objects(*gateway_.connection, *gateway_.client, {bucket}), outcomes));
    run_for(1s);
    ASSERT_TRUE(cluster_.call_leader(DeleteBucketRequest{bucket, step, mark_epoch}));
    run_for(1s);
    EXPECT_EQ(outcomes, std::vector<bool>(3, step == BucketDeletionStep::kUnmark));
  }
}

TEST_F(CollectionTest, AbandonedDeletionMarkExpires) {
  create_other_bucket();
  const Epoch mark_epoch =
      cluster_.call_leader(DeleteBucketRequest{kOtherBucket}).value().mark_epoch;
  run_for(1s);
  EXPECT_FALSE(run_on_gateway(put_object({kOtherBucket, "key"})));
  run_for(31s);
  EXPECT_TRUE(run_on_gateway(put_object({kOtherBucket, "key"})));
  const DeleteBucketRequest late_request{kOtherBucket, BucketDeletionStep::kDelete, mark_epoch};
  EXPECT_FALSE(cluster_.call_leader(late_request));
  ASSERT_TRUE(cluster_.call_leader(DeleteBucketRequest{kOtherBucket}));
  EXPECT_FALSE(cluster_.call_leader(late_request));
  EXPECT_TRUE(cluster_.get_map().buckets.contains("other"));
}

}  // namespace
}  // namespace dodeca
