#include <gtest/gtest.h>

#include <functional>

#include "map/availability.h"
#include "map/map_changes.h"
#include "map/upgrade_state.h"
#include "monitor/services/topology_service.h"
#include "monitor/state/map_timers.h"
#include "unit/monitor/test_states.h"

namespace dodeca {
namespace {

using command::BarrierOutcome;

constexpr ShardId kShard{GroupId{0}, 0};
constexpr NodeId kSource{0};
constexpr NodeId kDestination{12};

// One group in which node i owns slot i, and two spare nodes.
class CommandsTest : public testing::Test {
 protected:
  std::optional<ErrorCode> get_error_code(Command command) {
    const BatchResult result = apply_batch(state_, {.commands = {std::move(command)}});
    timers_.observe_state(state_, now_);
    return result.error ? std::optional(result.error->code) : std::nullopt;
  }
  void apply_command(Command command) {
    ASSERT_EQ(get_error_code(std::move(command)), std::nullopt);
  }
  void expect_rejection(Command command, ErrorCode expected_code) {
    const MonitorState original = state_;
    EXPECT_EQ(get_error_code(std::move(command)), expected_code);
    EXPECT_TRUE(state_ == original);
  }

  void set_liveness(int node, bool is_up) {
    apply_command(command::SetLiveness{get_process(map_, NodeId(node)), is_up});
  }
  void report_groups(int node, std::vector<GroupId> groups = {}) {
    apply_command(command::ReportGroups{get_process(map_, NodeId(node)), map_.epoch, groups});
  }
  void restart_node(int node) {
    apply_command(command::RegisterNode{make_restart_request(map_.nodes[node], BootId{100})});
  }
  static command::BeginLease make_lease_request(int node) {
    return {.nodes = {NodeId(node)}, .duration = 1h};
  }
  command::FinishBarrier make_outcome(BarrierOutcome outcome) const {
    return {map_.barrier->epoch, outcome};
  }
  void grant_lease(int node) {
    apply_command(make_lease_request(node));
    apply_command(make_outcome(BarrierOutcome::kGrant));
  }
  void switch_to_destination() {
    apply_command(command::PlanMoves{{{kShard, kSource, kDestination}}});
    apply_command(
        command::SwitchSlot{get_process(map_, kDestination), get_ownership(map_, kShard)});
  }
  command::ReleaseSlot make_release() const {
    return {get_process(map_, slot_.owner), map_.epoch, get_ownership(map_, kShard)};
  }
  int count_available_slots() const { return get_available_slots(map_, kShard.group).size(); }
  NodeDeadlines get_deadlines(int node) const {
    return timers_.get_deadlines(state_, NodeId(node));
  }

