#include <gmock/gmock.h>

#include "map/role_index.h"
#include "monitor/recovery/backup.h"
#include "monitor/recovery/recovered_state.h"
#include "monitor/recovery/recovery.h"
#include "object/cache/home_client.h"
#include "record/group_range.h"
#include "simulation/cluster/harness/convergence.h"
#include "simulation/cluster/workloads/workload.h"

namespace dodeca {
namespace {

using testing::HasSubstr;

Task<> request_long_lease(Machine& client, std::string node, bool is_extension,
                          std::optional<bool>& is_acknowledged) {
  ClusterConnection& connection = *client.connection;
  const NodeSelector selector{{std::move(node)}};
  const TimePoint deadline = client.process->get_time() + 10s;
  if (is_extension) {
    const auto response =
        co_await connection.call_leader(ExtendMaintenanceRequest{selector, 2h}, deadline);
    is_acknowledged = response.has_value();
  } else {
    const auto response =
        co_await connection.call_leader(RequestMaintenanceRequest{selector, 2h}, deadline);
    is_acknowledged = response && !response->refusal;
  }
}

// Each test runs under load, and ends by checking the history of every key and all pieces.
class MonitorRecoveryTest : public testing::TestWithParam<int> {
 protected:
  explicit MonitorRecoveryTest(ClusterOptions options = {.node_count = 24, .group_count = 8})
      : cluster_(GetParam(), std::move(options)) {}

  void SetUp() override {
    ASSERT_TRUE(cluster_.bootstrap_cluster());
    backup_ = fetch_backup();
    monitor_ = &cluster_.add_monitor(MonitorId{6});
    workload_.set_enabled(true);
    run_for(2s);
  }

