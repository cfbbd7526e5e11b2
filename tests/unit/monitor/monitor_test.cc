#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

TEST_F(MonitorTest, PlacementIsInitializedOnceAndAnIdleClusterCommitsNothing) {
  EXPECT_FALSE(try_call(InitializePlacementRequest{}));
  EXPECT_TRUE(has_health_code("PLACEMENT_MISSING"));
  create_cluster(1);
  EXPECT_EQ(call_leader(InitializePlacementRequest{}).group_count, 32);
  EXPECT_TRUE(
      has_error_code(try_call(InitializePlacementRequest{64}), ErrorCode::kFailedPrecondition));
  simulator_.run_for(5s);
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::kOk);
  EXPECT_EQ(status.group_count_by_available_pieces.at(12), 32);
  EXPECT_EQ(status.raw_used_bytes, 32 * 12 * kBytesPerSlot);
  const std::uint64_t disk_bytes = get_monitor_disk_bytes();
  simulator_.run_for(30s);
  EXPECT_EQ(get_status().epoch, status.epoch);
  EXPECT_EQ(get_monitor_disk_bytes(), disk_bytes);
}

TEST_F(MonitorTest, StalledNodeIsMarkedDownAndUpWithoutMovingSlots) {
  create_cluster(2);
  const std::vector<PlacementGroup> groups = get_map().groups;
  nodes_["r3n0"].is_running = false;
  simulator_.run_for(2s);
  EXPECT_TRUE(get_node("r3n0").is_up);
  simulator_.run_for(2s);
  EXPECT_FALSE(get_node("r3n0").is_up);
  EXPECT_TRUE(has_health_code("NODE_DOWN"));
  simulator_.run_for(26s);
  nodes_["r3n0"].is_running = true;
  simulator_.run_for(2s);
  EXPECT_EQ(get_status().health, Health::kOk);
  EXPECT_EQ(get_map().groups, groups);
}

TEST_F(MonitorTest, LeaderChangesAndPausesMarkNoNodeDown) {
  create_cluster(1);
  const Epoch epoch = get_status().epoch;
  for (int index = 0; index < kMonitorCount; ++index) get_monitor_process(index).pause();
  simulator_.run_for(10s);
  for (int index = 0; index < kMonitorCount; ++index) get_monitor_process(index).resume();
  simulator_.run_for(5s);
  crash_leader();
  simulator_.run_for(10s);
  EXPECT_EQ(get_status().epoch, epoch);
  EXPECT_TRUE(has_health_code("MONITOR_DOWN"));
}

TEST_F(MonitorTest, StateSurvivesARestartOfAllMonitors) {
  create_cluster(1);
  const CreateKeyRequest key_request{42, "backup"};
  const auto key = call_leader(key_request);
  set_setting("down_out_timeout", "10m");
  call_leader(ThrottleRebalanceRequest{12345});
  nodes_["r1n0"].traffic.catch_up_bytes = 1000;
  simulator_.run_for(600ms);
  EXPECT_EQ(get_status().traffic.catch_up_bytes, 1000);
  simulator_.run_for(3s);
  nodes_["r1n0"].is_running = false;

  for (int index = 0; index < kMonitorCount; ++index) start_monitor(index);
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.traffic.catch_up_bytes, 1000);
  EXPECT_EQ(status.rebalance.throttle_bytes_per_second, 12345);
  EXPECT_EQ(status.raw_used_bytes, 32 * 12 * kBytesPerSlot);
  EXPECT_EQ(call_leader(GetSettingsRequest{"down_out_timeout"}).settings.at(0).value, "10m");
  EXPECT_EQ(call_leader(key_request).secret_key, key.secret_key);
  call_leader(RevokeKeyRequest{key.access_key});
  EXPECT_TRUE(call_leader(ListKeysRequest{}).keys.empty());
}

TEST_F(MonitorTest, RestartedMonitorCatchesUpFromASnapshotAndLeads) {
  create_cluster(1);
  get_monitor_process(0).crash(CrashMode::kKill);
  for (std::uint64_t id = 0; id < 600; ++id)
    call_leader(CreateBucketRequest{std::to_string(id), id});
  call_leader(RequestMaintenanceRequest{{.nodes = {"r7n0"}}, 1h});
  start_monitor(0);
  simulator_.run_for(5s);
  for (int index = 1; index < kMonitorCount; ++index) {
    EXPECT_FALSE(call_leader(RemoveMonitorRequest{make_member(index).name}).refusal);
    get_monitor_process(index).crash(CrashMode::kKill);
    simulator_.run_for(3s);
  }
  EXPECT_EQ(find_leader_index(), 0);
  EXPECT_EQ(call_leader(ListMaintenanceRequest{}).leases.size(), 1);
  EXPECT_TRUE(has_error_code(try_call(CreateBucketRequest{"0", 999}), ErrorCode::kAlreadyExists));
}

