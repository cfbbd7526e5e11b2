#include "record/index_name.h"
#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;

class UploadPartsTest : public StoreTest {
 protected:
  static WriteRecord make_part(std::uint64_t number, WriteState state, const ObjectKey& upload) {
    WriteRecord record = make_write(number, upload.name, state);
    record.key = make_part_key(upload, number);
    return record;
  }
  WriteRecord make_tombstone(WriteState state) const {
    WriteRecord record = make_write(100, "a", state, 0);
    record.key = upload_;
    return record;
  }
  std::vector<WriteId> list_write_ids() {
    std::vector<WriteId> ids;
    const std::vector<WriteSummary> writes = store->list_writes(kShard, {}, 100).value();
    ids.reserve(writes.size());
    for (const WriteSummary& write : writes) ids.push_back(write.id);
    return ids;
  }

  const ObjectKey upload_ = make_upload_key({kBucket, "a"}, {{1, 1}, 1});
};

TEST_F(UploadPartsTest, SavedTombstoneDropsPartsInEveryStateAndKeepsLinkedBlobs) {
  const WriteRecord linked_part = make_part(2, kCommitted, upload_);
  const WriteRecord other_part = make_part(5, kCommitted, make_upload_key(upload_, {{1, 2}, 1}));
  const std::vector parts = {linked_part, make_part(3, kStaged, upload_),
                             make_part(4, kSaved, upload_)};
  for (const WriteRecord& part : parts) ASSERT_TRUE(put_write(part));
  ASSERT_TRUE(put_write(other_part));
  WriteRecord object = make_write(6, "a", kStaged);
  object.blobs = linked_part.blobs;
  ASSERT_TRUE(put_write(object, 0).value().has_pieces);
  ASSERT_TRUE(put_write(make_tombstone(kCommitted)));
  EXPECT_EQ(list_write_ids().size(), 6);

  ASSERT_TRUE(put_write(make_tombstone(kSaved)));
  const auto check_contents = [&] {
    EXPECT_EQ(list_write_ids(), (std::vector{other_part.id, object.id, make_tombstone(kSaved).id}));
    EXPECT_EQ(read_blob(linked_part.id), make_blocks(linked_part, 100));
    EXPECT_EQ(store->find_shard(kShard.group)->piece_bytes, 200);
  };
  check_contents();
  for (const WriteRecord& part : parts) EXPECT_TRUE(put_write(part).value().is_superseded);
  check_contents();
  ASSERT_TRUE(restart_store());
  check_contents();
  ASSERT_TRUE(restart_without_index());
  check_contents();
}

TEST_F(UploadPartsTest, LargeUploadLosesItsPartsInBoundedStepsAlsoAcrossARestart) {
  constexpr std::uint64_t kPartCount = 1000;
  options.index_cache_bytes = 16 << 10;
  disk.get_options().index_miss_probability = 1;
  ASSERT_TRUE(restart_store());
  WriteRecord open_record = make_write(1, "a", kCommitted);
  open_record.id = open_record.version->tag.write_id = upload_.upload_id.write_id;
  open_record.key = upload_;
  open_record.blobs.clear();
  ASSERT_TRUE(put_write(open_record));
  for (std::uint64_t number = 1; number <= kPartCount; ++number) {
    ASSERT_TRUE(
        put_write(make_part(200 + number, number % 2 == 0 ? kStaged : kCommitted, upload_), 10));
  }
  std::uint64_t write_count = kPartCount + 1;
  const auto wait_for_write_count = [&](std::uint64_t max_count) {
    return simulator.run_until(
        [&] {
          const std::uint64_t count = store->find_shard(kShard.group)->write_count;
          EXPECT_LE(std::exchange(write_count, count), count + 128);
          return count <= max_count;
        },
        1min);
  };
  ASSERT_TRUE(put_write(make_tombstone(kSaved)));
  ASSERT_TRUE(wait_for_write_count(kPartCount - 200));
  ASSERT_TRUE(run_task(store->close()));
  ASSERT_TRUE(restart_store());
  ASSERT_GT(store->find_shard(kShard.group)->write_count, 1);
  ASSERT_TRUE(wait_for_write_count(1));
  EXPECT_EQ(list_write_ids(), std::vector{make_tombstone(kSaved).id});
  EXPECT_EQ(store->find_shard(kShard.group)->piece_bytes, 0);
  EXPECT_EQ(store->find_shard(kShard.group)->garbage_records.count, 1);
}

TEST_F(UploadPartsTest, CheckpointDropsPartsOnlyWithoutTheOpenRecord) {
  WriteRecord part = make_part(2, kCommitted, upload_);
  part.begin_epoch = 9;
  ASSERT_TRUE(put_write(part));
  ASSERT_TRUE(run_task(store->collect_records(kShard, upload_.upload_id.begin_epoch)));
  const WriteId& open_id = upload_.upload_id.write_id;
  ASSERT_TRUE(put_write({open_id, 1, upload_, {}, Version{{1, 1, open_id}}}));
  EXPECT_EQ(store->find_shard(kShard.group)->garbage_records.count, 0);
  ASSERT_TRUE(run_task(store->collect_records(kShard, 5)));
  EXPECT_TRUE(has_write(part));

  ASSERT_TRUE(put_write(make_tombstone(kCommitted)));
  ASSERT_TRUE(run_task(store->collect_records(kShard, 5)));
  EXPECT_TRUE(list_write_ids().empty());
  ASSERT_TRUE(put_write(part));
  ASSERT_TRUE(run_task(store->collect_records(kShard, 5)));
  EXPECT_TRUE(list_write_ids().empty());
  EXPECT_EQ(store->find_shard(kShard.group)->piece_bytes, 0);
}

TEST_F(UploadPartsTest, ScansKeepTheKindsApart) {
  WriteRecord upload = make_write(1, "a", kCommitted);
  upload.key = upload_;
  const std::vector records = {make_write(2, "a", kCommitted), upload,
                               make_part(3, kCommitted, upload_)};
  for (const WriteRecord& record : records) ASSERT_TRUE(put_write(record));
  for (const WriteRecord& record : records) {
    std::vector<WriteRecord> scanned;
    ASSERT_TRUE(
        store->scan_versions(kBucket, record.key.kind, "", [&](GroupId, const StoredWrite& write) {
          scanned.push_back(write.record);
          return true;
        }));
    EXPECT_EQ(scanned, std::vector{record});
  }
}

}  // namespace
}  // namespace dodeca
