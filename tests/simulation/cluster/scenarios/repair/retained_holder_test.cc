#include "map/admission.h"
#include "simulation/cluster/harness/monitor_state_editor.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr ShardId kShard{GroupId{0}, 0};
constexpr int kOldObjectCount = 40;
constexpr std::size_t kObjectSize = 80'000;

// With the flag, a refusal is due to the pieces that the node itself can restore.
RequestMaintenanceRequest make_lease_request(NodeSelector selector) {
  return {.selector = std::move(selector), .duration = 1h, .ignores_lost_objects = true};
}

// One group, with three spare nodes in each rack.
class RetainedHolderTest : public testing::Test {
 protected:
  explicit RetainedHolderTest(int node_count = 48, FeatureVersion version = kLatestFeatureVersion)
      : cluster_({.node_count = node_count,
                  .group_count = 1,
                  .settings = {{"urgent_down_out_timeout", "3s"}},
                  .initial_feature_version = version}) {
    for (int index = 0; index < kOldObjectCount; ++index) {
      EXPECT_TRUE(cluster_.put_object(fmt::format("old{}", index), kObjectSize));
    }
  }

  Machine& get_owner() { return cluster_.get_node(cluster_.get_map().get_slot(kShard).owner); }
  bool is_holder_in_map(const Machine& node) {
    const ClusterMap& map = cluster_.get_map();
    return is_holder(map.get_group(kShard.group), find_node_by_name(map, node.name).value());
  }
  static bool has_shard(const Machine& node) {
    return node.node->get_store().find_shard(kShard.group) != nullptr;
  }
  void set_setting(const char* name, const char* value) {
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{name, value}));
  }
  void kill_nodes(const MachineList& nodes) {
    for (Machine* node : nodes) cluster_.crash_machine(*node, CrashMode::kKill);
  }
  void start_all_nodes() {
    for (Machine* node : cluster_.get_nodes()) cluster_.start_machine(*node);
  }
  // Returns the killed owner.
  Machine& kill_owner_until_replaced() {
    Machine& owner = get_owner();
    kill_nodes({&owner});
    EXPECT_TRUE(cluster_.wait_until([&] { return &get_owner() != &owner; }, 30s));
    return owner;
  }
  // Saves an object on the slots 0 to 9 while slot 0 is being rebuilt, and then displaces the
  // destination of that rebuild by another one. Returns the first destination, which is down.
  Machine& save_object_between_two_rebuilds() {
    set_setting("rebuild_bytes_per_second", "1KiB/s");
    const NodeSelector selector{.nodes = {owners_[10]->name, owners_[11]->name}};
    EXPECT_FALSE(cluster_.call_leader(make_lease_request(selector)).value().refusal);
    kill_nodes({owners_[10], owners_[11]});
    kill_owner_until_replaced();
    cluster_.simulator.run_for(1s);
    EXPECT_TRUE(cluster_.put_object("saved", kObjectSize));
    return kill_owner_until_replaced();
  }
  // Saves an object on the slots 0 to 9, and declares the first three lost.
  void declare_three_holders_lost() {
    set_setting("urgent_down_out_timeout", "5m");
    kill_nodes({owners_[10], owners_[11]});
    ASSERT_TRUE(cluster_.put_object("saved", kObjectSize));
    kill_nodes({owners_[0], owners_[1], owners_[2]});
    for (const int slot : {10, 11}) cluster_.start_machine(*owners_[slot]);
    for (const int slot : {0, 1, 2}) {
      ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, *owners_[slot]));
    }
  }
  void lose_object_by_declaration() {
    declare_three_holders_lost();
    ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
    cluster_.simulator.run_for(15s);
    ASSERT_EQ(cluster_.get_status().lost_object_count, 1);
  }
  bool is_up_in_map(const Machine& node) {
    const ClusterMap& map = cluster_.get_map();
    return map.get_node(find_node_by_name(map, node.name).value()).is_up;
  }
  // Returns once `holder` is up. The owners cannot reach it for `duration`.
  void start_behind_partition(Machine& holder, Duration duration) {
    const auto partition =
        cluster_.add_partition({{&holder}, cluster_.list_owners(cluster_.make_key("saved"))});
    cluster_.start_machine(holder);
    ASSERT_TRUE(cluster_.wait_until([&] { return is_up_in_map(holder); }, 30s));
    cluster_.simulator.schedule_event(duration,
                                      [this, partition] { cluster_.remove_partition(partition); });
  }
  // Requires: `holder` has a lease, and a piece that the owners have not fetched.
  void expect_request_waits_for_restoration(Machine& holder) {
    const NodeSelector selector{.nodes = {holder.name}};
    EXPECT_TRUE(cluster_
                    .call_leader(CheckMaintenanceRequest{
                        .selector = selector, .duration = 1h, .ignores_lost_objects = true})
                    .value()
                    .refusal);
    const RequestMaintenanceRequest request{.selector = selector,
                                            .duration = 1h,
                                            .should_wait = true,
                                            .timeout = 30s,
                                            .ignores_lost_objects = true};
    ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
    cluster_.replace_disk(holder, {});
    cluster_.simulator.run_for(10s);
    EXPECT_EQ(cluster_.read_object("saved").value_or(0), kObjectSize);
  }
  void expect_object_is_restored() {
    cluster_.simulator.run_for(10s);
    EXPECT_TRUE(cluster_.wait_for_all_pieces(30s));
    EXPECT_EQ(cluster_.read_object("saved").value_or(0), kObjectSize);
    EXPECT_TRUE(cluster_.run_audit().is_clean());
    EXPECT_EQ(std::ranges::count_if(cluster_.get_nodes(),
                                    [](const Machine* node) { return has_shard(*node); }),
              kSlotCount);
  }

  ScriptedCluster cluster_;
  MachineList owners_ = cluster_.list_owners(cluster_.make_key("saved"));
};

