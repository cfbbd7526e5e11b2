#include "node/reconciliation/skipped_writes.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr int kOldObjectCount = 20;
constexpr std::size_t kOldSize = 5000;
constexpr std::size_t kNewSize = 6000;

// One group, and spare nodes for its rebuilds.
class LostObjectTest : public testing::Test {
 protected:
  explicit LostObjectTest(int node_count = 18)
      : cluster_({.rack_count = node_count,
                  .node_count = node_count,
                  .group_count = 1,
                  .settings = {{"down_out_timeout", "20s"}, {"rack_down_out_timeout", "20s"}}}),
        owners_(cluster_.list_owners(cluster_.make_key("any"))) {
    for (int index = 0; index < kOldObjectCount; ++index) {
      EXPECT_TRUE(cluster_.put_object(fmt::format("old{}", index), kOldSize));
    }
  }

  MachineList get_owners(int first_slot, int end_slot) const {
    return {owners_.begin() + first_slot, owners_.begin() + end_slot};
  }
  void kill_nodes(const MachineList& nodes) {
    for (Machine* node : nodes) cluster_.crash_machine(*node, CrashMode::kKill);
    cluster_.simulator.run_for(8s);
  }
  void start_nodes(const MachineList& nodes) {
    for (Machine* node : nodes) cluster_.start_machine(*node);
  }
  void declare_lost(const MachineList& nodes) {
    // Fewer than 5 owners cannot confirm the monitors.
    const bool trusts_monitors = std::ranges::count_if(owners_, &Machine::is_running) < 5;
    for (const Machine* node : nodes) {
      ASSERT_TRUE(cluster_.call_leader(ChangeNodeRequest{.action = NodeAction::kDeclareLost,
                                                         .name = node->name,
                                                         .trusts_monitors = trusts_monitors}));
    }
  }
  // Leaves the latest version of "recent" on 7 running owners, and its predecessor on 2.
  void lose_recent_object() {
    ASSERT_TRUE(cluster_.put_object("recent", kOldSize));
    kill_nodes(get_owners(0, 2));
    ASSERT_TRUE(cluster_.put_object("recent", kNewSize));
    kill_nodes(get_owners(2, 5));
    start_nodes(get_owners(0, 2));
  }
  void expect_old_objects_are_readable() {
    for (int index = 0; index < kOldObjectCount; ++index) {
      EXPECT_EQ(cluster_.read_object(fmt::format("old{}", index)).value_or(0), kOldSize);
    }
  }
  void expect_read_is_unavailable(const std::string& name) {
    EXPECT_TRUE(has_error_code(cluster_.read_object(name), ErrorCode::kUnavailable)) << name;
  }
  bool request_lease(const Machine& node) {
    const NodeSelector selector{.nodes = {node.name}};
    const RequestMaintenanceRequest request{
        .selector = selector, .duration = 1h, .ignores_lost_objects = true};
    return !cluster_.call_leader(request).value().refusal;
  }
  void replace_disks(const MachineList& nodes) {
    for (Machine* node : nodes) cluster_.replace_disk(*node, {});
    start_nodes(nodes);
  }
  // Returns the code of the refusal, or the empty string.
  std::string accept_loss(bool is_confirmed = true) {
    const ChangeResponse response = cluster_.call_leader(AcceptLossRequest{is_confirmed}).value();
    return response.refusal ? response.refusal->code : "";
  }
  void expect_reopened_group(std::size_t lost_object_count) {
    ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
    EXPECT_THAT(cluster_.get_map().header.reopening_groups, ElementsAre());
    cluster_.simulator.run_for(20s);
    EXPECT_EQ(cluster_.get_status().lost_object_count, lost_object_count);
    EXPECT_EQ(cluster_.run_audit().lost_keys.size(), lost_object_count);
    EXPECT_EQ(cluster_.list_names().value().size(), lost_object_count);
    if (lost_object_count > 0) expect_read_is_unavailable("old1");
    EXPECT_TRUE(cluster_.delete_object("old2"));
    EXPECT_TRUE(cluster_.put_object("old1", kNewSize));
    EXPECT_EQ(cluster_.read_object("old1").value_or(0), kNewSize);
    EXPECT_TRUE(request_lease(*cluster_.list_owners(cluster_.make_key("any"))[0]));
  }

  ScriptedCluster cluster_;
  MachineList owners_;
};

