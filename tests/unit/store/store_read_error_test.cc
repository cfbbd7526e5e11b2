// Faults that leave the stored bytes intact, or that only the store can notice.

#include "common/serialization.h"
#include "simulated_store.h"
#include "store/index/row_format.h"

namespace dodeca {
namespace {

using enum WriteState;

constexpr std::size_t kBlockSize = 4000;
constexpr const char* kFirstSegment = "segment-000000000001";

class StoreReadErrorTest : public StoreTest {
 protected:
  void put_records(std::size_t count, RowIndex row_count = 2, std::size_t block_size = kBlockSize) {
    for (std::size_t number = 1; number <= count; ++number) {
      records_.push_back(make_write(number, std::to_string(number), kSaved, row_count));
      ASSERT_TRUE(put_write(records_.back(), block_size));
    }
  }
  std::size_t count_verified_blobs() {
    std::vector<BlobReference> blobs;
    blobs.reserve(records_.size());
    for (const WriteRecord& record : records_) blobs.push_back(record.blobs[0]);
    return std::ranges::count_if(
        run_task(store->verify_blobs(kShard, blobs)).value(),
        [](const RowFlags& flags) { return std::ranges::all_of(flags, std::identity()); });
  }
  std::uint64_t get_incomplete_count() const {
    return store->find_shard(kShard.group)->incomplete_write_count;
  }
  void run_scrub_pass() {
    for (ScrubCursor cursor; run_task(store->scrub_next_range(cursor, 1 << 20)).value() > 0;) {
    }
  }
  void remove_files(std::string_view name_prefix) {
    for (const std::string& name : disk.list_file_names()) {
      if (name.starts_with(name_prefix)) ASSERT_TRUE(run_task(directory->remove_file(name)));
    }
  }
  bool has_first_segment() const {
    return std::ranges::count(disk.list_file_names(), kFirstSegment) > 0;
  }

  std::vector<WriteRecord> records_;
};

TEST_F(StoreReadErrorTest, BlocksCountAgainAfterATransientErrorWithoutARequest) {
  put_records(30);
  disk.get_options().read_failure_probability = 1;
  EXPECT_EQ(count_verified_blobs(), 0);
  EXPECT_EQ(get_incomplete_count(), records_.size());
  simulator.run_for(1min);
  disk.get_options().read_failure_probability = 0;
  simulator.run_for(1min);
  EXPECT_EQ(get_incomplete_count(), 0);
  EXPECT_EQ(count_verified_blobs(), records_.size());
}

TEST_F(StoreReadErrorTest, UnreadableBlocksOutlastAScrubACompactionAndARestart) {
  put_records(30);
  disk.get_options().read_failure_probability = 1;
  run_scrub_pass();
  simulator.run_for(1h);
  ASSERT_TRUE(run_task(store->close()));
  disk.get_options().read_failure_probability = 0;
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_incomplete_count(), records_.size());
  for (const WriteRecord& record : records_)
    ASSERT_EQ(read_blob(record.id), make_blocks(record, kBlockSize));
  EXPECT_EQ(get_incomplete_count(), 0);
}

TEST_F(StoreReadErrorTest, ColdBlocksOutlastATransientError) {
  options.capacity_bytes = 64 << 20;
  ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion2)));
  add_fast_directory(kMinFastCapacity);
  ASSERT_TRUE(open_store());
  put_records(20, 4, kMaxBlockSize);
  simulator.run_for(10s);
  disk.find_slow_disk()->get_options().read_failure_probability = 1;
  ASSERT_LT(count_verified_blobs(), 10);
  run_scrub_pass();
  simulator.run_for(1min);
  disk.find_slow_disk()->get_options().read_failure_probability = 0;
  EXPECT_EQ(count_verified_blobs(), records_.size());
}

TEST_F(StoreReadErrorTest, CorruptBlockHoldsItsSegmentWithoutFurtherWorkUntilItIsReplaced) {
  put_records(30);
  disk.flip_bit(kFirstSegment, kBlockSize / 2);
  ASSERT_EQ(read_blob(records_[0].id).value().size(), 1);
  for (std::uint64_t number = 2; number <= records_.size(); ++number)
    ASSERT_TRUE(put_write(make_write(100 + number, std::to_string(number), kSaved, 0)));
  simulator.run_for(1h);
  EXPECT_TRUE(has_first_segment());
  const std::uint64_t read_count = disk.get_counters().read_count;
  ASSERT_TRUE(run_task(store->collect_unlinked_blobs(kShard, 1)));  // Requests a reclamation.
  simulator.run_for(1min);
  EXPECT_EQ(disk.get_counters().read_count, read_count);

  EXPECT_EQ(
      run_task(store->put_blocks(kShard, records_[0].id, {make_blocks(records_[0], kBlockSize)[0]},
                                 {.requires_link = true})),
      kBlockSize);
  ASSERT_TRUE(store->check_disk());
  simulator.run_for(1min);
  EXPECT_FALSE(has_first_segment());
  EXPECT_TRUE(has_write(records_[0], kBlockSize));
  EXPECT_EQ(store->find_shard(kShard.group)->piece_bytes, 2 * kBlockSize);
}

