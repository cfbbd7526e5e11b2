#include <gtest/gtest.h>

#include "cluster/group_route.h"
#include "map/availability.h"
#include "simulation/cluster/harness/checked_cluster.h"
#include "simulation/cluster/harness/convergence.h"

namespace dodeca {
namespace {

// Each scenario runs under load, and ends with the final checks.
class ScenarioTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.workload.set_enabled(true);
    run_for(3s);
    ASSERT_EQ(cluster_.report.violation, "");
  }
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  void run_for(Duration duration) { cluster_.simulator.run_for(duration); }
  void expect_no_failed_operation() {
    EXPECT_GT(cluster_.workload.get_completed_count(), 0);
    EXPECT_EQ(cluster_.workload.get_failure_count(), 0) << cluster_.workload.get_last_error();
  }
  bool wait_for_available_slots() {
    const auto is_available = [this](ShardId shard) {
      return get_available_slots(cluster_.get_map(), shard.group).contains(shard.slot);
    };
    return cluster_.wait_until(
        [&] { return std::ranges::all_of(list_map_shards(cluster_.get_map()), is_available); },
        60s);
  }
  MaintenanceResponse request_rack_lease(const std::string& rack) {
    return cluster_.call_leader(RequestMaintenanceRequest{{.racks = {rack}}, 10min}).value();
  }
  TrafficCounters get_traffic() { return cluster_.call_leader(GetStatusRequest{}).value().traffic; }
  Machine& start_rebalance_to_new_rack() {
    Machine& node = cluster_.add_node("r13");
    EXPECT_TRUE(cluster_.wait_until(
        [&] { return find_node_by_name(cluster_.get_map(), node.name).has_value(); }, 10s));
    EXPECT_GT(cluster_.call_leader(ControlRebalanceRequest{}).value().total_move_count, 0);
    return node;
  }

  CheckedCluster cluster_{1,
                          {.node_count = 24,
                           .group_count = 8,
                           .settings = {{"down_out_timeout", "10s"},
                                        {"urgent_down_out_timeout", "5s"},
                                        {"rack_down_out_timeout", "20s"}}}};
};

TEST_F(ScenarioTest, WritesAndReadsObjectsOfEverySize) {
  cluster_.workload.set_enabled(false);
  run_for(1s);
  const MachineList& gateways = cluster_.get_gateways();
  for (const std::size_t size : {0UL, 1UL, 9UL, kRowSize, kRowSize + 1, kMaxSimulatedObjectSize}) {
    EXPECT_TRUE(cluster_.run_operation({OperationKind::kPut, gateways[0], 0, size}));
    EXPECT_TRUE(cluster_.run_operation({OperationKind::kGet, gateways[1], 0}));
  }
  expect_no_failed_operation();
}

TEST_F(ScenarioTest, LeasedRackStopsAndCatchesUpWithoutRebuild) {
  ASSERT_FALSE(request_rack_lease("r01").refusal);
  for (Machine* machine : cluster_.list_rack_machines("r01")) cluster_.stop_node(*machine);
  run_for(5s);
  Machine& frozen_node = *cluster_.get_nodes()[7];
  cluster_.set_paused(frozen_node, true);
  run_for(4s);
  cluster_.set_paused(frozen_node, false);
  run_for(25s);
  for (Machine* machine : cluster_.list_rack_machines("r01")) cluster_.start_machine(*machine);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{.racks = {"r01"}}}));
  ASSERT_TRUE(wait_for_available_slots());
  EXPECT_GT(get_traffic().catch_up_bytes, 0);
  EXPECT_EQ(get_traffic().rebuilt_bytes, 0);
  expect_no_failed_operation();
}

TEST_F(ScenarioTest, ThirdRackLeaseIsRefused) {
  EXPECT_FALSE(request_rack_lease("r07").refusal);
  EXPECT_FALSE(request_rack_lease("r08").refusal);
  EXPECT_EQ(request_rack_lease("r09").refusal.value_or(Refusal{}).code, "TOO_FEW_PIECES");
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{.racks = {"r07", "r08"}}}));
  expect_no_failed_operation();
}

TEST_F(ScenarioTest, RebalanceFillsThirteenthRack) {
  // The random workload alone may leave the groups that move without a live object.
  for (int index = 0; index < cluster_.workload.get_key_count(); ++index) {
    cluster_.workload.start_operation(
        {OperationKind::kPut, cluster_.get_gateways()[0], index, 100});
  }
  const Machine& node = start_rebalance_to_new_rack();
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return cluster_.get_map().header.rebalance_state == RebalanceState::kIdle; }, 60s));
  EXPECT_GE(node.node->get_store().list_shards().size(), 3);
  EXPECT_GT(get_traffic().moved_bytes, 0);
  EXPECT_EQ(get_traffic().rebuilt_bytes, 0);
  expect_no_failed_operation();
}

