#include <gmock/gmock.h>

#include "cluster/inspection.h"
#include "map/availability.h"
#include "node/background/write_prober.h"
#include "node/disk_ownership.h"
#include "node/map_archive.h"
#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {
namespace {

constexpr int kKeyCount = 24;
constexpr std::uint64_t kPieceSize = kMaxSimulatedObjectSize / kDataSlotCount;
constexpr std::uint64_t kBytesPerNode = kKeyCount * kPieceSize;

// Returns the content of the file after a power loss that drops every unsynced page.
Buffer read_durable_content(const Machine& machine, const std::string& name) {
  SimulatedFileContent content = machine.disk->take_snapshot().files.at(name);
  Random random(1);
  content.lose_unsynced_changes(random, 1);
  return content.read_bytes(0, SIZE_MAX);
}

// 12 nodes without a workload, each of which holds one piece of every object.
class DiskScenarioTest : public testing::Test {
 protected:
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  void run_for(Duration duration) { cluster_.simulator.run_for(duration); }
  Machine& get_node(int index) { return *cluster_.get_nodes().at(index); }
  bool run_operation(OperationKind kind, int key_index) {
    return cluster_.run_operation(
        {kind, cluster_.get_gateways()[0], key_index, kMaxSimulatedObjectSize});
  }
  void put_objects(int count = kKeyCount) {
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(run_operation(OperationKind::kPut, index));
    }
    run_for(5s);
  }
  void set_setting(std::string name, std::string value) {
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{std::move(name), std::move(value)}));
  }
  ClusterStatus get_status() { return cluster_.call_leader(GetStatusRequest{}).value(); }
  // Returns the empty string if the status has no such check.
  std::string get_health_message(std::string_view code) {
    for (const HealthCheck& check : get_status().health_checks) {
      if (check.code == code) return check.message;
    }
    return "";
  }
  AuditReport run_audit() {
    Machine& machine = cluster_.get_operator();
    return cluster_.simulator.run_task(*machine.process, audit_cluster(*machine.connection))
        .value();
  }
  bool is_up(const Machine& node) const {
    const ClusterMap& map = cluster_.get_map();
    return map.get_node(find_node_by_name(map, node.name).value()).is_up;
  }
  bool has_all_slots() const {
    const ClusterMap& map = cluster_.get_map();
    return std::ranges::all_of(list_map_shards(map), [&](ShardId shard) {
      return get_available_slots(map, shard.group).contains(shard.slot);
    });
  }
  void restart_node(Machine& node) {
    cluster_.crash_machine(node, CrashMode::kKill);
    cluster_.start_machine(node);
  }
  void replace_disk(Machine& node) {
    cluster_.damage.record_damage(node, false);
    cluster_.replace_disk(node, {});
    cluster_.start_machine(node);
  }
  // Corrupts one block of the piece of the object that was written as number `write_index`.
  void corrupt_piece(Machine& node, int write_index) {
    cluster_.damage.record_damage(node, true);
    node.disk->flip_bit("segment-000000000001", write_index * kPieceSize + kMaxBlockSize / 2);
  }
  Machine& start_rebalance() {
    Machine& node = cluster_.add_node("r13");
    run_for(2s);
    EXPECT_GT(cluster_.call_leader(ControlRebalanceRequest{}).value().total_move_count, 0);
    return node;
  }
  bool wait_for_rebalance() {
    return cluster_.wait_until(
        [&] { return cluster_.get_map().header.rebalance_state == RebalanceState::kIdle; }, 120s);
  }
  MachineList list_nodes_except(const MachineList& excluded_nodes) const {
    MachineList nodes = cluster_.get_nodes();
    for (Machine* node : excluded_nodes) std::erase(nodes, node);
    return nodes;
  }

  // Runs until a sync of `node` fails, other than that of a write probe, and restarts its process
  // before that can react.
  void restart_after_failed_sync(Machine& node) {
    node.has_disk_failed = true;
    const auto has_failed = [&] {
      const bool is_probing =
          std::ranges::count(node.disk->list_file_names(), WriteProber::kFileName) > 0;
      node.disk->get_options().sync_failure_probability = is_probing ? 0 : 1;
      return node.disk->get_counters().injected_failure_count > 0;
    };
    ASSERT_TRUE(cluster_.simulator.run_until(has_failed, 60s));
    node.disk->get_options().sync_failure_probability = 0;
    node.has_disk_failed = false;
    restart_node(node);
  }

  // Requires: `node` is starting on an empty disk.
  void fail_first_journal_write(Machine& node) {
    ASSERT_TRUE(cluster_.simulator.run_until([&] { return node.node != nullptr; }, 10s));
    cluster_.set_free_bytes(node, 0);
    run_for(200ms);
    cluster_.set_free_bytes(node, std::nullopt);
  }
  // Removes the disk of `node` as soon as it has a record, and installs it again after another.
  void expect_disk_is_accepted_after_replacement(Machine& node) {
    ASSERT_TRUE(cluster_.simulator.run_until(
        [&] { return node.node != nullptr && has_stored_writes(node.node->get_store()); }, 1min));
    cluster_.crash_machine(node, CrashMode::kPowerLoss);
    const SimulatedDisk::Snapshot first_disk = node.disk->take_snapshot();
    replace_disk(node);
    run_for(10s);

    cluster_.damage.record_damage(node, false);
    cluster_.replace_disk(node, first_disk);
    cluster_.start_machine(node);
    run_for(10s);
    EXPECT_TRUE(is_up(node));
  }

  int liveness_change_count_ = 0;
  CheckedCluster cluster_{1, {.group_count = 8}, {.key_count = kKeyCount}, 0};
};

