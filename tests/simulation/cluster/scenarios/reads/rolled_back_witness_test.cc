// A recovery whose witnesses have all missed or forgotten a switch of the group's slots.

#include "map/admission.h"
#include "monitor/recovery/backup.h"
#include "monitor/recovery/recovery.h"
#include "protocol/bucket_protocol.h"
#include "protocol/health_protocol.h"
#include "protocol/identity_protocol.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

constexpr std::size_t kOldSize = 1000;
constexpr std::size_t kNewSize = 2000;

// The owners of slots 0 to 4 miss a switch. The other 7 are the fewest that can serve it.
class RolledBackWitnessTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.put_object("key", kOldSize));
    cluster_.simulator.run_for(1s);
    const Buffer content = cluster_.call_leader(GetBackupRequest{}).value().content;
    backup_ = decode_backup(make_credentials(), content.get_view()).value().state;
    owners_ = cluster_.list_owners(cluster_.make_key("key"));
    for (Machine* node : owners_) old_disks_.push_back(node->disk->take_snapshot());
    for (Machine* node : std::span(owners_).first(5))
      cluster_.crash_machine(*node, CrashMode::kPowerLoss);
    cluster_.simulator.run_for(10s);
  }

  // Gives the first `slot_count` slots new owners, and waits until those have synced.
  void replace_owners(int slot_count) {
    for (int slot = 0; slot < slot_count; ++slot) cluster_.add_node(owners_[slot]->rack);
    cluster_.simulator.run_for(1s);
    for (Machine* node : std::span(owners_).first(slot_count))
      ASSERT_FALSE(cluster_.change_node(NodeAction::kDeclareLost, *node).value().refusal);
    cluster_.simulator.run_for(20s);
    ASSERT_NE(cluster_.list_owners(cluster_.make_key("key"))[slot_count - 1],
              owners_[slot_count - 1]);
  }

  // Leaves running the 5 owners that missed the switch, and `rollback_count` others on old disks.
  void lose_monitors_and_roll_back(int rollback_count) {
    for (Machine* monitor : cluster_.get_monitors()) cluster_.destroy_machine(*monitor);
    for (Machine* machine : cluster_.list_machines())
      cluster_.crash_machine(*machine, CrashMode::kPowerLoss);
    cluster_.crash_machine(cluster_.get_operator(), CrashMode::kKill);
    for (int slot = 0; slot < 5 + rollback_count; ++slot) {
      if (slot >= 5) cluster_.replace_disk(*owners_[slot], old_disks_[slot]);
      cluster_.start_machine(*owners_[slot]);
    }
    cluster_.simulator.run_for(1s);
  }

  Result<RecoveryOutcome> recover_from_backup(bool trusts_disks = true) {
    SimulatedProcess process(cluster_.simulator, "recovery", monitor_.address.host);
    Directory& directory = process.adopt_object(monitor_.disk->open_directory(process));
    RecoveryOptions options{.backup = backup_, .trusts_disks = trusts_disks};
    options.backup_lacks_access_keys = backup_lacks_access_keys_;
    options.credentials = make_credentials();
    options.monitor = {.name = monitor_.name, .rack = monitor_.rack, .address = monitor_.address};
    return cluster_.simulator.run_task(process, recover_monitors(process, directory, options));
  }

  void start_recovered_cluster(const RecoveryOutcome& outcome) {
    monitor_.added_monitor_id = outcome.monitor_id;
    cluster_.replace_monitor_group(monitor_);
    cluster_.start_machine(monitor_);
    cluster_.start_machine(cluster_.get_operator());
    for (Machine* node : cluster_.get_nodes()) cluster_.start_machine(*node);
    cluster_.simulator.run_for(20s);
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& monitor_ = cluster_.add_monitor(MonitorId{6});
  MonitorState backup_;
  bool backup_lacks_access_keys_ = false;
  MachineList owners_;  // By slot, before the switch.
  std::vector<SimulatedDisk::Snapshot> old_disks_;
};

