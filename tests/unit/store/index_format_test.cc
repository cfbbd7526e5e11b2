#include <boost/algorithm/hex.hpp>

#include "format_1_index.h"
#include "record/index_name.h"
#include "record/version_date.h"
#include "simulated_store.h"
#include "store/index/row_format.h"
#include "store/log/compact_coder.h"
#include "support/random_record.h"

namespace dodeca::store {
namespace {

constexpr std::string_view kEtag = "0123456789abcdef0123456789abcdef";

WriteRecord make_typical_write(std::uint64_t number, WriteState state, RowIndex row_count = 1,
                               std::optional<std::uint64_t> key_number = std::nullopt) {
  WriteRecord record =
      make_write(number, fmt::format("key{:04}", key_number.value_or(number)), state, row_count);
  if (record.version && row_count > 0) {
    record.version->attributes = {std::string(kEtag),
                                  WallTime(std::chrono::microseconds(record.id.timestamp_us + 1))};
  }
  return record;
}

std::string encode_hex(std::string_view bytes) {
  return boost::algorithm::hex_lower(std::string(bytes));
}

template <class Entry>
std::string encode_row(std::string_view key, const Entry& entry) {
  IndexBatch batch;
  add_row(batch, key, entry);
  return std::string(*batch.get_updates()[0].value);
}

TEST(CompactFormatTest, EveryFieldSurvivesTheLogAndTheIndex) {
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    const WriteRecord record = RecordGenerator(random).draw_record();
    const bool is_format_1 = round % 3 == 0;
    const auto encode_entry = [&](std::string_view key, const auto& entry) {
      return is_format_1 ? encode_format_1_row(entry) : encode_row(key, entry);
    };
    LogRecord log_record{kShard, random.draw_below(2), random.draw_bool(0.5),
                         WriteMutation{record}};
    std::vector<Block> blocks(random.draw_below(3));
    for (Block& block : blocks) block = make_block(record.id, 0, random.draw_below(3), 2);
    const EncodedRecord encoded = encode_record(log_record, blocks, kFeatureVersion4);
    const Buffer bytes = join_buffers(encoded.bytes);
    const auto decoded = decode_record_metadata(
        bytes.get_view().substr(sizeof(RecordHeader), encoded.head_size - sizeof(RecordHeader)));
    ASSERT_EQ(serialize(decoded.value()), serialize(log_record));
    ASSERT_EQ(std::get<WriteMutation>(decoded->mutation).write, record);

    IdEntry entry{WriteEntry{.incomplete_blob_count = std::uint32_t(random.draw_below(2)),
                             .location = {SegmentId{2}, random.draw_bits(), 100}},
                  {.begin_epoch = random.draw_bool(0.5) ? record.begin_epoch : 0,
                   .was_released = random.draw_bool(0.5),
                   .has_discarded_rows = random.draw_bool(0.5)}};
    if (random.draw_bool(0.3)) entry.blob.placement_hash = PlacementHash(random.draw_bits());
    entry.write->set_record(record);
    if (random.draw_bool(0.5)) entry.write->garbage_epoch = random.draw_below(3);
    if (random.draw_bool(0.2)) entry.write.reset();
    for (const BlobReference& blob : record.blobs) entry.blob.links.push_back({blob.id, 7});
    for (const RowRun& run : log_record.runs) {
      entry.blob.extents.push_back(
          {run, SegmentId{random.draw_below(3)}, random.draw_bits(), random.draw_bool(0.3)});
    }
    const NumericKey key = make_id_key(KeyPrefix::kEntry, kShard.group, record.id);
    IdEntry decoded_entry;
    ASSERT_TRUE(decode_row(key, encode_entry(key, entry), decoded_entry));
    ASSERT_EQ(serialize(decoded_entry), serialize(entry));
    ASSERT_EQ(decoded_entry.blob.extents, entry.blob.extents);

    if (!record.version) continue;
    ObjectKeyEntry key_entry{
        {{record.version->tag, record.id}}, record.is_saved, random.draw_below(2)};
    set_highest_version(key_entry, record);
    const std::string object_key = make_object_key(record.key, kShard.group);
    ObjectKeyEntry decoded_key;
    ASSERT_TRUE(decode_row(object_key, encode_entry(object_key, key_entry), decoded_key));
    ASSERT_EQ(decoded_key.versions, key_entry.versions);
    ASSERT_EQ(decoded_key.staged_write_count, key_entry.staged_write_count);
    ASSERT_EQ(find_highest_summary(object_key, decoded_key),
              is_format_1 ? std::nullopt : std::optional(summarize_version(record)));
  }
}

TEST(CompactFormatTest, PlainRecordHasTheBytesOfFormat2) {
  const WriteRecord record = make_typical_write(1, WriteState::kCommitted);
  LogRecord log_record{kShard, 0, false, WriteMutation{record}};
  const Buffer log_bytes = join_buffers(encode_record(log_record, {}, kFeatureVersion4).bytes);
  EXPECT_EQ(encode_hex(log_bytes.get_view().substr(sizeof(RecordHeader))),
            "00030204000000100000000000e5050b101d169256010100000000000000076b"
            "6579303030312380802001010123456789abcdef0123456789abcdefd00f00");
  IdEntry entry{WriteEntry{.location = {SegmentId{2}, 1000, 100}},
                {{{{0, 1, 50}, SegmentId{2}, 800}}, {{record.id, 1}}, record.begin_epoch}};
  entry.write->set_record(record);
  EXPECT_EQ(encode_hex(encode_row(make_id_key(KeyPrefix::kEntry, kShard.group, record.id), entry)),
            "00012a60010100000000000000076b6579303030318080200101040123456789"
            "abcdef0123456789abcdefd00f0102e8076400328f0301");
  ObjectKeyEntry key_entry{{{record.version->tag, record.id}}};
  set_highest_version(key_entry, record);
  EXPECT_EQ(encode_hex(encode_row("K", key_entry)),
            "00000000100000000000e5050b101d169256010116808020010123456789abcd"
            "ef0123456789abcdefd00f");
}

// This is how a record gains a field without a migration.
TEST(CompactFormatTest, LayoutWithAppendedFieldsReadsEarlierRecords) {
  const WriteRecord record = make_typical_write(1, WriteState::kSaved);
  const std::string bytes = encode_write_record(record);
  CompactDecoder decoder(bytes);
  WriteRecord decoded;
  code_write_record(decoder, decoded);
  for (int field = 0; field < 20; ++field) {
    std::uint64_t value = 1;
    decoder.code_unless(value, 0);
    EXPECT_EQ(value, 0);
  }
  EXPECT_TRUE(decoder.is_complete());
  EXPECT_EQ(decoded, record);

  WriteRecord extended = record;
  extended.version->attributes.superseded_date = WallTime(1s);
  CompactEncoder encoder;
  code_write_record(encoder, extended);
  encoder.code_bool(true);
  EXPECT_FALSE(decode_write_record(encoder.get_bytes()));
}

TEST_F(StoreTest, FieldsOfFormat4AreStoredOnlyFromThatFormat) {
  for (const FeatureVersion format : {kFeatureVersion3, kFeatureVersion4}) {
    ASSERT_TRUE(run_task(store->raise_format_version(format)));
    WriteRecord expected = make_typical_write(format, WriteState::kCommitted);
    expected.version->attributes.superseded_date = WallTime(1s);
    WriteRecord record = expected;
    record.origin = WriteId{1, 2};
    record.version->kind = WriteKind::kCopy;
    pack_superseded_date(expected.version->attributes);
    if (format == kFeatureVersion4) expected = record;
    ASSERT_TRUE(put_write(record));
    const BlobId blob{100, format};
    const PlacementHash hash{0xabcd'ef01};
    ASSERT_TRUE(run_task(store->put_blocks(kShard, blob, {make_block(blob, kShard.slot, 0, 10)},
                                           {.begin_epoch = format, .placement_hash = hash})));
    ASSERT_TRUE(run_task(store->flush_index()));
    for (const bool rebuilds_index : {false, true}) {
      ASSERT_TRUE(rebuilds_index ? restart_without_index() : restart_store());
      EXPECT_TRUE(has_write(expected));
      EXPECT_EQ(store->list_unlinked_blobs(kShard, {format}, 1).value().at(0).placement_hash,
                format == kFeatureVersion4 ? std::optional(hash) : std::nullopt);
    }
  }
}

class IndexMigrationTest : public StoreTest {
 protected:
  static constexpr std::uint64_t kKeyCount = 600;

  // Every key but each tenth is deleted.
  IndexMigrationTest() {
    for (std::uint64_t number = 1; number <= kKeyCount; ++number) {
      const WriteRecord record = make_typical_write(number, WriteState::kSaved);
      EXPECT_TRUE(put_write(record, 10));
      if (number % 10 == 0) {
        live_records_.push_back(record);
      } else {
        EXPECT_TRUE(
            put_write(make_typical_write(kKeyCount + number, WriteState::kSaved, 0, number)));
      }
    }
    EXPECT_TRUE(run_task(store->close()));
    convert_index_to_format_1(*this);
    options.index_cache_bytes = 4 << 10;
    disk.get_options().index_miss_probability = 0.5;
    EXPECT_TRUE(restart_store());
  }

  // Checks the listing, and returns the number of keys that it has passed.
  std::size_t check_listing() {
    std::vector<VersionSummary> expected;
    expected.reserve(live_records_.size());
    for (const WriteRecord& record : live_records_) expected.push_back(summarize_version(record));
    std::vector<VersionSummary> listed;
    std::size_t visit_count = 0;
    EXPECT_TRUE(store->scan_version_summaries(kBucket, KeyKind::kObject, "",
                                              [&](GroupId /*group*/, VersionSummary&& version) {
                                                ++visit_count;
                                                if (!version.is_tombstone)
                                                  listed.push_back(std::move(version));
                                                return true;
                                              }));
    EXPECT_EQ(listed, expected);
    return visit_count;
  }
  // Counts the stored rows of writes and keys that have, or do not have, the compact format.
  std::size_t count_rows(bool is_compact) {
    const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
    const auto cursor =
        snapshot.indexes.at("index").create_cursor("~", [](auto /*key*/) { return Status(); });
    std::size_t count = 0;
    for (cursor->seek(""); cursor->is_valid(); cursor->advance()) {
      count += std::string_view("EKk").find(cursor->get_key()[0]) != std::string_view::npos &&
               cursor->get_value().starts_with(kCompactMarker) == is_compact;
    }
    return count;
  }

  std::vector<WriteRecord> live_records_;
};

TEST_F(IndexMigrationTest, RewritesEveryRowAcrossCrashes) {
  int crash_count = 0;
  for (; count_rows(/*is_compact=*/false) > 0; ++crash_count) {
    ASSERT_LT(crash_count, 100);
    simulator.run_for(simulator.get_random().draw_duration(0s, 300ms));
    if (crash_count % 2 == 0) ASSERT_TRUE(run_task(store->flush_index()));
    check_listing();
    ASSERT_TRUE(restart_store());
  }
  EXPECT_GT(crash_count, 1);
  EXPECT_EQ(count_rows(/*is_compact=*/true), 2 * kKeyCount);
  for (const WriteRecord& record : live_records_) EXPECT_TRUE(has_write(record, 10));
  ASSERT_TRUE(restart_without_index());
  EXPECT_EQ(count_rows(/*is_compact=*/false), 0);
  check_listing();
}

TEST_F(IndexMigrationTest, LaterVersionsRewriteNoRow) {
  simulator.run_for(1min);
  const std::uint64_t page_count = disk.get_counters().index_page_count;
  ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion4)));
  simulator.run_for(1min);
  EXPECT_EQ(disk.get_counters().index_page_count, page_count);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(check_listing(), live_records_.size());
}

