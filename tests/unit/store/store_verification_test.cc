#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;

constexpr std::size_t kBlockSize = 4000;
constexpr const char* kFirstSegment = "segment-000000000001";

class StoreVerificationTest : public StoreTest {
 protected:
  // The order of the ids is not that of the disk.
  StoreVerificationTest() {
    options.capacity_bytes = 32 << 20;
    DODECA_CHECK(restart_store());
    for (std::uint64_t index = 0; index < 1000; ++index) {
      records_.push_back(make_write(index * 387 % 1000 + 1, std::to_string(index), kSaved));
      DODECA_CHECK(put_write(records_.back(), kBlockSize));
    }
    DODECA_CHECK(run_task(store->close()));
    DODECA_CHECK(restart_store());
  }

  std::uint64_t run_scrub_pass() {
    ScrubCursor cursor;
    std::uint64_t total_size = 0;
    while (const std::uint64_t size = run_task(store->scrub_next_range(cursor, 1 << 20)).value())
      total_size += size;
    return total_size;
  }
  std::vector<WriteId> list_incomplete_writes() {
    return store->list_incomplete_writes(kShard, {}, 1000).value();
  }

  std::vector<WriteRecord> records_;
};

TEST_F(StoreVerificationTest, ScrubFindsDamageThatThePageCacheHidesWithFewSeeks) {
  disk.flip_bit_under_cache(kFirstSegment, kBlockSize / 2);
  ASSERT_TRUE(has_write(records_[0], kBlockSize));
  disk.get_options().device = kHardDiskModel;
  EXPECT_NEAR(run_scrub_pass(), store->get_usage().used_bytes, 1000);
  EXPECT_EQ(list_incomplete_writes(), std::vector{records_[0].id});
  EXPECT_LT(disk.get_device().get_seek_count(), 20);
}

TEST_F(StoreVerificationTest, ScrubVerifiesTheBlocksBehindADamagedRecordAndRewritesIt) {
  for (const std::uint64_t offset : {std::size_t{60}, kBlockSize / 2})
    disk.flip_bit_under_cache(kFirstSegment, offset);
  run_scrub_pass();
  EXPECT_EQ(list_incomplete_writes(), std::vector{records_[0].id});
  simulator.run_for(10s);
  ASSERT_TRUE(restart_without_index());
  EXPECT_EQ(store->find_shard(kShard.group)->write_count, records_.size());
}

TEST_F(StoreVerificationTest, ScrubPassEndsAlthoughTheLogGrowsFaster) {
  ScrubCursor cursor;
  for (int step = 0; run_task(store->scrub_next_range(cursor, 128 << 10)).value() > 0; ++step) {
    ASSERT_LT(step, 80);
    ASSERT_TRUE(
        put_write(make_write(2000 + step, "new" + std::to_string(step), kSaved, 4), kMaxBlockSize));
  }
}

TEST_F(StoreVerificationTest, VerificationFindsDamageThatThePageCacheHidesWithFewSeeks) {
  disk.flip_bit_under_cache(kFirstSegment, kBlockSize / 2);
  disk.get_options().device = kHardDiskModel;
  std::ranges::sort(records_, {}, &WriteRecord::id);
  std::vector<BlobReference> blobs;
  blobs.reserve(records_.size());
  for (const WriteRecord& record : records_) blobs.push_back(record.blobs[0]);
  std::vector expected(blobs.size(), RowFlags{true});
  expected[0] = {false};
  EXPECT_EQ(run_task(store->verify_blobs(kShard, blobs)).value(), expected);
  EXPECT_EQ(list_incomplete_writes(), std::vector{records_[0].id});
  EXPECT_LT(disk.get_device().get_seek_count(), 20);
}

TEST_F(StoreVerificationTest, StartWithMissingSegmentsServesAtOnceAndClaimsNoLostBlock) {
  ASSERT_TRUE(run_task(store->close()));
  crash_process(CrashMode::kKill);
  for (const char* name : {kFirstSegment, "segment-000000000002", "segment-000000000003"}) {
    ASSERT_TRUE(run_task(directory->remove_file(name)));
  }
  options.index_cache_bytes = 1;
  disk.get_options().device = kHardDiskModel;
  disk.get_options().index_miss_probability = 1;
  const TimePoint start_time = simulator.get_time();
  ASSERT_TRUE(open_store());
  EXPECT_LT(simulator.get_time() - start_time, 500ms);

  const WriteRecord& lost_record = records_[31];  // Its id is the third highest.
  ASSERT_EQ(std::ranges::count(list_incomplete_writes(), lost_record.id), 0);
  EXPECT_FALSE(store->find_write(kShard, lost_record.id).value()->has_pieces);
  EXPECT_EQ(store->find_missing_rows(kShard, lost_record.blobs[0]).value(),
            std::vector<RowIndex>{0});
  EXPECT_FALSE(put_write(lost_record, 0).value().has_pieces);
  EXPECT_TRUE(has_write(records_.back(), kBlockSize));

  run_task(store->wait_for_damage_scan(kShard.group));
  const std::size_t incomplete_count = list_incomplete_writes().size();
  EXPECT_GT(incomplete_count, 300);
  EXPECT_EQ(
      std::ranges::count_if(
          records_, [&](const WriteRecord& record) { return !has_write(record, kBlockSize); }),
      incomplete_count);
}

}  // namespace
}  // namespace dodeca
