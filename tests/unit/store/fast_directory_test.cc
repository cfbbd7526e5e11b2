#include <gmock/gmock.h>

#include "simulated_store.h"
#include "store/log/read_ahead.h"

namespace dodeca {
namespace {

using enum WriteState;
using testing::HasSubstr;
using Snapshot = SimulatedDisk::Snapshot;

constexpr std::uint64_t kFastCapacity = 8 << 20;
constexpr std::size_t kSmallSize = 4000;
constexpr RowIndex kLargeRowCount = 8;

class FastDirectoryTest : public testing::Test, public SimulatedStore {
 protected:
  explicit FastDirectoryTest(std::uint64_t seed = 1) : SimulatedStore(seed) {
    options.capacity_bytes = 64 << 20;
    DODECA_CHECK(run_task(format_store(*directory, kIdentity)));
  }

  void open_pair() {
    add_fast_directory(kFastCapacity);
    ASSERT_TRUE(open_store());
  }
  SimulatedDisk& get_slow_disk() const { return *disk.find_slow_disk(); }
  static std::size_t get_block_size(const WriteRecord& record) {
    return record.get_object_size() > kRowSize ? kMaxBlockSize : kSmallSize;
  }
  Status put_object(const std::string& name, RowIndex row_count = 1) {
    const WriteRecord record = make_write(++write_count_, name, kSaved, row_count);
    DODECA_RETURN_IF_ERROR(put_write(record, get_block_size(record)));
    records_[name] = record;
    return {};
  }
  // One in 200 is large, which gives both kinds a similar share of the bytes.
  void put_objects(int count) {
    for (int index = 0; index < count; ++index) {
      const Status status =
          put_object(std::to_string(write_count_), index % 200 == 0 ? kLargeRowCount : 1);
      ASSERT_TRUE(status) << status.error().message;
    }
    simulator.run_for(10s);
  }
  // Returns the number of objects that the store lacks, and checks that it claims none of those.
  std::size_t count_missing_objects() {
    run_task(store->wait_for_damage_scan(kShard.group));
    return std::ranges::count_if(records_, [&](const auto& entry) {
      const auto write = store->find_write(kShard, entry.second.id).value();
      if (!write || !write->has_pieces) return true;
      EXPECT_TRUE(has_write(entry.second, get_block_size(entry.second))) << entry.first;
      return false;
    });
  }
  std::uint64_t count_slow_reads(const WriteRecord& record) {
    const std::uint64_t read_count = get_slow_disk().get_counters().read_count;
    EXPECT_TRUE(has_write(record, get_block_size(record)));
    return get_slow_disk().get_counters().read_count - read_count;
  }
  // Formats a directory whose snapshot is empty.
  Status restart_with(Snapshot fast, const Snapshot& slow) {
    crash_process(CrashMode::kKill);
    fast.slow_disk = std::make_shared<Snapshot>(slow);
    disk.restore_snapshot(fast);
    for (Directory* formatted : {directory, options.fast_directory}) {
      std::ignore = run_task(
          format_store(*formatted, {kIdentity.cluster_id, DiskId(process->generate_random())}));
    }
    return open_store();
  }
  Task<> write_large_objects() {
    while (true) {
      const std::uint64_t number = ++write_count_;
      const WriteRecord record = make_write(number, std::to_string(number), kSaved, kLargeRowCount);
      EXPECT_TRUE(co_await store->put_write(kShard, record, make_blocks(record, kMaxBlockSize),
                                            WriteOptions{}));
    }
  }
  void pull_records() {
    for (const auto& [name, record] : records_) ASSERT_TRUE(put_write(record, 0));
  }

