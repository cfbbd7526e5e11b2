#include "node/services/key_history_table.h"

#include <gtest/gtest.h>

#include "record/index_name.h"

namespace dodeca {
namespace {

class KeyHistoryTableTest : public testing::Test {
 protected:
  // Each write proposes its id as its counter.
  static PutWriteRequest make_stage(std::uint64_t id, const ObjectKey& key, Duration age = {}) {
    return {.record = {.id = {id, 0}, .key = key},
            .proposal = TagProposal{.epoch = 1, .time_ms = id},
            .request_age = age};
  }
  void commit_write(PutWriteRequest request, WriteKind kind = WriteKind::kUnconditional) {
    const Tag tag{1, request.record.id.timestamp_us, request.record.id};
    request.record.version = Version{.tag = tag, .kind = kind};
    table_.add_commit(KeyHistoryTable::prepare_commit(request, now_).value(), tag);
  }
  KeyHistory query_history(Duration age) {
    return table_.answer_query({}, object_, {{99, 0}, age}, now_);
  }

  const ObjectKey object_{BucketId{1}, "key"};
  TimePoint now_{1h};
  KeyHistoryTable table_;
};

TEST_F(KeyHistoryTableTest, OnlyACommitOfTheSameKeyEndsAProposal) {
  const ObjectKey part = make_part_key(make_upload_key(object_, {{1, 1}, 1}), 1);
  table_.add_stage(make_stage(2, object_), now_);
  for (const ObjectKey& key : {part, object_}) {
    table_.add_stage(make_stage(4, key), now_);
    commit_write(make_stage(4, key));
    EXPECT_EQ(table_.add_stage(make_stage(3, object_), now_).proposal.has_value(), key == part);
  }
}

TEST_F(KeyHistoryTableTest, StageLearnsOnlyTheProposalsOfEarlierRequests) {
  table_.add_stage(make_stage(1, object_, 3s), now_);
  table_.add_stage(make_stage(5, object_, 1s), now_);
  EXPECT_EQ(table_.add_stage(make_stage(2, object_, 2s), now_).proposal.value().time_ms, 1);
}

TEST_F(KeyHistoryTableTest, ReportsTheEarliestStatedArrivalOfEachKindOfWrite) {
  table_.add_stage(make_stage(1, object_, 1s), now_);
  commit_write(make_stage(1, object_, 4s));
  table_.add_stage(make_stage(2, object_, 3s), now_);
  commit_write(make_stage(2, object_), WriteKind::kConditional);
  table_.add_stage(make_stage(3, object_, 2s), now_);
  table_.add_stage(make_stage(99, object_), now_);
  const KeyHistory history = query_history(5s);
  EXPECT_EQ(history.unconditional_version_delay, 1s);
  EXPECT_EQ(history.version_delay, 2s);
  EXPECT_EQ(history.pending_write_delay, 3s);
}

// Such a stage follows a fence, or completes the write of another gateway.
TEST_F(KeyHistoryTableTest, StageThatMayFollowItsCommitIsNoEvidenceOfAnArrival) {
  PutWriteRequest request = make_stage(1, object_);
  request.is_repeated = true;
  request.request_age.reset();
  table_.add_stage(request, now_);
  EXPECT_FALSE(query_history(5s).pending_write_delay);
  commit_write(request);
  EXPECT_FALSE(query_history(5s).version_delay);
}

}  // namespace
}  // namespace dodeca
