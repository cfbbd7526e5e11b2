#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;

class StoreCollectionTest : public StoreTest {
 protected:
  WriteRecord put_write_at(Epoch epoch, const ObjectKey& key, WriteState state,
                           RowIndex row_count = 1) {
    WriteRecord record = make_write(++write_count_, "", state, row_count);
    record.key = key;
    record.begin_epoch = epoch;
    if (record.version) record.version->tag.epoch = epoch;
    EXPECT_TRUE(put_write(record));
    return record;
  }
  void collect_records(Epoch horizon) {
    ASSERT_TRUE(run_task(store->collect_records(kShard, horizon)));
    EXPECT_FALSE(get_status().garbage_records.has_items_before(horizon));
  }
  const ShardStatus& get_status() { return *store->find_shard(kShard.group); }

  const ObjectKey key_{kBucket, "key"};
  std::uint64_t write_count_ = 0;
};

TEST_F(StoreCollectionTest, RemovesOnlyWhatBeganBeforeTheHorizon) {
  put_write_at(1, key_, kSaved);
  const WriteRecord highest_old = put_write_at(4, key_, kCommitted);
  const WriteRecord recent = put_write_at(5, key_, kCommitted);
  put_write_at(4, key_, kStaged);
  const WriteRecord recent_staged = put_write_at(5, key_, kStaged);
  collect_records(5);
  EXPECT_EQ(get_status().write_count, 3);
  EXPECT_TRUE(has_write(highest_old) && has_write(recent) && has_write(recent_staged));
  collect_records(6);
  EXPECT_EQ(get_status().write_count, 1);
  EXPECT_TRUE(has_write(recent));
  EXPECT_EQ(get_status().garbage_records.count, 0);
}

TEST_F(StoreCollectionTest, KeepsTombstoneUntilItsTagIsBeforeTheHorizon) {
  put_write_at(1, key_, kSaved);
  WriteRecord tombstone = make_write(9, key_.name, kCommitted, 0);
  tombstone.version->tag.epoch = 5;
  ASSERT_TRUE(put_write(tombstone));
  collect_records(5);
  EXPECT_EQ(get_status().write_count, 1);
  EXPECT_TRUE(has_write(tombstone));
  collect_records(6);
  EXPECT_EQ(get_status().write_count, 0);
  EXPECT_EQ(get_status().root_hash, 0);
}

TEST_F(StoreCollectionTest, CrashNeverLeavesVersionWithoutItsTombstone) {
  constexpr int kKeyCount = 400;
  for (int index = 0; index < kKeyCount; ++index) {
    put_write_at(1, {kBucket, std::to_string(index)}, kSaved);
    put_write_at(2, {kBucket, std::to_string(index)}, kCommitted, 0);
  }
  std::optional<Status> status;
  {
    TaskScope scope;
    scope.spawn(capture_result(store->collect_records(kShard, 3), status));
  }
  ASSERT_TRUE(run_task(store->flush_index()));
  ASSERT_TRUE(restart_store());
  EXPECT_GT(get_status().write_count, 0);
  EXPECT_LT(get_status().write_count, 2 * kKeyCount);
  for (int index = 0; index < kKeyCount; ++index) {
    const auto write =
        store->find_highest_version(kShard, {kBucket, std::to_string(index)}).value();
    EXPECT_TRUE(!write || write->record.version->is_tombstone) << index;
  }
  collect_records(3);
  EXPECT_EQ(get_status().write_count, 0);
}

TEST_F(StoreCollectionTest, IndexRebuildResetsTheCheckpointMark) {
  ASSERT_TRUE(run_task(store->set_marks(kShard, {1, 1, 7})));
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_status().marks.checkpoint_epoch, 7);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(restart_without_index());
    EXPECT_EQ(get_status().marks, (ShardMarks{1, 1, 0, 7}));
    ASSERT_TRUE(run_task(store->set_marks(kShard, get_status().marks)));
  }
}

TEST_F(StoreCollectionTest, DiscardIsDurableAndKeepsPieces) {
  const WriteRecord live = put_write_at(1, key_, kSaved);
  put_write_at(1, {kBucket, "deleted elsewhere"}, kSaved);
  const std::uint64_t piece_bytes = get_status().piece_bytes;
  ASSERT_TRUE(run_task(store->discard_records(kShard)));
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_status().write_count, 0);
  EXPECT_TRUE(put_write(live, 0).value().has_pieces);
  ASSERT_TRUE(run_task(store->collect_unlinked_blobs(kShard, 1)));
  EXPECT_EQ(get_status().piece_bytes, piece_bytes);
  ASSERT_TRUE(run_task(store->collect_unlinked_blobs(kShard, 2)));
  EXPECT_EQ(get_status().piece_bytes, piece_bytes / 2);
  EXPECT_TRUE(has_write(live));
}

TEST_F(StoreCollectionTest, DropsOnlyTheNamedBucket) {
  const WriteRecord lower = put_write_at(1, {BucketId{1}, "key"}, kSaved);
  const WriteRecord higher = put_write_at(1, {BucketId{3}, ""}, kSaved);
  for (int index = 0; index < 300; ++index) {
    put_write_at(1, {BucketId{2}, std::to_string(index / 2)}, kCommitted, index % 2);
  }
  ASSERT_TRUE(run_task(store->drop_bucket(BucketId{2})));
  EXPECT_EQ(get_status().write_count, 2);
  EXPECT_EQ(get_status().garbage_records.count, 0);
  EXPECT_TRUE(has_write(lower) && has_write(higher));
}

}  // namespace
}  // namespace dodeca