TEST(MonitorStartTest, RefusesTheDirectoryOfAnotherClusterOrMonitor) {
  Simulator simulator(1);
  SimulatedDisk disk(simulator);
  const auto start_and_stop = [&](int cluster_id, int monitor_id) {
    SimulatedProcess process(simulator, "monitor", make_host(1));
    Directory& directory = process.adopt_object(disk.open_directory(process));
    const MonitorOptions options{
        MonitorId(monitor_id), {make_host(1), 7000}, {ClusterId(cluster_id), "secret"}};
    return simulator.run_task(process, Monitor::start(process, directory, options))
        .and_then([&](std::unique_ptr<Monitor> monitor) {
          return simulator.run_task(process, monitor->stop());
        });
  };
  EXPECT_TRUE(start_and_stop(1, 1));
  EXPECT_TRUE(has_error_code(start_and_stop(2, 1), ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(has_error_code(start_and_stop(1, 2), ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(start_and_stop(1, 1));
}

TEST_F(MonitorTest, InvalidRequestsChangeNothing) {
  create_cluster(1);
  const Epoch epoch = get_status().epoch;
  using enum ErrorCode;
  EXPECT_TRUE(has_error_code(try_call(RequestMaintenanceRequest{{{"x"}}, 1h}), kNotFound));
  EXPECT_TRUE(has_error_code(try_call(RequestMaintenanceRequest{{{}, {"x"}}, 1h}), kNotFound));
  EXPECT_TRUE(has_error_code(try_call(RequestMaintenanceRequest{{}, 1h}), kInvalidArgument));
  EXPECT_TRUE(has_error_code(try_call(RequestMaintenanceRequest{{{"r1n0"}}, Duration::max()}),
                             kInvalidArgument));
  EXPECT_TRUE(
      has_error_code(try_call(ExtendMaintenanceRequest{{{"r1n0"}}, 1h}), kFailedPrecondition));
  EXPECT_TRUE(
      has_error_code(try_call(SetSettingRequest{"down_out_timeout", "5"}), kInvalidArgument));
  EXPECT_TRUE(
      has_error_code(try_call(ControlRebalanceRequest{RebalanceAction{9}}), kInvalidArgument));
  EXPECT_TRUE(
      has_error_code(try_call(ChangeNodeRequest{NodeAction::kDrain, "r1n0"}), kFailedPrecondition));
  EXPECT_TRUE(has_error_code(try_call(ChangeNodeRequest{NodeAction::kDeclareLost, "r1n0"}),
                             kFailedPrecondition));
  call_leader(HeartbeatRequest{.node = NodeId{999}});
  call_leader(
      HeartbeatRequest{.boot_id = BootId{999}, .sequence_number = 999, .is_serving = false});
  call_leader(HeartbeatRequest{.sequence_number = 0, .is_serving = false});
  call_leader(HeartbeatRequest{.sequence_number = ++nodes_["r0n0"].sequence_number,
                               .map_epoch = epoch,
                               .incomplete_groups = {GroupId{999}},
                               .copied_shards = {{{GroupId{999}, 0}}},
                               .verified_shards = {{{GroupId{0}, 99}}}});
  simulator_.run_for(1s);
  EXPECT_EQ(get_status().epoch, epoch);
}

TEST_F(MonitorTest, MonitorIsReplacedAndItsIdIsNotReused) {
  create_cluster(1);
  const RaftMember old_member = make_member(find_leader_index());
  const RaftMember member = make_member(kMonitorCount);
  const AddMonitorRequest request{member.id, member.name, member.rack, member.address};
  start_monitor(kMonitorCount);
  call_leader(request);
  call_leader(request);
  EXPECT_FALSE(call_leader(RemoveMonitorRequest{old_member.name}).refusal);
  simulator_.run_for(3s);
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::kOk);
  EXPECT_EQ(status.monitors.size(), kMonitorCount);
  EXPECT_EQ(status.monitors.back().name, member.name);
  EXPECT_TRUE(has_error_code(
      try_call(AddMonitorRequest{old_member.id, old_member.name, "r9", old_member.address}),
      ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace dodeca
