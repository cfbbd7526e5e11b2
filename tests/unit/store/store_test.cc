#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;

TEST(StoreOpenTest, WritesNothingToAnUnformattedDirectory) {
  SimulatedStore node;
  EXPECT_TRUE(has_error_code(node.open_store(), ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(node.run_task(node.directory->list_names()).value().empty());
}

TEST(StoreOpenTest, RejectsAnotherClusterWithoutWriting) {
  SimulatedStore node;
  ASSERT_TRUE(node.run_task(format_store(*node.directory, kIdentity)));
  node.options.cluster_id = ClusterId{8};
  EXPECT_TRUE(has_error_code(node.open_store(), ErrorCode::kFailedPrecondition));
  EXPECT_EQ(node.run_task(node.directory->list_names()).value().size(), 1);
}

// A format that is killed before its directory sync leaves an identity file that is not durable.
TEST(StoreOpenTest, PowerLossNeverLeavesFilesWithoutIdentity) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    SimulatedStore node(seed);
    node.disk.get_options().latency = {1ms, 2ms};
    std::optional<Status> format_status;
    node.process->spawn(capture_result(format_store(*node.directory, kIdentity), format_status));
    node.simulator.run_until(
        [&] { return node.disk.list_file_names() == std::vector<std::string>{"identity"}; }, 1s);
    ASSERT_FALSE(format_status);
    node.crash_process(CrashMode::kKill);

    std::optional<Result<std::unique_ptr<Store>>> store;
    node.process->spawn(
        capture_result(Store::open(*node.process, *node.directory, node.options), store));
    node.simulator.run_for(seed * 50us);
    store.reset();
    node.crash_process(CrashMode::kPowerLoss);
    // Fails if the identity file has survived.
    std::ignore = node.run_task(format_store(*node.directory, kIdentity));
    const Status status = node.open_store();
    ASSERT_TRUE(status) << "seed=" << seed << ": " << status.error().message;
  }
}

TEST_F(StoreTest, ReportsAStagedWriteUntilItIsCommittedOrCollected) {
  const WriteRecord staged = make_write(1, "key", WriteState::kStaged, 0);
  const auto has_staged_writes = [&] {
    return store->find_key_state(kShard, staged.key).value().has_staged_writes;
  };
  EXPECT_FALSE(has_staged_writes());
  ASSERT_TRUE(put_write(staged));
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_staged_writes());
  ASSERT_TRUE(restart_without_index());
  EXPECT_TRUE(has_staged_writes());
  ASSERT_TRUE(put_write(make_write(1, "key", WriteState::kCommitted, 0)));
  EXPECT_FALSE(has_staged_writes());

  ASSERT_TRUE(put_write(make_write(2, "key", WriteState::kStaged)));
  EXPECT_TRUE(has_staged_writes());
  ASSERT_TRUE(run_task(store->collect_records(kShard, 2)));
  EXPECT_FALSE(has_staged_writes());
}

TEST_F(StoreTest, FormatRefusesANonEmptyDirectory) {
  EXPECT_FALSE(run_task(format_store(*directory, {ClusterId{1}, DiskId{2}})));
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(store->get_identity().disk_id, kIdentity.disk_id);
}

TEST_F(StoreTest, RejectsInvalidArguments) {
  const WriteRecord valid = make_write(1, "key", kCommitted);
  ASSERT_TRUE(put_write(valid));
  const std::function<void(WriteRecord&)> changes[] = {
      [](WriteRecord& record) { record.key.name = "other"; },
      [](WriteRecord& record) { record.version->tag.counter = 9; },
      [](WriteRecord& record) { record.blobs[0].size = 0; },
      [](WriteRecord& record) { record.blobs[0].size = UINT64_MAX; },
      [](WriteRecord& record) { record = {.id = {2, 2}, .is_saved = true}; },
  };
  for (const auto& change : changes) {
    WriteRecord record = valid;
    change(record);
    EXPECT_TRUE(has_error_code(put_write(record, 0), ErrorCode::kInvalidArgument));
  }
  EXPECT_TRUE(has_error_code(run_task(store->put_blocks(kShard, valid.id, {Block()}, {})),
                             ErrorCode::kInvalidArgument));
  EXPECT_FALSE(store->find_write({GroupId{1}, kSlotCount}, valid.id));
  EXPECT_FALSE(store->list_child_summaries(kShard, {kLeafLevel, 0}));
  EXPECT_TRUE(has_write(valid));
}

