// Lease barriers while writes are in flight in every group.

#include "simulation/cluster/scripted_cluster.h"
#include "simulation/cluster/write_load.h"
#include "support/known_bug.h"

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

// The nodes go on missing writes, and their repairs do not end within barrier_timeout.
TEST_F(SharedCpuTest, LeaseIsGrantedOrTheHealthWarnsWithLongTimeSlices) {
  miss_writes();
  time_slice_ = 1500ms;
  const bool has_warning = !cluster_.get_status().health_checks.empty();
  const RequestMaintenanceRequest request{{.racks = {"r10"}}, 10min};
  const MaintenanceResponse response = cluster_.call_leader(request).value();
  EXPECT_KNOWN_BUG("M13", has_warning || !response.refusal);
}

}  // namespace
}  // namespace dodeca