// The pages of the failed sync stay readable and clean, so a further sync does not write them.
TEST_F(DiskScenarioTest, LogBatchOfFailedSyncIsDurableAfterRestart) {
  put_objects(2);
  Machine& node = get_node(0);
  cluster_.workload.start_operation({OperationKind::kPut, cluster_.get_gateways()[0], 2, 400'000});
  restart_after_failed_sync(node);
  run_for(10s);
  ASSERT_TRUE(has_all_slots());

  const std::string segment_name = "segment-000000000001";
  const Buffer cached_content = node.disk->read_file(segment_name);
  ASSERT_GT(cached_content.size(), 2 * kPieceSize + 400'000 / kDataSlotCount);
  EXPECT_TRUE(read_durable_content(node, segment_name) == cached_content);
}

TEST_F(DiskScenarioTest, MapJournalRecordOfFailedSyncIsDurableAfterRestart) {
  put_objects(2);
  Machine& node = get_node(0);
  run_for(40s);
  const std::size_t synced_size = node.disk->read_file(MapArchive::kFileName).size();
  // The record spans pages that no later append writes again.
  const auto partition = cluster_.add_partition({{&node}});
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(cluster_.call_leader(
        CreateBucketRequest{fmt::format("{:063}", index), std::uint64_t(index + 2)}));
  }
  // The node must receive the maps without the leader's requests to sync each of them.
  run_for(2s);
  cluster_.reset_connections(node);
  cluster_.remove_partition(partition);
  restart_after_failed_sync(node);
  ASSERT_GT(node.disk->read_file(MapArchive::kFileName).size(), synced_size + 8192);
  run_for(5s);
  EXPECT_TRUE(read_durable_content(node, MapArchive::kFileName) ==
              node.disk->read_file(MapArchive::kFileName));
}

TEST_F(DiskScenarioTest, DiskThatOnlyPulledRecordsIsAcceptedAfterItWasReplaced) {
  Machine& node = get_node(0);
  cluster_.set_paused(node, true);
  ASSERT_TRUE(run_operation(OperationKind::kPut, 0));
  run_for(5s);
  cluster_.reset_connections(node);
  cluster_.set_paused(node, false);
  expect_disk_is_accepted_after_replacement(node);
}

TEST_F(DiskScenarioTest, EmptyDiskIsAcceptedAfterItWasReplacedDuringItsRefill) {
  put_objects(2);
  replace_disk(get_node(0));
  fail_first_journal_write(get_node(0));
  expect_disk_is_accepted_after_replacement(get_node(0));
}

TEST_F(DiskScenarioTest, DiskOfMoveDestinationIsAcceptedAfterItWasReplaced) {
  put_objects();
  Machine& node = cluster_.add_node("r13");
  fail_first_journal_write(node);
  run_for(2s);
  ASSERT_TRUE(cluster_.call_leader(ControlRebalanceRequest{}));
  expect_disk_is_accepted_after_replacement(node);
}

TEST_F(DiskScenarioTest, ScrubReadsEachPieceOncePerPeriodAndRepairsCorruption) {
  set_setting("scrub_period", "2m");
  const SimulatedDiskCounters& counters = get_node(0).disk->get_counters();
  run_for(5s);
  const SimulatedDiskCounters empty_counters = counters;
  run_for(3 * WriteProber::kInterval);
  const std::uint64_t write_count = counters.write_count;
  // One for each write probe, and the setting in the map archive.
  EXPECT_LE(write_count, empty_counters.write_count + 3 + 1);
  run_for(18 * WriteProber::kInterval);
  EXPECT_EQ(counters.read_count, empty_counters.read_count);
  EXPECT_EQ(counters.write_count, write_count + 18);

  put_objects();
  corrupt_piece(get_node(1), 3);
  corrupt_piece(get_node(2), 20);
  const std::uint64_t read_bytes = counters.read_bytes;
  run_for(1min);
  EXPECT_NEAR(counters.read_bytes - read_bytes, kBytesPerNode / 2.0, kBytesPerNode / 8.0);
  run_for(80s);
  EXPECT_EQ(get_status().traffic, (TrafficCounters{.scrub_repaired_bytes = 2 * kMaxBlockSize}));
  EXPECT_TRUE(run_audit().is_clean());
}

TEST_F(DiskScenarioTest, ScrubRepairsCorruptionThatThePageCacheHides) {
  put_objects();
  cluster_.damage.record_damage(get_node(1), true);
  get_node(1).disk->flip_bit_under_cache("segment-000000000001", kMaxBlockSize / 2);
  set_setting("scrub_period", "1m");
  run_for(150s);
  EXPECT_EQ(get_status().traffic, (TrafficCounters{.scrub_repaired_bytes = kMaxBlockSize}));
}

TEST_F(DiskScenarioTest, ScrubKeepsItsBandwidthBound) {
  put_objects();
  set_setting("scrub_bytes_per_second", "100KiB/s");
  set_setting("scrub_period", "1s");
  const SimulatedDiskCounters& counters = get_node(0).disk->get_counters();
  const std::uint64_t read_bytes = counters.read_bytes;
  run_for(30s);
  EXPECT_NEAR(counters.read_bytes - read_bytes, 3000 << 10, 400 << 10);
}

TEST_F(DiskScenarioTest, ScrubAdvancesAcrossFrequentRestarts) {
  put_objects();
  cluster_.stop_node(get_node(0));  // After a clean stop, no replay reads the pieces.
  run_for(2s);
  for (const int index : {0, 7, 15, 23}) corrupt_piece(get_node(0), index);
  set_setting("scrub_period", "2m");
  for (int count = 0; count < 40; ++count) {
    restart_node(get_node(0));
    run_for(7s);
  }
  EXPECT_TRUE(run_audit().is_clean());
  EXPECT_GT(get_status().traffic.scrub_repaired_bytes, 0);
}

TEST_F(DiskScenarioTest, LostObjectIsNamedAndBlocksNoSyncLeaseOrMove) {
  put_objects(2);
  restart_node(get_node(0));  // Otherwise the write journal repairs its piece at the next restart.
  run_for(3s);
  for (int index = 0; index < 5; ++index) corrupt_piece(get_node(index), 0);
  const AuditReport audit = run_audit();
  ASSERT_EQ(audit.lost_keys.size(), 1);
  const std::string name = audit.lost_keys.begin()->name;
  EXPECT_THAT(name, testing::EndsWith("k0000"));
  run_for(20s);
  EXPECT_THAT(get_health_message("OBJECTS_LOST"), testing::EndsWith(name));

  restart_node(get_node(0));
  run_for(3s);
  EXPECT_TRUE(has_all_slots());
  const NodeSelector selector{.racks = {"r09"}};
  EXPECT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{selector, 1min}).value().refusal);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{selector}));
  cluster_.add_node("r01");
  run_for(2s);
  ASSERT_TRUE(cluster_.call_leader(ChangeNodeRequest{NodeAction::kDrain, get_node(0).name}));
  ASSERT_TRUE(wait_for_rebalance());
  EXPECT_TRUE(run_operation(OperationKind::kGet, 1));
  EXPECT_EQ(run_audit().lost_keys, audit.lost_keys);

  EXPECT_TRUE(run_operation(OperationKind::kDelete, 0));
  run_for(5s);
  EXPECT_EQ(get_health_message("OBJECTS_LOST"), "");
}