TEST_F(RolledBackWitnessTest, TwoOldDisksHideNoSwitch) {
  ASSERT_NO_FATAL_FAILURE(replace_owners(5));
  ASSERT_TRUE(cluster_.put_object("key", kNewSize));
  lose_monitors_and_roll_back(2);
  ASSERT_TRUE(has_error_code(recover_from_backup(), ErrorCode::kUnsafe));

  // The eighth witness names the new owners, which must then answer too.
  cluster_.start_machine(*owners_[7]);
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(has_error_code(recover_from_backup(), ErrorCode::kUnsafe));
  for (Machine* node : cluster_.get_nodes()) cluster_.start_machine(*node);
  cluster_.simulator.run_for(1s);
  start_recovered_cluster(recover_from_backup().value());
  EXPECT_EQ(cluster_.read_object("key").value_or(0), kNewSize);
}

TEST_F(RolledBackWitnessTest, ThreeOldDisksHideASwitchUnderWhichNoWriteIsSaved) {
  ASSERT_NO_FATAL_FAILURE(replace_owners(2));
  ASSERT_FALSE(cluster_.put_object("key", kNewSize));
  lose_monitors_and_roll_back(3);
  const RecoveryOutcome outcome = recover_from_backup().value();
  EXPECT_LE(outcome.found_epoch, backup_.map.epoch);
  start_recovered_cluster(outcome);
  EXPECT_EQ(cluster_.read_object("key").value_or(0), kOldSize);
}

TEST_F(RolledBackWitnessTest, ThreeTrustedOldDisksHideNoSwitchWithASavedWrite) {
  ASSERT_NO_FATAL_FAILURE(replace_owners(5));
  ASSERT_TRUE(cluster_.put_object("key", kNewSize));
  const Epoch switch_epoch = cluster_.get_map().get_slot({GroupId{0}, 0}).ownership_epoch;
  lose_monitors_and_roll_back(3);
  const Result<RecoveryOutcome> outcome = recover_from_backup();
  EXPECT_KNOWN_BUG("U2", !outcome || outcome->found_epoch >= switch_epoch);
}

TEST_F(RolledBackWitnessTest, ReturningOwnersKeepTheWriteOfAHiddenSwitch) {
  ASSERT_NO_FATAL_FAILURE(replace_owners(5));
  ASSERT_TRUE(cluster_.put_object("key", kNewSize));
  lose_monitors_and_roll_back(3);
  start_recovered_cluster(recover_from_backup().value());
  EXPECT_THAT(cluster_.get_health_check("SHARDS_FORGOTTEN").message,
              testing::HasSubstr(owners_[0]->name));

  for (Machine* node : std::span(owners_).first(5)) cluster_.crash_machine(*node, CrashMode::kKill);
  for (Machine* node : std::span(owners_).first(5))
    ASSERT_FALSE(cluster_.change_node(NodeAction::kDeclareLost, *node).value().refusal);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(60s));
  EXPECT_EQ(cluster_.read_object("key").value_or(0), kNewSize);
  cluster_.simulator.run_for(2 * kHealthReportInterval);
  EXPECT_EQ(cluster_.get_health_check("SHARDS_FORGOTTEN").code, "");
}

TEST_F(RolledBackWitnessTest, NewerBackupOfAnotherSecretKeepsItsMapAndTheKeysOfTheNodes) {
  ASSERT_TRUE(cluster_.call_leader(ImportKeyRequest{"STORED", "secret-of-the-key"}));
  cluster_.simulator.run_for(1min);
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"scrub_period", "9d"}));
  backup_.map = cluster_.get_map();
  const auto expected_keys = std::exchange(backup_.map.access_keys, {});
  backup_lacks_access_keys_ = true;
  lose_monitors_and_roll_back(0);
  for (Machine* node : cluster_.get_nodes()) cluster_.start_machine(*node);
  cluster_.simulator.run_for(1s);
  const RecoveryOutcome outcome = recover_from_backup().value();
  EXPECT_EQ(outcome.found_epoch, backup_.map.epoch);
  start_recovered_cluster(outcome);
  EXPECT_EQ(cluster_.get_map().header.settings.at("scrub_period"), "9d");
  EXPECT_EQ(cluster_.get_map().access_keys, expected_keys);
}

