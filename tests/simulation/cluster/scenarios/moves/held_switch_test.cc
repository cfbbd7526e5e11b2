#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

TEST(HeldSwitchTest, WritesDuringTheHoldAreMovedWithinTheThrottle) {
  constexpr std::uint64_t kBytesPerSecond = 10'000;
  constexpr std::uint64_t kObjectSize = 80'000;
  constexpr int kObjectCount = 40;
  ScriptedCluster cluster({.group_count = 1});
  const MachineList owners = cluster.get_nodes();
  const Machine& destination = cluster.add_node(owners[0]->rack);
  const auto get_copied_bytes = [&] {
    const ShardStatus* shard = destination.node->get_store().find_shard(GroupId{0});
    return shard == nullptr ? 0 : shard->piece_bytes;
  };
  ASSERT_TRUE(cluster.put_object("0", kObjectSize));
  cluster.simulator.run_for(3s);
  ASSERT_TRUE(cluster.call_leader(
      RequestMaintenanceRequest{{.racks = {owners[1]->rack, owners[2]->rack}}, 30min}));
  ASSERT_TRUE(cluster.call_leader(ThrottleRebalanceRequest{kBytesPerSecond}));
  ASSERT_TRUE(cluster.change_node(NodeAction::kDrain, *owners[0]));
  cluster.simulator.run_for(10s);
  ASSERT_EQ(get_copied_bytes(), kObjectSize / kDataSlotCount);
  for (int index = 1; index < kObjectCount; ++index)
    ASSERT_TRUE(cluster.put_object(std::to_string(index), kObjectSize));

  ASSERT_TRUE(cluster.call_leader(
      ReleaseMaintenanceRequest{{.racks = {owners[1]->rack, owners[2]->rack}}}));
  cluster.simulator.run_for(15s);
  EXPECT_LE(get_copied_bytes(), 18 * kBytesPerSecond);
  ASSERT_TRUE(cluster.wait_until(
      [&] { return cluster.get_map().header.rebalance_state == RebalanceState::kIdle; }, 1min));
  EXPECT_EQ(get_copied_bytes(), kObjectCount * kObjectSize / kDataSlotCount);
}

// A drain of 32 slots to one node, whose copies are finished and held by two leased racks.
class HeldDrainTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kBytesPerSecond = 10'000;
  static constexpr std::uint64_t kPieceSize = 2000;

  HeldDrainTest() {
    EXPECT_TRUE(cluster_.call_leader(RequestMaintenanceRequest{leased_racks_, 30min}));
    EXPECT_TRUE(cluster_.call_leader(ThrottleRebalanceRequest{kBytesPerSecond}));
    EXPECT_TRUE(cluster_.change_node(NodeAction::kDrain, *cluster_.get_nodes()[0]));
    cluster_.simulator.run_for(10s);
  }

  void put_pieces(std::uint64_t byte_count) {
    for (std::uint64_t count = 0; count < byte_count / kPieceSize; ++count)
      ASSERT_TRUE(
          cluster_.put_object(std::to_string(++object_count_), kPieceSize * kDataSlotCount));
  }
  std::uint64_t count_copied_bytes() const {
    Store& store = destination_.node->get_store();
    std::uint64_t byte_count = 0;
    for (const ShardId shard : store.list_shards())
      byte_count += store.find_shard(shard.group)->piece_bytes;
    return byte_count;
  }
  // Releases the racks, and writes `bytes_per_second` of pieces until the drain ends. Returns false
  // after `timeout`.
  bool finish_drain(std::uint64_t bytes_per_second, Duration timeout) {
    EXPECT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{leased_racks_}));
    for (Duration time{}; time < timeout; time += 1s) {
      const std::uint64_t copied_bytes = count_copied_bytes();
      put_pieces(bytes_per_second);
      cluster_.simulator.run_for(1s);
      max_bytes_per_second_ = std::max(max_bytes_per_second_, count_copied_bytes() - copied_bytes);
      if (cluster_.get_map().header.rebalance_state == RebalanceState::kIdle) return true;
    }
    return false;
  }

  ScriptedCluster cluster_{{.group_count = 32}};
  Machine& destination_ = cluster_.add_node("r01");
  const NodeSelector leased_racks_{.racks = {"r02", "r03"}};
  int object_count_ = 0;
  std::uint64_t max_bytes_per_second_ = 0;
};

TEST_F(HeldDrainTest, WritesBelowTheThrottleCauseNoBurst) {
  put_pieces(60 * kBytesPerSecond);
  EXPECT_TRUE(finish_drain(kBytesPerSecond / 5, 2min));
  EXPECT_LE(max_bytes_per_second_, 4 * kBytesPerSecond);
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

TEST_F(HeldDrainTest, WritesAboveTheThrottleDoNotStallTheDrain) {
  put_pieces(60 * kBytesPerSecond);
  EXPECT_TRUE(finish_drain(6 * kBytesPerSecond, 25s));
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

TEST_F(HeldDrainTest, RefreshedPiecesAreReadBackBeforeTheSwitch) {
  put_pieces(10 * kBytesPerSecond);
  const std::uint64_t read_bytes = destination_.disk->get_counters().read_bytes;
  ASSERT_TRUE(finish_drain(0, 1min));
  EXPECT_GE(destination_.disk->get_counters().read_bytes - read_bytes, 10 * kBytesPerSecond);
}

}  // namespace
}  // namespace dodeca