TEST_F(RetainedHolderTest, DisplacedRebuildDestinationServesReadsAndRepairs) {
  Machine& first_destination = save_object_between_two_rebuilds();
  set_setting("urgent_down_out_timeout", "5m");
  cluster_.start_machine(first_destination);
  cluster_.simulator.run_for(3s);
  EXPECT_TRUE(has_shard(first_destination));

  for (const int slot : {1, 2}) cluster_.replace_disk(*owners_[slot], {});
  EXPECT_EQ(cluster_.read_object("saved").value_or(0), kObjectSize);

  start_all_nodes();
  const NodeSelector selector{.nodes = {owners_[10]->name, owners_[11]->name}};
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{selector}));
  set_setting("rebuild_bytes_per_second", "1GiB/s");
  expect_object_is_restored();
}

TEST_F(RetainedHolderTest, SlotSwitchesBackToADisplacedDestination) {
  Machine& first_destination = save_object_between_two_rebuilds();
  EXPECT_TRUE(cluster_.change_node(NodeAction::kRemove, first_destination).value().refusal);
  cluster_.start_machine(first_destination);
  cluster_.simulator.run_for(3s);
  const Machine& second_destination = kill_owner_until_replaced();
  EXPECT_EQ(&get_owner(), &first_destination);
  EXPECT_TRUE(is_holder_in_map(second_destination));
  EXPECT_TRUE(is_holder_in_map(*owners_[0]));
}

TEST_F(RetainedHolderTest, SwitchBackToAnEmptyDiskKeepsTheRebuildBudget) {
  set_setting("rebuild_bytes_per_second", "1KiB/s");
  cluster_.replace_disk(*owners_[0], {});
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, *owners_[0]));
  ASSERT_TRUE(cluster_.wait_until([&] { return &get_owner() != owners_[0]; }, 30s));
  cluster_.start_machine(*owners_[0]);
  cluster_.simulator.run_for(3s);
  kill_owner_until_replaced();
  ASSERT_EQ(&get_owner(), owners_[0]);
  EXPECT_FALSE(cluster_.wait_for_all_pieces(10s));
  EXPECT_EQ(cluster_.get_status().traffic.moved_bytes, 0);
}

TEST_F(RetainedHolderTest, NodesThatReturnAfterDeclareLostRestoreTheObject) {
  lose_object_by_declaration();
  start_all_nodes();
  expect_object_is_restored();
}