TEST_F(ScenarioTest, ClusterReopensAfterPowerLoss) {
  for (Machine* machine : cluster_.list_machines()) {
    cluster_.crash_machine(*machine, CrashMode::kPowerLoss);
  }
  run_for(1s);
  for (Machine* machine : cluster_.list_machines()) cluster_.start_machine(*machine);
}

TEST_F(ScenarioTest, OldAndEmptyDisksAreRefilled) {
  Machine& old_node = *cluster_.get_nodes()[0];
  Machine& empty_node = *cluster_.get_nodes()[1];
  const SimulatedDisk::Snapshot old_contents = old_node.disk->take_snapshot();
  run_for(3s);
  cluster_.replace_disk(old_node, old_contents);
  cluster_.replace_disk(empty_node, {});
  for (Machine* node : {&old_node, &empty_node}) {
    cluster_.damage.record_damage(*node, false);
    cluster_.start_machine(*node);
  }
  run_for(10s);
  EXPECT_GT(get_traffic().rebuilt_bytes, 0);
  expect_no_failed_operation();
}

TEST_F(ScenarioTest, LostNodeIsRebuiltInItsRack) {
  cluster_.destroy_machine(*cluster_.get_nodes()[0]);
  run_for(5s);
  ASSERT_TRUE(wait_for_available_slots());
  EXPECT_EQ(cluster_.get_nodes()[12]->node->get_store().list_shards().size(), 8);
  expect_no_failed_operation();
}

// Without the piece of the lost node, the write is neither decodable nor absent from 5 slots.
TEST_F(ScenarioTest, PartlyStagedWriteDoesNotBlockRebuild) {
  cluster_.workload.set_enabled(false);
  run_for(1s);
  Machine& gateway = *cluster_.get_gateways()[0];
  const MachineList owners = cluster_.list_owners(cluster_.workload.get_key(0));
  const auto partition = cluster_.add_partition({{&gateway}, {owners.begin(), owners.begin() + 4}});
  cluster_.workload.start_operation({OperationKind::kPut, &gateway, 0, 100});
  run_for(10ms);
  cluster_.crash_machine(gateway, CrashMode::kPowerLoss);
  cluster_.remove_partition(partition);
  cluster_.damage.record_damage(*owners.back(), false);
  cluster_.destroy_machine(*owners.back());
  cluster_.start_machine(gateway);
}

// The barrier cannot see a commit in the disk queues, so the owners must not acknowledge it.
TEST_F(ScenarioTest, CommitInDiskQueuesDoesNotOutliveGrant) {
  cluster_.workload.set_enabled(false);
  run_for(10s);
  Machine& gateway = *cluster_.get_gateways()[0];
  const MachineList owners = cluster_.list_owners(cluster_.workload.get_key(0));
  const MachineList reached(owners.begin(), owners.begin() + kWriteQuorum);
  const MachineList unreached(owners.begin() + kWriteQuorum, owners.end());
  // The reached owners pass their write probes now, and the request waits for those of the others.
  for (Machine* owner : unreached) cluster_.set_disk_stalled(*owner, true);
  const auto lease = cluster_.get_operator().connection->get_rpc_client().call(
      cluster_.get_leader().address, RequestMaintenanceRequest{{{owners[0]->name}}, 5s}, 30s);
  run_for(1s);
  // A write under a map that is not recent would wait for the monitors before its stage.
  ASSERT_TRUE(cluster_.simulator.run_task(
      *gateway.process, gateway.connection->fetch_recent_map(gateway.process->get_time() + 1s)));
  const auto probe_partition = cluster_.add_partition({{&gateway}, cluster_.get_monitors()});
  cluster_.workload.start_operation({OperationKind::kPut, &gateway, 0, 100});
  run_for(10ms);  // The write is staged, and waits for its probe.
  const auto owner_partition = cluster_.add_partition({{&gateway}, unreached});
  for (Machine* owner : reached) cluster_.set_disk_stalled(*owner, true);
  cluster_.remove_partition(probe_partition);
  run_for(10ms);
  const auto map_partition = cluster_.add_partition({{&gateway}, cluster_.get_monitors()});
  ASSERT_FALSE(cluster_.get_map().barrier || lease.is_ready());
  for (Machine* owner : unreached) cluster_.set_disk_stalled(*owner, false);
  ASSERT_TRUE(cluster_.wait_until([&] { return lease.is_ready(); }, 30s));
  const ClusterMap& map = cluster_.get_map();
  ASSERT_TRUE(map.get_node(*find_node_by_name(map, owners[0]->name)).lease);
  for (Machine* owner : reached) cluster_.set_disk_stalled(*owner, false);
  run_for(100ms);
  EXPECT_EQ(cluster_.workload.get_pending_count(), 1);
  cluster_.remove_partition(owner_partition);
  cluster_.remove_partition(map_partition);
}

