// Repairs on links of bounded rate (H103).

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

class SlowRepairLinkTest : public testing::Test {
 protected:
  void put_objects(int object_count, std::uint64_t object_size) {
    for (int index = 0; index < object_count; ++index)
      ASSERT_TRUE(cluster_.put_object(std::to_string(index), object_size));
    piece_bytes_ = object_count * object_size / kDataSlotCount;
    cluster_.simulator.run_for(1s);
  }
  void limit_link_rate(const Machine& node, std::uint64_t bytes_per_second) {
    cluster_.simulator.get_network().limit_link_rate({node.address.host}, bytes_per_second);
  }
  // Starts the node, and returns whether it has all pieces within `timeout`.
  bool start_and_wait_for_pieces(Duration timeout) {
    cluster_.start_machine(node_);
    return cluster_.wait_until([&] { return count_stored_bytes() == piece_bytes_; }, timeout);
  }
  std::uint64_t count_stored_bytes() const {
    if (node_.node == nullptr) return 0;
    Store& store = node_.node->get_store();
    std::uint64_t byte_count = 0;
    for (const ShardId shard : store.list_shards())
      byte_count += store.find_shard(shard.group)->piece_bytes;
    return byte_count;
  }
  // The node returns behind a link of 1 MiB/s, its share of the uplink of its rack.
  void check_catch_up(int object_count, std::uint64_t object_size, Duration timeout) {
    const RequestMaintenanceRequest request{{.nodes = {node_.name}}, 1h};
    ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
    cluster_.stop_node(node_);
    ASSERT_NO_FATAL_FAILURE(put_objects(object_count, object_size));
    limit_link_rate(node_, 1 << 20);
    EXPECT_TRUE(start_and_wait_for_pieces(timeout))
        << "stored_bytes=" << count_stored_bytes() << " of " << piece_bytes_;
  }

  ScriptedCluster cluster_{{.group_count = 128, .node_capacity_bytes = 16ULL << 30}};
  Machine& node_ = *cluster_.get_nodes()[7];
  std::uint64_t piece_bytes_ = 0;
};

// The link needs 32 s for the decoded pieces.
TEST_F(SlowRepairLinkTest, CatchUpOfLargePiecesKeepsTheRateOfItsLink) {
  check_catch_up(32, 8 << 20, 48s);
}

// The link needs 64 s for the blocks of 8 sources, and 88 s for those of all 11.
TEST_F(SlowRepairLinkTest, CatchUpOfSmallPiecesKeepsTheRateOfItsLink) {
  check_catch_up(256, 256 << 10, 76s);
}

// The node starts its refill after 2 s, and the slow link would need 9 s for its share as a source.
TEST_F(SlowRepairLinkTest, SlowLinkOfAnotherNodeDoesNotPaceARefill) {
  ASSERT_NO_FATAL_FAILURE(put_objects(128, 3 << 20));
  // With larger windows, the queue of the link would make the node silent, which repairs avoid too.
  cluster_.simulator.get_network().get_options().window_size = 32 << 10;
  limit_link_rate(*cluster_.get_nodes()[8], 4 << 20);
  cluster_.replace_disk(node_, {});
  EXPECT_TRUE(start_and_wait_for_pieces(10s)) << "stored_bytes=" << count_stored_bytes();
}

}  // namespace
}  // namespace dodeca