TEST_F(RetainedHolderTest, DeclaredNodeIsRetainedThroughARestartAndAMoveOfTheOwner) {
  lose_object_by_declaration();
  Machine& source = get_owner();
  kill_nodes({&source});
  cluster_.start_machine(source);
  cluster_.simulator.run_for(5s);
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source));
  ASSERT_TRUE(cluster_.wait_until([&] { return &get_owner() != &source; }, 30s));
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));

  cluster_.start_machine(*owners_[0]);
  EXPECT_TRUE(cluster_.wait_until([&] { return !is_holder_in_map(*owners_[0]); }, 30s));
  EXPECT_FALSE(is_holder_in_map(source));
  EXPECT_EQ(cluster_.read_object("saved").value_or(0), kObjectSize);
}

TEST_F(RetainedHolderTest, ReturnedNodeIsRetainedUntilTheOwnerReachesIt) {
  lose_object_by_declaration();
  MachineList peers = cluster_.list_owners(cluster_.make_key("saved"));
  const auto partition = cluster_.add_partition({{owners_[0]}, std::move(peers)});
  cluster_.start_machine(*owners_[0]);
  cluster_.simulator.run_for(20s);
  EXPECT_TRUE(has_shard(*owners_[0]));
  cluster_.remove_partition(partition);
  EXPECT_TRUE(cluster_.wait_until([&] { return !has_shard(*owners_[0]); }, 2min));
  EXPECT_EQ(cluster_.read_object("saved").value_or(0), kObjectSize);
}

TEST_F(RetainedHolderTest, IgnoredLostObjectBlocksNoLeaseOfItsHolders) {
  lose_object_by_declaration();
  Machine& source = get_owner();
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source));
  ASSERT_TRUE(cluster_.wait_until([&] { return &get_owner() != &source; }, 30s));
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  for (const Machine* holder : {&source, owners_[0], owners_[3]}) {
    ASSERT_TRUE(is_holder_in_map(*holder));
    const RequestMaintenanceRequest request = make_lease_request({.nodes = {holder->name}});
    EXPECT_FALSE(cluster_.call_leader(request).value().refusal) << holder->name;
  }
}

TEST_F(RetainedHolderTest, DiskSwapUnderALeaseKeepsALostObjectRestorable) {
  lose_object_by_declaration();
  Machine& holder = *owners_[3];
  const RequestMaintenanceRequest request{{.nodes = {holder.name}}, 1h};
  const std::optional<Refusal> refusal = cluster_.call_leader(request).value().refusal;
  if (!refusal) cluster_.replace_disk(holder, {});
  for (Machine* node : {&holder, owners_[0]}) cluster_.start_machine(*node);
  cluster_.simulator.run_for(20s);
  EXPECT_EQ(cluster_.read_object("saved").value_or(0), kObjectSize);
  EXPECT_EQ(refusal.value_or(Refusal()).code, "OBJECTS_LOST");
  EXPECT_FALSE(cluster_.call_leader(request).value().refusal);
}

TEST_F(RetainedHolderTest, DeletionOfTheLostObjectEndsTheWaitForALease) {
  lose_object_by_declaration();
  RequestMaintenanceRequest request{.selector = {.nodes = {owners_[3]->name}},
                                    .duration = 1h,
                                    .should_wait = true,
                                    .timeout = 10s};
  ASSERT_TRUE(cluster_.call_leader(request).value().refusal);
  ASSERT_TRUE(cluster_.delete_object("saved"));
  request.timeout = 100s;
  EXPECT_FALSE(cluster_.call_leader(request, 2min).value().refusal);
}

TEST_F(RetainedHolderTest, RequestCanBeRepeatedForAHolderThatWasStoppedAfterItsBarrier) {
  lose_object_by_declaration();
  Machine& source = get_owner();
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source));
  ASSERT_TRUE(cluster_.wait_until([&] { return &get_owner() != &source; }, 30s));
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  const RequestMaintenanceRequest request = make_lease_request({.nodes = {source.name}});
  ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
  kill_nodes({&source});
  ASSERT_TRUE(cluster_.wait_until([&] { return !is_up_in_map(source); }, 30s));
  ASSERT_TRUE(is_holder_in_map(source));
  EXPECT_FALSE(cluster_.call_leader(request).value().refusal);
}

TEST_F(RetainedHolderTest, LeaseOfAReturnedNodeFollowsTheRestorationOfTheObject) {
  lose_object_by_declaration();
  Machine& holder = *owners_[0];
  start_behind_partition(holder, 2s);

  const RequestMaintenanceRequest request = make_lease_request({.nodes = {holder.name}});
  ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
  cluster_.replace_disk(holder, {});
  cluster_.simulator.run_for(10s);
  EXPECT_EQ(cluster_.read_object("saved").value_or(0), kObjectSize);
}

