#include <gmock/gmock.h>

#include "protocol/upgrade_protocol.h"
#include "raft/storage.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/checked_cluster.h"
#include "simulation/cluster/harness/monitor_state_editor.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

using testing::HasSubstr;

TEST(NewClusterTest, RegistersItsFirstNodeAtTheLatestFeatureVersion) {
  SimulatedCluster cluster(1, {});
  cluster.add_map_observer([](const ClusterMap& /*previous*/, const ClusterMap& next) {
    if (next.nodes.empty()) return;
    EXPECT_EQ(next.header.feature_version, kLatestFeatureVersion);
  });
  ASSERT_TRUE(cluster.bootstrap_cluster());
  for (const Machine* machine : cluster.get_nodes()) {
    EXPECT_EQ(machine->node->get_store().get_format_version(), kLatestFeatureVersion);
  }
}

// The parameter is the initial feature version.
class UpgradeTest : public testing::TestWithParam<FeatureVersion> {
 protected:
  // Returns the message of the refusal, or the empty string.
  std::string request_upgrade() {
    const ChangeResponse response = cluster_.call_leader(RaiseFeatureVersionRequest{}).value();
    return response.refusal ? response.refusal->message : "";
  }
  FeatureVersion get_feature_version() const { return cluster_.get_map().header.feature_version; }

  // Starts a process that offers the wire versions of the earlier release, and polls the monitors.
  ClusterConnection& start_old_gateway() {
    ConnectionOptions options{make_credentials(), {cluster_.get_monitors()[0]->address}};
    options.credentials.wire_versions = {GetParam() - 1, GetParam()};
    ClusterConnection& connection =
        old_process_.create_object<ClusterConnection>(old_process_, options);
    cluster_.simulator.run_for(1s);
    return connection;
  }

  CheckedCluster cluster_{1, {.node_count = 13, .initial_feature_version = GetParam()}};
  SimulatedProcess old_process_{cluster_.simulator, "old", make_host(200)};
};

TEST_P(UpgradeTest, RestartKeepsTheVersionAndTheCommandRaisesItWithoutAFailedRequest) {
  for (Machine* machine : cluster_.get_monitors())
    cluster_.crash_machine(*machine, CrashMode::kKill);
  for (Machine* machine : cluster_.get_monitors()) cluster_.start_machine(*machine);
  EXPECT_EQ(cluster_.call_leader(GetStatusRequest{}).value().feature_version, GetParam());
  cluster_.workload.set_enabled(true);
  cluster_.simulator.run_for(3s);
  EXPECT_EQ(cluster_.get_nodes()[0]->node->get_store().get_format_version(), GetParam());

  EXPECT_EQ(request_upgrade(), "");
  cluster_.simulator.run_for(3s);
  EXPECT_EQ(cluster_.call_leader(GetStatusRequest{}).value().feature_version,
            kLatestFeatureVersion);
  for (const Machine* machine : cluster_.get_nodes()) {
    EXPECT_EQ(machine->node->get_store().get_format_version(), kLatestFeatureVersion);
  }
  EXPECT_EQ(cluster_.workload.get_failure_count(), 0) << cluster_.workload.get_last_error();
  cluster_.check_final_state();
  EXPECT_EQ(cluster_.report.violation, "");
}

TEST_P(UpgradeTest, StoppedMonitorAndPartitionedNodeBlockItUntilTheNodeIsOut) {
  Machine& monitor = *cluster_.get_monitors()[4];
  Machine& node = *cluster_.get_nodes()[12];
  cluster_.crash_machine(monitor, CrashMode::kKill);
  cluster_.add_partition({{&node}});
  cluster_.simulator.run_for(10s);
  EXPECT_THAT(request_upgrade(), HasSubstr("older release: mon5, r01n2;"));
  EXPECT_EQ(get_feature_version(), GetParam());

  cluster_.start_machine(monitor);
  cluster_.map_checker.allow_rebuild(node.name);
  ASSERT_TRUE(cluster_.call_leader(ChangeNodeRequest{NodeAction::kDeclareLost, node.name}));
  cluster_.simulator.run_for(2s);
  EXPECT_EQ(request_upgrade(), "");
  EXPECT_EQ(get_feature_version(), kLatestFeatureVersion);
}

