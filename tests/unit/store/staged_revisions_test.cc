#include "common/revision_id.h"
#include "common/tag_revision.h"
#include "simulated_store.h"

namespace dodeca {
namespace {

using enum WriteState;

// `stage_` is a revision of `base_`, which `successor_` replaces.
class StagedRevisionsTest : public StoreTest {
 protected:
  StagedRevisionsTest() {
    stage_.id = make_revision_id(stage_.id, base_.version->tag);
    stage_.blobs = base_.blobs;
  }

  void put_writes() {
    ASSERT_TRUE(put_write(base_));
    ASSERT_TRUE(put_write(stage_, 0));
    ASSERT_TRUE(put_write(successor_, 0));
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

TEST_F(StagedRevisionsTest, SavedSuccessorRemovesTheStageAlsoInAReplayAndARebuild) {
  put_writes();
  expect_stage_presence(false);
  ASSERT_TRUE(restart_store());
  expect_stage_presence(false);
  ASSERT_TRUE(restart_without_index());
  expect_stage_presence(false);
}

TEST_F(StagedRevisionsTest, ConditionalSuccessorRemovesTheStage) {
  successor_.version->tag = replace_last_revision(base_.version->tag, {1, successor_.id});
  ++successor_.version->tag.write_id.random;
  put_writes();
  expect_stage_presence(false);
}

TEST_F(StagedRevisionsTest, UnsavedSuccessorKeepsTheStage) {
  successor_.is_saved = false;
  put_writes();
  expect_stage_presence(true);
}

TEST_F(StagedRevisionsTest, SavedRevisionKeepsTheStage) {
  successor_.version = Version{replace_last_revision(base_.version->tag, {1, successor_.id})};
  successor_.blobs = base_.blobs;
  put_writes();
  expect_stage_presence(true);
}

TEST_F(StagedRevisionsTest, StagedCompletionWithTheSameBlobsStays) {
  stage_.id = make_write(2, "a", kStaged).id;
  put_writes();
  expect_stage_presence(true);
}

}  // namespace
}  // namespace dodeca
