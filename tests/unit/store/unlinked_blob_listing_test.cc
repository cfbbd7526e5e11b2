#include "simulated_store.h"

namespace dodeca {
namespace {

using UnlinkedBlobListingTest = StoreTest;

Task<Result<std::vector<WriteSummary>>> list_first_writes(Store& store, ShardId shard) {
  co_return co_await store.run_lookups([&] { return store.list_writes(shard, {}, 100); });
}

TEST_F(UnlinkedBlobListingTest, ListingSkipsTheBlobsOfDiscardedRecords) {
  constexpr int kBlobCount = 10000;
  options.capacity_bytes = 1 << 30;
  ASSERT_TRUE(restart_store());
  std::vector<WriteRecord> records;
  for (std::uint64_t index = 0; index < kBlobCount; ++index) {
    // About 16 in each leaf of the summary tree, and in three of its ranges of level 2.
    const std::uint64_t number = 2000 + index;
    records.push_back(make_write(number, std::to_string(index), WriteState::kSaved, 1));
    ASSERT_TRUE(put_write(records.back()));
  }
  ASSERT_TRUE(run_task(store->discard_records(kShard)));
  std::vector<WriteSummary> expected_writes;
  for (const int index : {0, 129, 1500, 1501, kBlobCount - 2}) {
    ASSERT_TRUE(put_write(records[index], 0));
    expected_writes.push_back({records[index].id, WriteState::kSaved});
  }
  ASSERT_TRUE(run_task(store->close()));
  ASSERT_TRUE(restart_store());
  disk.get_options().index_miss_probability = 1;

  const std::uint64_t read_count = disk.get_counters().index_read_count;
  EXPECT_EQ(run_task(list_first_writes(*store, kShard)), expected_writes);
  EXPECT_LT(disk.get_counters().index_read_count - read_count, 25) << "a full scan needs 46 reads";
}

}  // namespace
}  // namespace dodeca
