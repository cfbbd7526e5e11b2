#include "simulated_store.h"
#include "store/log/commit_pacer.h"

namespace dodeca {
namespace {

using enum WriteState;
using store::CommitPacer;

TEST(CommitPacerTest, KeepsAnIntervalOnlyIfSyncsQueueAndRecordsAccumulate) {
  const struct {
    const char* name;
    Duration best_latency;
    Duration latency;
    std::size_t record_count;
    Duration expected_interval;
  } cases[] = {
      {"idle disk", 300us, 400us, 4, 0ms},
      {"slightly busy disk", 300us, 1150us, 4, 4ms},
      {"busy disk", 300us, 2400us, 4, 12ms},
      {"saturated disk", 300us, 12ms, 4, CommitPacer::kMaxInterval},
      {"one sequential writer", 300us, 8ms, 1, 0ms},
      {"hard disk", 8ms, 30ms, 4, 0ms},
  };
  for (const auto& [name, best_latency, latency, record_count, expected_interval] : cases) {
    CommitPacer pacer;
    pacer.record_batch(best_latency, 1);
    for (int count = 0; count < 400; ++count) {
      pacer.record_batch(count % 100 == 0 ? best_latency : latency, record_count);
    }
    EXPECT_NEAR(pacer.get_interval() / 1us, expected_interval / 1us, expected_interval / 10us)
        << name;
  }
}

TEST(CommitPacerTest, RecoversWhenTheDiskIsFastAgain) {
  CommitPacer pacer;
  pacer.record_batch(300us, 1);
  for (int count = 0; count < 50; ++count) pacer.record_batch(1s, 4);
  for (int count = 0; count < 40; ++count) pacer.record_batch(300us, 4);
  EXPECT_EQ(pacer.get_interval(), 0ms);
}

TEST(CommitPacerTest, CongestedDiskJournalsOnlySmallBatchesAndBacklogs) {
  constexpr std::uint64_t kMediumSize = 48 << 10;
  CommitPacer pacer;
  pacer.record_batch(300us, 4);
  EXPECT_TRUE(pacer.prefers_journal(kMediumSize, false));
  for (int count = 0; count < 40; ++count) pacer.record_batch(12ms, 4);
  EXPECT_FALSE(pacer.prefers_journal(kMediumSize, false));
  EXPECT_TRUE(pacer.prefers_journal(kMediumSize, true));
  EXPECT_TRUE(pacer.prefers_journal(24 << 10, false));
}

TEST(CommitPacerTest, SlowCommitIsFollowedByIdleTimeOnlyOnSharedFlash) {
  CommitPacer pacer;
  pacer.record_batch(8ms, 4);
  EXPECT_EQ(pacer.get_idle_time(14ms, true), 0ms);
  for (int count = 0; count < 40; ++count) pacer.record_batch(300us, 4);
  EXPECT_EQ(pacer.get_idle_time(14ms, false), 0ms);
  EXPECT_EQ(pacer.get_idle_time(1ms, true), 0ms);
  EXPECT_EQ(pacer.get_idle_time(5ms, true), 6ms);
  EXPECT_EQ(pacer.get_idle_time(1s, true), CommitPacer::kMaxInterval);
}

class GroupCommitTest : public StoreTest {
 protected:
  GroupCommitTest() {
    options.capacity_bytes = 1 << 30;
    EXPECT_TRUE(restart_store());
    EXPECT_TRUE(put_write(make_write(0, "first", kSaved)));
  }

  std::optional<Result<PutWriteResult>>& start_write(WriteOptions write_options) {
    const WriteRecord record = make_write(results_.size() + 1, "key", kCommitted, 0);
    process->spawn(capture_result(store->put_write(kShard, record, {}, write_options),
                                  results_.emplace_back()));
    return results_.back();
  }

  std::deque<std::optional<Result<PutWriteResult>>> results_;
};

TEST_F(GroupCommitTest, DeferredRecordSharesALaterSyncOrCausesOneAfterADelay) {
  const std::uint64_t sync_count = disk.get_counters().sync_count;
  const auto& shared_result = start_write(WriteOptions{.sync = SyncPolicy::kDeferred});
  simulator.run_for(10ms);
  EXPECT_FALSE(shared_result);
  start_write(WriteOptions{});
  simulator.run_for(2ms);
  EXPECT_TRUE(shared_result && *shared_result);
  EXPECT_EQ(disk.get_counters().sync_count, sync_count + 1);

  const auto& single_result = start_write(WriteOptions{.sync = SyncPolicy::kDeferred});
  simulator.run_for(25ms);
  EXPECT_TRUE(single_result && *single_result);
}

class StreamedBlocksTest : public GroupCommitTest {
 protected:
  static constexpr RowIndex kRowCount = 256;