TEST_F(LostObjectTest, GroupOfALostObjectIsRebuiltAfterDeclareLost) {
  lose_recent_object();
  declare_lost(get_owners(2, 5));
  ASSERT_TRUE(cluster_.wait_for_all_pieces(20s));
  cluster_.simulator.run_for(15s);
  EXPECT_THAT(cluster_.get_health_check("OBJECTS_LOST").message, HasSubstr(": bucket/recent"));
  EXPECT_EQ(cluster_.get_status().lost_object_count, 1);
  EXPECT_THAT(cluster_.run_audit().lost_keys, ElementsAre(cluster_.make_key("recent")));
  expect_read_is_unavailable("recent");
  expect_old_objects_are_readable();
  EXPECT_EQ(cluster_.list_names().value().size(), kOldObjectCount + 1);
  for (const Machine* node : get_owners(2, 5)) {
    EXPECT_FALSE(cluster_.change_node(NodeAction::kRemove, *node).value().refusal);
  }

  // Its holder is down during the periodic repetition of the proof, and during a second barrier.
  ASSERT_TRUE(request_lease(*owners_[0]));
  kill_nodes({owners_[0]});
  cluster_.simulator.run_for(6min);
  EXPECT_EQ(cluster_.get_status().group_count_by_available_pieces[11], 1);
  EXPECT_TRUE(request_lease(*owners_[7]));

  ASSERT_TRUE(cluster_.put_object("recent", 100));
  EXPECT_EQ(cluster_.read_object("recent").value_or(0), 100);
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(cluster_.get_status().lost_object_count, 0);
}

