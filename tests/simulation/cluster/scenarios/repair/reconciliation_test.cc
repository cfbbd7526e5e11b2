#include <gtest/gtest.h>

#include "cluster/group_route.h"
#include "common/rare_path.h"
#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {
namespace {

constexpr std::string_view kDirectComparison = "anti-entropy compares directly";
constexpr std::string_view kDirectBarrierPull = "barrier pulls directly";

// The cost of reconciliation under load, and its effect when the relay cannot help.
class ReconciliationTest : public testing::Test {
 protected:
  static constexpr int kGroupCount = 8;

  void SetUp() override {
    cluster_.workload.set_enabled(true);
    cluster_.simulator.run_for(10s);
    rare_path_counts = &counts_;
  }
  void TearDown() override {
    rare_path_counts = nullptr;
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  GroupRoute get_missed_route() {
    return make_route(*cluster_.get_gateways()[0]->connection, {cluster_.get_bucket(), "missed"});
  }
  // Returns a slot of that route that takes part in run_barrier.
  SlotIndex get_barrier_slot() {
    return cluster_.get_map().get_node(get_missed_route().holders[0].node).rack == "r01" ? 1 : 0;
  }
  // Stages a write on every owner of its group but that of `missing_slot`. Returns a predicate that
  // is true once that owner has it. The write began `age` ago.
  std::function<bool()> stage_missed_write(SlotIndex missing_slot, Duration age = 0s) {
    Machine& gateway = *cluster_.get_gateways()[0];
    const GroupRoute route = get_missed_route();
    const std::uint64_t timestamp_us =
        (gateway.process->get_wall_time().time_since_epoch() - age) / 1us;
    const WriteRecord record{
        {timestamp_us, missing_slot}, cluster_.get_map().epoch, {cluster_.get_bucket(), "missed"}};
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (slot == missing_slot) continue;
      std::ignore = gateway.connection->get_rpc_client().call(
          route.holders[slot].address, PutWriteRequest{route.make_header(slot), record}, 10s);
    }
    cluster_.simulator.run_for(100ms);
    const auto owner = std::ranges::find(cluster_.get_nodes(), route.holders[missing_slot].address,
                                         &Machine::address);
    return [&store = (*owner)->node->get_store(), shard = ShardId{route.group, missing_slot},
            id = record.id] { return store.find_write(shard, id).value().has_value(); };
  }
  // Stops the workload, and replaces the disks of the owners of `slots` in that route under a
  // lease. They sync, but their catch-up cannot finish before the release.
  MachineList start_blocked_catch_ups(std::initializer_list<SlotIndex> slots) {
    cluster_.workload.set_enabled(false);
    // Gives the group a piece to rebuild.
    for (int index = 0; index < cluster_.workload.get_key_count(); ++index) {
      EXPECT_TRUE(
          cluster_.run_operation({OperationKind::kPut, cluster_.get_gateways()[0], index, 1000}));
    }
    MachineList owners;
    for (const SlotIndex slot : slots) {
      owners.push_back(&cluster_.get_node(get_missed_route().holders[slot].node));
      const RequestMaintenanceRequest request{{.nodes = {owners.back()->name}}, 10min};
      EXPECT_FALSE(cluster_.call_leader(request).value().refusal);
    }
    for (Machine* owner : owners) {
      cluster_.replace_disk(*owner, {});
      cluster_.damage.record_damage(*owner, /*is_latent=*/false);
      cluster_.start_machine(*owner);
    }
    cluster_.simulator.run_for(10s);
    return owners;
  }
  void release_leases(const MachineList& nodes) {
    for (const Machine* node : nodes) {
      ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{.nodes = {node->name}}}));
    }
  }
  bool is_catching_up(SlotIndex slot) {
    const GroupRoute route = get_missed_route();
    return std::ranges::binary_search(
        cluster_.get_map().get_node(route.holders[slot].node).incomplete_groups, route.group);
  }
  void run_barrier() {
    const RequestMaintenanceRequest request{{.racks = {"r01"}}, 10min};
    ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
    ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{.racks = {"r01"}}}));
  }

  RarePathCounts counts_;
  CheckedCluster cluster_{1, {.node_count = 24, .group_count = kGroupCount}};
};

