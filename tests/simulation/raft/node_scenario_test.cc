// Scripted scenarios for whole RaftNodes. All durations are virtual time.

#include <gmock/gmock.h>

#include <algorithm>

#include "simulation/raft/simulated_group.h"

namespace dodeca::raft {
namespace {

using Host = SimulatedGroup::Host;
using testing::ElementsAre;

class NodeScenarioTest : public testing::Test {
 protected:
  // Returns the leader of a converged group.
  Host& start_group(int founder_count, std::uint64_t entries_per_snapshot = 2048) {
    group_.emplace(/*seed=*/1, founder_count, entries_per_snapshot);
    DODECA_CHECK(group_->wait_for_convergence());
    return *group_->wait_for_leader();
  }
  Host& get_follower(const Host& leader, int index = 0) {
    return group_->hosts[(to_integer(leader.member.id) + index) % group_->hosts.size()];
  }
  Status run_task(Host& host, Task<Status> task) {
    return group_->simulator.run_task(*host.process, std::move(task));
  }

  std::optional<SimulatedGroup> group_;
};

TEST_F(NodeScenarioTest, GroupsOfEachSizeCommitAndSurvivePowerLoss) {
  for (const int size : {1, 3, 5}) {
    Host& leader = start_group(size);
    EXPECT_EQ(deserialize<std::size_t>(group_->propose_command(leader, "a").value()).value(), 1);
    EXPECT_TRUE(run_task(leader, leader.node->confirm_leadership()));
    for (Host& host : group_->hosts) group_->crash_process(host, CrashMode::kPowerLoss);
    for (Host& host : group_->hosts) group_->start_process(host);
    ASSERT_TRUE(group_->wait_for_convergence());
    EXPECT_THAT(leader.state_machine->history,
                ElementsAre(fmt::format("voters={} learners=0", size), "a"));
    group_->simulator.run_for(200ms);
    EXPECT_EQ(group_->wait_for_leader()->node->get_status().active_members.size(), size);
  }
}

TEST(NodeColdStartTest, RecoversAllMembersWithinAboutOneSecond) {
  std::vector<Duration> durations;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SimulatedGroup group(seed, /*founder_count=*/5, /*entries_per_snapshot=*/2048);
    ASSERT_TRUE(group.wait_for_convergence());
    durations.push_back(group.simulator.get_time().time_since_epoch());
  }
  std::ranges::sort(durations);
  fmt::print("cold start: median={}ms max={}ms\n", durations[100] / 1ms, durations.back() / 1ms);
  EXPECT_LT(durations[180], 1s);
}

TEST_F(NodeScenarioTest, FollowersApplyCommandBeforeNextHeartbeatAndRefuseRequests) {
  Host& leader = start_group(5);
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(group_->propose_command(leader, "a"));
    EXPECT_TRUE(group_->wait_for_convergence(5ms));
  }
  Host& follower = get_follower(leader);
  EXPECT_EQ(follower.node->get_status().leader, leader.member.id);
  EXPECT_TRUE(has_error_code(group_->propose_command(follower, "b"), ErrorCode::kNotLeader));
  EXPECT_TRUE(has_error_code(run_task(follower, follower.node->confirm_leadership()),
                             ErrorCode::kNotLeader));
}

Task<> propose_and_count(RaftNode& node, int& commit_count) {
  const Result<Buffer> result = co_await node.propose_command(Buffer("a"));
  commit_count += result.has_value();
}

TEST_F(NodeScenarioTest, ConcurrentProposalsShareSyncs) {
  Host& leader = start_group(3);
  const std::uint64_t old_sync_count = leader.disk.get_counters().sync_count;
  int commit_count = 0;
  for (int i = 0; i < 500; ++i)
    leader.process->spawn(propose_and_count(*leader.node, commit_count));
  group_->simulator.run_for(100ms);
  EXPECT_EQ(commit_count, 500);
  EXPECT_LE(leader.disk.get_counters().sync_count - old_sync_count, 2);
}

TEST_F(NodeScenarioTest, FounderOnEmptyDiskRecoversFromLargeSnapshot) {
  Host& leader = start_group(3, /*entries_per_snapshot=*/4);
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(group_->propose_command(leader, std::string(500000, 'a')));
  }
  Host& follower = get_follower(leader);
  group_->crash_process(follower, CrashMode::kKill);
  follower.disk.wipe_content();
  group_->start_process(follower);
  ASSERT_TRUE(group_->wait_for_convergence());
  EXPECT_EQ(follower.state_machine->history.size(), 11);
}

