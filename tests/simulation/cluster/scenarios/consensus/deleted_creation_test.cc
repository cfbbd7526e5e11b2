// A checkpoint collects a conditional creation with an overlapping DELETE, and 11 indexes are lost.

#include "protocol/upgrade_protocol.h"
#include "record/register_key.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/monitor_state_editor.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr SlotIndex kIntactSlot = kSlotCount - 1;
constexpr std::size_t kFillerSize = 9 << 20;  // Each piece exceeds a segment.

class DeletedCreationTest : public testing::Test {
 protected:
  explicit DeletedCreationTest(FeatureVersion version = kLatestFeatureVersion)
      : cluster_({.group_count = 1,
                  .node_capacity_bytes = 64 << 20,
                  .settings = {{"max_write_duration", "3s"}},
                  .initial_feature_version = version}) {}

  // Returns when all owners have pulled for a checkpoint that is not yet committed.
  void SetUp() override {
    ASSERT_TRUE(cluster_.delete_object(key_.name));
    const Epoch epoch = cluster_.get_map().epoch;
    const auto has_pulled = [&](const Machine* owner) {
      const MapHeader& header = cluster_.get_map().header;
      return header.write_horizon > epoch &&
             owner->node->get_store().find_shard(GroupId{0})->marks.checkpoint_epoch >=
                 header.next_write_horizon;
    };
    ASSERT_TRUE(cluster_.wait_until([&] { return std::ranges::all_of(owners_, has_pulled); }, 30s));
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "1h"}));
    ASSERT_FALSE(is_checkpoint_finished());
  }

  bool is_checkpoint_finished() const {
    const ClusterMap& map = cluster_.get_map();
    return map.groups[0].checkpoint.horizon == get_write_horizon(map, GroupId{0});
  }
  void create_object() {
    const auto writer = gateway_.client->begin_write(
        key_, [](const ObjectAttributes* attributes) { return attributes == nullptr; });
    ASSERT_TRUE(cluster_.simulator.run_task(*gateway_.process, writer->commit({})));
  }
  void create_and_collect_object() {
    ASSERT_NO_FATAL_FAILURE(create_object());
    // The creation's segment stays, and the tombstone's segment is deleted.
    ASSERT_TRUE(cluster_.put_object("live", kFillerSize));
    ASSERT_TRUE(cluster_.put_object("filler", kFillerSize));
    ASSERT_FALSE(is_checkpoint_finished());
    // The commit of a DELETE that began before the write horizon.
    const Tag tag{cluster_.get_map().header.write_horizon - 1, UINT64_MAX / 2, {1, 1}};
    const WriteRecord tombstone{tag.write_id, tag.epoch, key_, {}, Version{tag, true}};
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      ASSERT_TRUE(cluster_.simulator.run_task(
          *owners_[slot]->process, owners_[slot]->node->get_store().put_write(
                                       {GroupId{0}, slot}, tombstone, {}, WriteOptions{})));
    }
    ASSERT_TRUE(cluster_.put_object("filler", kFillerSize));
    ASSERT_TRUE(cluster_.put_object("filler", 0));
    ASSERT_TRUE(cluster_.wait_until([&] { return is_checkpoint_finished(); }, 30s));
    cluster_.simulator.run_for(1min);
    ASSERT_TRUE(has_error_code(cluster_.read_object(key_.name), ErrorCode::kNotFound));
  }
  SimulatedCluster::PartitionHandle isolate_intact_owner() {
    MachineList peers = owners_;
    peers[kIntactSlot] = &gateway_;
    return cluster_.add_partition({{owners_[kIntactSlot]}, peers});
  }
  void restart_without_indexes() {
    for (Machine* owner : owners_) cluster_.crash_machine(*owner, CrashMode::kKill);
    for (Machine* owner : std::span(owners_).first(kIntactSlot)) {
      SimulatedDisk::Snapshot snapshot = owner->disk->take_snapshot();
      snapshot.indexes.clear();
      cluster_.replace_disk(*owner, snapshot);
    }
    for (Machine* owner : owners_) cluster_.start_machine(*owner);
  }
  // The intact owner cannot tell this from a collection that has left no guard.
  void restart_with_only_the_acceptance(int leader_change_count = 0) {
    const auto partition = isolate_intact_owner();
    ASSERT_NO_FATAL_FAILURE(create_object());
    ASSERT_TRUE(cluster_.wait_until([&] { return is_checkpoint_finished(); }, 30s));
    cluster_.simulator.run_for(3s);
    Machine& owner = *owners_[kIntactSlot];
    for (const WriteRecord& record : list_records(owners_[0]->node->get_store(), {GroupId{0}, 0})) {
      if (record.key != make_register_key(key_, Register::kAcceptance)) continue;
      ASSERT_TRUE(cluster_.simulator.run_task(
          *owner.process, owner.node->get_store().put_write({GroupId{0}, kIntactSlot}, record, {},
                                                            WriteOptions{})));
    }
    for (int count = 0; count < leader_change_count; ++count) {
      Machine& leader = cluster_.get_leader();
      cluster_.crash_machine(leader, CrashMode::kKill);
      cluster_.start_machine(leader);
      cluster_.simulator.run_for(5s);
      ASSERT_TRUE(cluster_.call_leader(
          SetSettingRequest{"max_write_duration", fmt::format("{}h", count + 2)}));
    }
    restart_without_indexes();
    cluster_.remove_partition(partition);
    cluster_.simulator.run_for(30s);
  }

  ScriptedCluster cluster_;
  const ObjectKey key_ = cluster_.make_key("key");
  const MachineList owners_ = cluster_.list_owners(key_);
  Machine& gateway_ = *cluster_.get_gateways()[0];
};