TEST_F(RetainedHolderTest, ReturnedNodeGetsNoLeaseByGoingDownAgain) {
  lose_object_by_declaration();
  Machine& holder = *owners_[0];
  start_behind_partition(holder, 1h);

  const RequestMaintenanceRequest request = make_lease_request({.nodes = {holder.name}});
  const std::optional<Refusal> refusal = cluster_.call_leader(request).value().refusal;
  ASSERT_FALSE(is_up_in_map(holder));
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->code, "TOO_FEW_PIECES");
  ASSERT_EQ(refusal->blockers.size(), 1);
  EXPECT_THAT(refusal->blockers[0].action, testing::HasSubstr("declare-lost " + holder.name));

  kill_nodes({&holder});
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, holder));
  EXPECT_FALSE(cluster_.call_leader(request).value().refusal);
}

TEST_F(RetainedHolderTest, RepeatedRequestOfANodeThatReturnedUnderItsLeaseLosesNoObject) {
  lose_object_by_declaration();
  Machine& holder = *owners_[0];
  const RequestMaintenanceRequest request = make_lease_request({.nodes = {holder.name}});
  ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
  start_behind_partition(holder, 2s);

  if (!cluster_.call_leader(request).value().refusal) cluster_.replace_disk(holder, {});
  cluster_.simulator.run_for(10s);
  EXPECT_EQ(cluster_.read_object("saved").value_or(0), kObjectSize);
}

TEST_F(RetainedHolderTest, ExtendedLeaseOfAReturnedNodeIsSafeOnlyAfterTheRestoration) {
  lose_object_by_declaration();
  Machine& holder = *owners_[0];
  const NodeSelector selector{.nodes = {holder.name}};
  ASSERT_FALSE(cluster_.call_leader(make_lease_request(selector)).value().refusal);
  start_behind_partition(holder, 2s);
  ASSERT_TRUE(cluster_.call_leader(ExtendMaintenanceRequest{selector, 2h}));
  expect_request_waits_for_restoration(holder);
}

TEST_F(RetainedHolderTest, LeaseOfAReturnedNodeDoesNotBecomeSafeByAStall) {
  lose_object_by_declaration();
  Machine& holder = *owners_[0];
  const RequestMaintenanceRequest request = make_lease_request({.nodes = {holder.name}});
  ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
  start_behind_partition(holder, 2s);
  holder.process->pause();
  cluster_.simulator.run_for(30s);
  ASSERT_FALSE(is_up_in_map(holder));
  EXPECT_TRUE(cluster_.call_leader(request).value().refusal);

  holder.process->resume();
  expect_request_waits_for_restoration(holder);
}

TEST_F(RetainedHolderTest, LeaseOfAReturnedNodeIsSafeOnceTheLossIsProvenAgain) {
  lose_object_by_declaration();
  Machine& holder = *owners_[0];
  const RequestMaintenanceRequest request{.selector = {.nodes = {holder.name}},
                                          .duration = 1h,
                                          .should_wait = true,
                                          .timeout = 30s,
                                          .ignores_lost_objects = true};
  ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
  cluster_.replace_disk(holder, {});
  start_behind_partition(holder, 2s);
  EXPECT_FALSE(cluster_.call_leader(request).value().refusal);
  EXPECT_EQ(cluster_.get_status().lost_object_count, 1);
}

TEST_F(RetainedHolderTest, DrainDuringReadErrorsOfFiveSourcesLosesNoObject) {
  ASSERT_TRUE(cluster_.put_object("saved", kObjectSize));
  const auto sources = std::span(owners_).first(kParitySlotCount + 1);
  for (Machine* node : sources) node->disk->get_options().read_failure_probability = 1;
  for (Machine* node : sources) ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, *node));
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return cluster_.get_map().header.rebalance_state == RebalanceState::kIdle; }, 2min));
  cluster_.simulator.run_for(10s);
  for (Machine* node : sources) node->disk->get_options().read_failure_probability = 0;
  EXPECT_EQ(cluster_.read_object("saved").value_or(0), kObjectSize);
  cluster_.simulator.run_for(6min);  // The owners repeat their proofs.
  expect_object_is_restored();
}

