#include <gtest/gtest.h>

#include "record/index_name.h"
#include "record/link_origin.h"
#include "record/tag_revision.h"
#include "record/upload_rules.h"

namespace dodeca {
namespace {

WriteRecord make_version(std::uint64_t number, bool is_saved = false) {
  const WriteId id{number, mix_bits(number)};
  return {id, 1, {BucketId{1}, "key"}, {{id, 10}}, Version{{number, 1, id}}, is_saved};
}

const std::vector<KeyVersion> kVersions = {get_key_version(make_version(2)),
                                           get_key_version(make_version(4))};

TEST(SupersessionTest, OnlyASavedHigherVersionSupersedesAVersion) {
  EXPECT_TRUE(is_superseded(make_version(1), {kVersions, true}));
  EXPECT_FALSE(is_superseded(make_version(1), {kVersions, false}));
  EXPECT_FALSE(is_superseded(make_version(2), {kVersions, true}));
  EXPECT_FALSE(is_superseded(make_version(3), {kVersions, true}));
  WriteRecord stage = make_version(1);
  stage.version.reset();
  EXPECT_FALSE(is_superseded(stage, {kVersions, true}));
}

TEST(SupersessionTest, SavedVersionSupersedesExactlyTheLowerOnes) {
  EXPECT_EQ(find_superseded_versions(make_version(5), {kVersions}).size(), 0);
  EXPECT_EQ(find_superseded_versions(make_version(2, true), {kVersions}).size(), 0);
  EXPECT_EQ(find_superseded_versions(make_version(4, true), {kVersions}).size(), 1);
  EXPECT_EQ(find_superseded_versions(make_version(5, true), {kVersions}).size(), 2);
}

TEST(SupersessionTest, StagedRevisionIsObsoleteOnlyAfterOtherContent) {
  const WriteRecord base = make_version(1);
  WriteRecord stage{{2, 2}, 1, base.key, base.blobs};
  const Tag other_content = make_version(3).version->tag;
  EXPECT_FALSE(is_obsolete_stage(stage, base, other_content));
  assign_origin(stage, base.id);
  EXPECT_TRUE(is_obsolete_stage(stage, base, other_content));
  EXPECT_FALSE(is_obsolete_stage(stage, base, replace_last_revision(base.version->tag, {1, {3}})));
}

TEST(SupersessionTest, CheckpointKeepsOnlyALowestVersionThatIsNoTombstone) {
  const KeyVersions key{kVersions};
  EXPECT_EQ(find_garbage_epoch(key, kVersions[0].id, 1, /*is_tombstone=*/false), std::nullopt);
  EXPECT_EQ(find_garbage_epoch(key, kVersions[0].id, 1, /*is_tombstone=*/true), 2);
  EXPECT_EQ(find_garbage_epoch(key, kVersions[1].id, 1, /*is_tombstone=*/false), 1);
}

TEST(SupersessionTest, PartWithoutItsOpenRecordIsGarbageFromTheUploadsEpoch) {
  const ObjectKey part = make_part_key(make_upload_key({}, {kVersions[0].id, 3}), 1);
  EXPECT_EQ(find_part_garbage_epoch(part, {kVersions}, std::nullopt), std::nullopt);
  EXPECT_EQ(find_part_garbage_epoch(part, {}, std::nullopt), 3);
  EXPECT_EQ(find_part_garbage_epoch(part, {}, 2), 2);
}

}  // namespace
}  // namespace dodeca