  std::map<std::string, WriteRecord> records_;
  std::uint64_t write_count_ = 0;
};

TEST_F(FastDirectoryTest, SmallPiecesStayWhileLargeOnesMoveInLongRuns) {
  open_pair();
  get_slow_disk().get_options().device = kHardDiskModel;
  for (int index = 0; index < 400; ++index)
    ASSERT_TRUE(put_object(std::to_string(index), index % 10 == 0 ? kLargeRowCount : 1));
  simulator.run_for(10s);
  const SimulatedDiskCounters& counters = get_slow_disk().get_counters();
  EXPECT_GT(counters.written_bytes / counters.write_count, 200 << 10);
  EXPECT_EQ(count_slow_reads(records_["1"]), 0);
  EXPECT_EQ(count_slow_reads(records_["10"]), 1);
  EXPECT_LT(disk.get_used_bytes(), 4 << 20);
  EXPECT_EQ(count_missing_objects(), 0);
}

TEST_F(FastDirectoryTest, InterleavedRunsReachTheHardDiskWhole) {
  constexpr RowIndex kRunRowCount = 128;
  options.capacity_bytes = std::uint64_t{4} << 30;
  add_fast_directory(512 << 20);
  ASSERT_TRUE(open_store());
  get_slow_disk().get_options().device = kHardDiskModel;
  std::map<WriteId, std::vector<Block>> pieces;
  for (int index = 0; index < 6; ++index) {
    const std::string name = std::to_string(index);
    records_[name] = make_write(++write_count_, name, kSaved, kRunRowCount);
    pieces[records_[name].id] = make_blocks(records_[name], kMaxBlockSize);
    ASSERT_TRUE(put_write(records_[name], 0));
  }
  // The runs arrive before the hard disk can complete a write.
  get_slow_disk().get_options().is_stalled = true;
  for (RowIndex row = 0; row < kRunRowCount; row += 2) {
    for (const auto& [id, blocks] : pieces)
      ASSERT_TRUE(run_task(store->put_blocks(kShard, id, {blocks[row], blocks[row + 1]}, {})));
  }
  get_slow_disk().get_options().is_stalled = false;
  simulator.run_for(10s);
  std::uint64_t total_count = 0;
  for (const auto& [id, blocks] : pieces) {
    const std::uint64_t read_count = get_slow_disk().get_counters().read_count;
    run_task(store->prefetch_blocks(kShard, {id, 0, kRunRowCount}, kNoDeadline));
    total_count += get_slow_disk().get_counters().read_count - read_count;
    EXPECT_TRUE(run_task(store->read_blocks(kShard, id, 0, kRunRowCount)) == blocks);
  }
  EXPECT_EQ(total_count, pieces.size());
}

TEST_F(FastDirectoryTest, RepairCompletesWhileClientsWriteFasterThanTheHardDisk) {
  open_pair();
  get_slow_disk().get_options().device = DeviceModel{8ms, 4'000'000};
  const WriteRecord record = make_write(++write_count_, "repaired", kSaved);
  ASSERT_TRUE(put_write(record, 0));
  for (int index = 0; index < 4; ++index) process->spawn(write_large_objects());
  simulator.run_for(1s);
  std::optional<Result<std::uint64_t>> added_bytes;
  process->spawn(
      capture_result(store->put_blocks(kShard, record.id, make_blocks(record, kSmallSize),
                                       {.write = make_background_write()}),
                     added_bytes));
  ASSERT_TRUE(simulator.run_until([&] { return added_bytes.has_value(); }, 8s));
  EXPECT_EQ(*added_bytes, kSmallSize);
  EXPECT_TRUE(has_write(record, kSmallSize));
}

TEST_F(FastDirectoryTest, ColdSmallPiecesLeaveAndReturnWhenTheyAreRead) {
  open_pair();
  put_objects(3);
  for (int count = 0; count < 30; ++count) {
    put_objects(100);
    ASSERT_EQ(count_slow_reads(records_["1"]), 0);
    ASSERT_LE(disk.get_used_bytes(), kFastCapacity);
  }
  for (const std::uint64_t expected_count : {1, 1, 0}) {
    EXPECT_EQ(count_slow_reads(records_["2"]), expected_count);
    simulator.run_for(1s);
  }
  ASSERT_TRUE(restart_without_index());
  EXPECT_EQ(count_missing_objects(), 0);
}

TEST_F(FastDirectoryTest, NodeGainsTheDirectoryAfterACrashAtAnyPoint) {
  ASSERT_TRUE(open_store());
  put_objects(300);
  add_fast_directory(kFastCapacity);
  const Snapshot snapshot = disk.take_snapshot();
  for (Duration delay = 0ms; delay < 40ms; delay += 300us) {
    crash_process(CrashMode::kKill);
    disk.restore_snapshot(snapshot);
    std::optional<Result<std::unique_ptr<Store>>> first_start;
    process->spawn(capture_result(Store::open(*process, *directory, options), first_start));
    simulator.run_for(delay);
    first_start.reset();
    ASSERT_TRUE(restart_store()) << delay / 1us;
    ASSERT_EQ(store->get_identity().disk_id, kIdentity.disk_id);
    ASSERT_EQ(store->find_shard(kShard.group)->write_count, records_.size());
  }
  EXPECT_TRUE(get_slow_disk().take_snapshot().indexes.empty());
  for (int index = 1; index < 250; ++index) ASSERT_TRUE(put_object(std::to_string(index)));
  simulator.run_for(1min);
  EXPECT_THAT(get_slow_disk().list_file_names(),
              testing::Not(testing::Contains("segment-000000000002")));
  ASSERT_TRUE(restart_without_index());
  EXPECT_EQ(count_missing_objects(), 0);
}

TEST_F(FastDirectoryTest, LossOfOneDirectoryKeepsThePiecesOfTheOther) {
  open_pair();
  ASSERT_TRUE(run_task(store->set_marks(kShard, {4, 5})));
  put_objects(2000);
  const Snapshot snapshot = disk.take_snapshot();
  ASSERT_TRUE(restart_with(snapshot, {}));
  const DiskId first_id = store->get_identity().disk_id;
  EXPECT_NE(first_id, kIdentity.disk_id);
  EXPECT_EQ(store->find_shard(kShard.group)->marks, (ShardMarks{4, 0}));
  const std::size_t slow_count = count_missing_objects();
  EXPECT_GT(slow_count, 500);
  // The old data directory returns.
  simulator.run_for(10s);
  ASSERT_TRUE(restart_with(disk.take_snapshot(), *snapshot.slow_disk));
  EXPECT_EQ(count_missing_objects(), 0);

  ASSERT_TRUE(restart_with({}, *snapshot.slow_disk));
  EXPECT_THAT(store->get_identity().disk_id,
              testing::Not(testing::AnyOf(first_id, kIdentity.disk_id)));
  EXPECT_EQ(store->find_shard(kShard.group)->marks, ShardMarks());
  EXPECT_EQ(store->find_shard(kShard.group)->write_count, 0);
  pull_records();
  EXPECT_EQ(count_missing_objects(), records_.size() - slow_count);
}

TEST_F(FastDirectoryTest, RefusesDirectoriesThatDoNotBelongTogether) {
  ASSERT_TRUE(open_store());
  ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion2)));
  put_objects(10);
  const Snapshot single = disk.take_snapshot();
  open_pair();
  put_objects(1000);
  const Snapshot pair = disk.take_snapshot();
  ASSERT_TRUE(restart_with({}, {}));
  const Snapshot other_pair = disk.take_snapshot();
  const struct {
    Snapshot fast;
    Snapshot slow;
    const char* expected_message;
  } cases[] = {{pair, *other_pair.slow_disk, "different nodes"},
               {*pair.slow_disk, pair, "is a fast directory"},
               {pair, single, "is an old copy"},
               {single, *pair.slow_disk, "does not belong"}};
  for (const auto& [fast, slow, expected_message] : cases) {
    const auto count_writes = [&] {
      return disk.get_counters().write_count + get_slow_disk().get_counters().write_count;
    };
    const std::uint64_t write_count = count_writes();
    EXPECT_THAT(restart_with(fast, slow).error().message, HasSubstr(expected_message));
    EXPECT_EQ(count_writes(), write_count);
  }
  options.fast_directory = nullptr;
  EXPECT_THAT(open_store().error().message, HasSubstr("set fast_directory"));
  disk.restore_snapshot({.slow_disk = pair.slow_disk});
  EXPECT_THAT(restart_store().error().message, HasSubstr("fast directory is not formatted"));
}

