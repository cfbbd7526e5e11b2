#include "simulation/cluster/checkers/status_checker.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

constexpr int kGroupCount = 4;
constexpr std::size_t kObjectSize = 1 << 20;
constexpr std::uint64_t kNodeCapacity = 16 << 20;

// Returns the number of objects that were saved before the first failure or the first full node.
int fill_first_node(ScriptedCluster& cluster) {
  const auto is_full = [](const Machine* node) {
    return node->node->get_store().get_usage().is_full;
  };
  int count = 0;
  while (std::ranges::none_of(cluster.get_nodes(), is_full) &&
         cluster.put_object(std::to_string(count), kObjectSize)) {
    ++count;
  }
  return count;
}

// The parameter is the size of the reserve file, without which a full disk refuses records too.
class FullOwnerTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FullOwnerTest, StatusCountsNoPieceThatAFullOwnerLacks) {
  ScriptedCluster cluster({.group_count = kGroupCount, .reserve_file_bytes = GetParam()});
  ASSERT_TRUE(cluster.put_object("old", 1000));
  const MachineList full_nodes = {cluster.get_nodes()[3], cluster.get_nodes()[4]};
  for (Machine* node : full_nodes) cluster.set_free_bytes(*node, 0);
  cluster.simulator.run_for(2s);
  for (int index = 0; index < 32; ++index) {
    ASSERT_TRUE(cluster.put_object(std::to_string(index), kObjectSize));
  }
  cluster.simulator.run_for(kStatusSettleDuration);
  check_status_against_disks(cluster);
  const ClusterStatus status = cluster.get_status();
  EXPECT_THAT(status.group_count_by_available_pieces, ElementsAre(Pair(10, kGroupCount)));
  EXPECT_GE(status.nodes[3].backlog_pieces, 16);
  EXPECT_EQ(status.summary, "reads and writes are available");
  EXPECT_THAT(cluster.get_health_check("REPAIR_STALLED").message,
              HasSubstr("no space on r04n1, r05n1"));

  for (Machine* node : full_nodes) cluster.set_free_bytes(*node, std::nullopt);
  ASSERT_TRUE(cluster.wait_for_all_pieces(20s));
  EXPECT_TRUE(cluster.run_audit().is_clean());
  EXPECT_EQ(cluster.get_status().health, Health::kOk);
}

INSTANTIATE_TEST_SUITE_P(ReserveFile, FullOwnerTest, testing::Values(0, 1 << 20));

TEST(StatusScenarioTest, FullClusterIsCriticalAndKeepsItsPieces) {
  CheckedCluster cluster(1, {.group_count = kGroupCount});
  ASSERT_TRUE(cluster.run_operation({OperationKind::kPut, cluster.get_gateways()[0], 0, 1000}));
  const MachineList nodes(cluster.get_nodes().begin(), cluster.get_nodes().begin() + 5);
  for (Machine* node : nodes) cluster.set_free_bytes(*node, 0);
  cluster.simulator.run_for(2s);
  // It leaves a staged record on the other owners, which is no stripe.
  ASSERT_FALSE(cluster.run_operation({OperationKind::kPut, cluster.get_gateways()[0], 1, 1000}));
  cluster.simulator.run_for(kStatusSettleDuration);
  const ClusterStatus status = cluster.call_leader(GetStatusRequest{}).value();
  EXPECT_EQ(status.health, Health::kCritical);
  EXPECT_EQ(status.summary, "reads are available; writes fail for lack of space");
  EXPECT_THAT(status.group_count_by_available_pieces, ElementsAre(Pair(12, kGroupCount)));
  check_status_against_disks(cluster);
  check_status_against_requests(cluster);
  for (Machine* node : nodes) cluster.set_free_bytes(*node, std::nullopt);
  cluster.check_final_state();
  EXPECT_EQ(cluster.report.violation, "");
}

TEST(StatusScenarioTest, ClusterWithoutARunningGatewayIsCritical) {
  ScriptedCluster cluster({});
  cluster.crash_machine(*cluster.get_gateways()[0], CrashMode::kKill);
  cluster.simulator.run_for(1min);
  EXPECT_EQ(cluster.get_status().health, Health::kOk);
  EXPECT_EQ(cluster.get_status().gateways.size(), 1);

  cluster.crash_machine(*cluster.get_gateways()[1], CrashMode::kKill);
  cluster.simulator.run_for(6s);
  EXPECT_EQ(cluster.get_health_check("GATEWAYS_DOWN").severity, Health::kCritical);
  EXPECT_THAT(cluster.get_status().summary, HasSubstr("not available"));

  cluster.start_machine(*cluster.get_gateways()[0]);
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.get_status().health, Health::kOk);
  cluster.crash_machine(cluster.get_leader(), CrashMode::kKill);
  for (int count = 0; count < 40; ++count) {
    ASSERT_EQ(cluster.get_health_check("GATEWAYS_DOWN").code, "");
    cluster.simulator.run_for(250ms);
  }
}

