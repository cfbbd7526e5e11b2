#include "store/log/write_journal.h"

#include <gmock/gmock.h>

#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;
using store::WriteJournal;

constexpr const char* kFirstSegment = "segment-000000000001";

class WriteJournalTest : public StoreTest {
 protected:
  void put_writes(int count, std::size_t block_size = 100) {
    for (; count > 0; --count) {
      records_.emplace_back(make_write(records_.size(), std::to_string(records_.size()), kSaved),
                            block_size);
      ASSERT_TRUE(put_write(records_.back().first, block_size));
    }
  }
  std::size_t count_lost_writes() {
    return std::ranges::count_if(
        records_, [&](const auto& entry) { return !has_write(entry.first, entry.second); });
  }
  void lose_all_unsynced_data() {
    crash_process(CrashMode::kKill);
    disk.lose_power(1);
  }

  std::vector<std::pair<WriteRecord, std::size_t>> records_;  // With their block sizes.
};

TEST_F(WriteJournalTest, RestoresTheSegmentBelowAFlushedIndex) {
  put_writes(3);
  ASSERT_TRUE(run_task(store->flush_index()));
  lose_all_unsynced_data();
  ASSERT_TRUE(disk.read_file(kFirstSegment).empty());
  ASSERT_TRUE(open_store());
  // The restored bytes must be durable before the start discards the entries.
  lose_all_unsynced_data();
  ASSERT_TRUE(open_store());
  EXPECT_EQ(count_lost_writes(), 0);
}

TEST_F(WriteJournalTest, KeepsANewSegmentIfTheDirectorySyncOmitsItsInode) {
  disk.get_options().loses_unsynced_inodes = true;
  put_writes(3);
  lose_all_unsynced_data();
  ASSERT_TRUE(open_store());
  EXPECT_EQ(count_lost_writes(), 0);
}

TEST_F(WriteJournalTest, LosesNothingAtAnyPointOfTheRingWhileSyncsAreSlow) {
  Random& random = simulator.get_random();
  for (int round = 0; round < 12; ++round) {
    disk.get_options().latency = {.long_delay_probability = 0.1, .max_long_delay = 50ms};
    for (int count = 0; count < 3 * round; ++count) {
      put_writes(1, 1 + random.draw_below(random.draw_bool(0.1) ? 30'000 : 6'000));
    }
    disk.get_options().latency = {};
    lose_all_unsynced_data();
    ASSERT_TRUE(open_store());
    ASSERT_EQ(count_lost_writes(), 0) << round;
  }
}

TEST_F(WriteJournalTest, SyncsTheSegmentAtVaryingFillLevels) {
  constexpr int kPageCount = 256;
  options.capacity_bytes = 256 * kPageCount * kPageSize;
  ASSERT_TRUE(restart_store());
  put_writes(1);
  std::set<int> entry_counts;
  for (int round = 0; round < 10; ++round) {
    int entry_count = 0;
    for (bool is_synced = false; !is_synced; ++entry_count) {
      const std::uint64_t sync_count = disk.get_counters().sync_count;
      put_writes(1);
      simulator.run_for(10ms);
      is_synced = disk.get_counters().sync_count > sync_count + 1;
      ASSERT_LE(entry_count, kPageCount / 2);
    }
    if (round > 0) entry_counts.insert(entry_count);
  }
  EXPECT_GE(*entry_counts.begin(), kPageCount / 8);
  EXPECT_GE(entry_counts.size(), 5);
}

