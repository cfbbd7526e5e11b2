#include "support/simulated_disk.h"

#include <gmock/gmock.h>

namespace dodeca {
namespace {

using testing::ElementsAre;

Task<> discard_status(Task<Status> task) { static_cast<void>(co_await task); }

struct DiskFixture {
  explicit DiskFixture(std::uint64_t seed = 1) : simulator(seed) {}

  template <class T>
  T run_task(Task<T> task) {
    return simulator.run_task(process, std::move(task));
  }
  std::shared_ptr<File> create_durable_file(const std::string& content) {
    EXPECT_TRUE(run_task(replace_file(directory, "file", {Buffer(content)})));
    return *run_task(directory.open_file("file", OpenMode::kExisting));
  }
  Status write_bytes(File& file, std::uint64_t offset, std::string bytes) {
    return run_task(file.write(offset, {Buffer(std::move(bytes))}, Durability::kBuffered));
  }
  std::string read_content() const { return std::string(disk.read_file("file").get_view()); }

  Simulator simulator;
  SimulatedDisk disk{simulator};
  SimulatedProcess process{simulator, "process", make_host(1)};
  Directory& directory = process.adopt_object(disk.open_directory(process));
};

TEST(SimulatedDiskTest, FileMatchesStringModel) {
  DiskFixture fixture;
  Random& random = fixture.simulator.get_random();
  const auto file = fixture.create_durable_file("");
  std::string expected;
  std::string synced;
  for (int step = 0; step < 1000; ++step) {
    const std::size_t offset = random.draw_below(5 * kPageSize);
    const std::string bytes = random.draw_bytes(1 + random.draw_below(2 * kPageSize));
    const std::uint64_t action = random.draw_below(4);
    if (action == 0) {
      ASSERT_TRUE(fixture.run_task(file->truncate(offset)));
      expected.resize(offset);
    } else if (action == 1) {
      ASSERT_TRUE(fixture.run_task(file->sync()));
      synced = expected;
    } else {
      ASSERT_TRUE(fixture.write_bytes(*file, offset, bytes));
      expected.resize(std::max(expected.size(), offset + bytes.size()));
      expected.replace(offset, bytes.size(), bytes);
    }
    ASSERT_EQ(fixture.run_task(file->read(offset, 9000))->get_view(),
              expected.substr(std::min(offset, expected.size()), 9000));
    SimulatedFileContent copy = fixture.disk.take_snapshot().files.at("file");
    copy.lose_unsynced_changes(random, 1);
    ASSERT_EQ(copy.read_bytes(0, SIZE_MAX).get_view(), synced);
  }
}

TEST(SimulatedDiskTest, PowerLossKeepsAnySubsetOfUnsyncedPages) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    DiskFixture fixture(seed);
    const auto file = fixture.create_durable_file(std::string(2 * kPageSize, 'a'));
    ASSERT_TRUE(fixture.write_bytes(*file, 0, std::string(2 * kPageSize, 'b')));
    fixture.disk.lose_power();
    outcomes.insert(fixture.read_content().substr(kPageSize - 1, 2));
  }
  EXPECT_THAT(outcomes, ElementsAre("aa", "ab", "ba", "bb"));
}

TEST(SimulatedDiskTest, DirectWriteMakesOnlyItsOwnPagesDurable) {
  DiskFixture fixture;
  const auto file = fixture.create_durable_file(std::string(2 * kPageSize, 'a'));
  ASSERT_TRUE(fixture.write_bytes(*file, kPageSize, "b"));
  ASSERT_TRUE(fixture.run_task(file->write(0, {Buffer("c")}, Durability::kDirect)));
  fixture.disk.lose_power(1);
  EXPECT_EQ(fixture.read_content(),
            "c" + std::string(kPageSize - 1, '\0') + std::string(kPageSize, 'a'));
}

TEST(SimulatedDiskTest, ReplaceFileIsAtomicUnderPowerLoss) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    DiskFixture fixture(seed);
    fixture.create_durable_file("old");
    fixture.process.spawn(
        discard_status(replace_file(fixture.directory, "file", {Buffer("new content")})));
    fixture.simulator.run_for(seed * 10us);
    fixture.process.crash(CrashMode::kPowerLoss);
    fixture.disk.lose_power();
    outcomes.insert(fixture.read_content());
  }
  EXPECT_THAT(outcomes, ElementsAre("new content", "old"));
}

TEST(SimulatedDiskTest, NameIsNotDurableWithoutDirectorySync) {
  DiskFixture fixture;
  const auto file = *fixture.run_task(fixture.directory.open_file("file", OpenMode::kCreateNew));
  ASSERT_TRUE(fixture.run_task(file->sync()));
  fixture.disk.lose_power(1);
  EXPECT_TRUE(fixture.disk.list_file_names().empty());
}

TEST(SimulatedDiskTest, ReopenedIndexKeepsPrefixThatIncludesFlush) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    DiskFixture fixture(seed);
    auto index = *fixture.run_task(fixture.directory.open_index("index", nullptr));
    ASSERT_TRUE(index->apply({{"a", "1"}, {"z", "excluded"}}));
    ASSERT_TRUE(fixture.run_task(index->flush()));
    ASSERT_TRUE(index->apply({{"a", "2"}, {"b", "2"}}));
    ASSERT_TRUE(index->apply({{"a", std::nullopt}, {"c", "3"}}));
    index = *fixture.run_task(fixture.directory.open_index("index", nullptr));
    std::string rows;
    const auto cursor = index->create_cursor("z", IndexAccess::kBlocking);
    for (cursor->seek(""); cursor->is_valid(); cursor->advance()) {
      rows.append(cursor->get_key()).append(cursor->get_value());
    }
    outcomes.insert(rows);
  }
  EXPECT_THAT(outcomes, ElementsAre("a1", "a2b2", "b2c3"));
}

