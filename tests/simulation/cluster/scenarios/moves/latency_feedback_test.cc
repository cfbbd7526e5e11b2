// A rebalance runs while the clients' latency exceeds client_latency_target.

#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/latency_load.h"

namespace dodeca {
namespace {

constexpr Duration kLatencyTarget = 100ms;

class RebalanceLatencyTest : public testing::Test {
 protected:
  // Half of the pieces will move to the new nodes.
  void prepare_rebalance(int object_count, std::uint64_t throttle_bytes_per_second) {
    for (int index = 0; index < object_count; ++index)
      ASSERT_TRUE(cluster_.put_object(fmt::format("cold{}", index), 512'000));
    for (int index = 0; index < kSlotCount; ++index) cluster_.add_node(format_rack_name(index));
    cluster_.simulator.run_for(5s);
    ASSERT_TRUE(cluster_.call_leader(ThrottleRebalanceRequest{throttle_bytes_per_second}));
  }
  void start_rebalance() {
    ASSERT_TRUE(cluster_.call_leader(ControlRebalanceRequest{RebalanceAction::kStart}));
  }
  Duration measure_write_p99(LatencyLoad& load, Duration duration) {
    load.take_interval();
    cluster_.simulator.run_for(duration);
    return load.take_interval().writes.get_percentile(99);
  }

  ScriptedCluster cluster_{{.group_count = 16}};
};

TEST_F(RebalanceLatencyTest, NegligibleRebalanceKeepsItsThrottleBesideSlowGateways) {
  constexpr std::uint64_t kThrottle = 80'000;
  prepare_rebalance(16, kThrottle);
  // 3.2 MB/s, which is 40 times the throttle.
  LatencyLoad load(
      cluster_,
      {.object_size = 32'000, .key_count = 64, .reads_per_second = 60, .writes_per_second = 40});
  for (const Machine* gateway : cluster_.get_gateways())
    cluster_.simulator.get_network().set_host_delay(gateway->address.host, 40ms);
  start_rebalance();
  EXPECT_GT(measure_write_p99(load, 40s), kLatencyTarget);
  const RebalanceStatus status = cluster_.get_status().rebalance;
  EXPECT_EQ(status.rate_percent, 100);
  EXPECT_GE(status.moved_bytes, 40 * kThrottle * 9 / 10);
}

TEST_F(RebalanceLatencyTest, RebalanceThatSaturatesTheDisksIsSlowed) {
  prepare_rebalance(400, 6'000'000);
  LatencyLoad load(
      cluster_,
      {.object_size = 1000, .key_count = 64, .reads_per_second = 0, .writes_per_second = 40});
  for (Machine* node : cluster_.get_nodes()) node->disk->get_options().device = {20us, 4'000'000};
  cluster_.simulator.run_for(10s);
  ASSERT_LT(measure_write_p99(load, kClientLoadWindow), kLatencyTarget);
  start_rebalance();
  ASSERT_GT(measure_write_p99(load, kClientLoadWindow), kLatencyTarget);
  const TimePoint deadline = cluster_.simulator.get_time() + 45s;
  while (measure_write_p99(load, kClientLoadWindow) > kLatencyTarget)
    ASSERT_LT(cluster_.simulator.get_time(), deadline);
  const RebalanceStatus status = cluster_.get_status().rebalance;
  EXPECT_EQ(status.state, RebalanceState::kRunning);
  EXPECT_LE(status.rate_percent, 50);
}

}  // namespace
}  // namespace dodeca