TEST_F(DeletedCreationTest, GroupReopensIfTheIntactOwnerReceivedTheCreation) {
  ASSERT_NO_FATAL_FAILURE(create_and_collect_object());
  restart_without_indexes();
  cluster_.simulator.run_for(30s);
  EXPECT_TRUE(has_error_code(cluster_.read_object(key_.name), ErrorCode::kNotFound));
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  EXPECT_EQ(cluster_.read_object("live"), kFillerSize);
}

TEST_F(DeletedCreationTest, KeyStaysDeletedIfTheIntactOwnerMissedTheCreation) {
  const auto partition = isolate_intact_owner();
  ASSERT_NO_FATAL_FAILURE(create_and_collect_object());
  restart_without_indexes();
  cluster_.remove_partition(partition);
  cluster_.simulator.run_for(30s);
  ASSERT_EQ(cluster_.read_object("live"), kFillerSize);
  EXPECT_TRUE(has_error_code(cluster_.read_object(key_.name), ErrorCode::kNotFound));
}

TEST_F(DeletedCreationTest, UndeletedKeyStaysIfTheIntactOwnerReceivedOnlyItsAcceptance) {
  ASSERT_NO_FATAL_FAILURE(restart_with_only_the_acceptance());
  EXPECT_EQ(cluster_.read_object(key_.name), 0);
  EXPECT_TRUE(cluster_.wait_for_all_pieces(30s));
}

// The map keeps the history segments of 32 leaders.
TEST_F(DeletedCreationTest, GroupReopensIfItsCheckpointPrecedesAllHistorySegments) {
  ASSERT_NO_FATAL_FAILURE(restart_with_only_the_acceptance(/*leader_change_count=*/33));
  const ClusterMap& map = cluster_.get_map();
  ASSERT_LT(map.groups[0].checkpoint.epoch, map.header.history_segments.front().first_epoch);
  EXPECT_EQ(cluster_.read_object(key_.name), 0);
  EXPECT_TRUE(cluster_.wait_for_all_pieces(30s));
}

// The group's checkpoint is from feature version 2. The parameter is whether release 0.3 has
// upgraded the cluster since.
class OldCheckpointTest : public DeletedCreationTest, public testing::WithParamInterface<bool> {
 protected:
  OldCheckpointTest() : DeletedCreationTest(kFeatureVersion3) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(DeletedCreationTest::SetUp());
    ASSERT_NO_FATAL_FAILURE(create_and_collect_object());
    restart_monitors_after_version_2(cluster_, GetParam());
  }
  // Release 0.2 would have stored none.
  void discard_guard_of_intact_owner() {
    const ShardId shard{GroupId{0}, kIntactSlot};
    SimulatedProcess& process = *owners_[kIntactSlot]->process;
    Store& store = owners_[kIntactSlot]->node->get_store();
    for (const WriteRecord& record : list_records(store, shard)) {
      if (record.key != key_) continue;
      ASSERT_TRUE(cluster_.simulator.run_task(process, store.discard_record(shard, record.id)));
    }
    ASSERT_TRUE(cluster_.simulator.run_task(process, store.flush_index()));
  }
  std::string request_upgrade() {
    return cluster_.call_leader(RaiseFeatureVersionRequest{})
        .value()
        .refusal.value_or(Refusal{})
        .code;
  }
};

TEST_P(OldCheckpointTest, GroupReopensIfTheIntactOwnerHasOnlyAnAcceptance) {
  cluster_.simulator.run_for(1min);
  const auto partition = isolate_intact_owner();
  ASSERT_NO_FATAL_FAILURE(discard_guard_of_intact_owner());
  restart_without_indexes();
  cluster_.remove_partition(partition);
  cluster_.simulator.run_for(30s);
  EXPECT_EQ(cluster_.read_object("live"), kFillerSize);
  EXPECT_TRUE(has_error_code(cluster_.read_object(key_.name), ErrorCode::kNotFound));
}

TEST_P(OldCheckpointTest, UpgradeWaitsForACheckpointWhoseHorizonHasFeatureVersion3) {
  EXPECT_EQ(request_upgrade(), "OLD_CHECKPOINTS");
  cluster_.simulator.run_for(1min);
  EXPECT_GE(cluster_.get_map().groups[0].checkpoint.horizon,
            cluster_.get_map().header.version_3_epoch);
  EXPECT_EQ(request_upgrade(), "");
}

INSTANTIATE_TEST_SUITE_P(Upgrades, OldCheckpointTest, testing::Bool());

}  // namespace
}  // namespace dodeca
