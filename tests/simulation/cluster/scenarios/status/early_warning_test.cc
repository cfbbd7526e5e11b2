// Conditions that are reported before they stop anything.

#include <gmock/gmock.h>

#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {
namespace {

using testing::EndsWith;

class EarlyWarningTest : public testing::Test {
 protected:
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  void run_for(Duration duration) { cluster_.simulator.run_for(duration); }
  bool run_operation(OperationKind kind) {
    return cluster_.run_operation({kind, cluster_.get_gateways()[0], 0, 1000});
  }
  // Returns the empty string if the status has no such check.
  std::string get_health_message(std::string_view code) {
    const ClusterStatus status = cluster_.call_leader(GetStatusRequest{}).value();
    const auto check = std::ranges::find(status.health_checks, code, &HealthCheck::code);
    return check == status.health_checks.end() ? "" : check->message;
  }
  bool is_out(const Machine& node) const {
    const ClusterMap& map = cluster_.get_map();
    return map.get_node(*find_node_by_name(map, node.name)).membership == NodeMembership::kOut;
  }
  // Returns whether the node was marked out meanwhile.
  bool restart_node(Duration downtime, Duration uptime) {
    cluster_.crash_machine(node_, CrashMode::kKill);
    run_for(downtime);
    const bool was_out = is_out(node_);
    cluster_.start_machine(node_);
    run_for(uptime);
    return was_out;
  }

  CheckedCluster cluster_{1, {.settings = {{"down_out_timeout", "60s"}}}};
  Machine& node_ = *cluster_.get_nodes().back();
};

TEST_F(EarlyWarningTest, OutagesOfAFlappingNodeAddUpToItsRebuild) {
  for (int count = 0; count < 2; ++count) EXPECT_FALSE(restart_node(20s, 30s));
  EXPECT_EQ(get_health_message("NODE_FLAPPING"), "");
  EXPECT_FALSE(restart_node(20s, 30s));
  EXPECT_THAT(get_health_message("NODE_FLAPPING"), EndsWith(": " + node_.name));
  EXPECT_TRUE(restart_node(20s, 61s));
  EXPECT_EQ(get_health_message("NODE_FLAPPING"), "");
  EXPECT_FALSE(restart_node(55s, 5s)) << "it was stable for down_out_timeout";
}

TEST_F(EarlyWarningTest, OutagesOfAFlappingNodeAddUpAcrossLeaders) {
  const auto replace_leader = [&] {
    Machine& leader = cluster_.get_leader();
    cluster_.set_paused(leader, true);
    run_for(5s);
    cluster_.set_paused(leader, false);
    run_for(5s);
  };
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(restart_node(20s, 20s));
    replace_leader();
  }
  EXPECT_THAT(get_health_message("NODE_FLAPPING"), EndsWith(": " + node_.name));
  EXPECT_TRUE(restart_node(30s, 5s));
}

TEST_F(EarlyWarningTest, FailureThatTheMonitorsReplayDoesNotCountAsRecent) {
  EXPECT_FALSE(restart_node(20s, 2min));
  for (Machine* monitor : cluster_.get_monitors()) {
    cluster_.crash_machine(*monitor, CrashMode::kKill);
    cluster_.start_machine(*monitor);
  }
  run_for(10s);
  for (int count = 0; count < 2; ++count) EXPECT_FALSE(restart_node(45s, 10s));
  EXPECT_EQ(get_health_message("NODE_FLAPPING"), "");
}

TEST_F(EarlyWarningTest, QuickRestartsAreReportedUntilALease) {
  for (int count = 0; count < 3; ++count) restart_node(0s, 5s);
  EXPECT_NE(get_health_message("NODE_FLAPPING"), "");
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{{{node_.name}}, 1h})->refusal);
  for (int count = 0; count < 3; ++count) restart_node(0s, 5s);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{{node_.name}}}));
  EXPECT_EQ(get_health_message("NODE_FLAPPING"), "");
}

TEST_F(EarlyWarningTest, ClockSkewNamesTheWrongClockAndStopsNothing) {
  Machine& leader = cluster_.get_leader();
  for (const auto& [machine, shift, expected_text] :
       {std::tuple<Machine*, Duration, std::string>(&node_, -10min,
                                                    ": node " + node_.name + " (10m behind)"),
        {&leader, 365 * 24h, ": monitor " + leader.name + " (365d ahead)"}}) {
    machine->process->shift_wall_clock(shift);
    run_for(15s);
    EXPECT_THAT(get_health_message("CLOCK_SKEW"), EndsWith(expected_text));
    EXPECT_TRUE(run_operation(OperationKind::kPut) && run_operation(OperationKind::kGet));
    machine->process->shift_wall_clock(-shift);
    run_for(15s);
    EXPECT_EQ(get_health_message("CLOCK_SKEW"), "");
  }
}

TEST_F(EarlyWarningTest, DelayedReportIsNoClockSkew) {
  for (int count = 0; count < 5; ++count) {
    cluster_.set_paused(node_, true);
    run_for(2900ms);
    cluster_.set_paused(node_, false);
    run_for(100ms);
    EXPECT_EQ(get_health_message("CLOCK_SKEW"), "");
  }
}

TEST_F(EarlyWarningTest, MonitorReportsItsDiskBeforeItIsFull) {
  Machine& monitor = *cluster_.get_monitors().back();
  cluster_.set_free_bytes(monitor, 100 << 20);
  run_for(10s);
  EXPECT_THAT(get_health_message("MONITOR_DISK_LOW"), testing::HasSubstr(monitor.name));
  cluster_.set_free_bytes(monitor, std::nullopt);
  run_for(10s);
  EXPECT_EQ(get_health_message("MONITOR_DISK_LOW"), "");
}

TEST_F(EarlyWarningTest, FailedReadIsReported) {
  ASSERT_TRUE(run_operation(OperationKind::kPut));
  run_for(1s);
  Machine& owner = *cluster_.list_owners(cluster_.workload.get_key(0))[0];
  cluster_.damage.record_damage(owner, false);
  owner.disk->get_options().read_failure_probability = 1;
  EXPECT_TRUE(run_operation(OperationKind::kGet));
  owner.disk->get_options().read_failure_probability = 0;
  run_for(10s);
  EXPECT_THAT(get_health_message("DISK_ERRORS"), EndsWith(owner.name + " (1)"));
}

}  // namespace
}  // namespace dodeca