TEST_P(UpgradeTest, IdleOldGatewayBlocksIt) {
  start_old_gateway();
  cluster_.simulator.run_for(5min);
  EXPECT_THAT(request_upgrade(), HasSubstr("hosts: " + format_host({make_host(200)})));
  EXPECT_EQ(get_feature_version(), GetParam());
}

TEST_P(UpgradeTest, OldGatewayThatWasPausedIsRefusedOnOpenAndOnNewConnections) {
  ClusterConnection& connection = start_old_gateway();
  const auto call_node = [&](int index, Duration max_wait) {
    const GetMapRequest request{max_wait > 0s ? cluster_.get_map().epoch : 0, max_wait};
    return connection.get_rpc_client().call(cluster_.get_nodes()[index]->address, request, 1min);
  };
  const auto wait_for_error = [&](const Future<Result<MapUpdate>>& call) {
    std::optional<Result<MapUpdate>> reply;
    call.set_callback([&](Result<MapUpdate> value) { reply = std::move(value); });
    DODECA_CHECK(cluster_.wait_until([&] { return reply.has_value(); }, 2min));
    return *reply ? std::string() : reply->error().message;
  };
  ASSERT_EQ(wait_for_error(call_node(0, 0s)), "");
  const auto running_call = call_node(1, 1min);
  cluster_.simulator.run_for(100ms);
  old_process_.pause();
  cluster_.simulator.run_for(6s);
  ASSERT_EQ(request_upgrade(), "");
  cluster_.simulator.run_for(1s);
  old_process_.resume();

  const auto refusal = fmt::format("the cluster has feature_version={}", kLatestFeatureVersion);
  EXPECT_THAT(wait_for_error(running_call), HasSubstr(refusal));
  EXPECT_THAT(wait_for_error(call_node(0, 0s)), HasSubstr(refusal));
  EXPECT_THAT(wait_for_error(call_node(2, 0s)), HasSubstr("no common wire version"));
  cluster_.simulator.run_for(10s);
  EXPECT_EQ(connection.get_map()->header.feature_version, GetParam());
}

TEST_P(UpgradeTest, MonitorWithADifferentStateExitsAndRejoinsOnAnEmptyDirectory) {
  Machine& monitor = *cluster_.get_monitors()[&cluster_.get_leader() == cluster_.get_monitors()[0]];
  cluster_.crash_machine(monitor, CrashMode::kKill);
  edit_monitor_state(cluster_, monitor,
                     [](MonitorState& state) { ++state.throttle_bytes_per_second; });
  cluster_.start_machine(monitor);
  cluster_.simulator.run_for(1min);
  EXPECT_THAT(std::exchange(cluster_.report.violation, ""),
              testing::ContainsRegex("process=" + monitor.name + " exited: .*state_hash"));
  for (const Machine* other : cluster_.get_monitors())
    EXPECT_EQ(other->is_running(), other != &monitor);

  cluster_.replace_disk(monitor, {});
  cluster_.start_machine(monitor);
  cluster_.simulator.run_for(1min);
  EXPECT_EQ(cluster_.report.violation, "");
}

// An owner then accepts a write of the new version only after it has the map.
TEST_P(UpgradeTest, FencesEveryGroup) {
  const Epoch epoch = cluster_.call_leader(RaiseFeatureVersionRequest{}).value().epoch;
  ASSERT_EQ(get_feature_version(), kLatestFeatureVersion);
  EXPECT_EQ(cluster_.get_map().header.witness_epoch, epoch);
  for (const ShardId shard : list_map_shards(cluster_.get_map()))
    EXPECT_EQ(get_changed_epoch(cluster_.get_map(), shard.group), epoch);
}

TEST_P(UpgradeTest, ReplacesTheLogOfThePreviousVersionByASnapshot) {
  ASSERT_EQ(request_upgrade(), "");
  cluster_.simulator.run_for(1s);
  for (Machine* monitor : cluster_.get_monitors()) {
    cluster_.crash_machine(*monitor, CrashMode::kKill);
    Directory& directory = old_process_.adopt_object(monitor->disk->open_directory(old_process_));
    const auto log =
        cluster_.simulator.run_task(old_process_, raft::read_persistent_state(directory));
    const Result<MonitorState> state = deserialize<MonitorState>(log.value().snapshot.state);
    ASSERT_TRUE(state) << monitor->name;
    EXPECT_EQ(state->map.header.feature_version, kLatestFeatureVersion);
  }
}