  void TearDown() override {
    workload_.set_enabled(false);
    EXPECT_TRUE(cluster_.wait_until(
        [&] { return workload_.get_pending_count() == 0 && check_convergence(cluster_); }, 3min));
    const std::uint64_t failure_count = workload_.get_failure_count();
    for (const OperationKind kind : {OperationKind::kGet, OperationKind::kPut}) {
      for (int key = 0; key < workload_.get_key_count(); ++key) {
        workload_.start_operation({kind, cluster_.get_gateways()[key % 2], key, 100});
        cluster_.wait_until([&] { return workload_.get_pending_count() == 0; }, 1min);
      }
    }
    EXPECT_EQ(workload_.get_failure_count(), failure_count) << workload_.get_last_error();
    workload_.check_history();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  MonitorState fetch_backup() {
    const Buffer content = cluster_.call_leader(GetBackupRequest{}).value().content;
    return decode_backup(make_credentials(), content.get_view()).value().state;
  }
  void run_for(Duration duration) { cluster_.simulator.run_for(duration); }
  void cut_power(const MachineList& machines) {
    for (Machine* machine : machines) cluster_.crash_machine(*machine, CrashMode::kPowerLoss);
  }
  void start_machines(const MachineList& machines) {
    for (Machine* machine : machines) cluster_.start_machine(*machine);
  }
  void destroy_monitors() {
    for (Machine* monitor : cluster_.get_monitors()) cluster_.destroy_machine(*monitor);
  }
  // Leaves a node with only those maps that it has made durable.
  void restart_machines(const MachineList& machines) {
    cut_power(machines);
    start_machines(machines);
    run_for(1s);
  }
  void start_rebalance() {
    for (int index = 0; index < 4; ++index) cluster_.add_node(format_rack_name(12 + index));
    run_for(1s);
    EXPECT_GT(cluster_.call_leader(ControlRebalanceRequest{}).value().total_move_count, 0);
  }
  void finish_rebalance() {
    EXPECT_TRUE(cluster_.wait_until(
        [&] { return cluster_.get_map().header.rebalance_state == RebalanceState::kIdle; }, 2min));
  }

  Task<> run_recovery(SimulatedProcess& process, Machine& machine, RecoveryOptions options,
                      std::optional<Result<RecoveryOutcome>>& outcome) {
    options.credentials = make_credentials();
    options.monitor = {.name = machine.name, .rack = machine.rack, .address = machine.address};
    Directory& directory = process.adopt_object(machine.disk->open_directory(process));
    outcome = co_await recover_monitors(process, directory, std::move(options));
  }
  // Runs the recovery on `machine`, and starts it as the new monitor.
  Result<RecoveryOutcome> recover_on(Machine& machine, RecoveryOptions options) {
    std::optional<Result<RecoveryOutcome>> outcome;
    {
      SimulatedProcess process(cluster_.simulator, "recovery", machine.address.host);
      cluster_.simulator.run_task(process, run_recovery(process, machine, options, outcome));
    }
    if (*outcome) {
      machine.added_monitor_id = (*outcome)->monitor_id;
      cluster_.replace_monitor_group(machine);
      cluster_.start_machine(machine);
      run_for(5s);
    }
    return *outcome;
  }
  Result<RecoveryOutcome> recover_from_backup(bool trusts_disks = false) {
    return recover_on(*monitor_, {.backup = backup_, .trusts_disks = trusts_disks});
  }

  SimulatedCluster cluster_;
  Workload workload_{cluster_, {}, [](const Operation&, const Status&) {}};
  Machine* monitor_ = nullptr;
  MonitorState backup_;  // From before the first write.
};

TEST_P(MonitorRecoveryTest, OldBackupKeepsMovesThatOnlyTheNodesDisksRemember) {
  start_rebalance();
  // Ends the rebalance at a point that depends on the seed.
  const Epoch last_epoch = cluster_.get_map().epoch + 1 + GetParam();
  cluster_.simulator.run_until([&] { return cluster_.get_map().epoch >= last_epoch; }, 5s);
  run_for(GetParam() * 7ms);
  destroy_monitors();
  restart_machines(cluster_.list_machines());

  const Result<RecoveryOutcome> outcome = recover_from_backup();
  ASSERT_TRUE(outcome) << outcome.error().message;
  EXPECT_EQ(outcome->epoch, kEpochsPerRecovery);
  restart_machines(cluster_.get_gateways());  // With the new monitor in their config files.
  ASSERT_TRUE(cluster_.call_leader(ControlRebalanceRequest{RebalanceAction::kResume}));
  finish_rebalance();
}

TEST_P(MonitorRecoveryTest, OtherOwnersRememberANewOwnerThatIsDown) {
  start_rebalance();
  const std::vector<ShardId> shards = list_map_shards(cluster_.get_map());
  const auto is_released = [&](ShardId shard) {
    const SlotAssignment& slot = cluster_.get_map().get_slot(shard);
    return to_integer(slot.owner) >= backup_.map.nodes.size() && slot.previous_holder == kNoNode;
  };
  // No node has seen the release yet, so no removal has made a map durable.
  ASSERT_TRUE(
      cluster_.simulator.run_until([&] { return std::ranges::any_of(shards, is_released); }, 1min));
  const ShardId shard = *std::ranges::find_if(shards, is_released);
  const Epoch ownership_epoch = cluster_.get_map().get_slot(shard).ownership_epoch;
  const MachineList new_nodes(cluster_.get_nodes().end() - 4, cluster_.get_nodes().end());
  destroy_monitors();
  restart_machines(cluster_.get_nodes());
  cut_power(new_nodes);

  EXPECT_GE(recover_from_backup().value().found_epoch, ownership_epoch);
  start_machines(new_nodes);
  ASSERT_TRUE(cluster_.call_leader(ControlRebalanceRequest{RebalanceAction::kResume}));
}

TEST_P(MonitorRecoveryTest, KeepsFinishedMovesAndABucketWithOneWrite) {
  start_rebalance();
  finish_rebalance();
  run_for(1s);
  const std::vector<PlacementGroup> groups = cluster_.get_map().groups;
  ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"late", 2}));
  run_for(100ms);
  Machine& gateway = *cluster_.get_gateways()[0];
  ASSERT_TRUE(cluster_.simulator.run_task(*gateway.process,
                                          gateway.client->delete_object({BucketId{2}, "key"})));
  destroy_monitors();
  restart_machines(cluster_.get_nodes());