TEST_F(FastDirectoryTest, RemovalOrFailureOfEitherDirectoryStopsTheStore) {
  open_pair();
  put_objects(10);
  const Snapshot snapshot = disk.take_snapshot();
  for (const bool is_fast : {false, true}) {
    ASSERT_TRUE(restart_with(snapshot, *snapshot.slow_disk));
    ASSERT_TRUE(run_task((is_fast ? options.fast_directory : directory)->remove_file("identity")));
    EXPECT_FALSE(store->check_disk());
  }
  ASSERT_TRUE(restart_with(snapshot, *snapshot.slow_disk));
  get_slow_disk().get_options().sync_failure_probability = 1;
  for (int count = 0; put_object(std::to_string(write_count_), kLargeRowCount); ++count)
    ASSERT_LT(count, 20);
  EXPECT_EQ(run_task(store->wait_for_failure()).code, ErrorCode::kIoError);
  get_slow_disk().get_options().sync_failure_probability = 0;
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_missing_objects(), 0);
}

TEST_F(FastDirectoryTest, FullDirectoriesKeepTheirQuotasAndRecoverAfterDeletions) {
  options.capacity_bytes = 24 << 20;
  open_pair();
  const Snapshot empty = disk.take_snapshot();
  // The quota, and then each of the file systems.
  for (SimulatedDisk* limited_disk :
       {static_cast<SimulatedDisk*>(nullptr), &get_slow_disk(), &disk}) {
    if (limited_disk != nullptr)
      limited_disk->get_options().capacity_bytes = limited_disk == &disk ? 3 << 20 : 12 << 20;
    records_.clear();
    ASSERT_TRUE(restart_with(empty, *empty.slow_disk));
    Status status;
    while (status)
      status = put_object(std::to_string(write_count_), write_count_ % 200 == 0 ? 4 : 1);
    EXPECT_EQ(status.error().code, ErrorCode::kNoSpace) << status.error().message;
    EXPECT_GT(records_.size(), 1500);
    EXPECT_LE(disk.get_used_bytes(), kFastCapacity);
    EXPECT_LE(disk.get_used_bytes() + get_slow_disk().get_used_bytes(), options.capacity_bytes);
    for (auto entry = records_.begin(); entry != records_.end();) {
      if (entry->second.id.random % 2 == 0) {
        ++entry;
        continue;
      }
      ASSERT_TRUE(put_write(make_write(++write_count_, entry->first, kSaved, 0)));
      entry = records_.erase(entry);
    }
    simulator.run_for(1min);
    put_objects(100);
    EXPECT_EQ(count_missing_objects(), 0);
    if (limited_disk != nullptr) limited_disk->get_options().capacity_bytes = 1ULL << 40;
  }
}

