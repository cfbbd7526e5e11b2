#include "cluster/anchor_check.h"

#include "fake_cluster.h"
#include "protocol/tail_protocol.h"

namespace dodeca {
namespace {

// Replaces the fake owners by processes that only report whether they have an anchor.
class AnchorCheckTest : public testing::Test {
 protected:
  AnchorCheckTest() {
    for (int slot = 0; slot < kSlotCount; ++slot) {
      FakeNode& node = cluster_.nodes[slot];
      const NodeInfo& info = cluster_.map.get_node(NodeId(slot));
      node.kill_process();
      SimulatedProcess& process =
          node.process.emplace(cluster_.simulator, info.name, info.address.host);
      process.adopt_object(RpcServer::create(process, kFakeCredentials, info.address).value())
          .register_handler<CheckAnchorRequest>(process.create_object<TaskScope>(),
                                                [this](CheckAnchorRequest request) {
                                                  return answer_check(request.header.shard.slot);
                                                });
    }
  }

  Task<Result<CheckAnchorResponse>> answer_check(int slot) {
    const bool has_anchor = slot == restoring_slot_ && answered_slots_.size() == kSlotCount;
    answered_slots_.insert(slot);
    co_return CheckAnchorResponse{.is_synced = true, .is_in_use = has_anchor};
  }
  bool check_release() {
    answered_slots_ = {};
    EXPECT_TRUE(cluster_.run_task(
        cluster_.connection->fetch_epoch(cluster_.map.epoch, cluster_.get_deadline(5s))));
    return cluster_.run_task(check_anchor_released(*cluster_.connection, {kKey, {}, 0}));
  }

  FakeCluster cluster_{{.node_count = 2 * kSlotCount}};
  int restoring_slot_ = -1;  // It gets the anchor once every owner has reported its absence.
  SlotSet answered_slots_;
};

TEST_F(AnchorCheckTest, KeepsTheTailOfAnAnchorThatIsRestoredDuringARound) {
  EXPECT_TRUE(check_release());
  for (restoring_slot_ = 0; restoring_slot_ < kSlotCount; ++restoring_slot_)
    EXPECT_FALSE(check_release()) << restoring_slot_;
}

TEST_F(AnchorCheckTest, KeepsTheTailWhileFormerOwnersCanRestoreItsAnchor) {
  for (int slot = 0; slot < kDataSlotCount; ++slot) {
    EXPECT_TRUE(check_release()) << slot;
    cluster_.map.groups[0].slots[slot].previous_holder = NodeId(kSlotCount + slot);
    cluster_.commit_map();
  }
  EXPECT_FALSE(check_release());
}

}  // namespace
}  // namespace dodeca