TEST_F(NodeScenarioTest, EmptyDiskDoesNotHelpLaggingMemberToLoseCommit) {
  Host& leader = start_group(3);
  Host& lagging = get_follower(leader, 0);
  Host& wiped = get_follower(leader, 1);
  group_->simulator.get_network().isolate_host(lagging.member.address.host);
  ASSERT_TRUE(group_->propose_command(leader, "a"));
  group_->crash_process(leader, CrashMode::kKill);
  group_->crash_process(wiped, CrashMode::kKill);
  wiped.disk.wipe_content();
  group_->start_process(wiped);
  group_->simulator.get_network().reset_connections(lagging.member.address.host);
  group_->simulator.get_network().heal_partitions();
  group_->simulator.run_for(5s);
  EXPECT_EQ(group_->wait_for_leader(), nullptr);
  group_->start_process(leader);
  ASSERT_TRUE(group_->wait_for_convergence());
  EXPECT_EQ(wiped.state_machine->history.back(), "a");
}

TEST_F(NodeScenarioTest, IsolatedLeaderFailsRequests) {
  Host& leader = start_group(3);
  group_->simulator.get_network().isolate_host(leader.member.address.host);
  int commit_count = 0;
  leader.process->spawn(propose_and_count(*leader.node, commit_count));
  EXPECT_TRUE(
      has_error_code(run_task(leader, leader.node->confirm_leadership()), ErrorCode::kNotLeader));
  EXPECT_NE(group_->wait_for_leader(), nullptr);
  EXPECT_EQ(commit_count, 0);
}

TEST_F(NodeScenarioTest, PauseOfAllMembersCountsAsOneTick) {
  Host& leader = start_group(3);
  const std::uint64_t term = leader.node->get_status().term;
  for (Host& host : group_->hosts) host.process->pause();
  group_->simulator.run_for(30s);
  for (Host& host : group_->hosts) host.process->resume();
  group_->simulator.run_for(5s);
  EXPECT_TRUE(leader.node->get_status().is_leader);
  EXPECT_EQ(leader.node->get_status().term, term);
}

TEST_F(NodeScenarioTest, FailedWriteOrSyncStopsMember) {
  for (const auto probability : {&SimulatedDiskOptions::write_failure_probability,
                                 &SimulatedDiskOptions::sync_failure_probability}) {
    Host& leader = start_group(5);
    Host& follower = get_follower(leader);
    for (Host* host : {&leader, &follower}) host->disk.get_options().*probability = 1;
    std::ignore = group_->propose_command(leader, "a");  // The other members may commit it.
    for (Host* host : {&leader, &follower}) {
      EXPECT_EQ(group_->simulator.run_task(*host->process, host->node->wait_for_failure()).code,
                ErrorCode::kIoError);
      EXPECT_FALSE(host->node->get_status().is_recovered);
    }
    EXPECT_TRUE(has_error_code(group_->propose_command(leader, "b"), ErrorCode::kNotLeader));
    Host* new_leader = group_->wait_for_leader();
    ASSERT_NE(new_leader, nullptr);
    EXPECT_TRUE(group_->propose_command(*new_leader, "c"));
    EXPECT_EQ(new_leader->node->get_status().active_members.size(), 3);
  }
}

TEST_F(NodeScenarioTest, GrowsFromOneMemberAndRemovesLeader) {
  Host& founder = start_group(1, /*entries_per_snapshot=*/3);
  for (int i = 0; i < 2; ++i) {
    Host& host = group_->add_host();
    group_->start_process(host);
    ASSERT_TRUE(run_task(founder, founder.node->add_member(host.member)));
    ASSERT_TRUE(run_task(founder, founder.node->add_member(host.member)));
  }
  ASSERT_TRUE(run_task(founder, founder.node->remove_member(founder.member.id)));
  group_->simulator.run_for(100ms);
  Host* leader = group_->wait_for_leader();
  ASSERT_NE(leader, nullptr);
  EXPECT_NE(leader, &founder);
  EXPECT_THAT(leader->state_machine->history,
              ElementsAre("voters=1 learners=0", "voters=1 learners=1", "voters=2 learners=0",
                          "voters=2 learners=1", "voters=3 learners=0", "voters=2 learners=0"));
}

TEST_F(NodeScenarioTest, RefusesInvalidAndUnsafeMembershipChanges) {
  Host& leader = start_group(3);
  Host& dead = get_follower(leader, 0);
  Host& alive = get_follower(leader, 1);
  group_->crash_process(dead, CrashMode::kKill);
  group_->simulator.run_for(2s);
  const auto add_member = [&](const RaftMember& member) {
    return run_task(leader, leader.node->add_member(member));
  };
  EXPECT_TRUE(has_error_code(run_task(leader, leader.node->remove_member(alive.member.id)),
                             ErrorCode::kUnsafe));
  EXPECT_TRUE(has_error_code(add_member({.id = alive.member.id}), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_error_code(add_member({.id = MonitorId{9}, .address = alive.member.address}),
                             ErrorCode::kInvalidArgument));
  const RaftMember unreachable = group_->add_host().member;
  EXPECT_TRUE(has_error_code(add_member(unreachable), ErrorCode::kTimeout));
  EXPECT_TRUE(run_task(leader, leader.node->remove_member(unreachable.id)));
  EXPECT_TRUE(run_task(leader, leader.node->remove_member(dead.member.id)));
}

}  // namespace
}  // namespace dodeca::raft