TEST_F(StoreTest, RejectsAnotherSlotOfTheGroupEvenBeforeTheShardIsDurable) {
  const ShardId other_shard{kShard.group, 5};
  std::array<std::optional<Status>, 3> results;
  process->spawn(capture_result(store->set_marks(kShard, {1, 1}), results[0]));
  process->spawn(capture_result(store->set_marks(other_shard, {2, 2}), results[1]));
  process->spawn(capture_result(store->remove_shard(other_shard), results[2]));
  simulator.run_for(1s);
  EXPECT_TRUE(results[0].value());
  EXPECT_TRUE(has_error_code(results[1].value(), ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(has_error_code(results[2].value(), ErrorCode::kFailedPrecondition));
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(store->list_shards(), std::vector{kShard});
  EXPECT_TRUE(has_error_code(store->find_write(other_shard, {}), ErrorCode::kFailedPrecondition));
}

TEST_F(StoreTest, CommitsConcurrentMutationsWithOneSync) {
  ASSERT_TRUE(put_write(make_write(1, "first", kSaved)));
  const std::uint64_t sync_count = disk.get_counters().sync_count;
  std::vector<std::optional<Status>> results(50);
  for (Epoch epoch = 0; epoch < results.size(); ++epoch) {
    process->spawn(capture_result(store->set_marks(kShard, {epoch, epoch}), results[epoch]));
  }
  simulator.run_for(1s);
  EXPECT_EQ(disk.get_counters().sync_count, sync_count + 1);
  EXPECT_EQ(store->find_shard(kShard.group)->marks, (ShardMarks{49, 49}));
}

TEST_F(StoreTest, CancelledMutationBecomesVisibleWhenItIsDurable) {
  std::vector<GroupId> changed_groups;
  store->set_observer([&](GroupId group) { changed_groups.push_back(group); });
  const WriteRecord record = make_write(1, "key", kSaved, 0);
  disk.get_options().is_stalled = true;
  std::optional<Result<PutWriteResult>> result;
  TaskScope().spawn(capture_result(store->put_write(kShard, record, {}, WriteOptions{}), result));
  simulator.run_for(2s);
  EXPECT_EQ(store->get_usage().stall_duration, 2s);
  EXPECT_FALSE(has_write(record));
  disk.get_options().is_stalled = false;
  simulator.run_for(1s);
  EXPECT_TRUE(has_write(record));
  EXPECT_EQ(store->get_usage().stall_duration, 0s);
  EXPECT_EQ(changed_groups, std::vector{kShard.group});
}

TEST_F(StoreTest, BoundsTheQueueAndLimitsBackgroundWritesFirst) {
  options.capacity_bytes = 1ULL << 30;
  ASSERT_TRUE(restart_store());
  disk.get_options().is_stalled = true;
  const std::vector<Block> blocks(16, make_block({}, kShard.slot, 0, kMaxBlockSize));
  std::deque<std::optional<Result<std::uint64_t>>> results;
  const auto count_admitted_mebibytes = [&](WriteOptions write_options) {
    for (int count = 0; count < 100; ++count) {
      process->spawn(capture_result(store->put_blocks(kShard, {}, blocks, {write_options}),
                                    results.emplace_back()));
      if (results.back() && has_error_code(*results.back(), ErrorCode::kOverloaded)) return count;
    }
    return -1;
  };
  EXPECT_EQ(count_admitted_mebibytes(make_background_write()), 16);
  EXPECT_EQ(count_admitted_mebibytes(WriteOptions{}), 64);
}

TEST_F(StoreTest, BoundsTheCountOfQueuedClientRecords) {
  options.capacity_bytes = 1ULL << 30;
  ASSERT_TRUE(restart_store());
  disk.get_options().is_stalled = true;
  std::deque<std::optional<Result<std::uint64_t>>> results;
  const auto submit_record = [&](WriteOptions write_options) -> const auto& {
    const std::vector<Block> blocks{make_block({}, kShard.slot, 0, 16)};
    process->spawn(capture_result(store->put_blocks(kShard, {}, blocks, {write_options}),
                                  results.emplace_back()));
    return results.back();
  };
  for (int count = 0; count < 16384; ++count) ASSERT_FALSE(submit_record(WriteOptions{}));
  EXPECT_TRUE(has_error_code(submit_record(WriteOptions{}).value(), ErrorCode::kOverloaded));
  const auto& background_result = submit_record(make_background_write());
  disk.get_options().is_stalled = false;
  const auto has_succeeded = [](const auto& result) { return result && *result; };
  simulator.run_for(1s);
  EXPECT_TRUE(has_succeeded(background_result));
  const auto& later_result = submit_record(WriteOptions{});
  simulator.run_for(1s);
  EXPECT_TRUE(has_succeeded(later_result));
}

TEST_F(StoreTest, ReadsRenewTheRetentionOfASupersededBlob) {
  const WriteRecord old_record = make_write(1, "key", kSaved, 3);
  ASSERT_TRUE(put_write(old_record, kMaxBlockSize));
  ASSERT_TRUE(put_write(make_write(2, "key", kSaved)));
  for (int count = 0; count < 4; ++count) {
    simulator.run_for(29s);
    ASSERT_TRUE(run_task(store->read_blocks(kShard, old_record.id, 0, 0)));
  }
  EXPECT_EQ(read_blob(old_record.id).value(), make_blocks(old_record, kMaxBlockSize));
  simulator.run_for(32s);
  EXPECT_TRUE(read_blob(old_record.id).value().empty());
  EXPECT_LT(disk.get_used_bytes(), kMaxBlockSize);
}

TEST_F(StoreTest, SchedulesNoEventWhileIdle) {
  ASSERT_TRUE(put_write(make_write(1, "key", kSaved)));
  ASSERT_TRUE(put_write(make_write(2, "key", kSaved)));
  simulator.run_for(1min);
  const std::uint64_t event_count = simulator.get_event_count();
  simulator.run_for(1h);
  EXPECT_EQ(simulator.get_event_count(), event_count);
}

TEST_F(StoreTest, ServesMoreWritesThanItsCachesAndResumesTheirRemoval) {
  constexpr std::uint64_t kWriteCount = 8000;
  options.capacity_bytes = 1ULL << 30;
  ASSERT_TRUE(restart_store());
  const auto make_record = [](std::uint64_t number) {
    return make_write(number, std::to_string(number), kCommitted);
  };
  for (std::uint64_t number = 0; number < kWriteCount; ++number) {
    ASSERT_TRUE(put_write(make_record(number), 8));
  }
  for (std::uint64_t number = 0; number < kWriteCount; ++number) {
    ASSERT_TRUE(has_write(make_record(number), 8)) << number;
  }
  EXPECT_EQ(store->list_writes(kShard, {}, SIZE_MAX).value().size(), kWriteCount);

  std::optional<Status> result;
  process->spawn(capture_result(store->remove_shard(kShard), result));
  ASSERT_TRUE(simulator.run_until(
      [&] { return store->find_shard(kShard.group)->write_count < kWriteCount / 2; }, 1s));
  EXPECT_TRUE(has_error_code(store->find_write(kShard, {}), ErrorCode::kFailedPrecondition));
  ASSERT_TRUE(restart_store());
  simulator.run_for(1s);
  EXPECT_TRUE(store->list_shards().empty());
  EXPECT_LT(disk.get_used_bytes() - disk.read_file("log.journal").size(), 1000);
}

}  // namespace
}  // namespace dodeca
