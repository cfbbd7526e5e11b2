#include "codec/checksum.h"
#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;

const std::string kFirstSegment = "segment-000000000001";

class StoreFaultTest : public StoreTest {
 protected:
  std::vector<WriteRecord> put_distinct_writes(std::uint64_t count, std::size_t block_size = 100) {
    std::vector<WriteRecord> records;
    for (std::uint64_t number = 0; number < count; ++number) {
      records.push_back(make_write(number, std::to_string(number), kSaved, 2));
      EXPECT_TRUE(put_write(records.back(), block_size));
    }
    return records;
  }
  std::size_t count_intact_writes(const std::vector<WriteRecord>& records,
                                  std::size_t block_size = 100) {
    return std::ranges::count_if(
        records, [&](const WriteRecord& record) { return has_write(record, block_size); });
  }
  void overwrite_index_value(std::string key) {
    crash_process(CrashMode::kKill);
    const auto index = run_task(directory->open_index("index", nullptr)).value();
    const auto cursor = index->create_cursor("~", IndexAccess::kBlocking);
    cursor->seek(key);
    key = cursor->get_key();
    ASSERT_TRUE(index->apply({{key, "\xff"}}));
    ASSERT_TRUE(run_task(index->flush()));
  }
};

TEST_F(StoreFaultTest, RestartReadsOnlyTheTailOfTheLog) {
  const std::vector<WriteRecord> records = put_distinct_writes(300, 4000);
  std::uint64_t read_bytes = disk.get_counters().read_bytes;
  ASSERT_TRUE(restart_store());
  EXPECT_LT(disk.get_counters().read_bytes - read_bytes, disk.get_used_bytes() / 4);
  EXPECT_EQ(count_intact_writes(records, 4000), records.size());

  ASSERT_TRUE(put_write(records[0], 4000));
  ASSERT_TRUE(run_task(store->close()));
  read_bytes = disk.get_counters().read_bytes;
  ASSERT_TRUE(restart_store());
  // The page is the header of the journal.
  EXPECT_EQ(disk.get_counters().read_bytes - read_bytes,
            disk.read_file("identity").size() + kPageSize);
}

TEST_F(StoreFaultTest, BitFlipAtAnyOffsetDamagesAtMostOneRecord) {
  const std::vector<WriteRecord> records = put_distinct_writes(3);
  ASSERT_TRUE(run_task(store->close()));  // Otherwise the journal would repair the segment.
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  const std::size_t size = disk.read_file(kFirstSegment).size();
  for (std::size_t offset = 0; offset < size; ++offset) {
    crash_process(CrashMode::kKill);
    disk.restore_snapshot(snapshot);
    disk.flip_bit(kFirstSegment, offset, offset % 8);
    ASSERT_TRUE(restart_without_index());
    ASSERT_EQ(count_intact_writes(records), offset < 40 ? 3 : 2) << offset;
    for (const WriteRecord& record : records) {
      const std::optional<StoredWrite> write = store->find_write(kShard, record.id).value();
      ASSERT_TRUE(!write || write->record == record) << offset;
      const std::vector<Block> blocks = read_blob(record.id).value();
      for (const Block& block : blocks) ASSERT_EQ(block, make_blocks(record, 100).at(block.row));
    }
  }
}

TEST_F(StoreFaultTest, DiscardsACorruptBlockAndKeepsItsRepairAcrossACrash) {
  const WriteRecord record = make_write(1, "key", kSaved, 3);
  ASSERT_TRUE(put_write(record, 5000));
  ASSERT_TRUE(restart_store());
  int notification_count = 0;
  store->set_observer([&](GroupId /*group*/) { ++notification_count; });
  disk.flip_bit(kFirstSegment, 7500);
  const std::vector<Block> blocks = make_blocks(record, 5000);
  EXPECT_EQ(read_blob(record.id).value(), (std::vector{blocks[0], blocks[2]}));
  EXPECT_EQ(notification_count, 1);
  EXPECT_EQ(store->list_incomplete_writes(kShard, {}, 10).value(), std::vector{record.id});
  EXPECT_EQ(store->find_missing_rows(kShard, record.blobs[0]).value(), std::vector<RowIndex>{1});

  EXPECT_EQ(run_task(store->put_blocks(kShard, record.id, {blocks[1]}, {.requires_link = true})),
            5000);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_write(record, 5000));
}

TEST_F(StoreFaultTest, MissingSegmentMakesItsWritesIncomplete) {
  const std::vector<WriteRecord> records = put_distinct_writes(3);
  ASSERT_TRUE(run_task(store->close()));
  ASSERT_TRUE(run_task(directory->remove_file(kFirstSegment)));
  ASSERT_TRUE(restart_store(CrashMode::kKill));
  EXPECT_EQ(count_intact_writes(records), 0);
  run_task(store->wait_for_damage_scan(kShard.group));
  EXPECT_EQ(store->find_shard(kShard.group)->incomplete_write_count, 3);
}

