#include "simulation/cluster/harness/scripted_cluster.h"
#include "support/known_bug.h"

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
  EXPECT_KNOWN_BUG("M29", get_copied_bytes() <= 18 * kBytesPerSecond);
  ASSERT_TRUE(cluster.wait_until(
      [&] { return cluster.get_map().header.rebalance_state == RebalanceState::kIdle; }, 1min));
  EXPECT_EQ(get_copied_bytes(), kObjectCount * kObjectSize / kDataSlotCount);
}

}  // namespace
}  // namespace dodeca
