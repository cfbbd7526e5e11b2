#include "unit/raft/core_fixture.h"

namespace dodeca::raft {
namespace {

using LeaderTest = CoreTest;

TEST_F(LeaderTest, BeginsLogWithInitialMembershipAndOwnStartEntry) {
  become_leader();
  const FoundingId expected_id{mix_bits(to_integer(kOwnBootId)) | 2};
  const std::vector<LogEntry> expected = {{1, make_membership(3)},
                                          {1, StartEntry{kOwnBootId, expected_id}}};
  EXPECT_EQ(disk_.entries, expected);
}

TEST_F(LeaderTest, CommitsEntryOfEarlierTermOnlyWithOneOfItsOwn) {
  start_core(3, {.hard_state = {2}, .entries = make_commands({1, 2})});
  become_leader();
  acknowledge_index({2, 3}, 2);
  EXPECT_EQ(core_->get_commit_index(), 0);
  acknowledge_index({2, 3}, 3);
  EXPECT_EQ(core_->get_commit_index(), 3);
}

TEST_F(LeaderTest, AdvancesCommitIndexUnderSteadyWritesAndAnnouncesItWithoutTick) {
  become_recovered_leader();
  for (int i = 0; i < 5; ++i) {
    const LogIndex index = propose_command();
    flush_outputs();
    acknowledge_index({2, 3}, index - 1);
    EXPECT_EQ(core_->get_commit_index(), index - 1);
  }
  flush_outputs();
  acknowledge_index({2}, get_last_index());
  const auto requests = select_bodies<AppendRequest>(flush_outputs());
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[1].commit_index, get_last_index());
}

TEST_F(LeaderTest, CountsOwnEntriesOnlyWhenDurable) {
  become_recovered_leader();
  const LogIndex index = propose_command();
  EXPECT_EQ(core_->take_messages().size(), 2);
  acknowledge_index({2}, index);
  EXPECT_LT(core_->get_commit_index(), index);
  flush_outputs();
  EXPECT_EQ(core_->get_commit_index(), index);
}

TEST_F(LeaderTest, BatchesAndPipelinesWithinBoundedWindow) {
  become_recovered_leader();
  std::size_t sent_entry_count = 0;
  for (int batch = 0; batch < 20; ++batch) {
    propose_command();
    propose_command();
    for (const auto& request : select_bodies<AppendRequest>(flush_outputs())) {
      EXPECT_EQ(request.entries.size(), 2);
      sent_entry_count += request.entries.size();
    }
  }
  EXPECT_EQ(sent_entry_count, 2 * 8 * 2) << "2 followers, 8 batches, 2 entries";
}

TEST_F(LeaderTest, ForgetsAcknowledgementAfterRejection) {
  become_recovered_leader();
  const LogIndex index = propose_command();
  core_->take_messages();
  acknowledge_index({2}, index);
  deliver_message(2, 1, AppendReply{false, 0}, /*is_recovering=*/true);
  const auto requests = select_bodies<AppendRequest>(flush_outputs());
  EXPECT_LT(core_->get_commit_index(), index);
  EXPECT_EQ(requests.at(0).previous.index, 0);
}

TEST_F(LeaderTest, AppendsOneStartEntryForInterleavedDelayedReplies) {
  become_recovered_leader();
  for (std::uint64_t i = 0; i < 10; ++i) {
    ASSERT_TRUE(core_->handle_message(
        {MonitorId{2}, kOwnId, 1, BootId{i % 2}, /*is_recovering=*/true, AppendReply{true, 2}}));
  }
  EXPECT_EQ(get_last_index(), 3);
}

TEST_F(LeaderTest, ConfirmsReadOnlyWithLaterRoundOfQuorum) {
  become_recovered_leader();
  const ReadRequest read = core_->start_read().value();
  deliver_message(2, 1, AppendReply{true, 2, read.round - 1});
  deliver_message(3, 1, AppendReply{false, 0, read.round}, /*is_recovering=*/true);
  EXPECT_FALSE(core_->is_read_complete(read));
  deliver_message(2, 1, AppendReply{true, 2, read.round});
  EXPECT_TRUE(core_->is_read_complete(read));
}

TEST_F(LeaderTest, ChangesOneMemberAtOnceAndOnlyAfterFirstCommit) {
  const RaftMember learner = make_membership(4).back();
  become_leader();
  EXPECT_TRUE(has_error_code(core_->add_learner(learner), ErrorCode::kUnavailable));
  acknowledge_index({2, 3}, 2);
  flush_outputs();
  EXPECT_TRUE(core_->add_learner(learner));
  EXPECT_TRUE(has_error_code(core_->remove_member(MonitorId{3}), ErrorCode::kUnavailable));
  flush_outputs();
  acknowledge_index({4}, 3);
  EXPECT_EQ(core_->get_commit_index(), 2) << "a learner does not count";
  acknowledge_index({2, 4}, 3);
  EXPECT_EQ(core_->get_log().get_membership(), make_membership(4));
}

TEST_F(LeaderTest, RefusesOversizedCommandFullLogAndReplyBeyondLog) {
  become_recovered_leader();
  EXPECT_FALSE(core_->handle_message(make_message(2, 1, AppendReply{true, 3})));
  EXPECT_TRUE(has_error_code(core_->propose_command(Buffer::allocate(kMaxCommandSize + 1)),
                             ErrorCode::kInvalidArgument));
  for (LogIndex i = 0; i < kMaxUncommittedEntries; ++i) propose_command();
  EXPECT_TRUE(has_error_code(core_->propose_command(Buffer("command")), ErrorCode::kOverloaded));
}

}  // namespace
}  // namespace dodeca::raft