TEST_F(ReconciliationTest, WritesInFlightCauseFewDirectComparisons) {
  constexpr int kRoundCount = 15;
  cluster_.simulator.run_for(kRoundCount * 2s);
  EXPECT_GT(cluster_.workload.get_completed_count(), 100);
  EXPECT_LT(counts_[kDirectComparison], kRoundCount * kGroupCount * kSlotCount / 20);
}

TEST_F(ReconciliationTest, MissedWriteIsPulledWithinFiveSecondsUnderLoad) {
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    EXPECT_TRUE(cluster_.wait_until(stage_missed_write(slot), 5s)) << "slot=" << int{slot};
  }
}

TEST_F(ReconciliationTest, FastClockCausesDirectComparisonsInItsOwnGroupsOnly) {
  constexpr int kRoundCount = 15;
  cluster_.get_nodes()[0]->process->shift_wall_clock(1s);
  cluster_.simulator.run_for(kRoundCount * 2s);
  // The node has 4 shards. A round whose relay it is may fail for all.
  EXPECT_LT(counts_[kDirectComparison], kRoundCount * kGroupCount * kSlotCount / 5);
}

TEST_F(ReconciliationTest, MissedWriteIsPulledAlthoughNoTwoClocksAgree) {
  Duration offset{};
  for (Machine* node : cluster_.get_nodes()) node->process->shift_wall_clock(offset += 7300ms);
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    EXPECT_TRUE(cluster_.wait_until(stage_missed_write(slot), 10s)) << "slot=" << int{slot};
  }
}

TEST_F(ReconciliationTest, OwnerThatIsCatchingUpIsNotAskedDirectly) {
  const MachineList owners = start_blocked_catch_ups({3, 7});
  counts_.clear();
  for (int round = 0; round < 10; ++round) {
    stage_missed_write(3);
    cluster_.simulator.run_for(3s);
  }
  EXPECT_EQ(counts_[kDirectComparison], 0);
  EXPECT_TRUE(is_catching_up(3) && is_catching_up(7));
  release_leases(owners);
}

TEST_F(ReconciliationTest, MissedWriteIsPulledBetweenTwoOwnersThatAreCatchingUp) {
  const MachineList owners = start_blocked_catch_ups({3, 5});
  EXPECT_TRUE(cluster_.wait_until(stage_missed_write(4), 10s));
  EXPECT_TRUE(is_catching_up(3) && is_catching_up(5));
  release_leases(owners);
}

TEST_F(ReconciliationTest, WriteMissedDuringACatchUpIsPulledAfterIt) {
  const MachineList owners = start_blocked_catch_ups({3});
  const std::function<bool()> has_write = stage_missed_write(3);
  cluster_.simulator.run_for(10s);
  release_leases(owners);
  EXPECT_TRUE(cluster_.wait_until(has_write, 10s));
}

// The fast clock makes the owner's last marker reach its neighbors after its own comparisons.
TEST_F(ReconciliationTest, OutdatedCatchUpMarkerHidesNoMissedWrite) {
  const MachineList owners = start_blocked_catch_ups({3});
  owners[0]->process->shift_wall_clock(3950ms);
  cluster_.simulator.run_for(10s);
  ASSERT_TRUE(is_catching_up(3));
  release_leases(owners);
  ASSERT_TRUE(cluster_.wait_until([&] { return !is_catching_up(3); }, 10s));
  counts_.clear();
  ASSERT_TRUE(cluster_.wait_until([&] { return counts_[kDirectComparison] > 0; }, 10s));
  cluster_.simulator.run_for(50ms);
  EXPECT_TRUE(cluster_.wait_until(stage_missed_write(3, /*age=*/5s), 60s));
}

TEST_F(ReconciliationTest, BarrierOfEqualShardsPullsNothing) {
  cluster_.workload.set_enabled(false);
  cluster_.simulator.run_for(1s);
  run_barrier();
  EXPECT_EQ(counts_[kDirectBarrierPull], 0);
}

TEST_F(ReconciliationTest, BarrierPullsMissedWriteOnItsOwnerOnly) {
  cluster_.workload.set_enabled(false);
  cluster_.simulator.run_for(10s);
  const std::function<bool()> has_write = stage_missed_write(get_barrier_slot());
  ASSERT_FALSE(has_write());
  run_barrier();
  EXPECT_TRUE(has_write());
  EXPECT_EQ(counts_[kDirectBarrierPull], 1);
}

}  // namespace
}  // namespace dodeca
