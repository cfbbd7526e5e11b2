#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;

constexpr std::size_t kBlockSize = 4000;

class StoreSpaceTest : public StoreTest {
 protected:
  // Overwrites or deletes `name`, and records the new version if the store accepts it.
  Result<PutWriteResult> put_version(const std::string& name, RowIndex row_count = 1,
                                     WriteOptions write_options = {}) {
    const WriteRecord record = make_write(++write_count_, name, kSaved, row_count);
    auto result = put_write(record, kBlockSize, write_options);
    if (result) versions_[name] = record;
    return result;
  }
  void check_versions() {
    for (const auto& [name, record] : versions_) EXPECT_TRUE(has_write(record, kBlockSize)) << name;
    EXPECT_EQ(store->find_shard(kShard.group)->write_count, versions_.size());
  }
  // Deletes the keys "0" to "`count` - 1", except every `kept_interval`th.
  void delete_keys(std::size_t count, std::size_t kept_interval) {
    for (std::size_t index = 0; index < count; ++index) {
      if (index % kept_interval != 0) ASSERT_TRUE(put_version(std::to_string(index), 0));
    }
  }
  void check_full_disk(std::uint64_t capacity_bytes) {
    Result<PutWriteResult> result;
    while (result) result = put_version(std::to_string(versions_.size()));
    ASSERT_TRUE(has_error_code(result, ErrorCode::kNoSpace));
    const std::size_t key_count = versions_.size();
    EXPECT_GT(key_count * kBlockSize, capacity_bytes * 2 / 3);
    ASSERT_TRUE(restart_store());
    EXPECT_TRUE(put_version("repair", 1, make_background_write()));
    delete_keys(key_count, 2);
    simulator.run_for(1min);
    for (std::size_t index = 0; index < key_count / 4; ++index) {
      ASSERT_TRUE(put_version(std::to_string(versions_.size()))) << index;
    }
    EXPECT_LE(disk.get_used_bytes(), capacity_bytes);
    check_versions();
  }

  std::map<std::string, WriteRecord> versions_;
  std::uint64_t write_count_ = 0;
};

TEST_F(StoreSpaceTest, FullQuotaAllowsDeletionAndRepairAndThenAcceptsWritesAgain) {
  check_full_disk(options.capacity_bytes);
}

TEST_F(StoreSpaceTest, FileSystemSmallerThanTheQuotaKeepsAReserve) {
  disk.get_options().capacity_bytes = 3 << 20;
  ASSERT_TRUE(restart_store());
  check_full_disk(3 << 20);
}

TEST_F(StoreSpaceTest, ReportsDeletedBytesAsReclaimableDuringTheirRetention) {
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(put_version(std::to_string(index)));
  delete_keys(100, 2);
  disk.get_options().capacity_bytes = 3 << 20;
  ASSERT_TRUE(store->check_disk());
  simulator.run_for(1s);
  const StoreUsage usage = store->get_usage();
  EXPECT_NEAR(usage.reclaimable_bytes, 50 * kBlockSize, 5 * kBlockSize);
  EXPECT_NEAR(usage.get_live_bytes(), 60 * kBlockSize, 10 * kBlockSize);
  EXPECT_NEAR(usage.capacity_bytes, 3 << 20, 64 << 10);
  EXPECT_LT(usage.writable_capacity_bytes, usage.capacity_bytes);
}

TEST_F(StoreSpaceTest, DiskUseStaysBoundedUnderOverwritesAndCrashes) {
  constexpr std::uint64_t kKeyCount = 200;
  options.blob_retention = 0s;
  ASSERT_TRUE(restart_store());
  ASSERT_TRUE(run_task(store->set_marks(kShard, {4, 5})));
  Random& random = simulator.get_random();
  for (int count = 0; count < 8000; ++count) {
    ASSERT_TRUE(put_version(std::to_string(random.draw_below(1 + random.draw_below(kKeyCount)))));
    simulator.run_for(random.draw_duration(0ms, 20ms));
    if (random.draw_bool(0.01)) ASSERT_TRUE(restart_store());
    ASSERT_LT(disk.get_used_bytes(), 3 * kKeyCount * kBlockSize);
  }
  check_versions();
  ASSERT_TRUE(restart_without_index());
  check_versions();
  EXPECT_EQ(store->find_shard(kShard.group)->marks, (ShardMarks{4, 5}));
}