INSTANTIATE_TEST_SUITE_P(Versions, UpgradeTest,
                         testing::Values(kFeatureVersion3, kFeatureVersion4));

TEST(DiskFormatTest, NodeStoresNoWriteOfTheNewVersionInTheOldFormat) {
  CheckedCluster cluster(
      1, {.disk_latency = {20ms, 20ms}, .initial_feature_version = kFeatureVersion3});
  cluster.workload.set_enabled(true);
  cluster.simulator.run_for(3s);
  Epoch upgrade_epoch = 0;
  cluster.add_map_observer([&](const ClusterMap& previous, const ClusterMap& next) {
    if (previous.header.feature_version < next.header.feature_version) upgrade_epoch = next.epoch;
  });
  ASSERT_FALSE(cluster.call_leader(RaiseFeatureVersionRequest{}).value().refusal);
  int early_write_count = 0;
  const auto are_disks_raised = [&] {
    bool are_raised = true;
    for (const Machine* machine : cluster.get_nodes()) {
      Store& store = machine->node->get_store();
      if (store.get_format_version() == kLatestFeatureVersion) continue;
      are_raised = false;
      for (const ShardId shard : store.list_shards()) {
        for (const WriteRecord& record : list_records(store, shard))
          early_write_count += record.begin_epoch >= upgrade_epoch;
      }
    }
    return are_raised;
  };
  ASSERT_TRUE(cluster.wait_until(are_disks_raised, 10s));
  EXPECT_EQ(early_write_count, 0);
  cluster.simulator.run_for(3s);
  EXPECT_EQ(cluster.workload.get_failure_count(), 0) << cluster.workload.get_last_error();
}

class RetiredVersionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.put_object("old", 100));
    cluster_.simulator.run_for(5s);
    for (Machine* machine : cluster_.get_nodes()) cluster_.stop_node(*machine);
    cluster_.simulator.run_for(10s);
    cluster_.crash_machine(gateway_, CrashMode::kKill);
    restart_monitors_after_version_2(cluster_, /*is_upgraded=*/false);
    cluster_.start_machine(gateway_);
    cluster_.simulator.run_for(10s);
  }
  FeatureVersion get_feature_version() { return cluster_.get_status().feature_version; }

  ScriptedCluster cluster_{{.initial_feature_version = kFeatureVersion3}};
  Machine& gateway_ = *cluster_.get_gateways()[0];
};

TEST_F(RetiredVersionTest, GatewayRejectsTheMapUntilTheNodesLetTheLeaderRaiseIt) {
  ASSERT_EQ(get_feature_version(), kFeatureVersion2);
  EXPECT_EQ(gateway_.connection->get_map()->epoch, 0);
  const Status status = cluster_.simulator.run_task(
      *gateway_.process, gateway_.connection->refresh_map(gateway_.process->get_time() + 3s));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("start the monitors and nodes with this release"));

  cluster_.add_map_observer([](const ClusterMap& /*previous*/, const ClusterMap& next) {
    EXPECT_EQ(next.header.feature_version, kFeatureVersion3);
  });
  for (Machine* machine : cluster_.get_nodes()) cluster_.start_machine(*machine);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  EXPECT_EQ(gateway_.connection->get_map()->header.feature_version, kFeatureVersion3);
  EXPECT_EQ(cluster_.read_object("old"), 100);
}

TEST_F(RetiredVersionTest, DeclarationOfALostNodeRaisesIt) {
  ASSERT_TRUE(cluster_.call_leader(ChangeNodeRequest{.action = NodeAction::kDeclareLost,
                                                     .name = cluster_.get_nodes()[0]->name,
                                                     .trusts_monitors = true}));
  EXPECT_EQ(get_feature_version(), kFeatureVersion3);
}

}  // namespace
}  // namespace dodeca
