// The traffic that a node causes when it returns after `declare-lost`.

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr int kObjectCount = 40;
constexpr std::size_t kObjectSize = 80'000;
constexpr std::uint64_t kShardBytes = kObjectCount * kObjectSize / kDataSlotCount;
constexpr std::uint64_t kBytesPerSecond = 10 << 10;

// One group, and no spare node. The owner of slot 0 is down.
class ReturningNodeTest : public testing::Test {
 protected:
  ReturningNodeTest() {
    for (int index = 0; index < kObjectCount; ++index) {
      EXPECT_TRUE(cluster_.put_object(std::to_string(index), kObjectSize));
    }
    cluster_.simulator.run_for(5s);
    cluster_.crash_machine(node_, CrashMode::kKill);
  }

  Machine& get_owner() { return *cluster_.list_owners(cluster_.make_key("0"))[0]; }
  void declare_node_lost() { ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, node_)); }
  void add_spare_node() {
    cluster_.start_machine(cluster_.add_node(node_.rack));
    cluster_.simulator.run_for(1s);
  }
  void start_node_with_empty_disk() {
    cluster_.replace_disk(node_, {});
    cluster_.start_machine(node_);
    cluster_.simulator.run_for(1s);
  }
  std::uint64_t get_written_bytes() {
    const TrafficCounters traffic = cluster_.get_status().traffic;
    return traffic.rebuilt_bytes + traffic.moved_bytes + traffic.catch_up_bytes;
  }
  void expect_throttled_rebuild() {
    cluster_.simulator.run_for(10s);
    EXPECT_LT(get_written_bytes(), 20 * kBytesPerSecond);
    EXPECT_TRUE(cluster_.wait_for_all_pieces(2min));
    EXPECT_TRUE(cluster_.run_audit().is_clean());
  }

  ScriptedCluster cluster_{
      {.group_count = 1, .settings = {{"rebuild_bytes_per_second", "10KiB/s"}}}};
  Machine& node_ = get_owner();
};

TEST_F(ReturningNodeTest, IntactDiskFetchesNoPiece) {
  declare_node_lost();
  cluster_.start_machine(node_);
  EXPECT_TRUE(cluster_.wait_for_all_pieces(10s));
  EXPECT_EQ(get_written_bytes(), 0);
}

TEST_F(ReturningNodeTest, RunningRebuildKeepsItsBudgetAndWritesEachPieceOnce) {
  declare_node_lost();
  add_spare_node();
  ASSERT_TRUE(cluster_.wait_until([&] { return &get_owner() != &node_; }, 10s));
  cluster_.start_machine(node_);
  expect_throttled_rebuild();
  EXPECT_EQ(get_written_bytes(), kShardBytes);
}

TEST_F(ReturningNodeTest, EmptyDiskIsRefilledWithinTheBudget) {
  declare_node_lost();
  start_node_with_empty_disk();
  expect_throttled_rebuild();
  EXPECT_EQ(get_written_bytes(), kShardBytes);
}

// The plan has so few moves that a copy can end before the refill has reached its group.
TEST(RefillingSourceTest, MoveKeepsItsThrottle) {
  constexpr std::uint64_t kMoveBytesPerSecond = 1 << 10;  // 1/16 of the rebuild budget.
  ScriptedCluster cluster(
      {.group_count = 128, .settings = {{"rebuild_bytes_per_second", "16KiB/s"}}});
  for (int index = 0; index < 2000; ++index)
    ASSERT_TRUE(cluster.put_object(std::to_string(index), 8000));
  Machine& node = *cluster.get_nodes()[6];
  cluster.replace_disk(node, {});
  cluster.simulator.run_for(5s);
  cluster.start_machine(node);
  Machine& new_node = cluster.add_node(node.rack);
  new_node.capacity_bytes = cluster.get_options().node_capacity_bytes / 24;
  cluster.start_machine(new_node);
  cluster.simulator.run_for(2s);
  ASSERT_TRUE(cluster.call_leader(ControlRebalanceRequest{RebalanceAction::kStart}));
  std::uint64_t moved_bytes = 0;
  for (int count = 0; count < 100; ++count) {
    cluster.simulator.run_for(2s);
    const ClusterStatus status = cluster.get_status();
    if (status.health_checks.empty()) break;
    const std::uint64_t previous_bytes = std::exchange(moved_bytes, status.traffic.moved_bytes);
    EXPECT_LT(moved_bytes - previous_bytes, 6 * kMoveBytesPerSecond);
  }
  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.get_map().header.rebalance_state == RebalanceState::kIdle; }, 10s));
  EXPECT_GT(moved_bytes, 0) << "the move waited for the refill of other groups";
  EXPECT_TRUE(cluster.run_audit().is_clean());
}

}  // namespace
}  // namespace dodeca
