#include "record/version_history.h"

#include "record/tag_revision.h"
#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;

WriteRecord make_version(std::uint64_t number, WriteState state = kSaved, bool is_null = false) {
  WriteRecord record = make_write(number, "key", state);
  record.version->extension = VersionExtension{get_history_id(*record.version), is_null};
  return record;
}

WriteRecord make_removal(std::uint64_t number, const WriteRecord& version) {
  WriteRecord record = make_write(number, "key", kSaved, 0);
  record.key = find_version_key(version).value();
  assign_derived_tag(*record.version, WriteKind::kConditional, version.version->tag,
                     {1, record.id});
  return record;
}

// It has its own blob, so that the blocks do not depend on the order of the writes.
WriteRecord make_link(std::uint64_t number, const WriteRecord& version) {
  WriteRecord record = make_write(number, "key", kSaved);
  record.version->extension = make_explicit_extension(*version.version);
  record.version->extension.modify_value().is_link = true;
  return record;
}

class VersionHistoryTest : public StoreTest {
 protected:
  std::optional<WriteId> find_highest_id(const ObjectKey& key) {
    const auto write = store->find_highest_version(kShard, key).value();
    return write ? std::optional(write->record.id) : std::nullopt;
  }
  std::uint64_t get_write_count() { return store->find_shard(kShard.group)->write_count; }

  const ObjectKey key_{kBucket, "key"};
  const ObjectKey null_key_ = make_version_key(key_, kNullVersionId);
};

TEST_F(VersionHistoryTest, EveryOrderOfArrivalLeavesTheSameVersions) {
  const WriteRecord null_version = make_write(2, "key", kSaved);
  const WriteRecord kept = make_version(3, kCommitted);
  const WriteRecord removed = make_version(4);
  const WriteRecord removal = make_removal(5, removed);
  const WriteRecord link = make_link(6, kept);
  const std::array records = {
      make_write(1, "key", kSaved), null_version, kept, removed, removal, link};
  std::array order = {0, 1, 2, 3, 4, 5};
  int order_count = 0;
  do {
    SimulatedStore node;
    node.format_and_open();
    for (const int index : order) ASSERT_TRUE(node.put_write(records.at(index)));
    if (++order_count % 24 == 0) ASSERT_TRUE(node.restart_without_index());
    for (const auto& [key, expected] : {std::pair(key_, link),
                                        {null_key_, null_version},
                                        {*find_version_key(kept), kept},
                                        {removal.key, removal}}) {
      const auto write = node.store->find_highest_version(kShard, key).value();
      ASSERT_TRUE(write && write->record.id == expected.id && write->has_pieces)
          << testing::PrintToString(order);
    }
    ASSERT_EQ(node.store->find_shard(kShard.group)->write_count, 4)
        << testing::PrintToString(order);
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(VersionHistoryTest, HeadIsTheNullVersionUntilAnotherReplacesIt) {
  const WriteRecord plain = make_write(1, "key", kSaved);
  ASSERT_TRUE(put_write(plain));
  EXPECT_EQ(find_highest_id(null_key_), plain.id);
  ASSERT_TRUE(put_write(make_version(2)));
  EXPECT_EQ(find_highest_id(null_key_), plain.id);
  const WriteRecord suspended = make_version(3, kSaved, /*is_null=*/true);
  ASSERT_TRUE(put_write(suspended));
  EXPECT_EQ(find_highest_id(null_key_), suspended.id);
  EXPECT_EQ(get_write_count(), 2);
}

TEST_F(VersionHistoryTest, CheckpointKeepsVersionsBelowAnUnsavedHead) {
  const WriteRecord first = make_version(1, kCommitted);
  ASSERT_TRUE(put_write(first));
  ASSERT_TRUE(put_write(make_version(2, kCommitted)));
  ASSERT_TRUE(run_task(store->collect_records(kShard, 5)));
  EXPECT_TRUE(has_write(first));
  EXPECT_EQ(find_highest_id(*find_version_key(first)), first.id);
  EXPECT_EQ(store->find_shard(kShard.group)->garbage_records.count, 0);
}

// Otherwise an owner that pulls the head would restore the version.
TEST_F(VersionHistoryTest, RemovalOutlastsTheHeadOfItsVersion) {
  const WriteRecord version = make_version(1);
  const WriteRecord removal = make_removal(2, version);
  ASSERT_TRUE(put_write(version));
  ASSERT_TRUE(put_write(removal));
  ASSERT_TRUE(run_task(store->collect_records(kShard, 5)));
  EXPECT_EQ(find_highest_id(removal.key), removal.id);
  ASSERT_TRUE(put_write(make_version(3)));
  ASSERT_TRUE(run_task(store->collect_records(kShard, 5)));
  EXPECT_EQ(find_highest_id(removal.key), std::nullopt);
  EXPECT_EQ(get_write_count(), 1);
}

// The checkpoint precedes the second write, so an owner that has missed it still offers the first.
TEST_F(VersionHistoryTest, PulledHeadDoesNotRestoreARemovedVersion) {
  const WriteRecord version = make_version(1);
  const WriteRecord removal = make_removal(2, version);
  ASSERT_TRUE(put_write(version));
  ASSERT_TRUE(put_write(removal));
  WriteRecord successor = make_version(3);
  successor.begin_epoch = 5;
  ASSERT_TRUE(put_write(successor));
  ASSERT_TRUE(run_task(store->collect_records(kShard, 5)));
  ASSERT_TRUE(put_write(version));
  EXPECT_EQ(find_highest_id(removal.key), std::nullopt);
  ASSERT_TRUE(run_task(store->flush_index()));
  ASSERT_TRUE(restart_store());
  ASSERT_TRUE(put_write(version));
  EXPECT_EQ(find_highest_id(removal.key), std::nullopt);
  EXPECT_EQ(get_write_count(), 1);
}

TEST_F(VersionHistoryTest, DiscardedShardAcceptsVersionsFromBeforeTheHorizon) {
  const WriteRecord version = make_version(1);
  const WriteRecord successor = make_version(2);
  ASSERT_TRUE(put_write(successor));
  ASSERT_TRUE(run_task(store->collect_records(kShard, 5)));
  ASSERT_TRUE(run_task(store->discard_records(kShard)));
  ASSERT_TRUE(put_write(successor));
  ASSERT_TRUE(put_write(version));
  EXPECT_EQ(find_highest_id(*find_version_key(version)), version.id);
}

}  // namespace
}  // namespace dodeca