TEST_F(RetainedHolderTest, DeletionOfTheLostObjectReleasesItsHolders) {
  lose_object_by_declaration();
  EXPECT_THAT(cluster_.get_health_check("NODE_OUT").next_action, testing::IsEmpty());
  ASSERT_TRUE(is_holder_in_map(*owners_[0]));
  ASSERT_TRUE(cluster_.delete_object("saved"));
  EXPECT_TRUE(cluster_.wait_until([&] { return !is_holder_in_map(*owners_[0]); }, 10s));
}

// Without spare nodes, a node that is declared lost remains an owner.
class ReturnedOwnerTest : public RetainedHolderTest {
 protected:
  explicit ReturnedOwnerTest(FeatureVersion version = kLatestFeatureVersion)
      : RetainedHolderTest(kSlotCount, version) {}

  void start_holder_under_lease(bool starts_on_empty_disk_first = false) {
    declare_three_holders_lost();
    for (const int slot : {1, 2}) {
      cluster_.replace_disk(*owners_[slot], {});
      cluster_.start_machine(*owners_[slot]);
    }
    cluster_.simulator.run_for(30s);
    ASSERT_EQ(cluster_.get_status().lost_object_count, 1);
    ASSERT_FALSE(cluster_.call_leader(request_).value().refusal);
    if (starts_on_empty_disk_first) {
      const SimulatedDisk::Snapshot old_disk = holder_.disk->take_snapshot();
      cluster_.replace_disk(holder_, {});
      cluster_.start_machine(holder_);
      cluster_.simulator.run_for(3s);
      cluster_.replace_disk(holder_, old_disk);
      ASSERT_TRUE(cluster_.wait_until([&] { return !is_up_in_map(holder_); }, 30s));
    }
    cluster_.start_machine(holder_);
    ASSERT_TRUE(cluster_.simulator.run_until([&] { return is_up_in_map(holder_); }, 30s));
  }
  void stall_holder_after_return(bool starts_on_empty_disk_first = false) {
    start_holder_under_lease(starts_on_empty_disk_first);
    holder_.process->pause();
    ASSERT_TRUE(cluster_.wait_until([&] { return !is_up_in_map(holder_); }, 30s));
  }

  Machine& holder_ = *owners_[0];
  const RequestMaintenanceRequest request_ = make_lease_request({.nodes = {holder_.name}});
};

TEST_F(ReturnedOwnerTest, RepeatedRequestWaitsForTheRestoration) {
  start_holder_under_lease();
  expect_request_waits_for_restoration(holder_);
}

TEST_F(ReturnedOwnerTest, NewLeaderRefusesTheRepeatedRequestOfAStalledHolder) {
  stall_holder_after_return();
  // The request must arrive before the heartbeats of the owners that lack the piece.
  for (const int slot : {1, 2, 10, 11}) owners_[slot]->process->pause();
  cluster_.crash_machine(cluster_.get_leader(), CrashMode::kKill);
  EXPECT_TRUE(cluster_.call_leader(request_).value().refusal);
  for (const int slot : {0, 1, 2, 10, 11}) owners_[slot]->process->resume();
  expect_request_waits_for_restoration(holder_);
}

TEST_F(ReturnedOwnerTest, RestartOfTheOtherOwnersDoesNotMakeAStalledHolderSafe) {
  stall_holder_after_return();
  kill_nodes({owners_[1], owners_[2], owners_[10], owners_[11]});
  start_all_nodes();
  cluster_.simulator.run_for(5s);
  EXPECT_TRUE(cluster_.call_leader(request_).value().refusal);
  holder_.process->resume();
  expect_request_waits_for_restoration(holder_);
}

TEST_F(ReturnedOwnerTest, StalledHolderIsRefusedIfItsOldDiskFollowedAnEmptyOne) {
  stall_holder_after_return(/*starts_on_empty_disk_first=*/true);
  kill_nodes({owners_[1], owners_[2], owners_[10], owners_[11]});
  start_all_nodes();
  cluster_.simulator.run_for(5s);
  EXPECT_TRUE(cluster_.call_leader(request_).value().refusal);
}