TEST_F(IndexMigrationTest, UsageCountsEachRecordOnceAcrossWritesAndCrashes) {
  ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion4)));
  const std::array groups = {store->list_shards().front().group};
  int step_count = 0;
  // Records enter and leave on both sides of the cursor.
  for (; !store->sum_bucket_usage(groups); ++step_count) {
    ASSERT_LT(step_count, 1000);
    WriteRecord& record = live_records_[step_count * 97 % live_records_.size()];
    ASSERT_TRUE(run_task(store->discard_record(store->list_shards().front(), record.id)));
    record.id.random += 1;
    record.blobs = {};
    ASSERT_TRUE(put_write(record));
    if (step_count % 4 == 0) ASSERT_TRUE(run_task(store->flush_index()));
    if (step_count % 3 == 0) ASSERT_TRUE(restart_store());
  }
  EXPECT_GT(step_count, 3);
  BucketUsage expected_usage;
  const ShardId shard = store->list_shards().front();
  const std::vector<WriteSummary> writes = store->list_writes(shard, {}, SIZE_MAX).value();
  for (const WriteSummary& write : writes)
    expected_usage += get_record_usage(store->find_write(shard, write.id).value()->record);
  EXPECT_EQ(expected_usage.object_count, live_records_.size());
  EXPECT_TRUE(store->sum_bucket_usage(groups)->begin()->second == expected_usage);
}