// Both rows of one blob are quarantined when the store stops. The tests then change its index as
// release 0.2.0 would.
class QuarantineDowngradeTest : public StoreReadErrorTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion2)));
    put_records(30);
    disk.get_options().read_failure_probability = 1;
    ASSERT_TRUE(read_blob(records_[0].id).value().empty());
    disk.get_options().read_failure_probability = 0;
  }
  std::unique_ptr<Index> open_index_of_stopped_store() {
    crash_process(CrashMode::kKill);
    return run_task(directory->open_index("index", nullptr)).value();
  }
  store::NumericKey make_entry_key() const {
    return store::make_id_key(store::KeyPrefix::kEntry, kShard.group, records_[0].id);
  }
  store::IdEntry read_entry(Index& index) const {
    store::IdEntry entry;
    const std::string row = index.get(make_entry_key(), IndexAccess::kBlocking).value().value();
    EXPECT_TRUE(decode_row(make_entry_key(), row, entry));
    return entry;
  }
  // A repair by release 0.2.0 does not remove the quarantined extent.
  void repair_beside_quarantined_extent() {
    ASSERT_TRUE(run_task(store->flush_index()));
    const store::ExtentList extents = read_entry(*open_index_of_stopped_store()).blob.extents;
    ASSERT_TRUE(restart_store());
    ASSERT_TRUE(put_write(records_[0], kBlockSize));
    ASSERT_TRUE(run_task(store->close()));
    {
      const std::unique_ptr<Index> index = open_index_of_stopped_store();
      store::IdEntry entry = read_entry(*index);
      const store::NumericKey segment_key(store::KeyPrefix::kSegment, 1);
      const store::NumericKey group_key(store::KeyPrefix::kGroup, to_integer(kShard.group));
      auto segment = read_value<store::SegmentEntry>(*index, segment_key);
      auto group = read_value<store::GroupEntry>(*index, group_key);
      for (const store::Extent& extent : extents) {
        entry.blob.extents.push_back(extent);
        segment.live_bytes += extent.get_live_bytes();
        group.shard.value().piece_bytes += extent.rows.get_data_size();
      }
      IndexBatch batch;
      add_row(batch, make_entry_key(), entry);
      batch.add_update({group_key, serialize(group)});
      batch.add_update({segment_key, serialize(segment)});
      ASSERT_TRUE(index->apply(std::move(batch)));
      ASSERT_TRUE(run_task(index->flush()));
    }
    ASSERT_TRUE(restart_store());
  }
  template <class Value>
  static Value read_value(Index& index, std::string_view key) {
    return deserialize<Value>(index.get(key, IndexAccess::kBlocking).value().value()).value();
  }
};

TEST_F(QuarantineDowngradeTest, StartResumesTheQuarantinesThatTheHeaderLists) {
  ASSERT_EQ(read_blob(records_[0].id).value().size(), 2);
  ASSERT_EQ(get_incomplete_count(), 0);
  ASSERT_TRUE(run_task(store->close()));
  {
    const std::unique_ptr<Index> index = open_index_of_stopped_store();
    const std::string key(1, static_cast<char>(store::KeyPrefix::kHeader));
    auto header = read_value<store::IndexHeader>(*index, key);
    header.suspended_quarantines.push_back(
        {kShard.group, records_[0].id, read_entry(*index).blob.extents.front()});
    ASSERT_TRUE(index->apply({{key, serialize(header)}}));
    ASSERT_TRUE(run_task(index->flush()));
  }
  for (int start_count = 0; start_count < 2; ++start_count) {
    ASSERT_TRUE(restart_store());
    EXPECT_EQ(get_incomplete_count(), 1);
  }
}

TEST_F(QuarantineDowngradeTest, ReadReturnsEachRowOnceAfterARepairByThePreviousRelease) {
  ASSERT_NO_FATAL_FAILURE(repair_beside_quarantined_extent());
  EXPECT_TRUE(has_write(records_[0], kBlockSize));
}