// A late commit removes a superseded write from two adjacent owners. If they compare with each
// other first, only the second one pulls the staged record back from its successor.
TEST_F(ScenarioTest, OwnersConvergeAfterTwoOfThemRemoveStagedWrite) {
  cluster_.workload.set_enabled(false);
  run_for(1s);
  Machine& gateway = *cluster_.get_gateways()[0];
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(cluster_.run_operation({OperationKind::kPut, &gateway, 0, 100}));
  }
  const ObjectKey key = cluster_.workload.get_key(0);
  const GroupRoute route = make_route(*gateway.connection, key);
  for (std::uint64_t round = 1; round <= 10; ++round) {
    WriteRecord record{{round, round}, cluster_.get_map().epoch, key};
    const auto send_record = [&](SlotIndex slot) {
      std::ignore = gateway.connection->get_rpc_client().call(
          route.holders[slot].address, PutWriteRequest{route.make_header(slot), record}, 10s);
    };
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) send_record(slot);
    run_for(15s);
    record.version = Version{.tag = {1, 1, record.id}};
    for (const SlotIndex slot : {1, 2}) send_record(slot);
    run_for(100ms);
    ASSERT_FALSE(check_convergence(cluster_));
    ASSERT_TRUE(cluster_.wait_until([&] { return check_convergence(cluster_).has_value(); }, 60s))
        << "round=" << round;
  }
}

TEST_F(ScenarioTest, PowerLossDuringHandshakeDelaysCallByLessThanOneSecond) {
  cluster_.workload.set_enabled(false);
  run_for(1s);
  cluster_.simulator.get_network().get_options().latency = {1ms, 10ms};
  Machine& gateway = *cluster_.get_gateways()[0];
  Machine& node = *cluster_.get_nodes()[0];
  for (Duration delay = 0ms; delay < 30ms; delay += 500us) {
    RpcClient client(*gateway.process, make_credentials(), gateway.address.host);
    const auto reply = client.call(node.address, PingRequest{}, 1min);
    run_for(delay);
    cluster_.crash_machine(node, CrashMode::kPowerLoss);
    cluster_.start_machine(node);
    run_for(250ms);
    std::ignore = client.get_unresponsive_duration(node.address);  // Pings an open connection.
    run_for(750ms);
    ASSERT_TRUE(reply.is_ready()) << "delay_us=" << delay / 1us;
  }
}

TEST_F(ScenarioTest, SideWithAllNodesAndNoMonitorMajorityRefusesWrites) {
  cluster_.workload.set_enabled(false);
  run_for(1s);
  const MachineList& monitors = cluster_.get_monitors();
  const auto partition = cluster_.add_partition({{monitors.begin(), monitors.begin() + 3}});
  Machine* gateway = cluster_.get_gateways()[0];
  EXPECT_FALSE(cluster_.run_operation({OperationKind::kPut, gateway, 0, 100}));
  EXPECT_TRUE(cluster_.run_operation({OperationKind::kGet, gateway, 0}));
  cluster_.remove_partition(partition);
}

enum class MoveVictim { kSource, kDestination, kLeader };
enum class MoveStep { kCopy, kSwitch, kRelease };

class MoveScenarioTest : public ScenarioTest,
                         public testing::WithParamInterface<std::tuple<MoveVictim, MoveStep>> {};

TEST_P(MoveScenarioTest, MoveFinishesAfterPowerLoss) {
  const auto [victim_role, step] = GetParam();
  Machine& destination = start_rebalance_to_new_rack();
  const std::vector<ShardId> shards = list_map_shards(cluster_.get_map());
  const auto shard = std::ranges::find_if(
      shards, [&](ShardId id) { return cluster_.get_map().get_slot(id).destination != kNoNode; });
  ASSERT_NE(shard, shards.end());
  const auto get_slot = [&] { return cluster_.get_map().get_slot(*shard); };
  const SlotAssignment planned = get_slot();
  const auto has_reached_step = [&] {
    if (step == MoveStep::kCopy) return !destination.node->get_store().list_shards().empty();
    return get_slot().owner == planned.destination &&
           (step == MoveStep::kSwitch || get_slot().previous_holder == kNoNode);
  };
  ASSERT_TRUE(cluster_.simulator.run_until(has_reached_step, 60s));

  Machine& victim = victim_role == MoveVictim::kLeader   ? cluster_.get_leader()
                    : victim_role == MoveVictim::kSource ? cluster_.get_node(planned.owner)
                                                         : destination;
  cluster_.crash_machine(victim, CrashMode::kPowerLoss);
  run_for(5s);
  cluster_.start_machine(victim);
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return cluster_.get_map().header.rebalance_state == RebalanceState::kIdle; }, 60s));
  EXPECT_EQ(get_slot().owner, planned.destination);
  EXPECT_EQ(get_traffic().rebuilt_bytes, 0);
  expect_no_failed_operation();
}

INSTANTIATE_TEST_SUITE_P(
    EachStep, MoveScenarioTest,
    testing::Combine(testing::Values(MoveVictim::kSource, MoveVictim::kDestination,
                                     MoveVictim::kLeader),
                     testing::Values(MoveStep::kCopy, MoveStep::kSwitch, MoveStep::kRelease)));

}  // namespace
}  // namespace dodeca