// Blocks move to the data directory only after a further record has sealed their segment.
TEST_F(FastDirectoryTest, BlocksOfTheOpenSegmentDoNotFillTheFastDirectory) {
  open_pair();
  const Snapshot empty = disk.take_snapshot();
  disk.get_options().capacity_bytes = 3 << 20;
  const auto count_fitting_objects = [&](RowIndex row_count) {
    EXPECT_TRUE(restart_with(empty, *empty.slow_disk));
    int count = 0;
    while (put_object(fmt::format("{:0900}", count), count % 10 == 0 ? row_count : 1)) ++count;
    return count;
  };
  // In both cases, only the records and the index stay in the fast directory.
  EXPECT_GT(count_fitting_objects(kLargeRowCount), count_fitting_objects(1) * 85 / 100);
}

TEST_F(FastDirectoryTest, ScrubFindsDamagedBlocksAndManifestsOfColdSegments) {
  open_pair();
  for (int index = 0; index < 6; ++index)
    ASSERT_TRUE(put_object(std::to_string(index), kLargeRowCount));
  simulator.run_for(10s);
  std::vector<std::string> names = get_slow_disk().list_file_names();
  std::erase_if(names, [](const std::string& name) { return !name.starts_with("segment-cold"); });
  get_slow_disk().flip_bit_under_cache(names.at(0), 1000);
  get_slow_disk().flip_bit(names.at(1), get_slow_disk().read_file(names[1]).size() - 20);
  for (ScrubCursor cursor; run_task(store->scrub_next_range(cursor, 256 << 10)).value() > 0;) {
  }
  simulator.run_for(10s);
  EXPECT_EQ(store->find_shard(kShard.group)->incomplete_write_count, 1);
  ASSERT_TRUE(restart_without_index());
  EXPECT_EQ(store->find_shard(kShard.group)->piece_bytes, 6 * kLargeRowCount * kMaxBlockSize);
}

