// A slot lacks a piece that the other owners cannot supply yet.

#include "map/availability.h"
#include "simulation/cluster/harness/damage_tracker.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr GroupId kGroup{0};

// An object is saved on the slots 0 to 9. Slots 0 and 1 lose their disks, and finish their
// catch-ups without its pieces while slot 2, which is intact, is declared lost.
class WrongDeclarationTest : public testing::Test {
 protected:
  WrongDeclarationTest() {
    for (const int slot : {10, 11}) cluster_.crash_machine(*owners_[slot], CrashMode::kKill);
    EXPECT_TRUE(cluster_.put_object("saved", 80'000));
    cluster_.crash_machine(*owners_[2], CrashMode::kKill);
    for (const int slot : {0, 1}) {
      damage_.record_damage(*owners_[slot], /*is_latent=*/false);
      cluster_.replace_disk(*owners_[slot], {});
    }
    for (const int slot : {0, 1, 10, 11}) cluster_.start_machine(*owners_[slot]);
    EXPECT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, *owners_[2]));
    EXPECT_TRUE(cluster_.wait_until(
        [&] { return get_available_slots(cluster_.get_map(), kGroup).size() == 11; }, 1min));
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  DamageTracker damage_{cluster_};
  MachineList owners_ = cluster_.list_owners(cluster_.make_key("saved"));
};

TEST_F(WrongDeclarationTest, SlotsStayDamagedUntilTheBarrierOfALeaseHasRepairedThem) {
  EXPECT_EQ(damage_.get_damaged_slots(kGroup).size(), 2);
  EXPECT_FALSE(damage_.can_damage_node(*owners_[3]));

  cluster_.start_machine(*owners_[2]);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  const NodeSelector selector{.nodes = {owners_[2]->name, owners_[3]->name}};
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  EXPECT_EQ(damage_.get_damaged_slots(kGroup).size(), 0);
  for (const Machine* owner : owners_) {
    EXPECT_EQ(owner->node->get_store().find_shard(kGroup)->piece_bytes, 10'000) << owner->name;
  }
}

const BlobReference kLinkedBlob{{.timestamp_us = 1, .random = 0}, 16};
// Several pages of a repair's scan.
constexpr std::uint64_t kStagedWriteCount = 600;

Task<> put_staged_writes_without_blocks(Store& store, WriteRecord record) {
  for (std::uint64_t number = 1; number <= kStagedWriteCount; ++number) {
    record.id = {.timestamp_us = 100 + number, .random = number};
    record.blobs = {{record.id, 16}};
    EXPECT_TRUE(co_await store.put_write({kGroup, 0}, record, {},
                                         make_background_write(SpaceLimit::kFileSystem)));
  }
}

// Stores the revisions of two gateways, of which one has a clock that is behind: their ids are
// alternately below and above those of all staged writes.
Task<> relink_blob_repeatedly(Store& store, WriteRecord record, const bool& is_enabled) {
  record.blobs = {kLinkedBlob};
  record.is_saved = true;
  std::uint64_t number = 0;
  while (is_enabled) {
    ++number;
    record.id = {.timestamp_us = number % 2 == 0 ? 2 : 10 * kStagedWriteCount, .random = number};
    record.version =
        Version{.tag = {.epoch = record.begin_epoch, .counter = number, .write_id = record.id}};
    EXPECT_TRUE(co_await store.put_write({kGroup, 0}, record, {},
                                         make_background_write(SpaceLimit::kFileSystem)));
  }
}

TEST(RelinkBehindCursorTest, CatchUpDoesNotFinishWithoutTheBlob) {
  bool is_relinking = true;
  ScriptedCluster cluster({.group_count = 1,
                           .disk_latency = {.maximum = 10ms},
                           .index_miss_probability = 1,
                           .index_cache_bytes = 2 << 10});
  const WriteRecord record{.begin_epoch = cluster.get_map().epoch, .key = cluster.make_key("key")};
  const MachineList owners = cluster.list_owners(record.key);
  Machine& node = *owners[0];
  const auto blocks = encode_row(kLinkedBlob.id, 0, Buffer(std::string(kLinkedBlob.size, 'x')));
  for (SlotIndex slot = 1; slot <= kDataSlotCount; ++slot) {
    ASSERT_TRUE(cluster.simulator.run_task(
        *owners[slot]->process,
        owners[slot]->node->get_store().put_blocks({kGroup, slot}, kLinkedBlob.id, {blocks[slot]},
                                                   {.begin_epoch = record.begin_epoch})));
  }
  cluster.simulator.run_task(*node.process,
                             put_staged_writes_without_blocks(node.node->get_store(), record));
  // The blob can be neither decoded nor proven lost.
  cluster.crash_machine(*owners[kDataSlotCount], CrashMode::kKill);
  const auto is_slot_available = [&] {
    return get_available_slots(cluster.get_map(), kGroup).contains(0);
  };
  const auto partition = cluster.add_partition({{&node}});
  ASSERT_TRUE(cluster.wait_until(std::not_fn(is_slot_available), 1min));
  node.process->spawn(relink_blob_repeatedly(node.node->get_store(), record, is_relinking));
  cluster.simulator.run_for(1s);
  cluster.remove_partition(partition);

  EXPECT_FALSE(cluster.wait_until(is_slot_available, 1min));

  is_relinking = false;
  cluster.start_machine(*owners[kDataSlotCount]);
  ASSERT_TRUE(cluster.wait_for_all_pieces(2min));
  const auto has_piece = [](const Machine* owner) {
    return owner->node->get_store().find_shard(kGroup)->piece_bytes > 0;
  };
  ASSERT_TRUE(cluster.wait_until([&] { return std::ranges::all_of(owners, has_piece); }, 1min));
  EXPECT_TRUE(cluster.run_audit().is_clean());
}

}  // namespace
}  // namespace dodeca
