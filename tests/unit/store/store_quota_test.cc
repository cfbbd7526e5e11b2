#include "common/serialization.h"
#include "record/register_key.h"
#include "simulated_store.h"
#include "store/index/index_schema.h"

namespace dodeca {
namespace {

using enum WriteState;

class StoreQuotaTest : public StoreTest {
 protected:
  StoreQuotaTest() {
    options.capacity_bytes = 16 << 20;
    DODECA_CHECK(restart_store());
  }

  // Runs the three rounds of a gateway's write. A `block_size` of 0 deletes the key.
  Status put_object(std::uint64_t key_index, std::size_t block_size) {
    ++write_count_;
    for (const WriteState state : {kStaged, kCommitted, kSaved}) {
      WriteRecord record =
          make_write(write_count_, std::to_string(key_index), state, block_size > 0 ? 1 : 0);
      record.is_staged_deletion = state == kStaged && block_size == 0;
      DODECA_RETURN_IF_ERROR(put_write(record, state == kStaged ? block_size : 0));
      if (write_count_ % 16 == 0)
        max_used_bytes_ = std::max(max_used_bytes_, disk.get_used_bytes());
    }
    return {};
  }
  // Adds keys from `first_index` until the store refuses one, and returns the index of that.
  std::uint64_t fill_store(std::uint64_t first_index, std::size_t block_size) {
    for (std::uint64_t index = first_index;; ++index) {
      const Status status = put_object(index, block_size);
      if (status) continue;
      EXPECT_EQ(status.error().code, ErrorCode::kNoSpace) << status.error().message;
      return index;
    }
  }

