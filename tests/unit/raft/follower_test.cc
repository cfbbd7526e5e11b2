#include "unit/raft/core_fixture.h"

namespace dodeca::raft {
namespace {

using FollowerTest = CoreTest;

TEST_F(FollowerTest, CommitsAndAcknowledgesOnlyTheMatchedPrefix) {
  start_core(3, {.hard_state = {1}, .entries = make_commands({1, 1, 1})});
  deliver_message(2, 2, AppendRequest{.previous = {1, 1}, .commit_index = 3});
  EXPECT_EQ(core_->get_commit_index(), 1);
  EXPECT_EQ(select_bodies<AppendReply>(flush_outputs()).at(0).index, 1);
}

TEST_F(FollowerTest, RejectsAppendThatFailsLogMatching) {
  start_core(3, {.hard_state = {2}, .entries = make_commands({1, 2, 2})});
  deliver_message(2, 3, AppendRequest{.previous = {3, 3}, .entries = make_commands({3})});
  const AppendReply reply = select_bodies<AppendReply>(flush_outputs()).at(0);
  EXPECT_FALSE(reply.is_accepted);
  EXPECT_EQ(reply.index, 1);
  EXPECT_EQ(get_last_index(), 3);
}

TEST_F(FollowerTest, KeepsLaterEntriesOnDuplicateAppend) {
  deliver_message(2, 1, AppendRequest{.entries = make_commands({1, 1, 1})});
  deliver_message(2, 1, AppendRequest{.entries = make_commands({1})});
  EXPECT_EQ(get_last_index(), 3);
}

TEST_F(FollowerTest, DropsPendingAcknowledgementWhenTermChanges) {
  deliver_message(2, 1, AppendRequest{.entries = make_commands({1, 1})});
  deliver_message(3, 2, AppendRequest{.entries = make_commands({2})});
  const std::vector<Message> messages = flush_outputs();
  ASSERT_EQ(messages.size(), 1);
  EXPECT_EQ(messages[0].destination, MonitorId{3});
  EXPECT_EQ(disk_.entries, make_commands({2}));
}

TEST_F(FollowerTest, MergesAppendsDuringWriteIntoOneWrite) {
  deliver_message(2, 1, AppendRequest{.entries = make_commands({1})});
  ASSERT_TRUE(core_->take_write());
  deliver_message(2, 1, AppendRequest{.previous = {1, 1}, .entries = make_commands({1})});
  deliver_message(2, 1, AppendRequest{.previous = {1, 2}, .entries = make_commands({1})});
  EXPECT_FALSE(core_->take_write());
  core_->complete_write();
  EXPECT_EQ(core_->take_messages().size(), 1);
  EXPECT_EQ(std::get<LogUpdate>(core_->take_write().value()).entries.size(), 2);
}

TEST_F(FollowerTest, RevertsTruncatedMembershipToThatOfSnapshot) {
  deliver_message(2, 1, Snapshot{{1, 5}, make_membership(4)});
  deliver_message(2, 1, AppendRequest{.previous = {1, 5}, .entries = {{1, make_membership(5)}}});
  EXPECT_EQ(core_->get_log().get_membership(), make_membership(5));
  deliver_message(3, 2, AppendRequest{.previous = {1, 5}, .entries = make_commands({2})});
  EXPECT_EQ(core_->get_log().get_membership(), make_membership(4));
}

TEST_F(FollowerTest, ReplacesLongerConflictingLogBySnapshotBeforeReplying) {
  start_core(3, {.hard_state = {1}, .entries = make_commands({1, 1, 1})});
  const Snapshot snapshot{{2, 2}, make_membership(3), Buffer("state")};
  deliver_message(2, 2, snapshot);
  EXPECT_TRUE(core_->take_messages().empty());
  EXPECT_EQ(core_->take_snapshot_to_load(), snapshot);
  EXPECT_EQ(select_bodies<AppendReply>(flush_outputs()).at(0).index, 2);
  EXPECT_EQ(disk_, (PersistentState{{2}, snapshot, {}}));
}

TEST_F(FollowerTest, RecoversWhenOwnStartEntryIsCommittedAndDurable) {
  deliver_message(2, 1, AppendRequest{{}, {{1, StartEntry{BootId{7}}}}, 1});
  flush_outputs();
  EXPECT_TRUE(core_->is_recovering()) << "the entry names another process";
  deliver_message(2, 1, AppendRequest{{1, 1}, {{1, StartEntry{kOwnBootId}}}, 2});
  ASSERT_TRUE(core_->take_committed_entry());
  EXPECT_TRUE(core_->is_recovering()) << "the entry is not durable";
  flush_outputs();
  EXPECT_FALSE(core_->is_recovering());
}

TEST_F(FollowerTest, RefusesInvalidMessagesAndKeepsLog) {
  deliver_message(2, 1, AppendRequest{.entries = make_commands({1}), .commit_index = 1});
  Message misrouted = make_message(2, 2, TermNotice{});
  misrouted.destination = MonitorId{3};
  const std::pair<const char*, Message> cases[] = {
      {"other destination", misrouted},
      {"own id as source", make_message(1, 2, TermNotice{})},
      {"maximum term", make_message(2, UINT64_MAX, TermNotice{})},
      {"entry of a later term", make_message(2, 2, AppendRequest{{1, 1}, make_commands({3})})},
      {"empty membership", make_message(2, 2, AppendRequest{{1, 1}, {{2, Membership{}}}})},
      {"maximum index", make_message(2, 2, Snapshot{{2, UINT64_MAX}, make_membership(3)})},
      {"conflict with a commit", make_message(2, 2, AppendRequest{{}, make_commands({2})})},
  };
  for (const auto& [name, message] : cases) EXPECT_FALSE(core_->handle_message(message)) << name;
  flush_outputs();
  EXPECT_EQ(disk_.entries, make_commands({1}));
}

}  // namespace
}  // namespace dodeca::raft