TEST_F(QuarantineDowngradeTest, SegmentIsFreedAfterARepairByThePreviousRelease) {
  ASSERT_NO_FATAL_FAILURE(repair_beside_quarantined_extent());
  for (std::uint64_t number = 2; number <= records_.size(); ++number)
    ASSERT_TRUE(put_write(make_write(100 + number, std::to_string(number), kSaved, 0)));
  simulator.run_for(1h);
  EXPECT_FALSE(has_first_segment());
  EXPECT_EQ(store->find_shard(kShard.group)->piece_bytes, 2 * kBlockSize);
  EXPECT_TRUE(has_write(records_[0], kBlockSize));
}

TEST_F(StoreReadErrorTest, VerificationFailsForUnlinkedSegmentsAndSavesThemAgain) {
  put_records(26);
  remove_files("segment-");
  EXPECT_EQ(count_verified_blobs(), 0);
  simulator.run_for(10s);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_verified_blobs(), records_.size());
}

// With 31 records, the next segment has been created ahead, and is unlinked too.
TEST_F(StoreReadErrorTest, ScrubSavesUnlinkedSegmentsAgain) {
  put_records(31);
  simulator.run_for(1s);
  remove_files("segment-");
  ScrubCursor cursor;
  ASSERT_TRUE(run_task(store->scrub_next_range(cursor, 1)));
  simulator.run_for(10s);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_verified_blobs(), records_.size());
}

TEST_F(StoreReadErrorTest, ReplacedDirectoryAcknowledgesNoWrite) {
  put_records(1);
  remove_files("identity");
  EXPECT_TRUE(has_error_code(put_write(make_write(9, "key", kSaved)), ErrorCode::kIoError));
}

TEST_F(StoreReadErrorTest, IndexThatHasLostAFlushIsRebuiltAndLosesItsCheckpointMark) {
  put_records(30);
  // Only in the first case does the log position tell the two flushes apart.
  for (const bool appends_record : {true, false}) {
    ASSERT_TRUE(run_task(store->flush_index()));
    const SimulatedDisk::Snapshot old_snapshot = disk.take_snapshot();
    if (appends_record) ASSERT_TRUE(put_write(make_write(100, "1", kSaved, 0)));
    ASSERT_TRUE(run_task(store->discard_records(kShard)));
    ASSERT_TRUE(run_task(store->set_marks(kShard, {.checkpoint_epoch = 7})));
    crash_process(CrashMode::kKill);
    SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
    snapshot.indexes = old_snapshot.indexes;
    disk.restore_snapshot(snapshot);
    ASSERT_TRUE(restart_store());
    EXPECT_EQ(store->find_shard(kShard.group)->marks, ShardMarks{.unverified_checkpoint_epoch = 7})
        << "appends_record=" << appends_record;
  }
}

TEST_F(StoreTest, EmptyObjectsStayWithinTheCapacityBesideAFastDirectory) {
  options.capacity_bytes = 8 << 20;
  ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion2)));
  add_fast_directory(2 * kMinFastCapacity);
  ASSERT_TRUE(open_store());
  std::uint64_t number = 1;
  while (put_write(make_write(number, std::to_string(number), kSaved, 4), kMaxBlockSize)) ++number;
  simulator.run_for(10s);
  while (put_write(make_write(number, fmt::format("{:40}", number), kStaged, 0))) ++number;
  EXPECT_LE(store->get_usage().used_bytes, options.capacity_bytes);
}

TEST_F(StoreTest, DeletionsLeaveRoomForCompactionIfTheFileSystemIsBelowTheQuota) {
  options.capacity_bytes = 16 << 20;
  options.reserve_file_bytes = 128 << 10;
  disk.get_options().capacity_bytes = 6 << 20;
  ASSERT_TRUE(restart_store());
  std::uint64_t key_count = 0;
  while (put_write(make_write(key_count + 1, std::to_string(key_count), kSaved), 16)) ++key_count;
  // They arrive faster than compaction returns their space, and in no order of the log.
  std::vector<std::optional<Result<PutWriteResult>>> results(3 * key_count);
  auto result = results.begin();
  for (std::uint64_t index = 0; index < key_count; ++index) {
    for (const WriteState state : {kStaged, kCommitted, kSaved}) {
      WriteRecord record = make_write(key_count + index + 1,
                                      std::to_string(index * 1'000'003 % key_count), state, 0);
      record.is_staged_deletion = state == kStaged;
      process->spawn(
          capture_result(store->put_write(kShard, record, {}, WriteOptions{}), *result++));
    }
    if (index % 1024 == 0) run_task(store->wait_for_mutations());
  }
  simulator.run_for(1min);
  for (const auto& outcome : results) ASSERT_TRUE(outcome.value()) << outcome->error().message;
}

}  // namespace
}  // namespace dodeca