TEST_F(DiskScenarioTest, AuditVerifiesTheReachableOwners) {
  put_objects();
  corrupt_piece(get_node(2), 5);
  cluster_.crash_machine(get_node(0), CrashMode::kKill);
  cluster_.set_paused(get_node(1), true);
  const AuditReport audit = run_audit();
  EXPECT_FALSE(audit.is_clean());
  EXPECT_EQ(audit.unreachable_owners.size(), 2);
  EXPECT_EQ(audit.failed_shard_count, 2 * 8);
  EXPECT_EQ(audit.record_count, 10 * kKeyCount);
  EXPECT_EQ(audit.damaged_piece_count, 1);
  EXPECT_TRUE(audit.lost_keys.empty());
  cluster_.start_machine(get_node(0));
  cluster_.set_paused(get_node(1), false);
}

TEST_F(DiskScenarioTest, DrainCopiesEachPieceOnce) {
  put_objects();
  cluster_.add_node("r01");
  run_for(2s);
  const std::uint64_t read_bytes = get_node(5).disk->get_counters().read_bytes;
  ASSERT_TRUE(cluster_.call_leader(ChangeNodeRequest{NodeAction::kDrain, get_node(0).name}));
  ASSERT_TRUE(wait_for_rebalance());
  run_for(3s);
  EXPECT_EQ(get_status().traffic, (TrafficCounters{.moved_bytes = kBytesPerNode}));
  EXPECT_EQ(get_node(5).disk->get_counters().read_bytes, read_bytes);
}

