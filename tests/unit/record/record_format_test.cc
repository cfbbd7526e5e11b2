#include <gtest/gtest.h>

#include "common/serialization.h"
#include "record/link_origin.h"
#include "record/record_validation.h"
#include "record/tag_revision.h"
#include "support/random_record.h"

namespace dodeca {
namespace {

constexpr WriteId kId{1'700'000'000'000'000, 0x1234'5678'9abc'def0};
const Tag kBase{5, 1000, {1'600'000'000'000'000, 77}};

WriteRecord make_plain_record() {
  return {kId, 7, {BucketId{1}, "key"}, {{kId, 100}}, Version{{7, 2000, kId}}};
}

TEST(RecordFormatTest, EveryFieldSurvivesTheWire) {
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    const WriteRecord record = RecordGenerator(random).draw_record();
    ASSERT_EQ(deserialize<WriteRecord>(serialize(record)).value(), record) << round;
  }
}

TEST(RecordFormatTest, RegisterKeyIsSentAndIndexedAsInFormat3) {
  const ObjectKey key{BucketId{1}, "k"};
  for (const auto& [name, number] :
       {std::pair(Register::kPromise, 1U), {Register::kAcceptance, 2}}) {
    const ObjectKey register_key = make_register_key(key, name);
    const ObjectKey upload_key = make_upload_key(key, {{0, number}, 0});
    EXPECT_EQ(serialize(register_key), serialize(upload_key));
    EXPECT_EQ(deserialize<ObjectKey>(serialize(upload_key)).value(), register_key);
    EXPECT_EQ(make_index_name(register_key), make_index_name(upload_key));
    EXPECT_EQ(parse_index_name(key.bucket, KeyKind::kUpload, make_index_name(upload_key)),
              register_key);
  }
}

TEST(RecordFormatTest, IndexListsTheNewestVersionOfANameFirst) {
  const auto make_name = [](std::string name, Epoch epoch) {
    return make_index_name({.name = std::move(name),
                            .kind = KeyKind::kVersion,
                            .version_id = VersionId{epoch, 1, kId}});
  };
  EXPECT_LT(make_name("a", 2), make_name("a", 1));
  EXPECT_LT(make_name("a", 1), make_name("ab", 2));
}

TEST(RecordFormatTest, DerivedTagsSortInTheOrderOfTheirKinds) {
  const auto derive_tag = [](WriteKind kind, Tag base, std::uint64_t counter) {
    Version version;
    assign_derived_tag(version, kind, std::move(base), {counter, kId});
    EXPECT_EQ(version.kind, kind);
    EXPECT_EQ(version.tag.get_record_id(), kId);
    return version.tag;
  };
  const std::vector<Tag> tags = {derive_tag(WriteKind::kWithdrawal, {}, 0),
                                 kBase,
                                 derive_tag(WriteKind::kCopy, kBase, 0),
                                 derive_tag(WriteKind::kTagRevision, kBase, 1),
                                 derive_tag(WriteKind::kGuard, kBase, 7),
                                 derive_tag(WriteKind::kMetadataRevision, kBase, 1),
                                 derive_tag(WriteKind::kConditional, kBase, 1),
                                 {kBase.epoch, kBase.counter + 1, {}}};
  EXPECT_EQ(std::ranges::adjacent_find(tags, std::greater_equal()), tags.end());
}

TEST(RecordFormatTest, OriginOutlastsFormat3) {
  WriteRecord record = make_plain_record();
  record.version.reset();
  assign_origin(record, kBase.write_id);
  const WriteId same_low_bits{1, kBase.write_id.random};
  EXPECT_TRUE(has_origin(record, kBase.write_id));
  EXPECT_FALSE(has_origin(record, same_low_bits));
  reduce_to_format_3(record);
  EXPECT_TRUE(record.origin.is_default());
  EXPECT_TRUE(has_origin(record, kBase.write_id));
  EXPECT_FALSE(has_origin(record, increment_id(kBase.write_id)));
}

TEST(RecordFormatTest, Format3KeepsTheSupersededDateOfAVersionKey) {
  WriteRecord record = make_plain_record();
  record.key.kind = KeyKind::kVersion;
  record.key.version_id = kNullVersionId;
  record.version->attributes.superseded_date = WallTime(1h);
  WriteRecord reduced = record;
  reduce_to_format_3(reduced);
  EXPECT_EQ(reduced, record);
}

TEST(RecordFormatTest, FieldsWithoutRulesAreRefused) {
  const auto change_extension = [](VersionExtension extension) {
    return [=](WriteRecord& record) { record.version->extension = extension; };
  };
  const std::pair<const char*, std::function<void(WriteRecord&)>> cases[] = {
      {"blob.layout", [](WriteRecord& record) { record.blobs[0].layout = BlobLayout{8}; }},
      {"blob.manifest", [](WriteRecord& record) { record.blobs[0].manifest = TailManifest{{{}}}; }},
      {"version.kind", [](WriteRecord& record) { record.version->kind = WriteKind{9}; }},
      {"version.extension", change_extension({.history_id = VersionId{}})},
      {"version.extension", change_extension({.encryption = {EncryptionMode::kClusterKey}})},
      {"version.extension", change_extension({.replication_state = ReplicationState::kPending})},
  };
  EXPECT_TRUE(validate_record(make_plain_record()));
  for (const auto& [field, change_record] : cases) {
    WriteRecord record = make_plain_record();
    change_record(record);
    const Status status = validate_record(deserialize<WriteRecord>(serialize(record)).value());
    ASSERT_TRUE(has_error_code(status, ErrorCode::kInvalidArgument)) << field;
    EXPECT_NE(status.error().message.find(field), std::string::npos) << status.error().message;
  }
}

}  // namespace
}  // namespace dodeca
