// H108: a cluster returns to health on a network with four times the packet rate that it needs.

#include "simulation/cluster/harness/convergence.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/write_load.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kPacketRate = 8000;
constexpr Duration kWriteInterval = 400ms;

class LimitedPacketRateTest : public testing::Test {
 protected:
  explicit LimitedPacketRateTest(std::uint32_t group_count = 1024)
      : cluster_(1, {.node_count = 60,
                     .gateway_count = 1,
                     .group_count = group_count,
                     .network = {.latency = {100us, 300us}},
                     .disk_latency = {100us, 300us}}) {
    cluster_.add_map_observer([this](const ClusterMap& previous, const ClusterMap& next) {
      for (std::size_t index = 0; index < previous.nodes.size(); ++index) {
        down_count_ += previous.nodes[index].is_up && !next.nodes[index].is_up;
      }
    });
  }

  void start_load() {
    load_.emplace(cluster_, /*object_size=*/100);
    load_->start_open_loop(kWriteInterval);
  }

  void start_healthy_cluster() {
    ASSERT_TRUE(cluster_.bootstrap_cluster());
    start_load();
    cluster_.simulator.run_for(10s);
    network_.limit_packet_rate(kPacketRate);
  }

  // The traffic must fall back to a third of the rate while the load continues.
  void check_recovery() {
    const TimePoint deadline = cluster_.simulator.get_time() + 60s;
    for (std::uint64_t packet_rate = kPacketRate; packet_rate > kPacketRate / 3;) {
      ASSERT_LT(cluster_.simulator.get_time(), deadline) << "packet_rate=" << packet_rate;
      const std::uint64_t initial_count = network_.get_counters().packet_count;
      cluster_.simulator.run_for(5s);
      packet_rate = (network_.get_counters().packet_count - initial_count) / 5;
      ASSERT_LT(network_.get_queue_delay() / 1ms, 3000);
    }
    EXPECT_EQ(load_->measure_interval(5s).failure_count, 0);
    ASSERT_TRUE(load_->stop_load());
    cluster_.simulator.run_for(10s);
    const Status status = check_convergence(cluster_);
    EXPECT_TRUE(status) << status.error().message;
    EXPECT_EQ(cluster_.report.violation, "");
  }

  SimulatedCluster cluster_;
  SimulatedNetwork& network_ = cluster_.simulator.get_network();
  std::optional<WriteLoad> load_;
  std::size_t down_count_ = 0;
};

// The copies of a large placement fill the queue.
class LimitedPacketRateActivationTest : public LimitedPacketRateTest {
 protected:
  LimitedPacketRateActivationTest() : LimitedPacketRateTest(/*group_count=*/2048) {}
};

TEST_F(LimitedPacketRateActivationTest, MarksNoNodeDown) {
  network_.limit_packet_rate(kPacketRate);
  ASSERT_TRUE(cluster_.bootstrap_cluster());
  start_load();
  check_recovery();
  EXPECT_EQ(down_count_, 0);
}

TEST_F(LimitedPacketRateTest, PartitionOfARackStopsNoWriteAndNoOtherNode) {
  start_healthy_cluster();
  const MachineList rack = cluster_.list_rack_machines("r07");
  const auto partition = cluster_.add_partition({rack});
  cluster_.simulator.run_for(30s);
  cluster_.remove_partition(partition);
  check_recovery();
  EXPECT_EQ(down_count_, rack.size());
  EXPECT_EQ(load_->get_total().failure_count, 0);
}

TEST_F(LimitedPacketRateTest, PowerLossOfAllDaemonsMarksNoNodeDown) {
  start_healthy_cluster();
  for (Machine* machine : cluster_.list_machines()) {
    if (machine->kind != MachineKind::kGateway) {
      cluster_.crash_machine(*machine, CrashMode::kPowerLoss);
    }
  }
  cluster_.simulator.run_for(5s);
  for (Machine* machine : cluster_.list_machines()) cluster_.start_machine(*machine);
  check_recovery();
  EXPECT_EQ(down_count_, 0);
}

}  // namespace
}  // namespace dodeca