TEST_F(WriteJournalTest, RewritesThePagesOfAFailedSegmentSync) {
  put_writes(3);
  disk.get_options().sync_failure_probability = 1;
  // Too large for the ring, so that the segment is synced.
  ASSERT_FALSE(put_write(make_write(99, "failed", kSaved), 30'000));
  disk.get_options().sync_failure_probability = 0;
  ASSERT_TRUE(restart_store(CrashMode::kKill));
  lose_all_unsynced_data();
  ASSERT_TRUE(open_store());
  EXPECT_EQ(count_lost_writes(), 0);
}

TEST_F(WriteJournalTest, BitFlipLosesAtMostTheRecordOfOneEntry) {
  put_writes(3);
  lose_all_unsynced_data();
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  for (const std::size_t page_index : {0, 1, 2, 3}) {
    for (std::size_t offset = 0; offset < 200; offset += 3) {
      crash_process(CrashMode::kKill);
      disk.restore_snapshot(snapshot);
      disk.flip_bit(WriteJournal::kFileName, page_index * kPageSize + offset, offset % 8);
      ASSERT_TRUE(open_store());
      ASSERT_EQ(count_lost_writes(), page_index == 0 ? 0 : 1) << page_index << " " << offset;
    }
  }
}

TEST_F(WriteJournalTest, IgnoresTheEntriesOfAnEarlierProcess) {
  put_writes(3);
  ASSERT_TRUE(restart_store());
  crash_process(CrashMode::kKill);
  // Without the segment and the index, the next process uses the same segment number again.
  ASSERT_TRUE(run_task(directory->remove_file(kFirstSegment)));
  ASSERT_TRUE(run_task(directory->sync()));
  ASSERT_TRUE(restart_without_index());
  records_.clear();
  put_writes(1, 3000);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_lost_writes(), 0);
  EXPECT_EQ(store->find_shard(kShard.group)->write_count, 1);
}

TEST_F(WriteJournalTest, SurvivesAChangeOfTheQuota) {
  for (const std::uint64_t capacity_bytes : {64 << 20, 4 << 20}) {
    put_writes(20);
    lose_all_unsynced_data();
    options.capacity_bytes = capacity_bytes;
    ASSERT_TRUE(open_store());
    EXPECT_EQ(count_lost_writes(), 0);
    EXPECT_EQ(disk.read_file(WriteJournal::kFileName).size(),
              std::max<std::uint64_t>(capacity_bytes / 256, 32 << 10));
  }
}

TEST_F(WriteJournalTest, StoreWorksWithoutRoomForTheJournal) {
  crash_process(CrashMode::kKill);
  ASSERT_TRUE(run_task(directory->remove_file(WriteJournal::kFileName)));
  options.capacity_bytes = 1 << 30;
  disk.get_options().capacity_bytes = 2 << 20;
  ASSERT_TRUE(open_store());
  EXPECT_THAT(disk.list_file_names(), testing::Not(testing::Contains(WriteJournal::kFileName)));
  put_writes(3);
  lose_all_unsynced_data();
  ASSERT_TRUE(open_store());
  EXPECT_EQ(count_lost_writes(), 0);
}

class FullJournalStartTest : public WriteJournalTest {
 protected:
  void fill_journal() {
    options.capacity_bytes = 1 << 30;
    options.reserve_file_bytes = get_reserve_file_size(options.capacity_bytes);
    ASSERT_TRUE(restart_store());
    put_writes(60, 60'000);
    crash_process(CrashMode::kKill);
  }
  // Another program then takes all free space, including that of `removed_file`.
  void lose_unsynced_segment(const std::string& removed_file) {
    SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
    snapshot.files.at(kFirstSegment) = {};
    snapshot.files.erase(removed_file);
    disk.restore_snapshot(snapshot);
    disk.get_options().capacity_bytes = disk.get_used_bytes();
  }
};

TEST_F(FullJournalStartTest, ReserveFileSufficesToRestoreTheWholeRingOnAFullFileSystem) {
  fill_journal();
  lose_unsynced_segment("reserve-for-start");
  ASSERT_TRUE(open_store());
  EXPECT_EQ(count_lost_writes(), 0);
}

TEST_F(FullJournalStartTest, RestoresTheWholeRingAfterAnotherProgramHasTakenTheReserve) {
  fill_journal();
  lose_unsynced_segment("reserve");
  ASSERT_TRUE(open_store());
  EXPECT_EQ(count_lost_writes(), 0);
}

}  // namespace
}  // namespace dodeca
