#include "simulated_store.h"
#include "store/log/read_tracker.h"

namespace dodeca {
namespace {

using DiskStallTest = StoreTest;

TEST_F(DiskStallTest, LongWriteQueueIsNoStallWhileBatchesComplete) {
  options.capacity_bytes = 8ULL << 30;
  ASSERT_TRUE(restart_store());
  disk.get_options().latency = {.minimum = 500ms, .maximum = 500ms};
  const std::vector<Block> blocks(16, make_block({}, kShard.slot, 0, kMaxBlockSize));
  std::deque<std::optional<Result<std::uint64_t>>> results;
  for (int count = 0; count < 60; ++count) {
    process->spawn(
        capture_result(store->put_blocks(kShard, {}, blocks, {}), results.emplace_back()));
  }
  const TimePoint start_time = simulator.get_time();
  while (!results.back()) {
    simulator.run_for(100ms);
    ASSERT_LT(store->get_usage().stall_duration, 4s);
  }
  EXPECT_TRUE(*results.back());
  EXPECT_GT(simulator.get_time() - start_time, 6s);
}

TEST(ReadTrackerTest, OnlyACompletionByTheDeviceEndsAStall) {
  store::ReadTracker tracker;
  const TimePoint start_time = TimePoint() + 1h;
  const store::ReadTracker::PendingRead oldest_read(tracker, start_time, 1);
  tracker.record_completion(start_time + 6s, start_time + 6s + 10us);
  EXPECT_EQ(tracker.get_stall_duration(start_time + 7s), 7s);
  tracker.record_completion(start_time + 1s, start_time + 8s);
  EXPECT_EQ(tracker.get_stall_duration(start_time + 9s), 1s);
}

}  // namespace
}  // namespace dodeca