  std::uint64_t write_count_ = 0;
  std::uint64_t max_used_bytes_ = 0;
};

TEST_F(StoreQuotaTest, OverwritesWithRetainedBlobsInEverySegmentSucceedWithinTheQuota) {
  constexpr std::uint64_t kKeyCount = 2500;  // 70% of the quota.
  for (std::uint64_t index = 0; index < kKeyCount; ++index) ASSERT_TRUE(put_object(index, 4000));
  for (int count = 0; count < 3000; ++count) {
    const Status status = put_object(simulator.get_random().draw_below(kKeyCount), 4000);
    ASSERT_TRUE(status) << count << ": " << status.error().message;
    simulator.run_for(100ms);
  }
  EXPECT_LE(max_used_bytes_, options.capacity_bytes);
}

TEST_F(StoreQuotaTest, RetainedBlobOutlivesItsSegmentAndIsNotRevivedByARebuild) {
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(put_object(index, 4000));
  const WriteRecord retained_record = make_write(1, "0", kSaved);
  for (int index = 0; index < 100; ++index) {
    if (index != 1) ASSERT_TRUE(put_object(index, 0));
  }
  for (int count = 0; count < 6; ++count) {
    ASSERT_EQ(read_blob(retained_record.id), make_blocks(retained_record, 4000));
    simulator.run_for(10s);
  }
  EXPECT_EQ(std::ranges::count(disk.list_file_names(), "segment-000000000001"), 0);
  ASSERT_TRUE(restart_without_index());
  EXPECT_TRUE(read_blob(retained_record.id).value().empty());
}

TEST_F(StoreQuotaTest, EveryDeletionOfSmallObjectsSucceedsOnAFullDiskAndWritesResume) {
  for (int index = 0; index < 180; ++index) ASSERT_TRUE(put_object(index, 60'000));
  const std::uint64_t end_index = fill_store(180, 128);
  ASSERT_GT(end_index, 2000);
  // Deletions of small objects arrive faster than compaction returns their space.
  std::vector<std::optional<Result<PutWriteResult>>> results(3 * (end_index - 180));
  auto result = results.begin();
  for (std::uint64_t index = 180; index < end_index; ++index) {
    ++write_count_;
    for (const WriteState state : {kStaged, kCommitted, kSaved}) {
      WriteRecord record = make_write(write_count_, std::to_string(index), state, 0);
      record.is_staged_deletion = state == kStaged;
      process->spawn(
          capture_result(store->put_write(kShard, record, {}, WriteOptions{}), *result++));
    }
    if (index % 256 == 0) run_task(store->wait_for_mutations());
    max_used_bytes_ = std::max(max_used_bytes_, disk.get_used_bytes());
  }
  simulator.run_for(1min);
  for (const auto& outcome : results) ASSERT_TRUE(outcome.value()) << outcome->error().message;
  EXPECT_LE(max_used_bytes_, options.capacity_bytes);
  EXPECT_TRUE(put_object(0, 60'000));
}

TEST_F(StoreQuotaTest, StoreAboveItsQuotaAcceptsOnlyRecordsThatReplaceStoredOnes) {
  const std::uint64_t key_count = fill_store(0, 60'000);
  ASSERT_TRUE(put_write(make_write(10'000, "staged", kStaged), 0));
  options.capacity_bytes /= 2;
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(
      has_error_code(put_write(make_write(10'001, "new", kCommitted), 0), ErrorCode::kNoSpace));
  EXPECT_TRUE(put_write(make_write(10'000, "staged", kCommitted), 0));
  for (std::uint64_t index = 0; index < key_count * 3 / 4; ++index)
    ASSERT_TRUE(put_object(index, 0));
  simulator.run_for(1min);
  EXPECT_TRUE(put_object(0, 60'000));
  EXPECT_LE(disk.get_used_bytes(), options.capacity_bytes);
}

TEST_F(StoreQuotaTest, StoreAboveItsQuotaAcceptsOnlyTheRegistersOfStoredKeys) {
  fill_store(0, 60'000);
  options.capacity_bytes /= 2;
  ASSERT_TRUE(restart_store());
  for (const bool is_stored : {true, false}) {
    WriteRecord record = make_write(++write_count_, is_stored ? "0" : "absent", kSaved, 0);
    record.key = make_register_key(record.key, Register::kPromise);
    EXPECT_EQ(put_write(record, 0).has_value(), is_stored);
  }
}

TEST_F(StoreQuotaTest, StoreIsFullWheneverItRefusesTheLargestBatchOfAGateway) {
  for (int index = 0; !store->get_usage().is_full; ++index) {
    const StoreUsage usage = store->get_usage();
    const std::uint64_t free_bytes = usage.writable_capacity_bytes - usage.used_bytes;
    if (free_bytes < 2 * kMaxBlockSize + 1024) {
      const WriteRecord record = make_write(++write_count_, std::string(1024, 'k'), kStaged, 2);
      ASSERT_TRUE(put_write(record, kMaxBlockSize)) << "free_bytes=" << free_bytes;
    }
    ASSERT_TRUE(put_object(index, free_bytes > 4 * kMaxBlockSize ? kMaxBlockSize : 100));
    ASSERT_TRUE(run_task(store->flush_index()));
    ASSERT_TRUE(store->check_disk());
    simulator.run_for(100ms);
  }
}

// The parameter is whether another program takes some of the free space during the deletions.
class StagedDeletionTest : public StoreQuotaTest, public testing::WithParamInterface<bool> {
 protected:
  static std::string make_name(int index) { return fmt::format("{:0600}", index); }
  bool stage_deletion(const std::string& name) {
    WriteRecord record = make_write(++write_count_, name, kStaged, 0);
    record.is_staged_deletion = true;
    return put_write(record, 0).has_value();
  }
  void set_file_system_size(std::uint64_t size) {
    disk.get_options().capacity_bytes = size;
    ASSERT_TRUE(run_task(store->flush_index()));
    ASSERT_TRUE(store->check_disk());
    simulator.run_for(1s);
  }
  std::uint64_t get_index_size() const {
    return disk.take_snapshot().indexes.at("index").get_size_bytes();
  }
};

TEST_P(StagedDeletionTest, LeaveRoomForACompactionOfTheIndex) {
  constexpr std::uint64_t kFileSystemSize = 8 << 20;
  set_file_system_size(kFileSystemSize);
  ASSERT_TRUE(put_write(make_write(++write_count_, "large", kSaved, 2), kMaxBlockSize));
  int object_count = 0;
  while (put_write(make_write(++write_count_, make_name(object_count), kSaved), 250))
    ++object_count;
  set_file_system_size(kFileSystemSize);
  if (GetParam()) set_file_system_size(disk.get_used_bytes() + get_index_size());
  for (int count = 0; stage_deletion(make_name(count % object_count)); ++count) {
  }
  EXPECT_TRUE(stage_deletion("large"));
  set_file_system_size(kFileSystemSize);
  EXPECT_GE(kFileSystemSize - disk.get_used_bytes(), get_index_size());
}

INSTANTIATE_TEST_SUITE_P(, StagedDeletionTest, testing::Bool());

TEST_F(StoreQuotaTest, SpaceOfARemovedShardReturnsWithoutFurtherWrites) {
  const ShardId removed_shard{GroupId{8}, kShard.slot};
  for (std::uint64_t index = 0; index < 1400; ++index) {  // 73% of the quota.
    const WriteRecord record = make_write(index + 1, std::to_string(index), kSaved);
    ASSERT_TRUE(run_task(store->put_write(index % 12 == 0 ? removed_shard : kShard, record,
                                          make_blocks(record, 8400), WriteOptions{})));
  }
  const std::uint64_t used_bytes = disk.get_used_bytes();
  ASSERT_TRUE(run_task(store->remove_shard(removed_shard)));
  simulator.run_for(1min);
  EXPECT_LT(disk.get_used_bytes(), used_bytes * 97 / 100);
}

}  // namespace
}  // namespace dodeca