TEST(SimulatedDiskTest, RetriedSyncDoesNotPersistData) {
  DiskFixture fixture;
  const auto file = fixture.create_durable_file("old");
  ASSERT_TRUE(fixture.write_bytes(*file, 0, "new"));
  fixture.disk.get_options().sync_failure_probability = 1;
  EXPECT_TRUE(has_error_code(fixture.run_task(file->sync()), ErrorCode::kIoError));
  fixture.disk.get_options().sync_failure_probability = 0;
  EXPECT_TRUE(fixture.run_task(file->sync()));
  fixture.disk.lose_power(1);
  EXPECT_EQ(fixture.read_content(), "old");
}

TEST(SimulatedDiskTest, RestoresSnapshotAfterCorruptionAndWipe) {
  DiskFixture fixture;
  fixture.create_durable_file("aaa");
  const SimulatedDisk::Snapshot snapshot = fixture.disk.take_snapshot();
  fixture.disk.flip_bit("file", 1, 1);
  EXPECT_EQ(fixture.read_content(), "aca");
  EXPECT_EQ(fixture.disk.flip_random_bit(), "file");
  EXPECT_NE(fixture.read_content(), "aca");
  fixture.disk.wipe_content();
  EXPECT_EQ(fixture.disk.get_used_bytes(), 0);
  fixture.disk.restore_snapshot(snapshot);
  EXPECT_EQ(fixture.read_content(), "aaa");
}

TEST(SimulatedDiskTest, InjectsNoSpaceReadFailureAndStall) {
  DiskFixture fixture;
  const auto file = fixture.create_durable_file("12345");
  fixture.disk.get_options() = {.capacity_bytes = 8, .read_failure_probability = 1};
  EXPECT_EQ(fixture.run_task(fixture.directory.get_free_bytes()), 3);
  EXPECT_TRUE(has_error_code(fixture.write_bytes(*file, 5, "6789"), ErrorCode::kNoSpace));
  EXPECT_TRUE(has_error_code(fixture.run_task(file->read(0, 1)), ErrorCode::kIoError));
  fixture.disk.get_options().is_stalled = true;
  fixture.simulator.schedule_event(30s, [&] { fixture.disk.get_options().is_stalled = false; });
  EXPECT_TRUE(fixture.write_bytes(*file, 5, "678"));
  EXPECT_GT(fixture.simulator.get_time(), TimePoint(30s));
  EXPECT_EQ(fixture.disk.get_counters().written_bytes, 8);
}

TEST(SimulatedDiskTest, HardDiskChargesSeeksAndBytesInOneQueue) {
  DiskFixture fixture;
  const auto file = fixture.create_durable_file(std::string(4'000'000, 'a'));
  fixture.disk.get_options() = {.latency = {0s, 0s}, .device = kHardDiskModel};
  const auto measure_read = [&](std::uint64_t offset) {
    const TimePoint start_time = fixture.simulator.get_time();
    EXPECT_TRUE(fixture.run_task(file->read(offset, 1'000'000)));
    return fixture.simulator.get_time() - start_time;
  };
  EXPECT_EQ(measure_read(0), 13ms);
  EXPECT_EQ(measure_read(1'000'000), 5ms);
  fixture.disk.enqueue_request({.size = 2'000'000});
  EXPECT_EQ(measure_read(2'000'000), 18ms + 13ms);
  ASSERT_TRUE(fixture.write_bytes(*file, 0, std::string(1'000'000, 'b')));
  ASSERT_TRUE(fixture.run_task(file->sync()));
  EXPECT_EQ(fixture.disk.get_device().get_busy_duration(), 49ms + 13ms);
  EXPECT_EQ(fixture.disk.get_device().get_seek_count(), 4);
}

Task<> read_index_synchronously(Index& index) {
  EXPECT_TRUE(has_error_code(index.get("a", IndexAccess::kCached), ErrorCode::kUnavailable));
  EXPECT_EQ(index.get("absent", IndexAccess::kCached).value(), std::nullopt);
  for (const char* key : {"a", "b"}) EXPECT_TRUE(index.get(key, IndexAccess::kBlocking));
  index.create_cursor("z", IndexAccess::kBlocking)->seek("a");
  co_return;
}

TEST(SimulatedDiskTest, IndexMissBlocksProcessUnlessAsynchronous) {
  DiskFixture fixture;
  const auto index = *fixture.run_task(fixture.directory.open_index("index", nullptr));
  ASSERT_TRUE(index->apply({{"a", "1"}, {"b", "2"}}));
  fixture.disk.get_options().device = kHardDiskModel;
  fixture.disk.get_options().index_miss_probability = 1;
  EXPECT_EQ(fixture.run_task(index->read_values({"a"}))->at(0), "1");
  const TimePoint start_time = fixture.simulator.get_time();
  fixture.run_task(read_index_synchronously(*index));
  EXPECT_EQ(fixture.disk.get_counters().blocking_index_read_count, 3);
  EXPECT_TRUE(fixture.run_task(fixture.directory.get_free_bytes()));
  EXPECT_GE(fixture.simulator.get_time() - start_time, 24ms);
  fixture.disk.get_options().forbids_blocking_index_access = true;
  EXPECT_DEATH(fixture.run_task(read_index_synchronously(*index)), "");
}

}  // namespace
}  // namespace dodeca
