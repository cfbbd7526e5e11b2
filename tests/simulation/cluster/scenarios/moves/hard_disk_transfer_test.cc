#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr int kObjectCount = 2048;
constexpr std::size_t kObjectSize = 3200;
constexpr std::uint64_t kPieceSize = kObjectSize / kDataSlotCount;

// Small objects, whose pieces of one group are 16 records apart on each disk.
class DiskOrderTest : public testing::Test {
 protected:
  DiskOrderTest() {
    for (int index = 0; index < kObjectCount; ++index) {
      EXPECT_TRUE(cluster_.put_object(std::to_string(index), kObjectSize));
    }
    cluster_.simulator.run_for(5s);
  }

  void set_device(DeviceModel model) {
    for (Machine* node : cluster_.get_nodes()) node->disk->get_options().device = model;
  }
  // Copies every piece of the first node.
  void drain_first_node(DeviceModel model) {
    cluster_.add_node("r01");
    cluster_.simulator.run_for(2s);
    set_device(model);
    ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, *cluster_.get_nodes()[0]));
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return cluster_.get_map().header.rebalance_state == RebalanceState::kIdle; }, 10min));
    EXPECT_EQ(cluster_.get_status().traffic,
              TrafficCounters{.moved_bytes = kObjectCount * kPieceSize});
  }
  const SimulatedDiskCounters& get_counters(int node_index) {
    return cluster_.get_nodes()[node_index]->disk->get_counters();
  }

  ScriptedCluster cluster_{{.group_count = 16}};
};

TEST_F(DiskOrderTest, MoveReadsManyPiecesPerSeek) {
  const std::uint64_t read_count = get_counters(0).read_count;
  drain_first_node(kHardDiskModel);
  // The first 8 requests of 64 pieces arrive together, before the store has measured its disk.
  EXPECT_LT(get_counters(0).read_count - read_count, 8 * 64 + kObjectCount / 16);
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

TEST_F(DiskOrderTest, MoveReadsNoGapsOnFlash) {
  const std::uint64_t read_bytes = get_counters(0).read_bytes;
  drain_first_node(kFlashModel);
  EXPECT_LT(get_counters(0).read_bytes - read_bytes, 2 * kObjectCount * kPieceSize);
}

TEST_F(DiskOrderTest, RebuildReadsManyPiecesPerSeekAndSkipsACorruptOne) {
  Machine& source = *cluster_.get_nodes()[1];
  for (int index = 0; index < 8; ++index) {
    source.disk->flip_bit("segment-000000000001", 100'000 + index * 10'100);
  }
  set_device(kHardDiskModel);
  const std::uint64_t read_count = get_counters(2).read_count;
  Machine& node = *cluster_.get_nodes()[0];
  cluster_.replace_disk(node, {});
  cluster_.start_machine(node);
  cluster_.simulator.run_for(8s);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(10min));
  EXPECT_LT(get_counters(2).read_count - read_count, kObjectCount / 8);
  EXPECT_GT(cluster_.get_status().traffic.scrub_repaired_bytes, 0);
  // The first audit finds the corrupt pieces that the rebuild did not need.
  EXPECT_TRUE(cluster_.run_audit().lost_keys.empty());
  cluster_.simulator.run_for(10s);
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

}  // namespace
}  // namespace dodeca
