// The disk of a slot's new owner stores a fetched block wrongly. The former owner must keep its
// pieces until that block is replaced.

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kObjectSize = 24 << 20;
constexpr std::uint64_t kPieceSize = kObjectSize / kDataSlotCount;
// Beyond the first step of the scrub.
constexpr std::uint64_t kDamageOffset = kPieceSize - kMaxBlockSize / 2;
constexpr ShardId kShard{GroupId{0}, 0};
const std::string kSegmentName = "segment-000000000001";

Task<> write_object(ObjectClient& client, ObjectKey key) {
  const std::unique_ptr<ObjectWriter> writer = client.begin_write(std::move(key));
  EXPECT_TRUE(co_await writer->append(Buffer::copy_from(std::string(kObjectSize, 'x'))));
  EXPECT_TRUE(co_await writer->commit({}));
}

// One group, and a spare node in the rack of the first node.
class CopyVerificationTest : public testing::Test {
 protected:
  CopyVerificationTest() { cluster_.simulator.run_for(3s); }

  void wait_for_piece() {
    const Store& store = destination_.node->get_store();
    const auto has_piece = [&] {
      const ShardStatus* shard = store.find_shard(kShard.group);
      return shard != nullptr && shard->piece_bytes >= kPieceSize;
    };
    ASSERT_TRUE(cluster_.simulator.run_until(has_piece, 1min));
  }
  // Flips a bit of the first piece as soon as the destination has stored it.
  void damage_next_piece() {
    wait_for_piece();
    destination_.disk->flip_bit(kSegmentName, kDamageOffset);
  }
  void wait_for_release() {
    ASSERT_TRUE(cluster_.simulator.run_until(
        [&] {
          const SlotAssignment& slot = cluster_.get_map().get_slot(kShard);
          return &cluster_.get_node(slot.owner) == &destination_ && slot.previous_holder == kNoNode;
        },
        1min));
  }
  // The destination holds one blob, whose first kPieceSize bytes must be intact.
  void expect_intact_piece_at_release() {
    wait_for_release();
    Store& store = destination_.node->get_store();
    const auto writes = store.list_writes(kShard, {}, 1).value();
    const BlobId blob =
        writes.empty() ? store.list_unlinked_blobs(kShard, {}, 1)->at(0).id : writes[0].id;
    const auto results = cluster_.simulator.run_task(
        *destination_.process, store.verify_blobs(kShard, {{blob, kObjectSize}}));
    EXPECT_THAT(results.value().at(0), testing::Each(true));
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  const ObjectKey key_ = cluster_.make_key("object");
  const MachineList owners_ = cluster_.list_owners(key_);
  Machine& source_ = *owners_[kShard.slot];
  Machine& destination_ = cluster_.add_node(source_.rack);
  Machine& gateway_ = *cluster_.get_gateways()[0];
};

// In the next two, the gateway is paused, because it would read the blocks of the new owner.
TEST_F(CopyVerificationTest, StagedWriteIsReadBack) {
  gateway_.process->spawn(write_object(*gateway_.client, key_));
  Store& store = source_.node->get_store();
  ASSERT_TRUE(cluster_.simulator.run_until(
      [&] { return !store.list_writes(kShard, {}, 1).value().empty(); }, 1s));
  cluster_.set_paused(gateway_, true);
  cluster_.simulator.run_for(100ms);
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source_));
  damage_next_piece();
  ASSERT_EQ(store.list_writes(kShard, {}, 1).value().at(0).state, WriteState::kStaged);
  expect_intact_piece_at_release();
}

TEST_F(CopyVerificationTest, UnfinishedUploadIsReadBack) {
  const std::unique_ptr<ObjectWriter> writer = gateway_.client->begin_write(key_);
  ASSERT_TRUE(cluster_.simulator.run_task(
      *gateway_.process, writer->append(Buffer::copy_from(std::string(2 * kObjectSize, 'x')))));
  cluster_.simulator.run_for(1s);
  cluster_.set_paused(gateway_, true);
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source_));
  damage_next_piece();
  expect_intact_piece_at_release();
}

TEST_F(CopyVerificationTest, RemainderIsReadBackAfterCrashOfDestination) {
  // With two leased owners, the copy finishes and the switch waits.
  const NodeSelector selector{.nodes = {owners_[10]->name, owners_[11]->name}};
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source_));
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(cluster_.put_object(key_.name, kObjectSize));
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{selector}));
  wait_for_piece();
  ASSERT_NE(cluster_.get_map().get_slot(kShard).previous_holder, kNoNode);
  // The flip follows the replay of the log, which would find it.
  cluster_.crash_machine(destination_, CrashMode::kKill);
  cluster_.start_machine(destination_);
  ASSERT_TRUE(cluster_.simulator.run_until([&] { return destination_.node != nullptr; }, 10s));
  damage_next_piece();
  expect_intact_piece_at_release();
}

TEST_F(CopyVerificationTest, RebuiltPieceIsReadBack) {
  ASSERT_TRUE(cluster_.put_object(key_.name, kObjectSize));
  cluster_.destroy_machine(source_);
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, source_));
  damage_next_piece();
  expect_intact_piece_at_release();
}

}  // namespace
}  // namespace dodeca