TEST_F(StoreFaultTest, RebuildsAnIndexThatIsCorruptAtStart) {
  const std::vector<WriteRecord> records = put_distinct_writes(3);
  for (const char* first_key : {"C", "K"}) {
    overwrite_index_value(first_key);
    ASSERT_TRUE(open_store());
    EXPECT_EQ(count_intact_writes(records), 3);
    EXPECT_EQ(store->find_highest_version(kShard, records[0].key).value()->record, records[0]);
  }
}

TEST_F(StoreFaultTest, StopsOnACorruptIndexValueAndRebuildsAtTheNextStart) {
  const std::vector<WriteRecord> records = put_distinct_writes(3);
  ASSERT_TRUE(run_task(store->close()));
  overwrite_index_value("K");
  options.index_cache_bytes = 1;  // A start reads only an index that fits in the cache.
  ASSERT_TRUE(open_store());
  EXPECT_FALSE(store->find_highest_version(kShard, records[0].key));
  EXPECT_EQ(run_task(store->wait_for_failure()).code, ErrorCode::kCorruption);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(store->find_highest_version(kShard, records[0].key).value()->record, records[0]);
}

TEST_F(StoreFaultTest, FailedSyncIsFatalAndNotRetried) {
  const std::vector<WriteRecord> records = put_distinct_writes(3);
  const WriteRecord failed_record = make_write(9, "failed", kSaved);
  disk.get_options().sync_failure_probability = 1;
  EXPECT_TRUE(has_error_code(put_write(failed_record), ErrorCode::kIoError));
  disk.get_options().sync_failure_probability = 0;
  const std::uint64_t sync_count = disk.get_counters().sync_count;
  EXPECT_EQ(run_task(store->wait_for_failure()).code, ErrorCode::kIoError);
  EXPECT_FALSE(put_write(failed_record));
  EXPECT_FALSE(run_task(store->close()));
  EXPECT_EQ(disk.get_counters().sync_count, sync_count);

  ASSERT_TRUE(restart_store(CrashMode::kKill));
  EXPECT_EQ(count_intact_writes(records), 3);
  EXPECT_FALSE(has_write(failed_record));
}

TEST_F(StoreFaultTest, EnospcIsNotFatal) {
  const std::vector<WriteRecord> records = put_distinct_writes(3);
  const WriteRecord record = make_write(9, "key", kSaved);
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  EXPECT_TRUE(has_error_code(put_write(record), ErrorCode::kNoSpace));
  EXPECT_EQ(count_intact_writes(records), 3);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_intact_writes(records), 3);
  EXPECT_TRUE(has_error_code(put_write(record), ErrorCode::kNoSpace));

  disk.get_options().capacity_bytes = 1ULL << 30;
  simulator.run_for(1s);
  EXPECT_TRUE(put_write(record));
}

TEST_F(StoreFaultTest, RefusesAnUnknownFormatVersion) {
  put_distinct_writes(1);
  crash_process(CrashMode::kKill);
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  for (const char* name : {"identity", "log.journal", kFirstSegment.c_str()}) {
    disk.restore_snapshot(snapshot);
    std::string header(disk.read_file(name).get_view().substr(0, 40));
    header.replace(8, 8, std::string("\77\0\0\0\0\0\0\0", 8));
    const std::uint32_t checksum = compute_crc32c(header);
    std::memcpy(header.data() + 12, &checksum, sizeof(checksum));
    ASSERT_TRUE(run_task(replace_file(*directory, name, {Buffer(header)})));
    const Status status = restart_store();
    ASSERT_TRUE(has_error_code(status, ErrorCode::kFailedPrecondition)) << name;
    EXPECT_TRUE(
        status.error().message.starts_with(fmt::format("file={}: format_version=63", name)));
    EXPECT_EQ(disk.read_file(name).get_view(), header);
  }
}

TEST_F(StoreFaultTest, RefusesASegmentOfAnotherDisk) {
  put_distinct_writes(1);
  const Buffer segment = disk.read_file(kFirstSegment);
  SimulatedStore other;
  ASSERT_TRUE(other.run_task(format_store(*other.directory, {kIdentity.cluster_id, DiskId{10}})));
  ASSERT_TRUE(other.run_task(replace_file(*other.directory, kFirstSegment, {segment})));
  EXPECT_TRUE(has_error_code(other.open_store(), ErrorCode::kFailedPrecondition));
}

}  // namespace
}  // namespace dodeca
