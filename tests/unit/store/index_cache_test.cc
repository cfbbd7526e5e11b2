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
  std::uint64_t count_prefetches() {
    return disk.get_counters().index_prefetch_count - disk_counters_.index_prefetch_count;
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

TEST_F(IndexCacheTest, NewWriteReadsOnlyItsKeyFromALargerIndex) {
  fill_and_restart(8 << 10);
  ASSERT_TRUE(put_write(make_record(kWriteCount + 1, WriteState::kStaged)));
  ASSERT_TRUE(put_write(make_record(kWriteCount + 1)));
  EXPECT_EQ(count_gets(), 1);
}

TEST_F(IndexCacheTest, PrefetchCoversTheUncachedLookupsOfARead) {
  fill_and_restart(8 << 10);
  const WriteRecord record = make_record(1);
  for (int repetition = 0; repetition < 2; ++repetition) {
    run_task(store->prefetch_key(kShard, record.key));
    EXPECT_EQ(store->find_highest_version(kShard, record.key).value()->record, record);
    EXPECT_EQ(count_prefetches(), 2);
    EXPECT_EQ(count_gets(), 2);
  }
}

}  // namespace
}  // namespace dodeca
