// The destination of a drain fails, and its rack has other nodes with free space.

#include "protocol/upgrade_protocol.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr ShardId kShard{GroupId{0}, 0};
constexpr Duration kStallTimeout = 20s;

// One group, and two spare nodes in the rack of the source. The copy takes 10 s.
class StalledDrainTest : public testing::Test {
 protected:
  explicit StalledDrainTest(FeatureVersion version = kLatestFeatureVersion)
      : cluster_({.group_count = 1,
                  .settings = {{"urgent_down_out_timeout", "20s"}},
                  .initial_feature_version = version}) {
    EXPECT_TRUE(cluster_.put_object("object", 8 << 20));
    for (int count = 0; count < 2; ++count) cluster_.add_node(source_.rack);
    cluster_.simulator.run_for(5s);
    EXPECT_TRUE(cluster_.call_leader(ThrottleRebalanceRequest{100 << 10}));
    EXPECT_TRUE(cluster_.change_node(NodeAction::kDrain, source_));
    destination_ = &cluster_.get_node(get_slot().destination);
  }

  const SlotAssignment& get_slot() const { return cluster_.get_map().get_slot(kShard); }
  bool wait_for_new_destination(Duration timeout) {
    const NodeId destination = get_slot().destination;
    return cluster_.wait_until([&] { return get_slot().destination != destination; }, timeout);
  }
  void expect_drain_to_other_node() {
    EXPECT_FALSE(wait_for_new_destination(kStallTimeout));
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return cluster_.get_map().header.rebalance_state == RebalanceState::kIdle; }, 2min));
    EXPECT_THAT(&cluster_.get_node(get_slot().owner),
                testing::Not(testing::AnyOf(&source_, destination_)));
    EXPECT_TRUE(cluster_.run_audit().is_clean());
  }

  ScriptedCluster cluster_;
  Machine& source_ = cluster_.get_node(get_slot().owner);
  Machine* destination_ = nullptr;
};

TEST_F(StalledDrainTest, FullDestinationIsReplaced) {
  cluster_.set_free_bytes(*destination_, 300'000);
  expect_drain_to_other_node();
}

TEST_F(StalledDrainTest, DestinationThatCannotReachTheSourceIsReplaced) {
  cluster_.add_partition({{&source_}, {destination_}});
  expect_drain_to_other_node();
}

TEST_F(StalledDrainTest, DeadDestinationIsReplacedBeforeItIsOut) {
  cluster_.crash_machine(*destination_, CrashMode::kPowerLoss);
  expect_drain_to_other_node();
}

TEST_F(StalledDrainTest, LeasedDestinationKeepsItsCopy) {
  const RequestMaintenanceRequest request{{.nodes = {destination_->name}}, 1h};
  ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
  cluster_.crash_machine(*destination_, CrashMode::kPowerLoss);
  EXPECT_FALSE(wait_for_new_destination(3 * kStallTimeout));
}

TEST_F(StalledDrainTest, PausedDrainKeepsItsDestination) {
  ASSERT_TRUE(cluster_.call_leader(ControlRebalanceRequest{RebalanceAction::kPause}));
  cluster_.crash_machine(*destination_, CrashMode::kPowerLoss);
  EXPECT_FALSE(wait_for_new_destination(3 * kStallTimeout));
}

TEST_F(StalledDrainTest, FaultOfTheSourceTriesEachDestinationOnce) {
  const MachineList& nodes = cluster_.get_nodes();
  cluster_.add_partition({{&source_}, {nodes[12], nodes[13]}});
  EXPECT_TRUE(wait_for_new_destination(3 * kStallTimeout));
  EXPECT_FALSE(wait_for_new_destination(6 * kStallTimeout));
}

// Each of the three destinations has room for about 10 of the 16 slots.
TEST(RedirectedDrainTest, NoNodeReceivesMoreSlotsThanItCanHold) {
  ScriptedCluster cluster({.group_count = 16, .settings = {{"urgent_down_out_timeout", "10s"}}});
  for (int index = 0; index < 128; ++index)
    ASSERT_TRUE(cluster.put_object(std::to_string(index), 1 << 20));
  Machine& source = *cluster.get_nodes()[6];
  MachineList destinations;
  for (int count = 0; count < 3; ++count) {
    Machine& node = *destinations.emplace_back(&cluster.add_node(source.rack));
    cluster.crash_machine(node, CrashMode::kKill);
    node.capacity_bytes = 12 << 20;
    cluster.start_machine(node);
  }
  cluster.simulator.run_for(10s);
  const auto partition = cluster.add_partition({{&source}, {destinations[0], destinations[1]}});
  ASSERT_TRUE(cluster.call_leader(ThrottleRebalanceRequest{100 << 10}));
  ASSERT_TRUE(cluster.change_node(NodeAction::kDrain, source));
  cluster.simulator.run_for(1min);
  ASSERT_TRUE(cluster.call_leader(ThrottleRebalanceRequest{RebalanceStatus::kUnlimitedRate}));
  cluster.remove_partition(partition);
  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.get_map().header.rebalance_state == RebalanceState::kIdle; }, 1min));
  EXPECT_EQ(cluster.get_health_check("DISK_FULL").message, "");
}

class StalledDrainBeforeUpgradeTest : public StalledDrainTest {
 protected:
  StalledDrainBeforeUpgradeTest() : StalledDrainTest(kFeatureVersion4) {}
};

TEST_F(StalledDrainBeforeUpgradeTest, DestinationIsReplacedOnlyAfterTheUpgrade) {
  cluster_.add_partition({{&source_}, {destination_}});
  EXPECT_FALSE(wait_for_new_destination(3 * kStallTimeout));
  ASSERT_FALSE(cluster_.call_leader(RaiseFeatureVersionRequest{}).value().refusal);
  EXPECT_TRUE(wait_for_new_destination(3 * kStallTimeout));
}

}  // namespace
}  // namespace dodeca
