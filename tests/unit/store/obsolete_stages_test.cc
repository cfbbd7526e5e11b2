#include "record/format_conversion.h"
#include "record/link_origin.h"
#include "record/tag_revision.h"
#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;

// `stage_` is a revision of `base_`, which `successor_` replaces.
class ObsoleteStagesTest : public StoreTest, public testing::WithParamInterface<FeatureVersion> {
 protected:
  ObsoleteStagesTest() {
    EXPECT_TRUE(run_task(store->raise_format_version(GetParam())));
    assign_origin(stage_, base_.id);
    stage_.blobs = base_.blobs;
  }

  void put_writes() {
    ASSERT_TRUE(put_write(base_));
    ASSERT_TRUE(put_write(stage_, 0));
    ASSERT_TRUE(put_write(successor_, 0));
  }
  // Makes `base_` and `stage_` completions of one upload.
  void set_upload_id(WriteId id) {
    base_.version->attributes.upload_id = {id, 1};
    assign_origin(stage_, id);
  }
  void expect_stage_presence(bool is_present) {
    EXPECT_EQ(store->find_write(kShard, stage_.id).value().has_value(), is_present);
    EXPECT_EQ(store->find_key_state(kShard, stage_.key).value().has_staged_writes, is_present);
    EXPECT_EQ(store->find_shard(kShard.group)->piece_bytes, is_present ? 100 : 0);
  }

  WriteRecord base_ = make_write(1, "a", kCommitted);
  WriteRecord stage_ = make_write(2, "a", kStaged);
  WriteRecord successor_ = make_write(3, "a", kSaved, 0);
};

TEST_P(ObsoleteStagesTest, SavedSuccessorRemovesTheStageAlsoInAReplayAndARebuild) {
  put_writes();
  expect_stage_presence(false);
  ASSERT_TRUE(restart_store());
  expect_stage_presence(false);
  ASSERT_TRUE(restart_without_index());
  expect_stage_presence(false);
}

TEST_P(ObsoleteStagesTest, ConditionalSuccessorRemovesTheStage) {
  successor_.version->tag = replace_last_revision(base_.version->tag, {1, successor_.id});
  ++successor_.version->tag.write_id.random;
  put_writes();
  expect_stage_presence(false);
}

TEST_P(ObsoleteStagesTest, UnsavedSuccessorKeepsTheStage) {
  successor_.is_saved = false;
  put_writes();
  expect_stage_presence(true);
}

TEST_P(ObsoleteStagesTest, SavedRevisionKeepsTheStage) {
  successor_.version = Version{replace_last_revision(base_.version->tag, {1, successor_.id})};
  successor_.blobs = base_.blobs;
  put_writes();
  expect_stage_presence(true);
}

TEST_P(ObsoleteStagesTest, SecondCompletionIsRemovedWithTheFirst) {
  set_upload_id(embed_origin({}, base_.id));
  ASSERT_TRUE(has_origin(base_, base_.version->attributes.upload_id->write_id));
  put_writes();
  expect_stage_presence(false);
}

TEST_P(ObsoleteStagesTest, SecondCompletionWithAFurtherBlobStays) {
  set_upload_id(embed_origin({}, base_.id));
  stage_.blobs.push_back(make_write(5, "a", kStaged).blobs.front());
  put_writes();
  expect_stage_presence(true);
}

TEST_P(ObsoleteStagesTest, SecondCompletionOutlastsOneWithoutAnOrigin) {
  set_upload_id({1, 1});
  put_writes();
  expect_stage_presence(true);
}

TEST_P(ObsoleteStagesTest, StagedCompletionWithTheSameBlobsStays) {
  stage_.id = make_write(2, "a", kStaged).id;
  stage_.origin = {};
  put_writes();
  expect_stage_presence(true);
}

INSTANTIATE_TEST_SUITE_P(Formats, ObsoleteStagesTest,
                         testing::Values(kFeatureVersion3, kFeatureVersion4));

}  // namespace
}  // namespace dodeca
