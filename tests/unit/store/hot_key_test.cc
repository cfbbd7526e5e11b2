// Keys with many concurrent versions, and blobs with many links.

#include "record/tag_revision.h"
#include "record/tail_key.h"
#include "record/version_history.h"
#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;

constexpr std::uint64_t kWriteCount = 200;

WriteRecord make_version(std::uint64_t number, WriteState state, bool is_null = false) {
  WriteRecord record = make_write(number, "key", state);
  record.version->extension = VersionExtension{get_history_id(*record.version), is_null};
  return record;
}

WriteRecord make_tail(std::uint64_t number, std::vector<BlobReference> blobs) {
  WriteRecord record = make_write(number, std::to_string(number), kSaved);
  record.key.bucket = kTailBucket;
  record.blobs = std::move(blobs);
  return record;
}

// Every lookup misses, and one outside of a step aborts the test.
void open_uncached_store(SimulatedStore& node, std::size_t index_cache_bytes = 1 << 10) {
  node.options.capacity_bytes = 64 << 20;
  node.options.index_cache_bytes = index_cache_bytes;
  node.disk.get_options().index_miss_probability = 1;
  node.disk.get_options().index_filter_miss_probability = 1;
  node.format_and_open();
  ASSERT_TRUE(node.run_task(node.store->raise_format_version(kFeatureVersion5)));
}

// Writes `records` in one batch, after a write-back.
void put_batch(SimulatedStore& node, const std::vector<WriteRecord>& records) {
  ASSERT_TRUE(node.run_task(node.store->flush_index()));
  ASSERT_TRUE(node.store->find_write(kShard, {UINT64_MAX, 0}));  // Trims the caches.
  std::vector<std::optional<Result<PutWriteResult>>> results(records.size());
  for (std::size_t index = 0; index < records.size(); ++index) {
    const WriteRecord& record = records[index];
    const bool has_own_blob = !record.blobs.empty() && record.blobs[0].id == record.id;
    node.process->spawn(capture_result(
        node.store->put_write(kShard, record,
                              SimulatedStore::make_blocks(record, has_own_blob ? 100 : 0), {}),
        results[index]));
  }
  ASSERT_TRUE(node.simulator.run_until([&] { return results.back().has_value(); }, 100s));
  for (const auto& result : results) ASSERT_TRUE(*result) << result->error().message;
}

class HotKeyTest : public testing::Test, public SimulatedStore {
 protected:
  const ShardStatus& get_shard() { return *store->find_shard(kShard.group); }
  std::size_t measure_largest_row(std::string_view first_key = "", std::string_view end_key = "~") {
    EXPECT_TRUE(run_task(store->flush_index()));
    const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
    const auto cursor = snapshot.indexes.at("index").create_cursor(
        std::string(end_key), [](auto /*key*/) { return Status(); });
    std::size_t size = 0;
    for (cursor->seek(first_key); cursor->is_valid(); cursor->advance())
      size = std::max(size, cursor->get_key().size() + cursor->get_value().size());
    return size;
  }

  const WriteRecord source_ = make_write(1, "source", kSaved);
};

TEST_F(HotKeyTest, VersionDoesNotLookUpTheOtherVersionsOfItsHead) {
  open_uncached_store(*this);
  std::vector<WriteRecord> records;
  for (std::uint64_t number = 1; number <= kWriteCount; ++number)
    records.push_back(make_version(number, kCommitted));
  put_batch(*this, records);
  for (const WriteRecord& record :
       {make_version(kWriteCount + 1, kCommitted), make_version(2, kSaved)}) {
    const std::uint64_t initial_count = disk.get_counters().index_read_count;
    put_batch(*this, {record});
    EXPECT_LT(disk.get_counters().index_read_count - initial_count, kWriteCount / 4);
  }
}

TEST_F(HotKeyTest, CopyNeitherReadsNorRewritesTheOtherLinks) {
  open_uncached_store(*this);
  std::vector<WriteRecord> records = {source_};
  for (std::uint64_t number = 2; number <= kWriteCount; ++number)
    records.push_back(make_tail(number, source_.blobs));
  put_batch(*this, records);
  const std::uint64_t initial_count = disk.get_counters().index_read_count;
  put_batch(*this, {make_tail(kWriteCount + 1, source_.blobs)});
  EXPECT_LT(disk.get_counters().index_read_count - initial_count, kWriteCount / 4);
  EXPECT_LT(measure_largest_row(), 500);
}

TEST_F(HotKeyTest, Format4ListsAllLinksInTheEntry) {
  format_and_open();
  ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion4)));
  for (std::uint64_t number = 2; number <= kWriteCount; ++number)
    ASSERT_TRUE(put_write(make_tail(number, source_.blobs), 0));
  EXPECT_GT(measure_largest_row(), kWriteCount * sizeof(WriteId) / 2);
}