TEST_F(DiskScenarioTest, ReplacedDiskIsRefilledOnceAtReleaseWithinTheBudget) {
  put_objects();
  set_setting("rebuild_bytes_per_second", "512KiB/s");
  const NodeSelector selector{.nodes = {get_node(0).name}};
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  replace_disk(get_node(0));
  run_for(20s);
  EXPECT_EQ(get_status().traffic, TrafficCounters{});
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{selector}));
  const TimePoint start_time = cluster_.simulator.get_time();
  ASSERT_TRUE(cluster_.wait_until([&] { return has_all_slots(); }, 60s));
  // 6 MiB take 12 s.
  EXPECT_GT(cluster_.simulator.get_time() - start_time, 10s);
  EXPECT_LT(cluster_.simulator.get_time() - start_time, 18s);
  EXPECT_EQ(get_status().traffic, (TrafficCounters{.rebuilt_bytes = kBytesPerNode}));
}

TEST_F(DiskScenarioTest, SourcesEnforceABudgetThatTheDestinationHasNotLearned) {
  put_objects();
  set_setting("rebuild_bytes_per_second", "2MiB/s");
  replace_disk(get_node(0));
  ASSERT_TRUE(cluster_.simulator.run_until([&] { return get_node(0).node != nullptr; }, 10s));
  // The disk's own counter includes the copies in the write journal.
  const auto get_written_bytes = [&] {
    return get_node(0).node->get_store().get_usage().used_bytes;
  };
  const std::uint64_t initial_bytes = get_written_bytes();
  ASSERT_TRUE(
      cluster_.wait_until([&] { return get_written_bytes() > initial_bytes + (1 << 20); }, 30s));
  const auto partition = cluster_.add_partition({{&get_node(0)}, cluster_.get_monitors()});
  set_setting("rebuild_bytes_per_second", "64KiB/s");
  run_for(1s);
  const std::uint64_t written_bytes = get_written_bytes();
  ASSERT_LT(written_bytes - initial_bytes, kBytesPerNode - (2 << 20));
  run_for(10s);
  // 11 sources at 64 KiB/s yield at most 11/8 of that, and one range each as their burst.
  EXPECT_LT(get_written_bytes() - written_bytes, 1400 << 10);
  cluster_.remove_partition(partition);
  set_setting("rebuild_bytes_per_second", "1GiB/s");
}

TEST_F(DiskScenarioTest, MovesYieldToARebuild) {
  put_objects();
  set_setting("rebuild_bytes_per_second", "256KiB/s");
  replace_disk(get_node(0));
  run_for(5s);
  start_rebalance();
  run_for(12s);
  const TrafficCounters traffic = get_status().traffic;
  EXPECT_GT(traffic.rebuilt_bytes, kBytesPerNode / 2);
  EXPECT_LE(traffic.moved_bytes, 3 * kPieceSize);
  ASSERT_TRUE(wait_for_rebalance());
  EXPECT_GT(get_status().traffic.moved_bytes, 8 * kPieceSize);
}

TEST_F(DiskScenarioTest, StalledDiskIsMarkedDownAndFailsNoRequest) {
  cluster_.workload.set_enabled(true);
  cluster_.set_disk_stalled(get_node(0), true);
  ASSERT_TRUE(cluster_.wait_until([&] { return !is_up(get_node(0)); }, 10s));
  EXPECT_THAT(get_health_message("DISK_STALLED"), testing::EndsWith(get_node(0).name));
  EXPECT_FALSE(cluster_.wait_until([&] { return is_up(get_node(0)); }, 20s));
  cluster_.set_disk_stalled(get_node(0), false);
  EXPECT_TRUE(cluster_.wait_until([&] { return has_all_slots(); }, 30s));
  EXPECT_EQ(cluster_.workload.get_failure_count(), 0) << cluster_.workload.get_last_error();
}

