// A writer has staged a write and crashed. No owner knows whether it has a version.

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr std::size_t kObjectSize = 16;

Task<> store_write(Store& store, SlotIndex slot, WriteRecord record) {
  std::vector<Block> blocks{encode_row(record.id, 0, Buffer(std::string(kObjectSize, 'x')))[slot]};
  const auto result = co_await store.put_write({GroupId{0}, slot}, std::move(record),
                                               std::move(blocks), WriteOptions{});
  EXPECT_TRUE(result);
}

// One group, and spare nodes for its rebuilds.
class AbandonedStageFixture {
 protected:
  WriteRecord make_record(std::uint64_t number) const {
    WriteRecord record{.id = {number, number},
                       .begin_epoch = begin_epoch_,
                       .key = cluster_.make_key(std::to_string(number))};
    record.blobs.push_back({record.id, kObjectSize});
    return record;
  }
  void store_on_owners(const WriteRecord& record, SlotIndex owner_count) {
    for (SlotIndex slot = 0; slot < owner_count; ++slot)
      owners_[slot]->process->spawn(store_write(owners_[slot]->node->get_store(), slot, record));
  }

  ScriptedCluster cluster_{{.rack_count = 16,
                            .node_count = 16,
                            .group_count = 1,
                            .settings = {{"down_out_timeout", "20s"}}}};
  const MachineList owners_ = cluster_.list_owners(cluster_.make_key("any"));
  const Epoch begin_epoch_ = cluster_.get_map().epoch;
};

// The parameters are the number of owners with the stage, and whether the loss is declared at once.
class LostStageHoldersTest : public testing::TestWithParam<std::tuple<int, bool>>,
                             public AbandonedStageFixture {};

TEST_P(LostStageHoldersTest, ThreeLostHoldersDoNotBlockTheRebuild) {
  const auto [owner_count, declares_loss] = GetParam();
  ASSERT_TRUE(cluster_.put_object("saved", 5000));
  store_on_owners(make_record(1), owner_count);
  cluster_.simulator.run_for(100ms);
  const MachineList lost_nodes(owners_.begin(), owners_.begin() + 3);
  for (Machine* node : lost_nodes) cluster_.destroy_machine(*node);
  cluster_.simulator.run_for(10s);
  if (!declares_loss && owner_count == kWriteQuorum) {
    // The write may have a version, and nodes that are only out may return with its eighth piece.
    ASSERT_FALSE(cluster_.wait_for_all_pieces(1min));
    EXPECT_TRUE(cluster_.put_object("meanwhile", 5000));
    EXPECT_THAT(cluster_.get_health_check("REPAIR_STALLED").message, testing::HasSubstr("out"));
  }
  for (const Machine* node : lost_nodes) {
    if (declares_loss || owner_count == kWriteQuorum)
      ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, *node));
  }
  EXPECT_TRUE(cluster_.wait_for_all_pieces(2min));
  EXPECT_TRUE(cluster_.put_object("later", 5000));
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

INSTANTIATE_TEST_SUITE_P(, LostStageHoldersTest,
                         testing::Combine(testing::Values(8, 9, 10), testing::Bool()));

class LateStageTest : public testing::Test, public AbandonedStageFixture {};

// The barrier repeats no proof, because there are over 64.
TEST_F(LateStageTest, WriteThatSurfacesUnderALeaseIsRepairedWithin10Seconds) {
  for (std::uint64_t number = 1; number <= 100; ++number)
    store_on_owners(make_record(number), kDataSlotCount - 1);
  cluster_.simulator.run_for(1min);
  WriteRecord record = make_record(7);
  store_on_owners(record, kWriteQuorum);
  const NodeSelector selector{.nodes = {owners_[0]->name, owners_[1]->name}};
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  const auto count_unleased_pieces = [&] {
    int count = 0;
    for (SlotIndex slot = 2; slot < kSlotCount; ++slot) {
      const auto write = owners_[slot]->node->get_store().find_write({GroupId{0}, slot}, record.id);
      count += write.value()->has_pieces;
    }
    return count;
  };
  EXPECT_GE(count_unleased_pieces(), kDataSlotCount);

  record.version = Version{.tag = {record.begin_epoch, 1, record.id}};
  store_on_owners(record, 1);
  EXPECT_TRUE(cluster_.wait_until([&] { return count_unleased_pieces() == kWriteQuorum; }, 10s));
}

}  // namespace
}  // namespace dodeca
