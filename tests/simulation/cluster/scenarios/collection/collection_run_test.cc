// A seeded simulation whose faults leave all owners up most of the time, so that checkpoints commit
// while writes, write-backs, notices and pulls are delayed across them.

#include <gtest/gtest.h>

#include "simulation/cluster/harness/checked_cluster.h"
#include "simulation/raft/seed_range.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kPartCount = 4;
constexpr Duration kFaultPhaseDuration = 90s;
// Exceeds two write horizons and a checkpoint.
constexpr Duration kMaxWriterDelay = 12s;
constexpr int kGatewayCount = 8;  // The first one has no fault.

class CollectionRun {
 public:
  explicit CollectionRun(std::uint64_t seed)
      : cluster_(seed,
                 {.monitor_count = 3,
                  .gateway_count = kGatewayCount,
                  .group_count = seed % 2 == 0 ? 1U : 2U,
                  .node_capacity_bytes = 64 << 20,
                  .settings = {{"max_write_duration", "2s"}, {"heartbeat_timeout", "20s"}},
                  .network = {.latency = {.maximum = 3ms}},
                  .disk_latency = {.maximum = 3ms}},
                 {.key_count = 24}, /*disk_copy_probability=*/0) {}

  RunReport run_faults_and_checks() {
    for (int index = 1; index < kGatewayCount; ++index) {
      delay_next_operation(*cluster_.get_gateways()[index]);
    }
    const TimePoint end_time = cluster_.simulator.get_time() + kFaultPhaseDuration;
    while (cluster_.simulator.get_time() < end_time && cluster_.report.violation.empty()) {
      inject_node_fault();
    }
    is_enabled_ = false;
    cluster_.simulator.run_for(2 * kMaxWriterDelay);
    cluster_.check_final_state();
    return cluster_.report;
  }

 private:
  void schedule_event(Duration max_delay, std::function<void()> event) {
    cluster_.simulator.schedule_event(random_.draw_duration(0s, max_delay), std::move(event));
  }
  MachineList draw_nodes(std::size_t max_count) {
    MachineList nodes = cluster_.get_nodes();
    random_.shuffle_elements(nodes);
    nodes.resize(random_.draw_between(1, max_count));
    return nodes;
  }
  void hold_partition(Partition partition, Duration max_duration) {
    schedule_event(max_duration, [this, handle = cluster_.add_partition(std::move(partition))] {
      cluster_.remove_partition(handle);
    });
  }
  void start_operation(OperationKind kind, Machine& gateway, int key_index) {
    cluster_.workload.start_operation({kind, &gateway, key_index, 100});
  }
  void schedule_operation(Duration max_delay, OperationKind kind, int key_index) {
    schedule_event(max_delay, [this, kind, key_index] {
      start_operation(kind, *cluster_.get_gateways().front(), key_index);
    });
  }

  // Starts an operation, suspends it at a random step, and changes its key meanwhile.
  void delay_next_operation(Machine& gateway) {
    using enum OperationKind;
    if (!is_enabled_) return;
    const int key_index = random_.draw_below(cluster_.workload.get_key_count());
    // The first write ends with a recent map, so that the second one begins at once.
    start_operation(kPut, gateway, key_index);
    schedule_event(60ms, [this, &gateway, key_index] {
      start_operation(draw_choice(random_, {kPut, kPut, kDelete, kGet}), gateway, key_index);
      schedule_event(25ms, [this, &gateway] { suspend_gateway(gateway); });
    });
    if (random_.draw_bool(0.3)) schedule_operation(200ms, kGet, key_index);
    if (random_.draw_bool(0.6)) schedule_operation(500ms, kDelete, key_index);
    for (int count = 0; count < 4; ++count) {
      schedule_operation(3 * kMaxWriterDelay / 2, count == 0 ? kList : kGet, key_index);
    }
  }

  void suspend_gateway(Machine& gateway) {
    if (random_.draw_bool(0.5))
      hold_partition({{&gateway}, cluster_.get_monitors()}, kMaxWriterDelay);
    if (random_.draw_bool(0.6)) {
      hold_partition({{&gateway}, draw_nodes(kSlotCount), Partition::Direction::kOutbound},
                     kMaxWriterDelay);
    }
    schedule_event(10ms, [this, &gateway] {
      if (random_.draw_bool(0.1)) {
        cluster_.crash_machine(gateway, CrashMode::kPowerLoss);
        cluster_.start_machine(gateway);
      }
      cluster_.set_paused(gateway, true);
      schedule_event(kMaxWriterDelay, [this, &gateway] {
        cluster_.set_paused(gateway, false);
        schedule_event(3s, [this, &gateway] { delay_next_operation(gateway); });
      });
    });
  }

  void inject_node_fault() {
    Machine& node = *random_.draw_element(cluster_.get_nodes());
    const Epoch epoch = cluster_.get_map().epoch;
    // Most epochs advance the horizon or commit a checkpoint.
    cluster_.simulator.run_until([&] { return cluster_.get_map().epoch > epoch; }, 2s);
    if (random_.draw_bool(0.5)) cluster_.simulator.run_for(random_.draw_duration(0s, 1s));
    snapshots_.emplace_back(&node, node.disk->take_snapshot());
    switch (random_.draw_below(7)) {
      case 0:
        return hold_partition({draw_nodes(3), cluster_.get_nodes()}, 6s);
      case 1:
        return hold_partition({draw_nodes(kSlotCount), cluster_.get_monitors()}, 3s);
      case 2:
        cluster_.set_disk_stalled(node, true);
        return schedule_event(4s, [this, &node] { cluster_.set_disk_stalled(node, false); });
      case 3:
        cluster_.set_paused(node, true);
        return schedule_event(3s, [this, &node] { cluster_.set_paused(node, false); });
      case 4:
        cluster_.crash_machine(node, CrashMode::kPowerLoss);
        return cluster_.start_machine(node);
      case 5:
        return install_old_disk();
      default:
        return;
    }
  }

  void install_old_disk() {
    auto [node, contents] = random_.draw_element(snapshots_);
    if (!cluster_.damage.can_damage_node(*node)) return;
    if (random_.draw_bool(0.3)) contents.indexes.clear();
    cluster_.damage.record_damage(*node, /*is_latent=*/false);
    cluster_.replace_disk(*node, contents);
    cluster_.start_machine(*node);
  }

  CheckedCluster cluster_;
  Random& random_ = cluster_.simulator.get_random();
  bool is_enabled_ = true;
  std::vector<std::pair<Machine*, SimulatedDisk::Snapshot>> snapshots_;
};

class CollectionRunTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(CollectionRunTest, KeepsGuarantees) {
  const std::uint64_t first_seed = raft::get_environment_integer("DODECA_FIRST_SEED", 0);
  const std::uint64_t seed_count = raft::get_environment_integer("DODECA_SEED_COUNT", 48);
  std::map<std::string, std::uint64_t> event_counts;
  for (std::uint64_t index = GetParam(); index < seed_count; index += kPartCount) {
    const RunReport report = CollectionRun(first_seed + index).run_faults_and_checks();
    EXPECT_EQ(report.violation, "") << "seed=" << first_seed + index << ": " << report.violation;
    for (const auto& [name, count] : report.event_counts) event_counts[name] += count;
  }
  fmt::print("checkpoint_count={} collected_tombstone_count={}\n", event_counts["map: checkpoint"],
             event_counts["check: collected tombstone"]);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CollectionRunTest, testing::Range<std::uint64_t>(0, kPartCount));

}  // namespace
}  // namespace dodeca