  ASSERT_TRUE(recover_from_backup());
  EXPECT_TRUE(cluster_.get_map().buckets.contains("late"));
  for (const ShardId shard : list_map_shards(cluster_.get_map())) {
    EXPECT_EQ(cluster_.get_map().get_slot(shard).owner,
              groups[to_integer(shard.group)].slots[shard.slot].owner);
  }
}

TEST_P(MonitorRecoveryTest, RefusesUntilEveryGroupHasEightWitnesses) {
  EXPECT_THAT(recover_from_backup().error().message, HasSubstr("the monitors have a majority"));
  destroy_monitors();
  EXPECT_THAT(recover_on(*monitor_, {}).error().message, HasSubstr("no source has a map"));
  MachineList owners;
  for (int slot = 0; slot < 5; ++slot) {
    owners.push_back(&cluster_.get_node(cluster_.get_map().groups[0].slots[slot].owner));
  }
  cut_power(owners);
  const Error error = recover_from_backup(/*trusts_disks=*/true).error();
  EXPECT_EQ(error.code, ErrorCode::kUnsafe);
  EXPECT_THAT(error.message, HasSubstr(owners[4]->name));

  cluster_.start_machine(*owners[4]);
  run_for(1s);
  EXPECT_THAT(recover_from_backup().error().message, HasSubstr("--trust-disks"));
  EXPECT_EQ(recover_from_backup(/*trusts_disks=*/true).value().missing_nodes.size(), 4);
  start_machines(owners);
}

TEST_P(MonitorRecoveryTest, SurvivorReplacesThreeOfFiveWithOneRecovering) {
  const MachineList monitors = cluster_.get_monitors();
  cluster_.destroy_machine(*monitors[0]);
  cluster_.destroy_machine(*monitors[1]);
  restart_machines({monitors[2]});
  ASSERT_FALSE(cluster_.call_leader(SetSettingRequest{"barrier_timeout", "9s"}, 5s));
  cut_power({monitors[3]});
  std::optional<MonitorState> survivor;
  {
    SimulatedProcess process(cluster_.simulator, "reader", monitors[3]->address.host);
    Directory& directory = process.adopt_object(monitors[3]->disk->open_directory(process));
    survivor = cluster_.simulator
                   .run_task(process, load_survivor_state(process, directory, kSimulatedClusterId))
                   .value();
  }
  const RecoveryOutcome outcome = recover_on(*monitor_, {.survivor = survivor}).value();

  Machine& added = cluster_.add_monitor(MonitorId(to_integer(outcome.monitor_id) + 1));
  cluster_.start_machine(added);
  EXPECT_FALSE(
      cluster_.call_leader(AddMonitorRequest{MonitorId{5}, "mon5", "r05", monitors[4]->address}));
  ASSERT_TRUE(cluster_.call_leader(
      AddMonitorRequest{added.added_monitor_id, added.name, added.rack, added.address}));
  EXPECT_EQ(cluster_.get_map().header.monitors.size(), 2);
}

