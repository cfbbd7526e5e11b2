// Lease barriers while writes are in flight in every group.

#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/write_load.h"

namespace dodeca {
namespace {

// Two nodes share a CPU: each is paused while the other runs.
class SharedCpuTest : public testing::Test {
 protected:
  SharedCpuTest() {
    cluster_.simulator.get_network().get_options().latency = {2ms, 80ms};
    for (const Machine* node : get_slow_nodes()) node->process->set_cpu_delay(time_slice_);
    switch_running_node(0);
    load_.start_open_loop(1ms);
    cluster_.simulator.run_for(3s);
  }
  ~SharedCpuTest() override {
    EXPECT_TRUE(load_.stop_load());
    EXPECT_EQ(load_.get_total().failure_count, 0) << load_.get_total().last_error;
  }

  MachineList get_slow_nodes() const { return {cluster_.get_nodes()[6], cluster_.get_nodes()[7]}; }
  void switch_running_node(int index) {
    cluster_.set_paused(*get_slow_nodes()[index], false);
    cluster_.set_paused(*get_slow_nodes()[1 - index], true);
    cluster_.simulator.schedule_event(time_slice_, [=, this] { switch_running_node(1 - index); });
  }
  void miss_writes() {
    const auto partition = cluster_.add_partition({get_slow_nodes(), cluster_.get_gateways()});
    cluster_.simulator.run_for(2s);
    for (Machine* node : get_slow_nodes()) cluster_.reset_connections(*node);
    cluster_.remove_partition(partition);
  }
  void expect_granted_lease() {
    EXPECT_THAT(cluster_.get_status().health_checks, testing::IsEmpty());
    const RequestMaintenanceRequest request{{.racks = {"r10"}}, 10min};
    const MaintenanceResponse response = cluster_.call_leader(request).value();
    EXPECT_FALSE(response.refusal) << response.refusal->message;
  }

  Duration time_slice_ = 150ms;
  ScriptedCluster cluster_{
      {.gateway_count = 8, .group_count = 64, .node_capacity_bytes = 256 << 20}};
  WriteLoad load_{cluster_, 800};
};

TEST_F(SharedCpuTest, LeaseIsGrantedWithinHalfOfTheDefaultTimeout) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"barrier_timeout", "7s"}));
  expect_granted_lease();
}

TEST_F(SharedCpuTest, LeaseIsGrantedAfterBothNodesHaveMissedWrites) {
  miss_writes();
  expect_granted_lease();
}

// The nodes go on missing writes during the barrier.
TEST_F(SharedCpuTest, LeaseIsGrantedWithLongTimeSlices) {
  miss_writes();
  time_slice_ = 1500ms;
  expect_granted_lease();
}

TEST_F(SharedCpuTest, LeaseIsRefusedWhileItWouldLeaveNinePiecesOfAWrite) {
  const RequestMaintenanceRequest request{{.racks = {"r10"}}, 10min};
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"barrier_timeout", "1s"}));
  miss_writes();
  const std::uint64_t write_count = load_.get_total().success_count;
  EXPECT_TRUE(cluster_.call_leader(request).value().refusal);
  EXPECT_GT(load_.count_writes_below_quorum(write_count, "r10"), 0);
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"barrier_timeout", "15s"}));
  EXPECT_FALSE(cluster_.call_leader(request).value().refusal);
  EXPECT_EQ(load_.count_writes_below_quorum(write_count, "r10"), 0);
}

TEST(PausedNodeTest, HealthNamesANodeThatMissesWritesRepeatedly) {
  ScriptedCluster cluster({});
  Machine& node = *cluster.get_nodes()[6];
  WriteLoad load(cluster, 800);
  load.start_open_loop(20ms);
  const auto is_reported = [&] { return !cluster.get_health_check("NODE_SLOW").code.empty(); };
  const auto pause_node = [&](Duration duration) {
    cluster.set_paused(node, true);
    cluster.simulator.run_for(duration);
    cluster.set_paused(node, false);
    cluster.simulator.run_for(1s);
  };
  pause_node(6s);
  for (int count = 0; count < 10; ++count) {
    cluster.simulator.run_for(1s);
    EXPECT_FALSE(is_reported());
  }

  for (int count = 0; count < 2; ++count) pause_node(1500ms);
  EXPECT_THAT(cluster.get_health_check("NODE_SLOW").message,
              testing::ContainsRegex(": " + node.name + R"( \([^)]*misses writes\)$)"));
  cluster.simulator.run_for(10s);
  EXPECT_FALSE(is_reported());
  EXPECT_TRUE(load.stop_load());
}

// The parameter is the seed.
class NodeBacklogTest : public testing::TestWithParam<int> {};

// The backlog must exceed kMinReportedBacklogPieces at a heartbeat, although the node can store 250
// pieces between two of them.
TEST_P(NodeBacklogTest, HealthNamesTheNodeBeforeAnyGroupIsOverdue) {
  ScriptedCluster cluster({.group_count = 64}, GetParam());
  Machine& node = *cluster.get_nodes()[6];
  node.disk->get_options().device = {2ms, 1'000'000};
  WriteLoad load(cluster, 64 << 10);
  const auto partition = cluster.add_partition({{&node}, cluster.get_gateways()});
  load.start_open_loop(3ms);
  cluster.simulator.run_for(2s);
  ASSERT_TRUE(load.stop_load());
  cluster.reset_connections(node);
  cluster.remove_partition(partition);
  const auto has_warning = [&] { return !cluster.get_status().health_checks.empty(); };
  ASSERT_TRUE(cluster.wait_until(has_warning, 10s));
  EXPECT_THAT(cluster.get_health_check("NODE_SLOW").message,
              testing::ContainsRegex(": " + node.name + R"( \(lacks [0-9]+ pieces\)$)"));
  EXPECT_GT(load.count_missing_pieces(), 0);
  EXPECT_GT(cluster.get_status().group_count_by_available_pieces[11], 0);
  EXPECT_TRUE(cluster.wait_until(std::not_fn(has_warning), 20s));
  EXPECT_EQ(cluster.get_status().group_count_by_available_pieces[12], 64);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NodeBacklogTest, testing::Range(1, 5));

}  // namespace
}  // namespace dodeca