struct OperatorChange {
  std::string name;
  std::function<bool(ScriptedCluster&)> send_request;
  std::function<bool(ScriptedCluster&)> is_in_effect;
};

void PrintTo(const OperatorChange& change, std::ostream* stream) { *stream << change.name; }

template <class Request>
auto make_sender(Request request) {
  return [request](ScriptedCluster& cluster) { return cluster.call_leader(request).has_value(); };
}

const std::vector<OperatorChange> kOperatorChanges = {
    {"Setting", make_sender(SetSettingRequest{"scrub_period", "9d"}),
     [](auto& cluster) { return cluster.get_map().header.settings.contains("scrub_period"); }},
    {"Key", make_sender(CreateKeyRequest{1}),
     [](auto& cluster) { return !cluster.get_map().access_keys.empty(); }},
    {"User", make_sender(ChangeIdentityRequest{{.name = "user/new", .id = 1, .value = Identity()}}),
     [](auto& cluster) { return cluster.get_map().identities.contains("user/new"); }},
    {"Bucket", make_sender(ChangeBucketRequest{CreateBucketRequest{"new", 77}}),
     [](auto& cluster) { return cluster.get_map().buckets.contains("new"); }},
    {"RackName", make_sender(RenameRackRequest{"r01", "new"}),
     [](auto& cluster) {
       return std::ranges::count(cluster.get_map().nodes, "new", &NodeInfo::rack) > 0;
     }},
    {"Throttle", make_sender(ThrottleRebalanceRequest{RebalanceStatus::kUnlimitedRate}),
     [](auto& cluster) {
       return cluster.get_status().rebalance.throttle_bytes_per_second ==
              RebalanceStatus::kUnlimitedRate;
     }},
    {"Lease", make_sender(RequestMaintenanceRequest{{.racks = {"r12"}}, 1h}),
     [](auto& cluster) { return get_leased_racks(cluster.get_map()).contains("r12"); }},
};

class OperatorChangeTest : public RolledBackWitnessTest,
                           public testing::WithParamInterface<OperatorChange> {};

TEST_P(OperatorChangeTest, OutlastsACrashOfAllNodesAndTheLossOfAllMonitors) {
  for (Machine* node : owners_) cluster_.start_machine(*node);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  ASSERT_FALSE(GetParam().is_in_effect(cluster_));
  ASSERT_TRUE(GetParam().send_request(cluster_));
  lose_monitors_and_roll_back(0);
  for (Machine* node : owners_) cluster_.start_machine(*node);
  cluster_.simulator.run_for(1s);
  start_recovered_cluster(recover_from_backup(/*trusts_disks=*/false).value());
  EXPECT_TRUE(GetParam().is_in_effect(cluster_));
}

INSTANTIATE_TEST_SUITE_P(Changes, OperatorChangeTest, testing::ValuesIn(kOperatorChanges),
                         testing::PrintToStringParamName());

// The parameter is the number of rolled-back disks.
class DefaultWitnessCountTest : public RolledBackWitnessTest,
                                public testing::WithParamInterface<int> {};

TEST_P(DefaultWitnessCountTest, OldDisksHideNoWriteOfAReopenedGroup) {
  ASSERT_NO_FATAL_FAILURE(replace_owners(5));
  ASSERT_TRUE(cluster_.put_object("key", kNewSize));
  lose_monitors_and_roll_back(GetParam());
  Result<RecoveryOutcome> outcome = recover_from_backup(/*trusts_disks=*/false);
  for (Machine* node : cluster_.get_nodes()) {
    if (!has_error_code(outcome, ErrorCode::kUnsafe)) break;
    cluster_.start_machine(*node);
    cluster_.simulator.run_for(1s);
    outcome = recover_from_backup(/*trusts_disks=*/false);
  }
  start_recovered_cluster(outcome.value());
  EXPECT_EQ(cluster_.read_object("key").value_or(0), kNewSize);
}

INSTANTIATE_TEST_SUITE_P(RollbackCounts, DefaultWitnessCountTest, testing::Values(3, 4));

}  // namespace
}  // namespace dodeca