TEST_P(MonitorRecoveryTest, OldMajorityThatKeepsRunningCannotSplitTheCluster) {
  // The old monitors, a gateway and 4 owners of every group miss the recovery.
  MachineList old_side = cluster_.get_monitors();
  old_side.push_back(cluster_.get_gateways()[0]);
  for (Machine* node : cluster_.get_nodes()) {
    if (node->rack <= "r04") old_side.push_back(node);
  }
  const auto partition = cluster_.add_partition({old_side, {monitor_}});
  const auto node_partition = cluster_.add_partition({old_side, cluster_.get_nodes()});
  start_rebalance();
  Machine& gateway = *cluster_.get_gateways()[0];
  ASSERT_TRUE(cluster_.simulator.run_task(
      *gateway.process, gateway.connection->refresh_map(gateway.process->get_time() + 10s)));
  ASSERT_TRUE(recover_from_backup(/*trusts_disks=*/true));
  // Only the old monitors know the nodes that were added meanwhile, so these exit at the new map.
  const MachineList added_nodes(cluster_.get_nodes().end() - 4, cluster_.get_nodes().end());
  for (Machine* node : added_nodes) {
    node->permitted_exit_suffix = "was removed or another process replaced it";
  }
  cluster_.remove_partition(node_partition);
  run_for(10s);
  cluster_.remove_partition(partition);
  run_for(10s);

  // The gateway last talked to the old leader.
  ASSERT_TRUE(cluster_.simulator.run_task(
      *gateway.process, gateway.connection->call_leader(CreateBucketRequest{"late", 2},
                                                        gateway.process->get_time() + 10s)));
  EXPECT_TRUE(cluster_.get_map().buckets.contains("late"));
  for (Machine* node : added_nodes) node->permitted_exit_suffix.reset();
  cut_power({old_side.begin(), old_side.begin() + 5});
  restart_machines(added_nodes);
  restart_machines({&cluster_.get_operator()});
  ASSERT_TRUE(cluster_.call_leader(ControlRebalanceRequest{RebalanceAction::kCancel}));
}

TEST_P(MonitorRecoveryTest, NodeThatMissedItJoinsWhileTheOldMonitorsAreFrozen) {
  Machine& node = *cluster_.get_nodes().back();
  cut_power({&node});
  workload_.set_enabled(false);
  const MachineList old_monitors = cluster_.get_monitors();
  for (Machine* monitor : old_monitors) cluster_.set_paused(*monitor, true);
  const Epoch epoch = recover_from_backup().value().epoch;
  const NodeId id = find_node_by_name(cluster_.get_map(), node.name).value();
  cluster_.start_machine(node);
  EXPECT_TRUE(cluster_.wait_until(
      [&] { return cluster_.get_map().get_node(id).start_epoch > epoch; }, 30s));
  cut_power(old_monitors);
}

TEST_P(MonitorRecoveryTest, InterruptedRecoveryCanBeRepeated) {
  destroy_monitors();
  {
    std::optional<Result<RecoveryOutcome>> outcome;
    Machine& machine = cluster_.add_monitor(MonitorId{7});
    SimulatedProcess process(cluster_.simulator, "recovery", machine.address.host);
    process.spawn(run_recovery(process, machine, {.backup = backup_}, outcome));
    // The first write follows the seal.
    ASSERT_TRUE(cluster_.simulator.run_until(
        [&] { return machine.disk->get_counters().write_count > GetParam() % 3U; }, 1min));
  }
  restart_machines(cluster_.get_nodes());
  EXPECT_EQ(recover_from_backup().value().epoch, 2 * kEpochsPerRecovery);
}

TEST_P(MonitorRecoveryTest, MonitorsOnEmptyDisksCauseNoDeletion) {
  // Until their election, they pass for the old group after a cold start.
  workload_.set_enabled(false);
  run_for(1s);
  destroy_monitors();
  // They serve no request while a process with the old map reaches them.
  const auto partition = cluster_.add_partition({cluster_.get_monitors()});
  restart_machines({&cluster_.get_operator()});
  std::deque<SimulatedProcess> processes;
  MonitorOptions options{.credentials = make_credentials()};
  for (const MonitorInfo& monitor : backup_.map.header.monitors) {
    options.initial_members.push_back({monitor.id, monitor.name, monitor.rack, monitor.address});
  }
  for (const RaftMember& member : options.initial_members) {
    SimulatedProcess& process =
        processes.emplace_back(cluster_.simulator, member.name, member.address.host);
    SimulatedDisk& disk = *cluster_.get_monitors()[processes.size() - 1]->disk;
    options.id = member.id;
    options.listen_address = member.address;
    process.adopt_object(
        cluster_.simulator
            .run_task(process,
                      Monitor::start(process, process.adopt_object(disk.open_directory(process)),
                                     options))
            .value());
  }
  // They get a placement of their own, under the old node names, and pass the old epoch.
  for (const NodeInfo& node : backup_.map.nodes) {
    ASSERT_TRUE(cluster_.call_leader(RegisterNodeRequest{
        node.name, node.rack, node.address, node.capacity_bytes, node.disk_id, node.boot_id}));
  }
  ASSERT_TRUE(cluster_.call_leader(InitializePlacementRequest{2}));
  for (Epoch epoch = 0; epoch < cluster_.get_map().epoch; ++epoch) {
    ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{fmt::format("b{}", epoch), epoch}));
  }
  cluster_.remove_partition(partition);
  workload_.set_enabled(true);
  run_for(2s);
  const MachineList restarted(cluster_.get_nodes().begin(), cluster_.get_nodes().begin() + 12);
  restart_machines(restarted);
  run_for(10s);
  std::size_t shard_count = 0;
  for (Machine* node : cluster_.get_nodes())
    shard_count += node->node->get_store().list_shards().size();
  EXPECT_EQ(shard_count, list_map_shards(cluster_.get_map()).size());

  processes.clear();
  ASSERT_TRUE(recover_on(*monitor_, {.node_addresses = {restarted[0]->address}}));
  restart_machines({&cluster_.get_operator()});
}