// The first write of a bucket waits for the map archive, so the log of the store stays idle.
TEST_F(DiskScenarioTest, StalledMapJournalWriteIsReportedAsDiskStall) {
  run_for(40s);
  cluster_.set_disk_stalled(get_node(0), true);
  ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"other", 2}));
  EXPECT_TRUE(cluster_.wait_until([&] { return !is_up(get_node(0)); }, 40s));
  EXPECT_THAT(get_health_message("DISK_STALLED"), testing::EndsWith(get_node(0).name));
  cluster_.set_disk_stalled(get_node(0), false);
  EXPECT_TRUE(cluster_.wait_until([&] { return has_all_slots(); }, 30s));
}

TEST_F(DiskScenarioTest, LeaseIsRefusedIfWritesWouldNeedAFullDisk) {
  cluster_.set_free_bytes(get_node(0), 0);
  run_for(5s);
  const auto request_lease = [&](const char* rack) {
    return cluster_.call_leader(RequestMaintenanceRequest{{.racks = {rack}}, 1h}).value().refusal;
  };
  ASSERT_FALSE(request_lease("r11"));
  EXPECT_EQ(request_lease("r12").value_or(Refusal{}).code, "DISK_FULL");
  EXPECT_TRUE(run_operation(OperationKind::kPut, 0)) << cluster_.workload.get_last_error();
  cluster_.set_free_bytes(get_node(0), std::nullopt);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{.racks = {"r11"}}}));
}

// Under the map of the gateway and of the full node, only 10 owners count.
TEST_F(DiskScenarioTest, FullDiskFailsNoWriteUnderSupersededMap) {
  put_objects(2);
  Machine& full_node = get_node(0);
  Machine& gateway = *cluster_.get_gateways()[0];
  const NodeSelector selector{.racks = {"r11", "r12"}};
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  cluster_.set_free_bytes(full_node, 0);
  run_for(5s);
  ASSERT_FALSE(run_operation(OperationKind::kPut, 0));
  EXPECT_THAT(cluster_.workload.get_last_error(), testing::HasSubstr("disk is full"));

  const auto partition = cluster_.add_partition({{&gateway, &full_node}, cluster_.get_monitors()});
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{selector}));
  cluster_.simulator.schedule_event(50ms, [&] { cluster_.remove_partition(partition); });
  EXPECT_TRUE(cluster_.run_operation({OperationKind::kPut, &gateway, 0, 100}))
      << cluster_.workload.get_last_error();
  run_for(1s);
  cluster_.set_free_bytes(full_node, std::nullopt);
}

TEST_F(DiskScenarioTest, IsolatedNodesStayDownAcrossALeaderChangeAndBlameNoOther) {
  cluster_.workload.set_enabled(true);
  const MachineList victims = {&get_node(7), &get_node(8)};
  cluster_.add_map_observer([&](const ClusterMap& previous, const ClusterMap& next) {
    for (std::size_t index = 0; index < previous.nodes.size(); ++index) {
      liveness_change_count_ += previous.nodes[index].is_up != next.nodes[index].is_up;
    }
  });
  const auto partition = cluster_.add_partition({victims, list_nodes_except(victims)});
  ASSERT_TRUE(cluster_.wait_until([&] { return liveness_change_count_ == 2; }, 30s));
  EXPECT_THAT(get_health_message("NODE_ISOLATED"), testing::HasSubstr(victims[0]->name));
  cluster_.workload.set_enabled(false);
  run_for(30s);
  Machine& leader = cluster_.get_leader();
  cluster_.crash_machine(leader, CrashMode::kKill);
  run_for(30s);
  EXPECT_FALSE(is_up(*victims[0]) || is_up(*victims[1]));
  EXPECT_EQ(liveness_change_count_, 2);
  cluster_.remove_partition(partition);
  cluster_.start_machine(leader);
  EXPECT_TRUE(cluster_.wait_until([&] { return has_all_slots(); }, 30s));
  EXPECT_EQ(liveness_change_count_, 4);
}

TEST_F(DiskScenarioTest, OneBrokenLinkMarksNoNodeDown) {
  cluster_.workload.set_enabled(true);
  const auto partition = cluster_.add_partition({{&get_node(7)}, {&get_node(8)}});
  // The barrier makes every node call every other.
  ASSERT_TRUE(cluster_.call_leader(RequestMaintenanceRequest{{.racks = {"r12"}}, 1min}));
  EXPECT_FALSE(
      cluster_.wait_until([&] { return !is_up(get_node(7)) || !is_up(get_node(8)); }, 30s));
  cluster_.remove_partition(partition);
}

}  // namespace
}  // namespace dodeca