  Result<std::uint64_t> stream_row(RowIndex row) {
    return run_task(store->put_blocks(kShard, record_.id,
                                      {make_block(record_.id, kShard.slot, row, kMaxBlockSize)},
                                      {WriteOptions{.sync = SyncPolicy::kStreamed}}));
  }
  std::size_t count_durable_rows() {
    return kRowCount - store->find_missing_rows(kShard, record_.blobs[0]).value().size();
  }

  const WriteRecord record_ = make_write(1, "key", kStaged, kRowCount);
};

TEST_F(StreamedBlocksTest, BecomeDurableInALargeBatchOrAfterADelay) {
  for (RowIndex row = 0; row < 31; ++row) ASSERT_TRUE(stream_row(row));
  simulator.run_for(100ms);
  EXPECT_EQ(count_durable_rows(), 0);
  ASSERT_TRUE(stream_row(31));
  simulator.run_for(20ms);
  EXPECT_EQ(count_durable_rows(), 32);
  ASSERT_TRUE(stream_row(32));
  simulator.run_for(450ms);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_durable_rows(), 33);
}

TEST_F(StreamedBlocksTest, DoNotProlongTheDelayOfADeferredRecord) {
  ASSERT_TRUE(stream_row(0));
  start_write(WriteOptions{.sync = SyncPolicy::kDeferred});
  simulator.run_for(25ms);
  EXPECT_TRUE(results_.back());
}

TEST_F(StreamedBlocksTest, SenderWaitsForASlowDisk) {
  disk.get_options().latency = {.minimum = 1s, .maximum = 1s};
  for (RowIndex row = 0; row < kRowCount; ++row) {
    ASSERT_TRUE(stream_row(row));
    ASSERT_LE(row + 1 - count_durable_rows(), (8 << 20) / kMaxBlockSize);
  }
}

TEST_F(StreamedBlocksTest, StageVouchesOnlyForBlocksThatSurviveAPowerLoss) {
  for (RowIndex row = 1; row < kRowCount; ++row) ASSERT_TRUE(stream_row(row));
  simulator.run_for(1s);
  ASSERT_TRUE(stream_row(0));
  ASSERT_TRUE(restart_store());
  EXPECT_FALSE(put_write(record_, 0).value().has_pieces);
  ASSERT_TRUE(stream_row(0));
  EXPECT_TRUE(put_write(record_, 0).value().has_pieces);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_durable_rows(), kRowCount);
}

TEST_F(StreamedBlocksTest, DoNotDelayAWaitForMutationsOrAClose) {
  options.capacity_bytes = 4 << 20;  // Each block needs its own segment and batch.
  ASSERT_TRUE(restart_store());
  const TimePoint start_time = simulator.get_time();
  for (RowIndex row = 0; row < 3; ++row) ASSERT_TRUE(stream_row(row));
  run_task(store->wait_for_mutations());
  EXPECT_EQ(count_durable_rows(), 3);
  EXPECT_LT((simulator.get_time() - start_time) / 1ms, 20);

  ASSERT_TRUE(stream_row(3));
  simulator.run_for(100ms);
  EXPECT_EQ(count_durable_rows(), 3);
  const TimePoint close_time = simulator.get_time();
  ASSERT_TRUE(run_task(store->close()));
  EXPECT_LT((simulator.get_time() - close_time) / 1ms, 20);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_durable_rows(), 4);
}

TEST_F(StreamedBlocksTest, StageReportsABlockThatEnospcHasDropped) {
  ASSERT_TRUE(stream_row(0));
  const std::uint64_t capacity_bytes =
      std::exchange(disk.get_options().capacity_bytes, disk.get_used_bytes());
  simulator.run_for(450ms);
  disk.get_options().capacity_bytes = capacity_bytes;
  ASSERT_TRUE(store->check_disk());
  simulator.run_for(1s);
  for (RowIndex row = 1; row < kRowCount; ++row) ASSERT_TRUE(stream_row(row));
  EXPECT_FALSE(put_write(record_, 0).value().has_pieces);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_durable_rows(), kRowCount - 1);
}