class FastDirectoryPropertyTest : public FastDirectoryTest,
                                  public testing::WithParamInterface<int> {
 protected:
  FastDirectoryPropertyTest() : FastDirectoryTest(GetParam()) {}
};

// A crash loses nothing. An old directory loses pieces, but the store never claims one of them.
TEST_P(FastDirectoryPropertyTest, SurvivesCrashesAndOldDirectories) {
  Random& random = simulator.get_random();
  options.blob_retention = 200ms;
  options.index_cache_bytes = GetParam() % 2 == 0 ? 0 : 16 << 10;
  add_fast_directory(kMinFastCapacity);
  ASSERT_TRUE(open_store());
  Snapshot old = disk.take_snapshot();
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    for (std::uint64_t count = random.draw_below(150); count > 0; --count) {
      const Status status =
          put_object(std::to_string(random.draw_below(1200)), random.draw_bool(0.02) ? 4 : 1);
      ASSERT_TRUE(status) << status.error().message;
    }
    simulator.run_for(random.draw_duration(0ms, 20ms));
    if (random.draw_bool(0.2)) old = disk.take_snapshot();
    if (round % 8 == 7) {
      const Snapshot present = disk.take_snapshot();
      ASSERT_TRUE(random.draw_bool(0.5) ? restart_with(old, *present.slow_disk)
                                        : restart_with(present, *old.slow_disk));
      count_missing_objects();
      for (const auto& [name, record] : records_) {
        if (!put_write(record, 0).value().has_pieces)
          ASSERT_TRUE(put_write(record, get_block_size(record)));
      }
    }
    ASSERT_TRUE(random.draw_bool(0.2) ? restart_without_index() : restart_store());
    if (round % 4 == 2) ASSERT_EQ(count_missing_objects(), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FastDirectoryPropertyTest, testing::Range(0, 8));

TEST(ReadAheadTest, LengthensOnlyReadsThatContinueAStream) {
  constexpr std::uint64_t kSize = 256 << 10;
  store::ReadAhead read_ahead;
  std::vector<std::uint64_t> long_sizes;
  for (std::uint64_t offset = 0; offset < 8 << 20; offset += kSize) {
    const std::uint64_t size = read_ahead.plan_read(store::SegmentId{1}, offset, kSize);
    if (size > kSize) long_sizes.push_back(size);
    EXPECT_EQ(read_ahead.plan_read(store::SegmentId{2}, offset * 2, kSize), kSize);
  }
  EXPECT_THAT(long_sizes, testing::ElementsAre(1 << 20, 3 << 20, 3 << 20, 3 << 20));
}

}  // namespace
}  // namespace dodeca
