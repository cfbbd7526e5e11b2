#include "unit/raft/core_fixture.h"

namespace dodeca::raft {
namespace {

using ElectionTest = CoreTest;

TEST_F(ElectionTest, RequiresThreeRecoveredVotesOrAnyFour) {
  const struct {
    int recovered_count;
    int recovering_count;  // Besides the candidate, which is recovering.
    Role expected_role;
  } cases[] = {{2, 0, Role::kCandidate},
               {0, 2, Role::kCandidate},
               {3, 0, Role::kLeader},
               {0, 3, Role::kLeader},
               {2, 1, Role::kLeader}};
  for (const auto& [recovered_count, recovering_count, expected_role] : cases) {
    start_core(5);
    become_candidate();
    flush_outputs();
    for (int i = 0; i < recovered_count + recovering_count; ++i) {
      deliver_message(2 + i, 1, Vote{false, kOwnBootId}, i >= recovered_count);
    }
    EXPECT_EQ(core_->get_role(), expected_role) << recovered_count << "+" << recovering_count;
  }
}

TEST_F(ElectionTest, IgnoresPreVotesAndVotesForOtherTermsOrBootIds) {
  become_candidate();
  flush_outputs();
  for (const std::uint32_t source : {2, 3}) {
    deliver_message(source, 1, Vote{true, kOwnBootId});
    deliver_message(source, 0, Vote{false, kOwnBootId});
    deliver_message(source, 1, Vote{false, BootId{7}});
  }
  EXPECT_EQ(core_->get_role(), Role::kCandidate);
}

TEST_F(ElectionTest, KeepsTermWithoutPreVotes) {
  advance_ticks(10 * kMaxElectionTicks);
  EXPECT_FALSE(select_bodies<VoteRequest>(flush_outputs()).empty());
  EXPECT_EQ(core_->get_term(), 0);
}

TEST_F(ElectionTest, RefusesPreVoteWhileLeaderIsActive) {
  deliver_message(2, 1, AppendRequest{});
  deliver_message(3, 1, VoteRequest{true});
  EXPECT_TRUE(select_bodies<Vote>(flush_outputs()).empty());
  advance_ticks(kMinElectionTicks);
  deliver_message(3, 1, VoteRequest{true});
  EXPECT_EQ(select_bodies<Vote>(flush_outputs()).size(), 1);
}

TEST_F(ElectionTest, VotesForOneBootIdPerTermAcrossSnapshotAndRestart) {
  deliver_message(2, 1, VoteRequest{});
  EXPECT_TRUE(core_->take_messages().empty()) << "the vote is not durable";
  deliver_message(2, 1, Snapshot{{1, 5}, make_membership(3)});
  EXPECT_EQ(select_bodies<Vote>(flush_outputs()).size(), 1);

  start_core(3, disk_);
  Message restarted_candidate = make_message(2, 1, VoteRequest{false, {1, 5}});
  restarted_candidate.boot_id = BootId{7};
  ASSERT_TRUE(core_->handle_message(restarted_candidate));
  deliver_message(3, 1, VoteRequest{false, {1, 5}});
  EXPECT_TRUE(flush_outputs().empty());
}

TEST_F(ElectionTest, DoesNotCountOwnVoteBeforeItIsDurable) {
  start_core(1);
  advance_ticks(kMaxElectionTicks);
  EXPECT_NE(core_->get_role(), Role::kLeader);
  flush_outputs();
  EXPECT_TRUE(core_->is_established_leader());
}

TEST_F(ElectionTest, DoesNotCampaignWithEntriesThatAreNotDurable) {
  deliver_message(2, 1, AppendRequest{.entries = make_commands({1})});
  advance_ticks(kMaxElectionTicks);
  EXPECT_TRUE(core_->take_messages().empty());
  EXPECT_FALSE(select_bodies<VoteRequest>(flush_outputs()).empty());
}

TEST_F(ElectionTest, ComparesCandidatesWithSnapshotDuringItsInstallation) {
  deliver_message(2, 1, Snapshot{{1, 9}, make_membership(3)});
  ASSERT_TRUE(apply_write(disk_, core_->take_write().value()));
  deliver_message(3, 2, VoteRequest{false, {1, 8}});
  advance_ticks(kMaxElectionTicks);
  EXPECT_TRUE(core_->take_messages().empty());
  core_->complete_write();
  EXPECT_TRUE(select_bodies<Vote>(flush_outputs()).empty());
}

TEST_F(ElectionTest, NonMemberNeverCampaigns) {
  start_core(0);
  advance_ticks(10 * kMaxElectionTicks);
  EXPECT_TRUE(flush_outputs().empty());
  EXPECT_EQ(core_->get_role(), Role::kFollower);
}

TEST_F(ElectionTest, LearnerCampaignsOnlyAfterItBlocksCandidate) {
  Membership members = make_membership(4);
  members[0].is_voter = false;
  start_core(0, {.hard_state = {2}, .snapshot = {{2, 8}, members}});
  advance_ticks(kMaxElectionTicks);
  EXPECT_TRUE(flush_outputs().empty());
  deliver_message(3, 2, VoteRequest{true, {1, 8}});
  become_leader();
  acknowledge_index({2, 3}, 9);
  flush_outputs();
  advance_ticks(1);
  EXPECT_EQ(core_->get_commit_index(), 9);
  EXPECT_EQ(core_->get_role(), Role::kFollower);
}

TEST_F(ElectionTest, LeaderStepsDownWithoutQuorum) {
  become_recovered_leader();
  advance_ticks(kMaxElectionTicks + 1);
  EXPECT_EQ(core_->get_role(), Role::kFollower);
}

}  // namespace
}  // namespace dodeca::raft
