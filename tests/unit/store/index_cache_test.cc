#include "simulated_store.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kWriteCount = 100;

WriteRecord make_record(std::uint64_t number, WriteState state = WriteState::kCommitted) {
  return make_write(number, std::to_string(number), state);
}

class IndexCacheTest : public StoreTest {
 protected:
  void fill_and_restart(std::size_t index_cache_bytes) {
    for (std::uint64_t number = 1; number <= kWriteCount; ++number) {
      ASSERT_TRUE(put_write(make_record(number)));
    }
    ASSERT_TRUE(run_task(store->close()));
    options.index_cache_bytes = index_cache_bytes;
    ASSERT_TRUE(restart_store());
    disk_counters_ = disk.get_counters();
  }
  // Each counts since the restart.
  std::uint64_t count_gets() {
    return disk.get_counters().index_get_count - disk_counters_.index_get_count;
  }
  std::uint64_t count_reads() {
    return disk.get_counters().index_read_count - disk_counters_.index_read_count;
  }
  template <class Step>
  Task<std::invoke_result_t<Step>> run_lookups(Step step) {
    co_return co_await store->run_lookups(std::move(step));
  }

  SimulatedDiskCounters disk_counters_;
};

TEST_F(IndexCacheTest, IndexThatFitsIsNeverReadAfterTheStart) {
  fill_and_restart(1 << 20);
  EXPECT_TRUE(has_write(make_record(1)));
  EXPECT_FALSE(store->find_highest_version(kShard, {kBucket, "absent"}).value());
  ASSERT_TRUE(put_write(make_record(kWriteCount + 1)));
  ASSERT_TRUE(run_task(store->flush_index()));
  EXPECT_EQ(count_gets(), 0);
}

TEST_F(IndexCacheTest, NewWriteReadsOnlyItsKeyAndSummariesFromALargerIndex) {
  fill_and_restart(8 << 10);
  ASSERT_TRUE(put_write(make_record(kWriteCount + 1, WriteState::kStaged)));
  ASSERT_TRUE(put_write(make_record(kWriteCount + 1)));
  // The key is looked up among the visible and the hidden rows.
  EXPECT_EQ(count_gets(), 2 + kLeafLevel);
}

TEST_F(IndexCacheTest, StepWaitsOnlyForItsUncachedLookups) {
  fill_and_restart(8 << 10);
  disk.get_options().index_miss_probability = 1;
  const WriteRecord record = make_record(1);
  const auto step = [&] { return store->find_highest_version(kShard, record.key); };
  EXPECT_EQ(run_task(run_lookups(step)).value()->record, record);
  const TimePoint time = simulator.get_time();
  EXPECT_EQ(run_task(run_lookups(step)).value()->record, record);
  EXPECT_EQ(simulator.get_time(), time);
  EXPECT_EQ(count_reads(), 2);
}

TEST_F(IndexCacheTest, StepLargerThanTheCacheReadsItsMissesTogether) {
  fill_and_restart(1 << 10);
  disk.get_options().index_miss_probability = 1;
  int run_count = 0;
  const auto count_writes = [&] {
    ++run_count;
    std::uint64_t write_count = 0;
    for (std::uint64_t number = 1; number <= kWriteCount; ++number) {
      write_count += store->find_write(kShard, make_record(number).id)->has_value();
    }
    return write_count;
  };
  EXPECT_EQ(run_task(run_lookups(count_writes)), kWriteCount);
  EXPECT_EQ(run_count, 2);
  EXPECT_EQ(count_reads(), kWriteCount);
}

TEST_F(IndexCacheTest, StepSeesTheWriteBacksThatOvertakeItsReads) {
  fill_and_restart(1 << 10);
  disk.get_options().index_miss_probability = 1;
  // The step reads the first write long before it has read all others.
  const auto count_writes = [&] {
    std::size_t found_count = 0;
    for (std::uint64_t number = 1; number <= kWriteCount; ++number) {
      found_count += store->find_write(kShard, make_record(number).id)->has_value();
    }
    return std::pair(found_count, store->list_writes(kShard, {}, 1)->size() == 1
                                      ? store->list_writes(kShard, {}, 1)->front().id
                                      : WriteId{});
  };
  disk.get_options().latency = {1ms, 1ms};
  std::optional<std::pair<std::size_t, WriteId>> result;
  process->spawn(capture_result(run_lookups(count_writes), result));
  ASSERT_TRUE(run_task(store->discard_record(kShard, make_record(1).id)));
  ASSERT_TRUE(run_task(store->flush_index()));
  ASSERT_FALSE(result);
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 1s));
  EXPECT_EQ(result, std::pair(kWriteCount - 1, make_record(2).id));
}

}  // namespace
}  // namespace dodeca