// The parameter is the size of the index cache.
class LinkRowTest : public HotKeyTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(LinkRowTest, EveryLinkFollowsItsBlobAndTheLastOneFreesIt) {
  constexpr std::uint64_t kTailCount = 20;
  const WriteRecord late_source = make_write(100, "late", kSaved);
  open_uncached_store(*this, GetParam());
  std::vector<WriteRecord> records;
  for (std::uint64_t number = 2; number < 2 + kTailCount; ++number) {
    records.push_back(
        make_tail(number, {source_.blobs[0], late_source.blobs[0], source_.blobs[0]}));
  }
  records.push_back(source_);
  put_batch(*this, records);
  EXPECT_EQ(get_shard().incomplete_write_count, kTailCount);
  put_batch(*this, {late_source});
  EXPECT_EQ(get_shard().incomplete_write_count, 0);
  ASSERT_TRUE(restart_without_index());
  EXPECT_EQ(get_shard().incomplete_write_count, 0);

  records.insert(records.begin(), {records.back(), late_source});
  records.pop_back();
  for (const WriteRecord& record : records) {
    EXPECT_EQ(get_shard().piece_bytes, 200);
    WriteRecord tombstone = make_write(1000 + record.version->tag.counter, "", kSaved, 0);
    tombstone.key = record.key;
    put_batch(*this, {tombstone});
    ASSERT_TRUE(restart_store());
  }
  EXPECT_EQ(get_shard().piece_bytes, 0);
  EXPECT_EQ(measure_largest_row("L", "M"), 0);
}

INSTANTIATE_TEST_SUITE_P(CacheSizes, LinkRowTest, testing::Values(1 << 10, 16 << 20));

// Returns a saved write of one name, which may follow or remove one of `earlier_records`.
WriteRecord draw_history_record(Random& random, const std::vector<WriteRecord>& earlier_records) {
  const std::uint64_t number = earlier_records.size() + 1;
  if (number < 4 || random.draw_bool(0.1)) return make_write(number, "key", kSaved);
  const WriteRecord& base = random.draw_element(earlier_records);
  const std::optional<ObjectKey> version_key = find_version_key(base);
  if (!version_key || random.draw_bool(0.5))
    return make_version(number, kSaved, /*is_null=*/random.draw_bool(0.3));
  const bool is_link = random.draw_bool(0.4);
  WriteRecord record = make_write(number, "key", kSaved, is_link || random.draw_bool(0.3) ? 1 : 0);
  if (!record.blobs.empty()) record.blobs = base.blobs;
  if (is_link) {
    record.version->extension = make_explicit_extension(*base.version);
    record.version->extension.modify_value().is_link = true;
  } else {
    record.key = *version_key;
  }
  if (!is_link || random.draw_bool(0.5)) {
    assign_derived_tag(*record.version, WriteKind::kConditional, base.version->tag,
                       {number, record.id});
  }
  return record;
}

class HistoryLookupTest : public testing::TestWithParam<int> {};

TEST_P(HistoryLookupTest, BatchesAndCollectionsReadOnlyWhatTheirStepsHaveLoaded) {
  SimulatedStore node(GetParam());
  open_uncached_store(node);
  Random random(GetParam());
  const double saved_probability = GetParam() % 2 == 0 ? 0.03 : 0.3;
  std::vector<WriteRecord> records;
  for (Epoch round = 1; round <= 60; ++round) {
    std::vector<WriteRecord> batch;
    for (int count = random.draw_between(1, 8); count > 0; --count) {
      if (records.empty() || random.draw_bool(0.5)) {
        records.push_back(draw_history_record(random, records));
        records.back().begin_epoch = round;
      }
      const std::size_t max_age = random.draw_bool(0.7) ? 3 : records.size();
      WriteRecord record = records.rbegin()[random.draw_below(std::min(records.size(), max_age))];
      record.is_saved = random.draw_bool(saved_probability);
      if (!record.is_saved && random.draw_bool(0.2)) record.version.reset();
      batch.push_back(std::move(record));
    }
    ASSERT_NO_FATAL_FAILURE(put_batch(node, batch));
    if (round % 15 != 0) continue;
    put_batch(node, {make_write(1000 + round, "other", kSaved)});
    ASSERT_TRUE(node.run_task(node.store->collect_records(kShard, round - 5)));
  }
  ASSERT_TRUE(node.run_task(node.store->discard_records(kShard)));
  EXPECT_EQ(node.store->find_shard(kShard.group)->write_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HistoryLookupTest, testing::Range(0, 40));

}  // namespace
}  // namespace dodeca
