#include "runtime/work_scheduler.h"
#include "simulated_store.h"
#include "store/log/read_tracker.h"

namespace dodeca {
namespace {

using enum WriteState;

constexpr std::size_t kBlockSize = 4000;
constexpr const char* kFirstSegment = "segment-000000000001";

class StoreDiskTest : public StoreTest {
 protected:
  // Overwrites the key with the number `key_index`, or deletes it if `row_count` is 0.
  bool put_version(int key_index, RowIndex row_count = 1) {
    const WriteRecord record =
        make_write(++write_count_, std::to_string(key_index), kSaved, row_count);
    return put_write(record, kBlockSize).has_value();
  }
  void put_versions(int key_count) {
    for (int index = 0; index < key_count; ++index) ASSERT_TRUE(put_version(index));
  }
  bool has_file(const std::string& name) const {
    return std::ranges::count(disk.list_file_names(), name) > 0;
  }
  ShardStatus get_status_after_damage_scan() {
    run_task(store->wait_for_damage_scan(kShard.group));
    return *store->find_shard(kShard.group);
  }
  std::uint64_t count_unreadable_writes() {
    return std::ranges::count_if(
        store->list_writes(kShard, {}, 100).value(),
        [&](const WriteSummary& write) { return read_blob(write.id).value().empty(); });
  }
  void run_disk_checks(Duration duration) {
    for (int count = 0; count < duration / 500ms; ++count) {
      ASSERT_TRUE(store->check_disk());
      simulator.run_for(500ms);
    }
  }