TEST_F(ReturnedOwnerTest, StalledHolderIsRefusedIfItWasLeasedToGetItsOldDiskBack) {
  declare_three_holders_lost();
  const SimulatedDisk::Snapshot old_disk = holder_.disk->take_snapshot();
  for (const int slot : {0, 1, 2}) cluster_.replace_disk(*owners_[slot], {});
  start_all_nodes();
  cluster_.simulator.run_for(30s);
  ASSERT_EQ(cluster_.get_status().lost_object_count, 1);
  ASSERT_FALSE(cluster_.call_leader(request_).value().refusal);
  cluster_.replace_disk(holder_, old_disk);
  ASSERT_TRUE(cluster_.wait_until([&] { return !is_up_in_map(holder_); }, 30s));
  cluster_.start_machine(holder_);
  ASSERT_TRUE(cluster_.simulator.run_until([&] { return is_up_in_map(holder_); }, 30s));
  holder_.process->pause();
  ASSERT_TRUE(cluster_.wait_until([&] { return !is_up_in_map(holder_); }, 30s));
  ASSERT_TRUE(cluster_.call_leader(request_).value().refusal);

  kill_nodes({owners_[1], owners_[2], owners_[10], owners_[11]});
  start_all_nodes();
  cluster_.simulator.run_for(5s);
  EXPECT_TRUE(cluster_.call_leader(request_).value().refusal);
}

// The parameter is whether release 0.3 has upgraded the cluster.
class UnrecordedReturnTest : public ReturnedOwnerTest, public testing::WithParamInterface<bool> {
 protected:
  UnrecordedReturnTest() : ReturnedOwnerTest(kFeatureVersion3) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(stall_holder_after_return());
    restart_monitors_after_version_2(cluster_, GetParam());
  }
  void expect_refusal_after_restarts() {
    kill_nodes({owners_[1], owners_[2], owners_[10], owners_[11]});
    start_all_nodes();
    cluster_.simulator.run_for(5s);
    EXPECT_TRUE(cluster_.call_leader(request_).value().refusal);
    holder_.process->resume();
    expect_request_waits_for_restoration(holder_);
  }
};

TEST_P(UnrecordedReturnTest, RestartOfTheOtherOwnersDoesNotMakeAStalledHolderSafe) {
  ASSERT_TRUE(cluster_.call_leader(ExtendMaintenanceRequest{request_.selector, 2h}));
  expect_refusal_after_restarts();
}

INSTANTIATE_TEST_SUITE_P(Upgrades, UnrecordedReturnTest, testing::Bool());

TEST_F(ReturnedOwnerTest, SecondFailureBlocksNoRequestWithoutLostObjects) {
  kill_nodes({&holder_});
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, holder_));
  ASSERT_FALSE(cluster_.call_leader(request_).value().refusal);
  cluster_.start_machine(holder_);
  ASSERT_TRUE(cluster_.wait_until([&] { return is_up_in_map(holder_); }, 30s));
  kill_nodes({&holder_});
  ASSERT_TRUE(cluster_.wait_until([&] { return !is_up_in_map(holder_); }, 30s));
  EXPECT_FALSE(cluster_.call_leader(request_).value().refusal);
}

class InterruptedMoveTest : public RetainedHolderTest, public testing::WithParamInterface<bool> {};

TEST_P(InterruptedMoveTest, RebuildRetainsSourceAndDestination) {
  const auto is_switched = [&] { return &get_owner() != owners_[0]; };
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, *owners_[0]));
  ASSERT_TRUE(cluster_.simulator.run_until(is_switched, 30s));
  Machine& destination = get_owner();
  kill_nodes({&destination});
  ASSERT_TRUE(cluster_.simulator.run_until(std::not_fn(is_switched), 30s));
  kill_nodes({owners_[0]});
  if (const bool should_cancel = GetParam(); should_cancel) {
    ASSERT_TRUE(cluster_.call_leader(ControlRebalanceRequest{RebalanceAction::kCancel}));
  }
  set_setting("rebuild_bytes_per_second", "1KiB/s");
  set_setting("down_out_timeout", "5s");
  ASSERT_TRUE(cluster_.wait_until(is_switched, 30s));
  start_all_nodes();
  cluster_.simulator.run_for(3s);
  EXPECT_TRUE(has_shard(*owners_[0]));
  EXPECT_TRUE(has_shard(destination));
}

INSTANTIATE_TEST_SUITE_P(Cancellation, InterruptedMoveTest, testing::Bool());

}  // namespace
}  // namespace dodeca