TEST_F(StreamedBlocksTest, StageFailsAfterTheirSyncHasFailed) {
  for (RowIndex row = 1; row < kRowCount; ++row) ASSERT_TRUE(stream_row(row));
  simulator.run_for(1s);
  ASSERT_TRUE(stream_row(0));
  disk.get_options().sync_failure_probability = 1;
  simulator.run_for(450ms);
  disk.get_options().sync_failure_probability = 0;
  EXPECT_TRUE(has_error_code(stream_row(0), ErrorCode::kIoError));
  EXPECT_TRUE(has_error_code(put_write(record_, 0), ErrorCode::kIoError));
  ASSERT_TRUE(restart_store(CrashMode::kKill));
  EXPECT_FALSE(put_write(record_, 0).value().has_pieces);
}

TEST_F(GroupCommitTest, SlowSyncsLeadToFewerBatches) {
  disk.get_options().latency = {.minimum = 1500us, .maximum = 1500us};
  const std::uint64_t sync_count = disk.get_counters().sync_count;
  for (int count = 0; count < 500; ++count) {
    start_write(WriteOptions{});
    simulator.run_for(2ms);
    if (count >= 10) ASSERT_TRUE(results_[count - 10]) << count;
  }
  // Without an interval there would be a batch every 4.5 ms.
  EXPECT_LT(disk.get_counters().sync_count - sync_count, 1s / 9ms);
}

TEST_F(GroupCommitTest, CongestedFlashIsIdleForHalfOfTheTime) {
  disk.get_options().latency = {.minimum = 5ms, .maximum = 5ms};  // A batch takes 15 ms.
  const std::uint64_t sync_count = disk.get_counters().sync_count;
  for (int count = 0; count < 250; ++count) {
    start_write(WriteOptions{});
    simulator.run_for(4ms);
    if (count >= 12) ASSERT_TRUE(results_[count - 12]) << count;
  }
  EXPECT_LT(disk.get_counters().sync_count - sync_count, 1s / 25ms);
}

TEST_F(GroupCommitTest, CongestedDiskGetsNoSecondCopyOfAMediumBatch) {
  const auto measure_written_bytes = [this](int number) {
    simulator.run_for(100ms);
    const std::uint64_t written_bytes = disk.get_counters().written_bytes;
    EXPECT_TRUE(put_write(make_write(number, "medium", kSaved), kMaxBlockSize));
    return disk.get_counters().written_bytes - written_bytes;
  };
  EXPECT_GT(measure_written_bytes(1000), 2 * kMaxBlockSize);
  disk.get_options().latency = {.minimum = 1500us, .maximum = 1500us};
  for (int count = 0; count < 200; ++count) {
    start_write(WriteOptions{});
    simulator.run_for(2ms);
  }
  EXPECT_LT(measure_written_bytes(1001), kMaxBlockSize + kPageSize);
}

TEST_F(GroupCommitTest, ClientRecordOvertakesBackgroundBlocksButMarksDoNot) {
  const std::vector<Block> blocks(16, make_block({}, kShard.slot, 0, kMaxBlockSize));
  std::array<std::optional<Result<std::uint64_t>>, 8> block_results;
  for (auto& result : block_results) {
    process->spawn(
        capture_result(store->put_blocks(kShard, {}, blocks, {make_background_write()}), result));
  }
  const auto& write_result = start_write(WriteOptions{});
  ASSERT_TRUE(simulator.run_until([&] { return write_result.has_value(); }, 1s));
  EXPECT_FALSE(block_results[1]);
  ASSERT_TRUE(run_task(store->set_marks(kShard, {1, 1})));
  EXPECT_TRUE(block_results.back());
}

TEST_F(StoreTest, CreatesTheNextSegmentAheadAndRemovesItAtClose) {
  ASSERT_TRUE(put_write(make_write(1, "key", kSaved), 55'000));
  simulator.run_for(1s);
  // The name of the flush marker changes at each flush.
  const auto list_names = [&] {
    std::vector<std::string> names = disk.list_file_names();
    std::ranges::replace_if(
        names, [](const std::string& name) { return name.starts_with("index-flush-"); },
        "index-flush");
    return names;
  };
  std::vector<std::string> names = list_names();
  ASSERT_EQ(std::erase(names, "segment-000000000002"), 1);
  ASSERT_TRUE(run_task(store->close()));
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(list_names(), names);
}

}  // namespace
}  // namespace dodeca