  std::uint64_t write_count_ = 0;
};

TEST_F(StoreDiskTest, EmptiedDirectoryStopsTheStoreAndGetsNoFile) {
  for (const bool is_checked : {true, false}) {
    put_versions(5);
    const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
    disk.wipe_content();
    if (is_checked) EXPECT_FALSE(store->check_disk());
    // Without a check, the next segment reveals the loss.
    for (int count = 0; put_version(0); ++count) ASSERT_LT(count, is_checked ? 0 : 20);
    EXPECT_TRUE(run_task(store->wait_for_failure()).message.find("the disk is missing") !=
                std::string::npos);
    EXPECT_FALSE(restart_store());
    EXPECT_TRUE(disk.list_file_names().empty());
    disk.restore_snapshot(snapshot);
    ASSERT_TRUE(restart_store());
  }
}

TEST_F(StoreDiskTest, BlocksOfAMissingOrTruncatedSegmentDoNotCountAfterAStart) {
  put_versions(40);
  ASSERT_TRUE(run_task(store->close()));
  for (const bool is_removed : {false, true}) {
    crash_process(CrashMode::kKill);
    const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
    const auto file = run_task(directory->open_file(kFirstSegment, OpenMode::kExisting)).value();
    ASSERT_TRUE(
        run_task(is_removed ? directory->remove_file(kFirstSegment) : file->truncate(30'000)));
    ASSERT_TRUE(open_store());
    const ShardStatus status = get_status_after_damage_scan();
    EXPECT_EQ(status.write_count, 40);
    std::uint64_t intact_count = 0;
    const std::vector<WriteSummary> writes = store->list_writes(kShard, {}, 100).value();
    for (const WriteSummary& write : writes) {
      const bool is_intact = !read_blob(write.id).value().empty();
      EXPECT_NE(is_intact, store->has_discarded_rows(kShard, write.id));
      intact_count += is_intact;
    }
    EXPECT_LT(intact_count, 40);
    EXPECT_EQ(status.incomplete_write_count, 40 - intact_count);
    crash_process(CrashMode::kKill);
    disk.restore_snapshot(snapshot);
  }
}

TEST_F(StoreDiskTest, TruncationIsDetectedAlthoughTheJournalRestoresTheEndOfTheSegment) {
  constexpr const char* kSecondSegment = "segment-000000000002";
  put_versions(1);
  options.capacity_bytes = 16 << 20;  // The journal then holds the last 7 of the writes.
  ASSERT_TRUE(restart_store());
  put_versions(30);
  ASSERT_TRUE(run_task(store->flush_index()));
  crash_process(CrashMode::kKill);
  const auto file = run_task(directory->open_file(kSecondSegment, OpenMode::kExisting)).value();
  ASSERT_TRUE(run_task(file->truncate(run_task(file->get_size()).value() - 12 * kBlockSize)));
  ASSERT_TRUE(open_store());
  const std::uint64_t incomplete_count = get_status_after_damage_scan().incomplete_write_count;
  const std::uint64_t unreadable_count = count_unreadable_writes();
  EXPECT_GT(unreadable_count, 0);
  EXPECT_LT(unreadable_count, 12);
  EXPECT_EQ(incomplete_count, unreadable_count);
}

TEST_F(StoreDiskTest, TruncationIsDetectedAfterACrashAtAnyPointOfTheStart) {
  options.capacity_bytes = 16 << 20;
  ASSERT_TRUE(restart_store());
  put_versions(30);
  ASSERT_TRUE(run_task(store->flush_index()));
  crash_process(CrashMode::kKill);
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  disk.get_options().latency = {1ms, 1ms};
  // The journal restores the end of the segment only after the shorter truncation.
  for (const std::uint64_t lost_size : {12 * kBlockSize, 28 * kBlockSize}) {
    for (Duration crash_delay = 0ms; crash_delay < 150ms; crash_delay += 1ms) {
      crash_process(CrashMode::kKill);
      disk.restore_snapshot(snapshot);
      const auto file = run_task(directory->open_file(kFirstSegment, OpenMode::kExisting)).value();
      ASSERT_TRUE(run_task(file->truncate(run_task(file->get_size()).value() - lost_size)));
      std::optional<Result<std::unique_ptr<Store>>> first_start;
      process->spawn(capture_result(Store::open(*process, *directory, options), first_start));
      simulator.run_for(crash_delay);
      if (first_start) process->adopt_object(std::move(*first_start).value());
      ASSERT_TRUE(restart_store(CrashMode::kKill));
      const std::uint64_t incomplete_count = get_status_after_damage_scan().incomplete_write_count;
      ASSERT_GT(incomplete_count, 0) << lost_size << " " << crash_delay / 1ms;
      ASSERT_EQ(incomplete_count, count_unreadable_writes())
          << lost_size << " " << crash_delay / 1ms;
    }
  }
}

TEST_F(StoreDiskTest, TruncationIsDetectedWithoutRoomToCompactTheSegment) {
  options.capacity_bytes = 16 << 20;
  ASSERT_TRUE(restart_store());
  put_versions(30);
  ASSERT_TRUE(run_task(store->close()));
  crash_process(CrashMode::kKill);
  const auto file = run_task(directory->open_file(kFirstSegment, OpenMode::kExisting)).value();
  ASSERT_TRUE(run_task(file->truncate(run_task(file->get_size()).value() - 12 * kBlockSize)));
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  ASSERT_TRUE(open_store());
  const std::uint64_t incomplete_count = get_status_after_damage_scan().incomplete_write_count;
  EXPECT_EQ(incomplete_count, 12);
  EXPECT_EQ(count_unreadable_writes(), 12);
}

TEST_F(StoreDiskTest, FileSystemThatAnotherProgramFillsAllowsDeletionAndRecovers) {
  options.reserve_file_bytes = 128 << 10;
  ASSERT_TRUE(restart_store());
  put_versions(400);
  ASSERT_TRUE(has_file("reserve"));
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  run_disk_checks(1s);
  EXPECT_FALSE(has_file("reserve"));
  EXPECT_TRUE(store->get_usage().is_full);
  EXPECT_FALSE(put_version(0));
  ASSERT_TRUE(restart_store());
  for (int index = 0; index < 400; ++index) {
    if (index % 4 != 0) ASSERT_TRUE(put_version(index, 0)) << index;
    if (index % 100 == 99) run_disk_checks(40s);
  }
  EXPECT_TRUE(has_file("reserve"));
  EXPECT_FALSE(store->get_usage().is_full);
  put_versions(50);
}

TEST_F(StoreDiskTest, DeadSegmentsAreDeletedIfTheIndexCannotBeFlushed) {
  put_versions(400);
  ASSERT_TRUE(restart_store());
  for (int index = 0; index < 300; ++index) ASSERT_TRUE(put_version(index, 0));
  const std::uint64_t used_bytes = disk.get_used_bytes();
  disk.get_options().capacity_bytes = 0;
  ASSERT_TRUE(has_error_code(run_task(store->flush_index()), ErrorCode::kNoSpace));
  run_disk_checks(40s);
  EXPECT_LT(disk.get_used_bytes(), used_bytes / 2);

  // The durable index still references the deleted segments.
  disk.get_options().capacity_bytes = used_bytes;
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(store->find_shard(kShard.group)->incomplete_write_count, 0);
  EXPECT_EQ(store->find_shard(kShard.group)->piece_bytes, 100 * kBlockSize);
}

TEST_F(StoreDiskTest, CompactionSpendsNoReserveOnSegmentsWithRetainedBlobs) {
  options.reserve_file_bytes = 128 << 10;
  options.blob_retention = 0s;
  ASSERT_TRUE(restart_store());
  put_versions(400);
  for (int index = 0; index < 400; index += 4) ASSERT_TRUE(put_version(index, 0));
  ASSERT_TRUE(run_task(store->flush_index()));
  options.blob_retention = 30s;
  ASSERT_TRUE(restart_store());
  for (int index = 1; index < 400; index += 4) ASSERT_TRUE(put_version(index, 0));
  run_disk_checks(1s);
  const std::uint64_t capacity_bytes = disk.get_options().capacity_bytes = disk.get_used_bytes();
  run_disk_checks(20s);
  EXPECT_GT(capacity_bytes - disk.get_used_bytes(), options.reserve_file_bytes * 3 / 4);
  run_disk_checks(40s);
  EXPECT_TRUE(has_file("reserve"));
}

TEST_F(StoreDiskTest, ReadsOfAStalledDiskAreBoundedAndReported) {
  const WriteRecord record = make_write(1, "key", kSaved, 16);
  ASSERT_TRUE(put_write(record, kMaxBlockSize));
  disk.get_options().is_stalled = true;
  constexpr std::size_t kMaxCount = store::ReadTracker::kMaxPendingBytes / (16 * kMaxBlockSize);
  std::vector<std::optional<Result<std::vector<Block>>>> results(kMaxCount + 1);
  for (auto& result : results) {
    process->spawn(capture_result(store->read_blocks(kShard, record.id, 0, 16), result));
  }
  simulator.run_for(6s);
  EXPECT_EQ(store->get_usage().stall_duration, 6s);
  EXPECT_FALSE(results.front());
  EXPECT_TRUE(has_error_code(results.back().value(), ErrorCode::kOverloaded));
  disk.get_options().is_stalled = false;
  simulator.run_for(1s);
  EXPECT_EQ(store->get_usage().stall_duration, 0s);
  EXPECT_TRUE(has_write(record, kMaxBlockSize));
}

TEST_F(StoreDiskTest, CompactionYieldsToRequests) {
  options.capacity_bytes = 512 << 20;  // Segments of 8 MiB.
  options.blob_retention = 0s;
  ASSERT_TRUE(restart_store());
  const WriteRecord kept_record = make_write(1000, "kept", kSaved, 1);
  ASSERT_TRUE(put_write(kept_record));
  for (int index = 0; index < 28; ++index) {
    const int key_index = std::min(index, 5);
    ASSERT_TRUE(
        put_write(make_write(index + 1, std::to_string(key_index), kSaved, 4), kMaxBlockSize));
  }
  ASSERT_TRUE(run_task(store->close()));
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  const auto measure_compaction = [&](bool has_requests, Duration cpu_delay = {}) {
    crash_process(CrashMode::kKill);
    disk.restore_snapshot(snapshot);
    disk.get_options().latency = {.minimum = 10us, .maximum = 10us};
    EXPECT_TRUE(open_store());
    process->set_cpu_delay(cpu_delay);
    process->get_scheduler().record_client_request();
    const TimePoint start_time = simulator.get_time();
    while (has_file(kFirstSegment) && simulator.get_time() < start_time + 1s) {
      if (has_requests) EXPECT_TRUE(has_write(kept_record));
      simulator.run_for(100us);
    }
    EXPECT_FALSE(has_file(kFirstSegment));
    return simulator.get_time() - start_time;
  };
  // 1.5 MiB are live, which takes 23 ms of virtual time at 64 MiB/s.
  EXPECT_LT(measure_compaction(false), 10ms);
  EXPECT_GT(measure_compaction(true), 20ms);
  EXPECT_GT(measure_compaction(false, 1ms), 20ms) << "the scheduler pauses on a saturated CPU";
}

}  // namespace
}  // namespace dodeca