TEST_P(MonitorRecoveryTest, IsRefusedDuringAnElection) {
  Machine& leader = cluster_.get_leader();
  cluster_.crash_machine(leader, CrashMode::kKill);
  const Result<RecoveryOutcome> outcome = recover_from_backup();
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("the monitors have a majority"));
  cluster_.start_machine(leader);
}

TEST_P(MonitorRecoveryTest, IsRefusedIfOnlyItsLinkToTheLeaderHasFailed) {
  const auto partition = cluster_.add_partition({{monitor_}, {&cluster_.get_leader()}});
  workload_.set_enabled(false);
  const Result<RecoveryOutcome> outcome = recover_from_backup();
  cluster_.remove_partition(partition);
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("the monitors have a majority"));
}

TEST_P(MonitorRecoveryTest, KeepsTheGracePeriodOfAReleasedLease) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"down_out_timeout", "5s"}));
  Machine& node = *cluster_.get_nodes()[11];
  RequestMaintenanceRequest request;
  request.selector.nodes = {node.name};
  request.duration = 1h;
  ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
  workload_.set_enabled(false);
  cut_power({&node});
  run_for(5s);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{request.selector}));
  run_for(1s);
  destroy_monitors();

  ASSERT_TRUE(recover_from_backup());
  run_for(15s);
  const ClusterMap& map = cluster_.get_map();
  const NodeInfo& info = map.get_node(find_node_by_name(map, node.name).value());
  EXPECT_FALSE(info.lease);
  EXPECT_EQ(info.membership, NodeMembership::kIn);
  start_machines({&node});
}

TEST_P(MonitorRecoveryTest, KeepsALeaseWhoseGrantOrExtensionWasAcknowledged) {
  workload_.set_enabled(false);
  run_for(1s);
  const std::string name = cluster_.get_nodes()[11]->name;
  const NodeId id = find_node_by_name(cluster_.get_map(), name).value();
  const auto has_long_lease = [id](const ClusterMap& map) {
    const std::optional<Lease>& lease = map.get_node(id).lease;
    return lease && lease->state == LeaseState::kGranted && lease->duration == 2h;
  };
  const bool is_extension = GetParam() % 2 == 1;
  if (is_extension) {
    ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{{{name}}, 1h}).value().refusal);
  }
  std::optional<bool> is_acknowledged;
  Machine& client = cluster_.get_operator();
  client.process->spawn(request_long_lease(client, name, is_extension, is_acknowledged));
  // The monitors reach only the operator from the moment of the commit.
  ASSERT_TRUE(
      cluster_.simulator.run_until([&] { return has_long_lease(cluster_.get_map()); }, 30s));
  const auto partition = cluster_.add_partition({cluster_.get_monitors(), cluster_.get_nodes()});
  cut_power(cluster_.get_gateways());
  ASSERT_TRUE(cluster_.simulator.run_until([&] { return is_acknowledged.has_value(); }, 1min));
  destroy_monitors();
  cluster_.remove_partition(partition);

  ASSERT_TRUE(recover_from_backup());
  EXPECT_TRUE(is_acknowledged == false || has_long_lease(cluster_.get_map()));
  start_machines(cluster_.get_gateways());
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{{name}}}));
}