TEST_F(LostObjectTest, NodesThatAreOnlyOutKeepThePiecesThatRestoreTheObject) {
  lose_recent_object();
  cluster_.simulator.run_for(1min);
  // The owners that lack its piece do not count, whether they are old or new.
  EXPECT_THAT(cluster_.get_status().group_count_by_available_pieces,
              ElementsAre(testing::Pair(7, 1)));
  EXPECT_GE(cluster_.get_status().traffic.rebuilt_bytes, 3 * kOldObjectCount * kOldSize / 8);
  EXPECT_THAT(cluster_.run_audit().lost_keys, ElementsAre(cluster_.make_key("recent")));
  EXPECT_TRUE(cluster_.put_object("new", kNewSize));
  EXPECT_TRUE(cluster_.delete_object("new"));
  expect_read_is_unavailable("recent");
  EXPECT_THAT(cluster_.get_health_check("OBJECTS_LOST").message, HasSubstr("bucket/recent"));
  EXPECT_THAT(cluster_.get_health_check("REPAIR_STALLED").remedy, HasSubstr("declare-lost"));
  EXPECT_THAT(cluster_.get_health_check("NODE_OUT").next_action, HasSubstr("REPAIR_STALLED"));
  EXPECT_TRUE(cluster_.change_node(NodeAction::kRemove, *owners_[2]).value().refusal);

  start_nodes({owners_[3]});
  ASSERT_TRUE(cluster_.wait_for_all_pieces(20s));
  cluster_.simulator.run_for(3s);
  EXPECT_EQ(cluster_.read_object("recent").value_or(0), kNewSize);
  EXPECT_EQ(cluster_.get_status().lost_object_count, 0);
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

TEST_F(LostObjectTest, LaterDeclareLostFinishesTheRebuild) {
  lose_recent_object();
  cluster_.simulator.run_for(1min);
  declare_lost(get_owners(2, 5));
  EXPECT_TRUE(cluster_.wait_for_all_pieces(10s));
}

TEST_F(LostObjectTest, DeletionOfTheLostObjectFinishesTheRebuild) {
  lose_recent_object();
  cluster_.simulator.run_for(1min);
  ASSERT_TRUE(cluster_.delete_object("recent"));
  ASSERT_TRUE(cluster_.wait_for_all_pieces(20s));
  expect_old_objects_are_readable();
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

TEST_F(LostObjectTest, DeletionAfterARefusedRevisionFinishesTheRebuild) {
  lose_recent_object();
  cluster_.simulator.run_for(1min);
  const Machine& gateway = cluster_.get_operator();
  const Result<WriteRecord> base = cluster_.simulator.run_task(
      *gateway.process, gateway.client->get_record(cluster_.make_key("recent")));
  ASSERT_TRUE(base);
  const auto update = [](ObjectAttributes&) { return true; };
  ASSERT_FALSE(cluster_.simulator.run_task(
      *gateway.process, gateway.client->revise_version(*base, RevisionKind::kTags, update)));
  ASSERT_TRUE(cluster_.delete_object("recent"));
  EXPECT_TRUE(cluster_.wait_for_all_pieces(20s));
  EXPECT_FALSE(cluster_.change_node(NodeAction::kRemove, *owners_[2]).value().refusal);
}

TEST_F(LostObjectTest, FiveReplacedDisksAreReportedAfterTheConfirmationDelay) {
  replace_disks(get_owners(0, 5));
  cluster_.simulator.run_for(8s);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  expect_read_is_unavailable("old0");
  cluster_.simulator.run_for(SkippedWrites::kConfirmationDelay + 2s);
  EXPECT_EQ(cluster_.get_status().lost_object_count, kOldObjectCount);
}

TEST_F(LostObjectTest, GroupWithFiveLostDisksReopensAndNamesEveryObject) {
  constexpr int kObjectCount = 1200;  // Above kMaxAuditListSize.
  for (int index = kOldObjectCount; index < kObjectCount; ++index) {
    ASSERT_TRUE(cluster_.put_object(fmt::format("old{}", index), 10));
  }
  kill_nodes(get_owners(0, 5));
  cluster_.simulator.run_for(30s);
  EXPECT_THAT(cluster_.get_health_check("REPAIR_STALLED").message, HasSubstr("slot_count=5"));
  declare_lost(get_owners(0, 5));
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  cluster_.simulator.run_for(20s);
  EXPECT_EQ(cluster_.get_status().lost_object_count, kObjectCount);
  EXPECT_THAT(cluster_.get_health_check("OBJECTS_LOST").message, HasSubstr("at least 1200,"));
  EXPECT_EQ(cluster_.run_audit().lost_keys.size(), kObjectCount);
  expect_read_is_unavailable("old0");
  EXPECT_TRUE(has_error_code(cluster_.read_object("absent"), ErrorCode::kNotFound));
  EXPECT_EQ(cluster_.list_names().value().size(), 1000);
  EXPECT_TRUE(request_lease(*owners_[7]));

  EXPECT_TRUE(cluster_.delete_object("old0"));
  EXPECT_TRUE(cluster_.put_object("old1", kNewSize));
  EXPECT_EQ(cluster_.read_object("old1").value_or(0), kNewSize);
  cluster_.simulator.run_for(10s);
  EXPECT_EQ(cluster_.get_status().lost_object_count, kObjectCount - 2);
}

// Six owners that are declared lost, and still run behind a partition, could serve an old version.
TEST_F(LostObjectTest, GroupWithSixLostDisksStaysClosedUntilTheLossIsAccepted) {
  kill_nodes(get_owners(0, 6));
  declare_lost(get_owners(0, 6));
  cluster_.simulator.run_for(30s);
  EXPECT_THAT(cluster_.get_health_check("REPAIR_STALLED").message, HasSubstr("slot_count=6"));
  expect_read_is_unavailable("old0");
  expect_read_is_unavailable("absent");
  EXPECT_FALSE(cluster_.list_names());
  EXPECT_THAT(cluster_.get_health_check("REPAIR_STALLED").remedy, HasSubstr("accept-loss"));
  EXPECT_EQ(accept_loss(/*is_confirmed=*/false), "NOT_CONFIRMED");
  EXPECT_FALSE(cluster_.list_names());
  ASSERT_EQ(accept_loss(), "");
  EXPECT_EQ(accept_loss(), "");
  expect_reopened_group(kOldObjectCount);
}

TEST_F(LostObjectTest, ReopenedGroupReportsItsLostObjectsBeforeItIsComplete) {
  kill_nodes(get_owners(0, 6));
  replace_disks(get_owners(0, 6));
  cluster_.simulator.run_for(5s);
  ASSERT_EQ(accept_loss(), "");
  ASSERT_TRUE(
      cluster_.wait_until([&] { return cluster_.get_map().header.reopening_groups.empty(); }, 30s));
  EXPECT_EQ(cluster_.get_status().lost_object_count, kOldObjectCount);
}

TEST_F(LostObjectTest, ReopenedGroupHasTheRecordsOfEveryRemainingOwner) {
  kill_nodes(get_owners(0, 2));
  ASSERT_TRUE(cluster_.delete_object("old0"));
  kill_nodes(get_owners(2, kSlotCount));
  start_nodes(get_owners(0, 2));
  replace_disks(get_owners(3, kSlotCount));
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(accept_loss(), "OWNERS_DOWN");
  start_nodes({owners_[2]});
  cluster_.simulator.run_for(2s);
  // The only owner with the tombstone answers last.
  cluster_.set_paused(*owners_[2], true);
  ASSERT_EQ(accept_loss(), "");
  expect_read_is_unavailable("absent");
  EXPECT_FALSE(cluster_.list_names());
  cluster_.set_paused(*owners_[2], false);
  expect_reopened_group(kOldObjectCount - 1);
}

TEST_F(LostObjectTest, GroupThatReopensWithTwoOwnersKeepsADeletion) {
  kill_nodes(get_owners(0, 2));
  ASSERT_TRUE(cluster_.delete_object("old0"));
  kill_nodes(get_owners(2, kSlotCount));
  start_nodes(get_owners(0, 2));
  replace_disks(get_owners(2, kSlotCount));
  cluster_.simulator.run_for(5s);
  ASSERT_EQ(accept_loss(), "");
  cluster_.simulator.run_for(5s);
  EXPECT_KNOWN_BUG("U9", std::ranges::count(cluster_.list_names().value(), "old0") == 0);
}

// Each has only 7 sources, none of them synced.
TEST_F(LostObjectTest, EightRestartedOwnersReopenWithEveryObject) {
  kill_nodes(owners_);
  declare_lost(get_owners(0, 4));
  start_nodes(get_owners(4, kSlotCount));
  cluster_.simulator.run_for(10s);
  expect_read_is_unavailable("old0");
  ASSERT_EQ(accept_loss(), "");
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  expect_old_objects_are_readable();
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

// The parameter is the number of lost disks.
class LostGroupTest : public LostObjectTest, public testing::WithParamInterface<int> {
 protected:
  LostGroupTest() : LostObjectTest(kSlotCount) {}

  void lose_disks() {
    kill_nodes(get_owners(0, GetParam()));
    declare_lost(get_owners(0, GetParam()));
    ASSERT_EQ(accept_loss(), "");
    cluster_.simulator.run_for(1s);
    EXPECT_EQ(cluster_.list_names().value().size(), known_key_count_);
  }

  const std::size_t known_key_count_ = GetParam() < kSlotCount ? kOldObjectCount : 0;
};

TEST_P(LostGroupTest, IsListedAtOnceAndWritableWithNewDisks) {
  lose_disks();
  replace_disks(get_owners(0, GetParam()));
  expect_reopened_group(known_key_count_);
}

TEST_P(LostGroupTest, IsRebuiltOnNewNodes) {
  lose_disks();
  for (const Machine* node : get_owners(0, GetParam())) {
    cluster_.start_machine(cluster_.add_node(node->rack));
  }
  expect_reopened_group(known_key_count_);
}

INSTANTIATE_TEST_SUITE_P(DiskCounts, LostGroupTest, testing::Values(6, 9, 11, 12));

TEST(LostIndexTest, ReopeningKeepsTheRecordsOfAnUnverifiedIndex) {
  ScriptedCluster cluster({.group_count = 1, .settings = {{"max_write_duration", "3s"}}});
  ASSERT_TRUE(cluster.put_object("saved", kOldSize));
  ASSERT_TRUE(cluster.put_object("deleted", kOldSize));
  ASSERT_TRUE(cluster.delete_object("deleted"));
  ASSERT_TRUE(cluster.wait_until(
      [&] { return cluster.get_map().get_group(GroupId{0}).checkpoint.epoch > 0; }, 60s));
  const MachineList nodes = cluster.get_nodes();
  for (Machine* node : nodes) cluster.crash_machine(*node, CrashMode::kKill);
  cluster.simulator.run_for(8s);
  SimulatedDisk::Snapshot contents = nodes[0]->disk->take_snapshot();
  contents.indexes.clear();
  for (Machine* node : nodes) {
    cluster.replace_disk(*node, node == nodes[0] ? contents : SimulatedDisk::Snapshot{});
    cluster.start_machine(*node);
  }
  cluster.simulator.run_for(5s);
  ASSERT_FALSE(cluster.put_object("refused", kNewSize));
  ASSERT_FALSE(cluster.call_leader(AcceptLossRequest{true}).value().refusal);
  EXPECT_FALSE(cluster.wait_for_all_pieces(20s));
  ASSERT_TRUE(cluster.call_leader(SetSettingRequest{"accept_unverified_indexes", "true"}));
  ASSERT_TRUE(cluster.wait_for_all_pieces(30s));
  EXPECT_THAT(cluster.list_names().value(), testing::Contains("saved"));
}

// The first row has 7 blocks. The second has 11, of which the repairing owner can first reach 7.
TEST(LostRowTest, LostRowDoesNotEndTheRetriesOfAnotherRow) {
  ScriptedCluster cluster({.group_count = 1});
  const MachineList owners = cluster.list_owners(cluster.make_key("object"));
  cluster.crash_machine(*owners[0], CrashMode::kKill);
  ASSERT_TRUE(cluster.put_object("object", 2 * kDataSlotCount * kMaxBlockSize));
  cluster.simulator.run_for(8s);
  for (SlotIndex slot = 1; slot <= kParitySlotCount; ++slot) {
    owners[slot]->disk->flip_bit("segment-000000000001", kMaxBlockSize / 2);
  }
  const auto partition = cluster.add_partition({{owners[0]}, {owners.begin() + 8, owners.end()}});
  cluster.start_machine(*owners[0]);
  // One fetch times out. A longer partition would mark the owner down, which voids its proofs.
  cluster.simulator.run_for(7s);
  const Store& store = owners[0]->node->get_store();
  const std::uint64_t initial_used_bytes = store.get_usage().used_bytes;

  cluster.remove_partition(partition);
  EXPECT_TRUE(cluster.wait_for_all_pieces(20s));
  EXPECT_GE(store.get_usage().used_bytes, initial_used_bytes + kMaxBlockSize);
  EXPECT_THAT(cluster.run_audit().lost_keys, ElementsAre(cluster.make_key("object")));
}

class LostObjectWithoutSpareNodesTest : public LostObjectTest {
 protected:
  LostObjectWithoutSpareNodesTest() : LostObjectTest(kSlotCount) {}
};

TEST_F(LostObjectWithoutSpareNodesTest, SevenOwnersListTheKeysAfterDeclareLost) {
  ASSERT_TRUE(cluster_.delete_object("old0"));
  kill_nodes(get_owners(0, 5));
  EXPECT_FALSE(cluster_.list_names());
  declare_lost(get_owners(0, 5));
  cluster_.simulator.run_for(1s);
  const std::vector<std::string> names = cluster_.list_names().value();
  EXPECT_EQ(names.size(), kOldObjectCount - 1);
  EXPECT_EQ(names.front(), "old1");
  expect_read_is_unavailable("old1");
}

TEST_F(LostObjectWithoutSpareNodesTest, RemainingOwnersThatDisagreeAreListed) {
  kill_nodes(get_owners(0, 2));
  ASSERT_TRUE(cluster_.delete_object("old0"));
  kill_nodes(get_owners(4, kSlotCount));
  start_nodes(get_owners(0, 2));
  declare_lost(get_owners(4, kSlotCount));
  cluster_.simulator.run_for(2s);
  ASSERT_EQ(accept_loss(), "");
  cluster_.simulator.run_for(2s);
  EXPECT_EQ(cluster_.list_names().value().size(), kOldObjectCount - 1);
}

TEST_F(LostObjectWithoutSpareNodesTest, RefusedWriteOnNewDisksDoesNotBlockReopening) {
  kill_nodes(owners_);
  replace_disks(owners_);
  cluster_.simulator.run_for(5s);
  ASSERT_FALSE(cluster_.put_object("refused", kNewSize));
  ASSERT_EQ(accept_loss(), "");
  expect_reopened_group(0);
}

TEST_F(LostObjectWithoutSpareNodesTest, FurtherLossMustBeAcceptedAgain) {
  kill_nodes(get_owners(0, 6));
  declare_lost(get_owners(0, 6));
  ASSERT_EQ(accept_loss(), "");
  kill_nodes({owners_[6]});
  declare_lost({owners_[6]});
  EXPECT_FALSE(cluster_.list_names());
  ASSERT_EQ(accept_loss(), "");
  kill_nodes({owners_[7]});
  replace_disks({owners_[7]});
  cluster_.simulator.run_for(5s);
  EXPECT_FALSE(cluster_.list_names());
  ASSERT_EQ(accept_loss(), "");
  EXPECT_EQ(cluster_.list_names().value().size(), kOldObjectCount);
}

TEST_F(LostObjectWithoutSpareNodesTest, DisksThatReturnAfterTheAcceptanceRestoreTheObjects) {
  kill_nodes(get_owners(0, 6));
  declare_lost(get_owners(0, 6));
  ASSERT_EQ(accept_loss(), "");
  replace_disks(get_owners(0, 4));
  cluster_.simulator.run_for(20s);
  start_nodes(get_owners(4, 6));
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  cluster_.simulator.run_for(5s);
  expect_old_objects_are_readable();
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

}  // namespace
}  // namespace dodeca