// One rack has two nodes, and one file system is smaller than its quota.
TEST(StatusScenarioTest, UsableCapacityIsWhatCanBeWritten) {
  ScriptedCluster cluster(
      {.node_count = 13, .group_count = 16, .node_capacity_bytes = 4 * kNodeCapacity});
  Machine& small_node = *cluster.get_nodes()[5];
  cluster.set_free_bytes(small_node, kNodeCapacity);
  cluster.simulator.run_for(3s);
  const ClusterStatus status = cluster.get_status();
  ASSERT_TRUE(status.usable);
  EXPECT_EQ(status.usable->limiting_node, small_node.name);
  const double free_bytes = status.usable->capacity_bytes - status.usable->used_bytes;
  EXPECT_LT(free_bytes, get_usable_bytes(status.raw_capacity_bytes) / 4.0);
  EXPECT_NEAR(fill_first_node(cluster) * kObjectSize, free_bytes, free_bytes / 10);
}

TEST(StatusScenarioTest, AlertsAndPlansIgnoreReclaimableBytes) {
  ScriptedCluster cluster({.group_count = 16, .node_capacity_bytes = kNodeCapacity});
  const int object_count = fill_first_node(cluster);
  cluster.add_node("r13");
  cluster.simulator.run_for(2s);
  ASSERT_NE(cluster.get_health_check("NODE_NEARLY_FULL").code, "");
  const ClusterStatus full_status = cluster.get_status();

  for (int index = 0; index < object_count; index += 5) {
    ASSERT_TRUE(cluster.delete_object(std::to_string(index)));
  }
  // The blocks of deleted objects stay on the disks for kBlobRetention.
  cluster.simulator.run_for(3s);
  const ClusterStatus status = cluster.get_status();
  EXPECT_GT(status.raw_used_bytes, full_status.raw_used_bytes * 0.95);
  EXPECT_NEAR(status.raw_used_bytes - status.raw_reclaimable_bytes,
              full_status.raw_used_bytes * 0.8, full_status.raw_used_bytes * 0.02);
  EXPECT_EQ(cluster.get_health_check("NODE_NEARLY_FULL").code, "");

  const RackPlan plan = cluster.call_leader(PlanRebalanceRequest{}).value().racks.front();
  ASSERT_TRUE(cluster.call_leader(ControlRebalanceRequest{}));
  cluster.simulator.run_for(1min);
  const NodeStatus node = cluster.get_status().nodes.front();
  ASSERT_EQ(node.slot_count, plan.planned_slot_count);
  EXPECT_NEAR(node.used_bytes - node.reclaimable_bytes, plan.planned_used_bytes,
              kNodeCapacity / 16.0);
}

TEST(StatusScenarioTest, RebuildOnAFullNodeIsReportedAndHoldsNoBudget) {
  ScriptedCluster cluster(
      {.group_count = 16, .settings = {{"rebuild_bytes_per_second", "1MiB/s"}}});
  for (int index = 0; index < 128; ++index) {
    ASSERT_TRUE(cluster.put_object(std::to_string(index), kObjectSize));
  }
  Machine& node = *cluster.get_nodes()[0];
  cluster.replace_disk(node, {});
  cluster.start_machine(node);
  cluster.simulator.run_for(2s);
  cluster.set_free_bytes(node, 0);
  cluster.add_node("r02");
  cluster.simulator.run_for(15s);
  EXPECT_THAT(cluster.get_health_check("REPAIR_STALLED").message, HasSubstr("no space on r01n1"));
  EXPECT_THAT(cluster.get_health_check("GROUPS_DEGRADED").next_action, HasSubstr("REPAIR_STALLED"));

  // At a sixteenth of the rebuild's budget, the 8 MiB would take over 2 minutes.
  ASSERT_TRUE(cluster.call_leader(ControlRebalanceRequest{}));
  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.get_map().header.rebalance_state == RebalanceState::kIdle; }, 15s));
  EXPECT_GT(cluster.get_status().traffic.moved_bytes, 6 << 20);
}

}  // namespace
}  // namespace dodeca