TEST_P(MonitorRecoveryTest, DiscardsTheRebalanceRecordOfAnOlderBackup) {
  start_rebalance();
  finish_rebalance();
  backup_ = fetch_backup();
  const NodeId node = cluster_.get_map().get_slot({GroupId{0}, 0}).owner;
  const std::string name = cluster_.get_node(node).name;
  // The moves of a leased node wait.
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{{{name}}, 1h})->refusal);
  ASSERT_TRUE(cluster_.call_leader(ChangeNodeRequest{NodeAction::kDrain, name}));
  run_for(1s);
  destroy_monitors();

  ASSERT_TRUE(recover_from_backup());
  const RebalanceStatus status = cluster_.call_leader(GetRebalanceStatusRequest{}).value();
  ASSERT_GT(status.remaining_move_count, 0);
  EXPECT_LT(status.moved_bytes, status.total_bytes);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{{name}}}));
  ASSERT_TRUE(cluster_.call_leader(ChangeNodeRequest{NodeAction::kUndrain, name}));
  ASSERT_TRUE(cluster_.call_leader(ControlRebalanceRequest{RebalanceAction::kResume}));
  finish_rebalance();
  EXPECT_GT(build_role_index(cluster_.get_map()).get_roles(node).slot_count, 0);
}

TEST_P(MonitorRecoveryTest, CountsTheTrafficOfANodeThatRestartedSinceTheBackup) {
  for (NodeRecord& record : backup_.node_records) record.usage.traffic.moved_bytes = 1 << 30;
  restart_machines(cluster_.get_nodes());
  destroy_monitors();
  ASSERT_TRUE(recover_from_backup());
  const std::string name = cluster_.list_owners(workload_.get_key(0))[0]->name;
  ASSERT_TRUE(cluster_.call_leader(ChangeNodeRequest{NodeAction::kDrain, name}));
  run_for(1s);
  finish_rebalance();
  EXPECT_GT(cluster_.call_leader(GetStatusRequest{}).value().traffic.moved_bytes, 0);
}

TEST_P(MonitorRecoveryTest, ShowsNoStartTimeOfALeaseThatIsNewerThanTheBackup) {
  const std::string name = cluster_.get_nodes()[0]->name;
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{{{name}}, 1h})->refusal);
  run_for(1s);
  destroy_monitors();
  ASSERT_TRUE(recover_from_backup());
  const ClusterStatus status = cluster_.call_leader(GetStatusRequest{}).value();
  for (const NodeStatus& node : status.nodes) EXPECT_FALSE(node.state_time);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{{name}}}));
}

TEST_P(MonitorRecoveryTest, KeepsNodeRecordsThatAreNewerThanTheBackup) {
  workload_.set_enabled(false);
  run_for(1s);
  workload_.start_operation({OperationKind::kPut, cluster_.get_gateways()[0], 0, 1000});
  run_for(2s);
  const MachineList owners = cluster_.list_owners(workload_.get_key(0));
  Machine& refilled_node = *owners[0];
  Machine& lost_node = *owners[1];
  Machine& renamed_node = *owners[2];
  // The refill waits for the release.
  ASSERT_FALSE(
      cluster_.call_leader(RequestMaintenanceRequest{{{refilled_node.name}}, 1h})->refusal);
  cluster_.replace_disk(refilled_node, {});
  start_machines({&refilled_node});
  cut_power({&lost_node});
  run_for(6s);
  ChangeNodeRequest declaration{NodeAction::kDeclareLost, lost_node.name};
  declaration.may_share_rack = true;
  ASSERT_FALSE(cluster_.call_leader(declaration).value().refusal);
  ASSERT_TRUE(cluster_.call_leader(RenameRackRequest{renamed_node.rack, "renamed"}));
  run_for(1s);
  destroy_monitors();

  ASSERT_TRUE(recover_from_backup());
  const MonitorState state = fetch_backup();
  const auto get_record = [&](const Machine& node) {
    return state.get_record(find_node_by_name(state.map, node.name).value());
  };
  EXPECT_TRUE(get_record(refilled_node).is_refilling);
  EXPECT_TRUE(get_record(lost_node).may_share_rack);
  EXPECT_THAT(get_record(renamed_node).former_racks, testing::ElementsAre(renamed_node.rack));
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{{refilled_node.name}}}));
  restart_machines({&lost_node, &renamed_node});
}

