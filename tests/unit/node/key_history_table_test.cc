#include "node/services/key_history_table.h"

#include <gtest/gtest.h>

#include "record/index_name.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

class KeyHistoryTableTest : public testing::Test {
 protected:
  // The counter of each write's ticket is its id.
  static PutWriteRequest make_stage(std::uint64_t id, const ObjectKey& key, Duration age = {},
                                    bool is_ordered = false) {
    return {.record = {.id = {id, 0}, .key = key},
            .request_age = age,
            .queue_entry = QueueEntry{.ticket = {1, id, {id, 0}},
                                      .request_age = age,
                                      .is_ordered = is_ordered,
                                      .has_own_tag = !is_ordered,
                                      .is_queued_by_ticket = true}};
  }
  PutWriteResponse stage_write(const PutWriteRequest& request) {
    PutWriteResponse response;
    table_.finish_stage(table_.add_stage(request, stored_, now_).value(), now_, response);
    return response;
  }
  Status commit_write(PutWriteRequest request, WriteKind kind = WriteKind::kUnconditional) {
    const Tag tag{1, request.record.id.timestamp_us, request.record.id};
    request.record.version = Version{.tag = tag, .kind = kind};
    const KeyHistoryTable::Commit commit = KeyHistoryTable::prepare_commit(request, now_).value();
    DODECA_RETURN_IF_ERROR(table_.admit_commit(commit));
    table_.add_commit(commit, tag);
    return {};
  }
  KeyHistory query_history(HistoryQuery query) {
    return table_.answer_query({{}, object_, query}, stored_, now_);
  }
  QueueState query_state(const PutWriteRequest& stage) {
    const QueueEntry& entry = *stage.queue_entry;
    return query_history({.write_id = stage.record.id,
                          .request_age = entry.request_age,
                          .is_ordered = entry.is_ordered,
                          .queue_entry = entry})
        .queue_state.value();
  }

  const ObjectKey object_{BucketId{1}, "key"};
  const TimePoint start_time_{1min};
  KeyHistoryTable::StoredState stored_{start_time_};
  TimePoint now_{1h};
  KeyHistoryTable table_;
};

TEST_F(KeyHistoryTableTest, OnlyACommitOfTheSameKeyEndsAStalledTicket) {
  const ObjectKey part = make_part_key(make_upload_key(object_, {{1, 1}, 1}), 1);
  stage_write(make_stage(2, object_));
  now_ += 2s;
  for (const ObjectKey& key : {part, object_}) {
    stage_write(make_stage(4, key));
    ASSERT_TRUE(commit_write(make_stage(4, key)));
    EXPECT_EQ(stage_write(make_stage(3, object_)).concurrent_proposal.has_value(), key == part);
  }
}

TEST_F(KeyHistoryTableTest, StageLearnsTheTicketsAndTheArrivalsOfAllOtherWrites) {
  stage_write(make_stage(1, object_, 3s));
  stage_write(make_stage(5, object_, 1s));
  PutWriteRequest stage = make_stage(2, object_, 2s);
  const PutWriteResponse response = stage_write(stage);
  EXPECT_EQ(response.concurrent_proposal.value().time_ms, 5);
  // The write with the higher ticket is undone only by a raised one.
  EXPECT_EQ(response.queue_state.value().idle_time, 3s);
  stage.queue_entry->ticket.counter = 6;
  EXPECT_EQ(query_state(stage).idle_time, 1s);
}

TEST_F(KeyHistoryTableTest, IdleTimeOmitsTheWritesThatHaveSeenTheTicket) {
  const PutWriteRequest stage = make_stage(1, object_);
  const QueueState first_state = stage_write(stage).queue_state.value();
  now_ += 500ms;
  stage_write(make_stage(2, object_));
  ASSERT_TRUE(commit_write(make_stage(2, object_)));
  EXPECT_EQ(query_state(stage).idle_time, first_state.idle_time);
  EXPECT_EQ(query_state(stage).ticket_number, first_state.ticket_number);
}

TEST_F(KeyHistoryTableTest, WriteFromBeforeTheUpgradeChangesToTheOrderOfTickets) {
  PutWriteRequest old_stage = make_stage(2, object_, 1s, /*is_ordered=*/true);
  old_stage.queue_entry->is_queued_by_ticket = false;
  stage_write(old_stage);
  const PutWriteRequest stage = make_stage(1, object_, {}, /*is_ordered=*/true);
  EXPECT_EQ(stage_write(stage).queue_state.value().predecessor_count, 1);
  old_stage.queue_entry->is_queued_by_ticket = true;
  EXPECT_EQ(query_state(old_stage).predecessor_count, 1);
  EXPECT_EQ(query_state(stage).predecessor_count, 0);
}