TEST_F(IndexMigrationTest, ListingThenPassesNoDeletedKeyAndLooksNothingUp) {
  simulator.run_for(1min);
  const std::uint64_t get_count = disk.get_counters().index_get_count;
  EXPECT_EQ(check_listing(), live_records_.size());
  EXPECT_EQ(disk.get_counters().index_get_count, get_count);

  // A tombstone still supersedes a late write, and a later write replaces it.
  EXPECT_TRUE(put_write(make_typical_write(1, WriteState::kCommitted))->is_superseded);
  live_records_.insert(live_records_.begin(),
                       make_typical_write(3 * kKeyCount, WriteState::kSaved, 1, 1));
  ASSERT_TRUE(put_write(live_records_.front()));
  ASSERT_TRUE(run_task(store->flush_index()));
  EXPECT_EQ(check_listing(), live_records_.size());
  ASSERT_TRUE(run_task(store->drop_bucket(kBucket)));
  ASSERT_TRUE(run_task(store->flush_index()));
  EXPECT_EQ(count_rows(/*is_compact=*/true), 0);
}

TEST_F(StoreTest, CounterUnderflowRebuildsTheIndex) {
  const WriteRecord record = make_write(1, "key", WriteState::kSaved);
  ASSERT_TRUE(put_write(record));
  ASSERT_TRUE(run_task(store->close()));
  crash_process(CrashMode::kKill);
  {
    const auto index = run_task(directory->open_index("index", nullptr)).value();
    const NumericKey key(KeyPrefix::kSegment, 1U);
    auto segment = deserialize<SegmentEntry>(**index->get(key, IndexAccess::kBlocking)).value();
    segment.live_bytes = 1;
    ASSERT_TRUE(index->apply({{key, serialize(segment)}}));
    ASSERT_TRUE(run_task(index->flush()));
  }
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(
      has_error_code(run_task(store->discard_record(kShard, record.id)), ErrorCode::kCorruption));
  run_task(store->wait_for_failure());
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_write(record));
}

}  // namespace
}  // namespace dodeca::store
