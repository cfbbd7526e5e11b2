#include "simulation/cluster/scripted_cluster.h"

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

// A video whose pieces of 4 MiB have left the nodes' fast directories.
class ColdVideoTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kVideoSize = 32 << 20;

  ColdVideoTest() {
    EXPECT_TRUE(cluster_.put_object("video", kVideoSize));
    EXPECT_TRUE(cluster_.put_object("seals the segment", kVideoSize / 2));
    cluster_.simulator.run_for(5s);
    for (Machine* node : cluster_.get_nodes()) {
      SimulatedDiskOptions& options = node->disk->find_slow_disk()->get_options();
      // The seek stands for the wait in a busy disk's queue.
      options.device = DeviceModel{150ms, kHardDiskModel.bytes_per_second};
      options.cached_read_count = 16;
    }
  }

  std::uint64_t read_video(ByteRange range) {
    Machine& machine = cluster_.get_operator();
    const auto run_task = [&](auto task) {
      return cluster_.simulator.run_task(*machine.process, std::move(task)).value();
    };
    const auto reader = run_task(machine.client->open_object(cluster_.make_key("video"), range));
    std::uint64_t total_size = 0;
    while (const std::uint64_t size = get_total_size(run_task(reader->read_next())))
      total_size += size;
    cluster_.simulator.run_for(1s);
    return total_size;
  }
  // Omits the hard disks without a seek.
  std::vector<std::uint64_t> list_seek_counts() {
    std::vector<std::uint64_t> counts;
    for (Machine* node : cluster_.get_nodes()) {
      if (const std::uint64_t count = node->disk->find_slow_disk()->get_device().get_seek_count())
        counts.push_back(count);
    }
    return counts;
  }

  ScriptedCluster cluster_{{.fast_capacity_bytes = 160 << 20}};
};

TEST_F(ColdVideoTest, SmallRangeCostsOneSeek) {
  EXPECT_EQ(read_video({.offset = 10 << 20, .length = 16 << 10}), 16 << 10);
  EXPECT_THAT(list_seek_counts(), testing::ElementsAre(1));
}

TEST_F(ColdVideoTest, WholeReadCostsOneSeekOnEachOfEightDisks) {
  EXPECT_EQ(read_video({}), kVideoSize);
  EXPECT_EQ(list_seek_counts(), std::vector<std::uint64_t>(kDataSlotCount, 1));
}

TEST_F(ColdVideoTest, ReadDecodesAroundStalledHardDisks) {
  for (int index = 0; index < kParitySlotCount; ++index)
    cluster_.get_nodes()[index]->disk->find_slow_disk()->get_options().is_stalled = true;
  EXPECT_EQ(read_video({}), kVideoSize);
}

TEST_F(ColdVideoTest, RebuildReadsEachPieceInOneRun) {
  for (Machine* source : cluster_.get_nodes())
    source->disk->find_slow_disk()->get_options().device = kHardDiskModel;
  Machine& node = *cluster_.get_nodes()[0];
  cluster_.replace_disk(node, {});
  node.disk->find_slow_disk()->get_options().device.reset();
  cluster_.start_machine(node);
  cluster_.simulator.run_for(8s);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(1min));
  EXPECT_THAT(list_seek_counts(), testing::AllOf(testing::SizeIs(testing::Ge(kDataSlotCount)),
                                                 testing::Each(testing::Le(2))));
}

}  // namespace
}  // namespace dodeca