INSTANTIATE_TEST_SUITE_P(Seeds, MonitorRecoveryTest, testing::Range(0, 4));

// The second half of the seeds read a home's copy instead of a cached version.
class CachedRecoveryTest : public MonitorRecoveryTest {
 protected:
  CachedRecoveryTest()
      : MonitorRecoveryTest({.node_count = 24,
                             .group_count = 2,
                             .settings = {{"down_out_timeout", "10s"},
                                          {"urgent_down_out_timeout", "5s"},
                                          {"rack_down_out_timeout", "10s"}},
                             .cache_bytes = GetParam() < 4 ? 1UL << 20 : 0,
                             .copy_cache_bytes = GetParam() < 4 ? 0 : 1UL << 20,
                             .witness = kEagerWitness}) {}

  bool run_operation(OperationKind kind, Machine& gateway) {
    const std::uint64_t failure_count = workload_.get_failure_count();
    workload_.start_operation({kind, &gateway, 0, 100});
    cluster_.wait_until([&] { return workload_.get_pending_count() == 0; }, 1min);
    return workload_.get_failure_count() == failure_count;
  }
};

// The old monitors confirm the old map, and 4 unsealed owners still report the cached version.
TEST_P(CachedRecoveryTest, OldMajorityValidatesNoCachedVersion) {
  Machine& reader = *cluster_.get_gateways()[0];
  Machine& writer = *cluster_.get_gateways()[1];
  workload_.set_enabled(false);
  run_for(1s);
  ASSERT_TRUE(run_operation(OperationKind::kPut, writer));
  run_for(1s);
  for (int index = 0; index < 6; ++index) ASSERT_TRUE(run_operation(OperationKind::kGet, reader));

  const MachineList old_monitors = cluster_.get_monitors();
  const auto list_owners = [&] { return cluster_.list_owners(workload_.get_key(0)); };
  MachineList owners = list_owners();
  if (cluster_.get_options().copy_cache_bytes > 0) {
    std::swap(owners[0], owners[get_home_slots(compute_long_key_hash(workload_.get_key(0)))[0]]);
  }
  Partition partition{old_monitors, cluster_.list_machines()};
  partition.victims.insert(partition.victims.end(), owners.begin(), owners.begin() + 4);
  partition.victims.push_back(&reader);
  partition.peers.push_back(monitor_);
  const auto handle = cluster_.add_partition(partition);
  // Until the end of the recovery, the old side commits no map.
  for (Machine* machine : partition.victims) cluster_.set_paused(*machine, true);
  ASSERT_TRUE(recover_from_backup(/*trusts_disks=*/true));
  ASSERT_TRUE(cluster_.wait_until(
      [&] {
        return std::ranges::find_first_of(partition.victims, list_owners()) ==
               partition.victims.end();
      },
      60s));
  restart_machines({&writer});  // With the new monitor in its config file.
  ASSERT_TRUE(run_operation(OperationKind::kPut, writer));

  for (Machine* machine : partition.victims) cluster_.set_paused(*machine, false);
  for (int index = 0; index < 4; ++index) EXPECT_FALSE(run_operation(OperationKind::kGet, reader));
  cut_power(old_monitors);
  cluster_.remove_partition(handle);
  restart_machines({&reader, &cluster_.get_operator()});
}

INSTANTIATE_TEST_SUITE_P(Seeds, CachedRecoveryTest, testing::Range(0, 8));

}  // namespace
}  // namespace dodeca
