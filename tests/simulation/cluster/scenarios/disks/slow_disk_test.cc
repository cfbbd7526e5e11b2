#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

Task<> read_object(ObjectClient& client, ObjectKey key, std::vector<Status>& outcomes) {
  const auto reader = co_await client.open_object(std::move(key), {});
  outcomes.push_back(reader.map([](const auto& /*reader*/) {}));
}

// Each burst needs more time of every disk than a gateway waits.
class ReadBurstTest : public testing::Test {
 protected:
  static constexpr std::size_t kReadCount = 200;

  void put_objects(std::size_t size) {
    for (std::size_t index = 0; index < kReadCount; ++index)
      ASSERT_TRUE(cluster_.put_object(std::to_string(index), size));
  }
  void check_burst(Duration seek_duration, std::size_t min_success_count) {
    for (Machine* node : cluster_.get_nodes())
      node->disk->get_options().device = DeviceModel{seek_duration, 200'000'000};
    Machine& gateway = cluster_.get_operator();
    std::vector<Status> outcomes;
    for (std::size_t index = 0; index < kReadCount; ++index) {
      gateway.process->spawn(
          read_object(*gateway.client, cluster_.make_key(std::to_string(index)), outcomes));
    }
    ASSERT_TRUE(cluster_.wait_until([&] { return outcomes.size() == kReadCount; }, 2min));
    std::size_t success_count = 0;
    for (const Status& outcome : outcomes) {
      success_count += outcome.has_value();
      ASSERT_TRUE(outcome || outcome.error().code == ErrorCode::kOverloaded)
          << outcome.error().message;
    }
    EXPECT_GE(success_count, min_success_count);
    EXPECT_LT(success_count, kReadCount);
    cluster_.simulator.run_for(1s);
    const SimulatedDiskCounters& counters = cluster_.get_nodes()[0]->disk->get_counters();
    const std::uint64_t read_count = counters.read_count + counters.index_read_count;
    cluster_.simulator.run_for(1min);
    EXPECT_EQ(counters.read_count + counters.index_read_count, read_count);
    EXPECT_TRUE(cluster_.read_object(std::to_string(kReadCount - 1)));
  }

  ScriptedCluster cluster_{{.group_count = 1, .index_cache_bytes = 4 << 10}};
};

TEST_F(ReadBurstTest, NodeServesWhatItCanAndRefusesTheExpiredReads) {
  ASSERT_NO_FATAL_FAILURE(put_objects(800));
  check_burst(200ms, /*min_success_count=*/40);
}

TEST_F(ReadBurstTest, NodeRefusesTheExpiredLookupsOfAColdIndex) {
  ASSERT_NO_FATAL_FAILURE(put_objects(0));
  for (Machine* node : cluster_.get_nodes()) {
    ASSERT_TRUE(cluster_.simulator.run_task(*node->process, node->node->get_store().flush_index()));
    node->disk->get_options().index_miss_probability = 1;
  }
  check_burst(50ms, /*min_success_count=*/40);
}

class SlowDiskTest : public testing::Test {
 protected:
  SlowDiskTest() { EXPECT_TRUE(cluster_.put_object("object", 32 * kRowSize)); }
  const NodeInfo& get_node_info() const {
    return cluster_.get_map().get_node(*find_node_by_name(cluster_.get_map(), node_.name));
  }

  ScriptedCluster cluster_{{.rack_count = 13,
                            .node_count = 13,
                            .group_count = 1,
                            .node_capacity_bytes = 64 << 20,
                            .settings = {{"down_out_timeout", "1m"}}}};
  Machine& node_ = *cluster_.list_owners(cluster_.make_key("object")).front();
};

TEST_F(SlowDiskTest, LongSyncsFailNoWriteAndMoveNoSlot) {
  const auto slots = cluster_.get_map().groups[0].slots;
  for (int count = 0; count < 3; ++count) {
    cluster_.set_disk_stalled(node_, true);
    ASSERT_TRUE(cluster_.put_object("during the sync", 100));
    cluster_.simulator.run_for(7s);
    EXPECT_FALSE(get_node_info().is_up);
    ASSERT_TRUE(cluster_.put_object("while down", 100));
    cluster_.set_disk_stalled(node_, false);
    ASSERT_TRUE(cluster_.wait_for_all_pieces(5s));
  }
  cluster_.simulator.run_for(5min);
  EXPECT_EQ(cluster_.get_map().groups[0].slots, slots);
}

TEST_F(SlowDiskTest, LongIndexRebuildLeavesTheGroupDegradedOnlyForTheTimeout) {
  cluster_.crash_machine(node_, CrashMode::kKill);
  SimulatedDisk::Snapshot snapshot = node_.disk->take_snapshot();
  snapshot.indexes.clear();
  cluster_.replace_disk(node_, snapshot);
  node_.disk->get_options().device = DeviceModel{8ms, 10'000};
  cluster_.start_machine(node_);
  cluster_.simulator.run_for(55s);
  EXPECT_EQ(get_node_info().membership, NodeMembership::kIn);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  ASSERT_EQ(node_.node, nullptr);
  node_.disk->get_options().device.reset();
  EXPECT_TRUE(cluster_.wait_until([&] { return get_node_info().is_up; }, 10min));
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

}  // namespace
}  // namespace dodeca
