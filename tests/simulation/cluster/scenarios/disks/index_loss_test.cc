#include <gtest/gtest.h>

#include "map/availability.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/checked_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

constexpr int kDeletedKeyCount = 2;
constexpr int kKeyCount = 12;

// One group. The log of each owner has the deleted versions, and has lost their tombstones.
class IndexLossScenarioTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < kKeyCount; ++index) run_operation(OperationKind::kPut, index);
    deleted_record_ = read_record(0).value();
    seal_segments();
    for (int index = 0; index < kDeletedKeyCount; ++index) {
      run_operation(OperationKind::kDelete, index);
    }
    seal_segments();
    ASSERT_TRUE(cluster_.wait_until([&] { return check_no_garbage(cluster_).has_value(); }, 60s));
    cluster_.simulator.run_for(2 * kBlobRetention);
  }
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  void run_operation(OperationKind kind, int key_index) {
    ASSERT_TRUE(cluster_.run_operation({kind, &gateway_, key_index, 4000}));
  }
  Result<WriteRecord> read_record(int key_index) {
    return cluster_.simulator.run_task(
        *gateway_.process, gateway_.client->get_record(cluster_.workload.get_key(key_index)));
  }
  void seal_segments() {
    cluster_.simulator.run_for(200ms);
    restart_owners(0);
    ASSERT_TRUE(wait_until_available());
  }
  // Restarts all owners at once, those of the slots below `lost_index_count` without their index.
  void restart_owners(int lost_index_count) {
    restart_epoch_ = cluster_.get_map().epoch;
    for (int slot = 0; slot < kSlotCount; ++slot) {
      Machine& node = *owners_[slot];
      cluster_.crash_machine(node, CrashMode::kKill);
      if (slot < lost_index_count) {
        SimulatedDisk::Snapshot contents = node.disk->take_snapshot();
        contents.indexes.clear();
        cluster_.replace_disk(node, contents);
      }
      cluster_.start_machine(node);
    }
  }
  bool wait_until_available() {
    return cluster_.wait_until(
        [&] {
          const ClusterMap& map = cluster_.get_map();
          return get_available_slots(map, GroupId{0}) == SlotSet::make_full() &&
                 std::ranges::all_of(map.nodes, [&](const NodeInfo& node) {
                   return node.start_epoch > restart_epoch_;
                 });
        },
        60s);
  }
  void expect_only_live_keys() {
    for (int index = 0; index < kKeyCount; ++index) {
      if (index < kDeletedKeyCount) {
        EXPECT_TRUE(has_error_code(read_record(index), ErrorCode::kNotFound)) << index;
      } else {
        run_operation(OperationKind::kGet, index);
      }
    }
    const TrafficCounters traffic = cluster_.call_leader(GetStatusRequest{}).value().traffic;
    EXPECT_EQ(traffic.catch_up_bytes + traffic.rebuilt_bytes, 0) << "the pieces must be kept";
  }
  // Stores a revision of `record`, begun under the present map, on the owner of slot 0 only.
  WriteId store_revision(WriteRecord record) {
    record.id.random ^= 1;
    record.begin_epoch = cluster_.get_map().epoch;
    record.is_saved = false;
    record.version->tag.revisions = {{1, record.id}};
    Machine& node = *owners_[0];
    EXPECT_TRUE(cluster_.simulator.run_task(
        *node.process,
        node.node->get_store().put_write({GroupId{0}, 0}, record, {}, WriteOptions{})));
    return record.id;
  }

  CheckedCluster cluster_{
      1, {.group_count = 1, .settings = {{"max_write_duration", "3s"}}}, {.key_count = kKeyCount}};
  Machine& gateway_ = *cluster_.get_gateways()[0];
  const MachineList owners_ = cluster_.list_owners(cluster_.workload.get_key(0));
  WriteRecord deleted_record_;
  Epoch restart_epoch_ = 0;
};

TEST_F(IndexLossScenarioTest, GroupReopensAfterLossOfFiveIndexes) {
  restart_owners(5);
  ASSERT_TRUE(wait_until_available());
  expect_only_live_keys();
}

TEST_F(IndexLossScenarioTest, OneIntactIndexSuffices) {
  restart_owners(kSlotCount - 1);
  ASSERT_TRUE(wait_until_available());
  expect_only_live_keys();
}

TEST_F(IndexLossScenarioTest, KeepsRecentRevisionOnlyIfItsKeyExists) {
  const WriteId live_revision = store_revision(read_record(kDeletedKeyCount).value());
  store_revision(deleted_record_);
  restart_owners(kSlotCount - 1);
  ASSERT_TRUE(wait_until_available());
  cluster_.simulator.run_for(60s);
  expect_only_live_keys();
  EXPECT_EQ(read_record(kDeletedKeyCount).value().id, live_revision);
}

TEST_F(IndexLossScenarioTest, LossOfAllIndexesRequiresTheSetting) {
  restart_owners(kSlotCount);
  ASSERT_FALSE(wait_until_available());
  EXPECT_TRUE(has_error_code(read_record(0), ErrorCode::kUnavailable));
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"accept_unverified_indexes", "true"}));
  ASSERT_TRUE(wait_until_available());
  for (int index = 0; index < kDeletedKeyCount; ++index) {
    const Result<WriteRecord> record = read_record(index);
    EXPECT_KNOWN_BUG("U9", has_error_code(record, ErrorCode::kNotFound));
    EXPECT_TRUE(record) << "the fixture must leave a deleted version in the logs";
    run_operation(OperationKind::kDelete, index);
  }
  expect_only_live_keys();
}

}  // namespace
}  // namespace dodeca