  MonitorState state_ = make_test_state(14, 1);
  ClusterMap& map_ = state_.map;
  const SlotAssignment& slot_ = map_.get_slot(kShard);
  MapTimers timers_;
  TimePoint now_;
};

TEST_F(CommandsTest, RejectsInvalidRegistrations) {
  using Request = RegisterNodeRequest;
  using enum ErrorCode;
  const struct {
    const char* name;
    std::function<void(Request&)> change;
    ErrorCode expected_code;
  } cases[] = {
      {"empty name", [](Request& request) { request.name = ""; }, kInvalidArgument},
      {"name with a space", [](Request& request) { request.name = "a b"; }, kInvalidArgument},
      {"rack like a flag", [](Request& request) { request.rack = "-r"; }, kInvalidArgument},
      {"no capacity", [](Request& request) { request.capacity_bytes = 0; }, kInvalidArgument},
      {"no port", [](Request& request) { request.address.port = 0; }, kInvalidArgument},
      {"foreign disk", [](Request& request) { request.disk_id = DiskId{2}; }, kAlreadyExists},
      {"used address", [](Request& request) { request.address.host = 2; }, kUnavailable},
      {"other rack", [](Request& request) { request.rack = "r99"; }, kFailedPrecondition},
      {"delayed", [](Request& request) { request.previous_start_epoch = 0; }, kUnavailable},
      {"new disk while up", [](Request& request) { request.disk_id = DiskId{99}; }, kUnavailable},
      {"cloned disk", [](Request& request) { request.address.host = 99; }, kUnavailable},
  };
  for (const auto& [name, change, expected_code] : cases) {
    SCOPED_TRACE(name);
    Request request = make_restart_request(map_.nodes[0], BootId{100});
    change(request);
    expect_rejection(command::RegisterNode{request}, expected_code);
  }
}

TEST_F(CommandsTest, ReplacedDiskKeepsItsSlotsAndIsUnavailableUntilItReports) {
  set_liveness(0, false);
  const NodeProcess old_process = get_process(map_, kSource);
  command::RegisterNode registration{make_restart_request(map_.nodes[0], BootId{100})};
  registration.request.disk_id = DiskId{99};
  apply_command(registration);
  const Epoch epoch = map_.epoch;
  apply_command(registration);
  EXPECT_EQ(map_.epoch, epoch);
  EXPECT_EQ(get_changed_epoch(map_, kShard.group), epoch);
  EXPECT_EQ(slot_.owner, kSource);

  expect_rejection(command::ReportGroups{old_process, epoch}, ErrorCode::kFailedPrecondition);
  expect_rejection(command::ReportGroups{get_process(map_, kSource), epoch - 1},
                   ErrorCode::kStaleEpoch);
  report_groups(0, {GroupId{7}, GroupId{0}, GroupId{0}});
  EXPECT_EQ(map_.nodes[0].incomplete_groups, std::vector{GroupId{0}});
  EXPECT_EQ(count_available_slots(), 11);
  EXPECT_TRUE(state_.node_records[0].is_refilling);
  report_groups(0);
  EXPECT_EQ(count_available_slots(), 12);
  EXPECT_FALSE(state_.node_records[0].is_refilling);
}

TEST_F(CommandsTest, TrafficAccumulatesAcrossRestartsWithoutAnEpoch) {
  const auto report_traffic = [&](std::uint64_t bytes) {
    apply_command(
        command::ReportUsage{get_process(map_, kSource), {.traffic = {.catch_up_bytes = bytes}}});
  };
  for (const std::uint64_t bytes : {100, 70, 120}) report_traffic(bytes);
  EXPECT_EQ(map_.epoch, 1);
  restart_node(0);
  report_traffic(5);
  EXPECT_EQ(state_.traffic.catch_up_bytes, 125);
}

TEST_F(CommandsTest, LeaseOfAHealthyNodeFencesOnlyWhenItBecomesPending) {
  apply_command(make_lease_request(0));
  const Epoch pending_epoch = map_.epoch;
  apply_command(make_outcome(BarrierOutcome::kGrant));
  apply_command(command::ExtendLeases{{kSource}, 2h});
  apply_command(command::ReleaseLeases{{kSource}});
  EXPECT_EQ(map_.epoch, pending_epoch + 3);
  EXPECT_EQ(get_changed_epoch(map_, kShard.group), pending_epoch);
}

TEST_F(CommandsTest, OnlyBarrierOwnersCountUntilTheGrant) {
  set_liveness(1, false);
  apply_command(make_lease_request(0));
  expect_rejection(make_lease_request(13), ErrorCode::kUnsafe);
  set_liveness(1, true);
  report_groups(1);
  EXPECT_EQ(get_counted_slots(map_, kShard.group).size(), 10);
  apply_command(make_outcome(BarrierOutcome::kGrant));
  EXPECT_EQ(get_counted_slots(map_, kShard.group).size(), 11);
  EXPECT_EQ(get_changed_epoch(map_, kShard.group), map_.epoch);
  grant_lease(1);
  expect_rejection(make_lease_request(2), ErrorCode::kUnsafe);
}

TEST_F(CommandsTest, BarrierIsRetriedAfterAnOwnerRestarts) {
  apply_command(make_lease_request(0));
  const command::FinishBarrier old_grant = make_outcome(BarrierOutcome::kGrant);
  restart_node(1);
  report_groups(1);
  expect_rejection(old_grant, ErrorCode::kUnsafe);
  apply_command(make_outcome(BarrierOutcome::kRetry));
  expect_rejection(old_grant, ErrorCode::kStaleEpoch);
  set_liveness(1, false);
  set_liveness(2, false);
  expect_rejection(make_outcome(BarrierOutcome::kRetry), ErrorCode::kUnsafe);
  apply_command(make_outcome(BarrierOutcome::kWithdraw));
  EXPECT_FALSE(map_.nodes[0].lease || map_.barrier);
}

TEST_F(CommandsTest, RetryFencesOnlyChangedGroups) {
  apply_command(make_lease_request(0));
  const auto is_fenced_by_retry = [this] {
    apply_command(make_outcome(BarrierOutcome::kRetry));
    return get_changed_epoch(map_, kShard.group) == map_.epoch;
  };
  EXPECT_FALSE(is_fenced_by_retry());
  report_groups(1, {kShard.group});
  EXPECT_TRUE(is_fenced_by_retry());
  report_groups(1);
  EXPECT_TRUE(is_fenced_by_retry());
}

TEST_F(CommandsTest, UpgradeRecordsAReturnForEachLeaseThatMayBeFromVersion2) {
  grant_lease(0);
  for (const Epoch version_3_epoch : {kFoundingEpoch + 1, kFoundingEpoch + 2}) {
    map_.header.feature_version = kFeatureVersion3;
    map_.header.version_3_epoch = version_3_epoch;
    apply_command(command::RaiseFeatureVersion{kFeatureVersion4});
    EXPECT_EQ(state_.node_records[0].has_returned_under_lease,
              version_3_epoch > kFoundingEpoch + 1);
    EXPECT_FALSE(state_.node_records[1].has_returned_under_lease);
  }
}

TEST_F(CommandsTest, ExtensionInvalidatesAnExpiryInFlight) {
  grant_lease(0);
  set_liveness(0, false);
  const NodeVersion version{kSource, get_node_version(map_.nodes[0])};
  apply_command(command::ExtendLeases{{kSource}, 2h});
  expect_rejection(command::MarkOut{version}, ErrorCode::kStaleEpoch);
  expect_rejection(command::ExpireLease{version}, ErrorCode::kStaleEpoch);
  expect_rejection(command::ExtendLeases{{kSource, NodeId{1}}, 2h}, ErrorCode::kFailedPrecondition);
}

TEST_F(CommandsTest, SlotIsReleasedOnlyByTheRegisteredOwnerOfThePresentOwnershipEpoch) {
  const ShardOwnership old_ownership = get_ownership(map_, kShard);
  switch_to_destination();
  EXPECT_EQ(slot_, (SlotAssignment{kDestination, kSource, kNoNode, false, map_.epoch}));
  command::ReleaseSlot release = make_release();
  expect_rejection(command::ReleaseSlot{release.owner, map_.epoch, old_ownership},
                   ErrorCode::kUnsafe);
  restart_node(12);
  expect_rejection(release, ErrorCode::kUnsafe);
  apply_command(make_release());
  EXPECT_EQ(slot_.previous_holder, kNoNode);
  EXPECT_EQ(map_.header.rebalance_state, RebalanceState::kIdle);
}

TEST_F(CommandsTest, SwitchBackKeepsThePiecesOfTheFailedOwnerAndRepeatsTheMove) {
  switch_to_destination();
  set_liveness(12, false);
  apply_command(command::SwitchBack{get_ownership(map_, kShard)});
  EXPECT_EQ(slot_, (SlotAssignment{kSource, kDestination, kNoNode, false, map_.epoch}));
  EXPECT_EQ(count_available_slots(), 11);
  apply_command(make_release());
  EXPECT_EQ(slot_.destination, kDestination);
  EXPECT_EQ(map_.header.rebalance_state, RebalanceState::kRunning);
}

TEST_F(CommandsTest, NodeIsRemovedOnlyWithoutSlotsAndLosesItsLease) {
  expect_rejection(command::ChangeNode{kSource, NodeAction::kRemove}, ErrorCode::kUnsafe);
  expect_rejection(command::ChangeNode{kSource, NodeAction::kDeclareLost},
                   ErrorCode::kFailedPrecondition);
  apply_command(command::PlanMoves{{{kShard, kSource, kDestination}}});
  apply_command(make_lease_request(12));
  EXPECT_EQ(map_.nodes[12].lease->state, LeaseState::kGranted) << "no group is affected";
  apply_command(command::ChangeNode{kDestination, NodeAction::kRemove});
  EXPECT_FALSE(map_.nodes[12].lease);
  EXPECT_EQ(slot_.destination, kNoNode);
}

TEST_F(CommandsTest, BucketCreationIsIdempotentPerRequest) {
  apply_command(command::CreateBucket{"photos", BucketId{1}});
  apply_command(command::CreateBucket{"photos", BucketId{1}});
  expect_rejection(command::CreateBucket{"photos", BucketId{2}}, ErrorCode::kAlreadyExists);
  expect_rejection(command::CreateBucket{"videos", BucketId{1}}, ErrorCode::kAlreadyExists);
  EXPECT_EQ(map_.epoch, 2);
}

TEST_F(CommandsTest, CorsRulesOfVersion3AreBoundedAndNeedTheirBucket) {
  state_.map.header.feature_version = kFeatureVersion3;
  apply_command(command::CreateBucket{"photos", BucketId{1}});
  const std::vector<CorsRule> rules = {{.id = "rule"}};
  apply_command(command::SetBucketCors{"photos", BucketId{1}, rules});
  expect_rejection(command::SetBucketCors{"photos", BucketId{2}}, ErrorCode::kNotFound);
  expect_rejection(command::SetBucketCors{"photos", BucketId{1}, {{.id = std::string(16384, 'a')}}},
                   ErrorCode::kInvalidArgument);
  EXPECT_EQ(map_.buckets.at("photos").cors_rules, rules);
}

TEST_F(CommandsTest, DownTimerRestartsWhenTheNodeReturns) {
  set_liveness(0, false);
  EXPECT_EQ(get_deadlines(0).mark_out, now_ + 30min);
  EXPECT_EQ(get_deadlines(0).urgent_rebuild, now_ + 5min);
  now_ += 29min;
  set_liveness(0, true);
  EXPECT_EQ(get_deadlines(0).mark_out, std::nullopt);
  set_liveness(0, false);
  EXPECT_EQ(get_deadlines(0).mark_out, now_ + 30min);
}

TEST_F(CommandsTest, LeaseDelaysEveryRebuildUntilItsEndPlusGrace) {
  grant_lease(0);
  set_liveness(0, false);
  EXPECT_EQ(get_deadlines(0).mark_out, now_ + 1h + 15min);
  EXPECT_EQ(get_deadlines(0).urgent_rebuild, std::nullopt);
  now_ += 40min;
  apply_command(command::ReleaseLeases{{kSource}});
  EXPECT_EQ(get_deadlines(0).mark_out, now_ + 15min);
  EXPECT_EQ(get_deadlines(0).urgent_rebuild, now_ + 15min);
}

TEST_F(CommandsTest, LastNodeOfAReturningRackGetsAWholeTimeout) {
  map_.nodes[1].rack = map_.nodes[2].rack = map_.nodes[0].rack;
  set_liveness(0, false);
  set_liveness(1, false);
  EXPECT_EQ(get_deadlines(0).mark_out, now_ + 6h);
  EXPECT_EQ(get_deadlines(0).urgent_rebuild, now_ + 6h);
  now_ += 2h;
  set_liveness(1, true);
  EXPECT_EQ(get_deadlines(0).mark_out, now_ + 30min);
}

TEST(DefaultGroupCountTest, GivesAboutTwoHundredSlotsPerNode) {
  const std::pair<int, int> cases[] = {
      {12, 256}, {36, 512}, {240, 4096}, {260, 4096}, {1000, 16384}};
  for (const auto& [node_count, expected_count] : cases) {
    EXPECT_EQ(get_default_group_count(node_count), expected_count) << node_count;
  }
}

}  // namespace
}  // namespace dodeca