TEST_F(StoreSpaceTest, CompactionSurvivesPowerLossAndConcurrentReads) {
  for (int index = 0; index < 300; ++index) ASSERT_TRUE(put_version(std::to_string(index)));
  delete_keys(300, 6);
  for (int count = 0; count < 40; ++count) {
    ASSERT_TRUE(restart_store());
    const TimePoint end = simulator.get_time() + simulator.get_random().draw_duration(0ms, 8ms);
    while (simulator.get_time() < end) {
      ASSERT_TRUE(has_write(simulator.get_random().draw_element(versions_).second, kBlockSize));
    }
  }
  simulator.run_for(10s);
  check_versions();
  EXPECT_LT(disk.get_used_bytes(), 150 * kBlockSize);
}

TEST_F(StoreSpaceTest, CompactionDoesNotReviveAWriteThatIsRemovedConcurrently) {
  ASSERT_TRUE(put_write(make_write(1000, "key", kStaged)));
  for (int count = 0; count < 12; ++count) ASSERT_TRUE(put_version("overwritten"));
  ASSERT_TRUE(run_task(store->close()));
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  for (Duration delay = 0us; delay < 3ms; delay += 50us) {
    crash_process(CrashMode::kKill);
    disk.restore_snapshot(snapshot);
    ASSERT_TRUE(open_store());  // Starts the compaction of the first segment.
    simulator.run_for(delay);
    std::optional<Result<PutWriteResult>> result;
    for (const WriteRecord& record :
         {make_write(1000, "key", kCommitted), make_write(1001, "key", kSaved)}) {
      process->spawn(capture_result(store->put_write(kShard, record, {}, WriteOptions{}), result));
    }
    simulator.run_for(1min);  // Beyond the retention, which pins the segment.
    ASSERT_EQ(store->find_shard(kShard.group)->write_count, 2) << delay.count();
    ASSERT_EQ(std::ranges::count(disk.list_file_names(), "segment-000000000001"), 0);
  }
}

TEST_F(StoreSpaceTest, CompactionKeepsAWriteWhoseLogRecordIsCorrupt) {
  for (int index = 0; index < 40; ++index) ASSERT_TRUE(put_version(std::to_string(index)));
  disk.flip_bit("segment-000000000001", 40);
  delete_keys(40, 40);
  simulator.run_for(1min);
  EXPECT_EQ(std::ranges::count(disk.list_file_names(), "segment-000000000001"), 0);
  ASSERT_TRUE(restart_without_index());
  check_versions();
}

TEST_F(StoreSpaceTest, RebuildDoesNotReviveAShardWhoseRemovalWasCompacted) {
  // The other shard keeps the segments that contain the removed shard's records.
  const ShardId removed_shard{GroupId{8}, 1};
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(put_version("kept" + std::to_string(index)));
    const WriteRecord record = make_write(index, std::to_string(index), kSaved, 0);
    ASSERT_TRUE(run_task(store->put_write(removed_shard, record, {}, WriteOptions{})));
  }
  ASSERT_TRUE(restart_store());
  ASSERT_TRUE(run_task(store->remove_shard(removed_shard)));
  const std::string removal_segment = disk.list_file_names().back();
  const ShardId new_shard{removed_shard.group, 2};
  const WriteRecord new_record = make_write(99, "new", kSaved, 0);
  ASSERT_TRUE(run_task(store->put_write(new_shard, new_record, {}, WriteOptions{})));
  for (int index = 0; index < 40; ++index) ASSERT_TRUE(put_version("overwritten"));
  simulator.run_for(1min);
  ASSERT_EQ(std::ranges::count(disk.list_file_names(), removal_segment), 0);

  ASSERT_TRUE(restart_without_index());
  EXPECT_EQ(store->list_writes(new_shard, {}, 100).value(),
            (std::vector<WriteSummary>{{new_record.id, kSaved}}));
  check_versions();
}

}  // namespace
}  // namespace dodeca