TEST_F(KeyHistoryTableTest, FloodOfPutsEvictsNoOrderedWrite) {
  for (std::uint64_t id = 1; id < 300; ++id) stage_write(make_stage(id, object_));
  const PutWriteRequest stage = make_stage(300, object_, {}, /*is_ordered=*/true);
  const QueueState state = stage_write(stage).queue_state.value();
  EXPECT_EQ(state.earlier_write_count, 255);
  for (std::uint64_t id = 301; id < 600; ++id) stage_write(make_stage(id, object_));
  EXPECT_EQ(query_state(stage).ticket_number, state.ticket_number);
}

// The unconditional predecessors run concurrently, and so count as one.
TEST_F(KeyHistoryTableTest, UnconditionalWriteWaitsOnlyForOrderedOnes) {
  stage_write(make_stage(1, object_));
  EXPECT_EQ(stage_write(make_stage(2, object_, {}, true)).queue_state->predecessor_count, 1);
  EXPECT_EQ(stage_write(make_stage(3, object_)).queue_state->predecessor_count, 1);
  EXPECT_EQ(stage_write(make_stage(4, object_, {}, true)).queue_state->predecessor_count, 2);
  const ObjectKey version = make_version_key(object_, {1, 1, {1, 1}});
  PutWriteRequest change = make_stage(5, version, {}, true);
  EXPECT_EQ(stage_write(change).queue_state->predecessor_count, 0);
  change = make_stage(6, version, {}, true);
  change.queue_entry->selects_latest_version = true;
  EXPECT_EQ(stage_write(change).queue_state->predecessor_count, 4);
}

TEST_F(KeyHistoryTableTest, FinishedChangeOfALaterVersionBlocksNoChangeOfItsFirstBase) {
  const auto make_change = [&](std::uint64_t id, std::uint64_t version_counter) {
    PutWriteRequest change =
        make_stage(id, make_version_key(object_, {1, 1, {1, version_counter}}), {}, true);
    change.queue_entry->selects_latest_version = true;
    return change;
  };
  stage_write(make_change(2, 1));
  stage_write(make_change(2, 2));
  ASSERT_TRUE(commit_write(make_change(2, 2), WriteKind::kTagRevision));
  EXPECT_EQ(stage_write(make_change(3, 1)).queue_state->predecessor_count, 0);
}

TEST_F(KeyHistoryTableTest, FullQueueKeepsItsFirstWrite) {
  const PutWriteRequest first = make_stage(1, object_, {}, true);
  const std::uint64_t ticket_number = stage_write(first).queue_state->ticket_number;
  for (std::uint64_t id = 2; id <= 300; ++id) stage_write(make_stage(id, object_, {}, true));
  EXPECT_EQ(query_state(first).ticket_number, ticket_number);
}

TEST_F(KeyHistoryTableTest, OvertakenWriteStaysRefused) {
  const PutWriteRequest stage = make_stage(1, object_);
  stage_write(stage);
  now_ += kRunningWriteTimeout;
  EXPECT_TRUE(query_state(make_stage(2, object_, {}, true)).has_stalled_predecessor);
  EXPECT_TRUE(query_state(stage).is_overtaken);
  EXPECT_FALSE(commit_write(stage));
}

TEST_F(KeyHistoryTableTest, EvictionKeepsBoundsOfTicketsAndArrivals) {
  EXPECT_EQ(stage_write(make_stage(1'000'000, object_)).queue_state->memory_age,
            now_ - start_time_);
  for (std::uint64_t id = 1; id < 600'000; ++id)
    stage_write(make_stage(id, {object_.bucket, std::to_string(id)}, 1s));
  now_ += 5s;
  const PutWriteResponse response = stage_write(make_stage(2, object_));
  EXPECT_EQ(response.concurrent_proposal.value().time_ms, 1'000'000);
  EXPECT_EQ(response.queue_state->memory_age, 5s);
}

TEST_F(KeyHistoryTableTest, ReportsTheEarliestStatedArrivalOfEachKindOfWriteToRelease04) {
  stage_write(make_stage(1, object_, 1s));
  ASSERT_TRUE(commit_write(make_stage(1, object_, 4s)));
  stage_write(make_stage(2, object_, 3s, true));
  ASSERT_TRUE(commit_write(make_stage(2, object_), WriteKind::kConditional));
  stage_write(make_stage(3, object_, 2s));
  stage_write({.record = {.id = {99, 0}, .key = object_}, .request_age = 5s});
  const KeyHistory history = query_history({{99, 0}, 5s});
  EXPECT_EQ(history.unconditional_version_delay, 1s);
  EXPECT_EQ(history.version_delay, 2s);
  EXPECT_EQ(history.pending_write_delay, 3s);
}

// Such a stage follows a fence.
TEST_F(KeyHistoryTableTest, StageThatMayFollowItsCommitOverwritesNoDelayedWrite) {
  PutWriteRequest request = make_stage(1, object_);
  request.is_repeated = true;
  request.request_age.reset();
  stage_write(request);
  ASSERT_TRUE(commit_write(request));
  EXPECT_FALSE(query_history({{99, 0}, 5s}).unconditional_version_delay);
}

}  // namespace
}  // namespace dodeca
