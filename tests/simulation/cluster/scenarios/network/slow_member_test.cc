// Nodes and monitors that are slow, in the disk, the link or the CPU, but stay up.

#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/latency_load.h"
#include "simulation/cluster/workloads/write_load.h"

namespace dodeca {
namespace {

using testing::HasSubstr;

enum class Fault { kSlowSyncs, kLinkDelay, kPauses };

struct FaultCase {
  const char* name;
  Fault fault;
  const char* expected_symptom;
};

constexpr FaultCase kFaultCases[] = {{"SlowSyncs", Fault::kSlowSyncs, "syncs take 3s"},
                                     {"LinkDelay", Fault::kLinkDelay, "round trips take 600ms"},
                                     {"Pauses", Fault::kPauses, "does not run for "}};

std::ostream& operator<<(std::ostream& stream, const FaultCase& fault_case) {
  return stream << fault_case.name;
}

class SlowMemberFixture {
 protected:
  explicit SlowMemberFixture(std::size_t copy_cache_bytes = 0)
      : cluster_({.group_count = 8,
                  .network = {.window_size = 64 << 20},
                  .copy_cache_bytes = copy_cache_bytes,
                  .witness = kEagerWitness}) {}

  void set_fault(Machine& machine, Fault fault, bool is_active = true) {
    if (fault == Fault::kSlowSyncs) {
      machine.disk->get_options().sync_delay = is_active ? 3s : 0s;
    } else if (fault == Fault::kLinkDelay) {
      cluster_.simulator.get_network().set_host_delay(machine.address.host,
                                                      is_active ? 300ms : 0ms);
    } else if (is_active) {
      pausing_machines_.insert(&machine);
      toggle_pause(machine);
    } else {
      pausing_machines_.erase(&machine);
    }
  }
  void start_load(LatencyLoadOptions options = {}) {
    load_.emplace(cluster_, options);
    cluster_.simulator.run_for(2s);
    load_->take_interval();
    cluster_.simulator.run_for(3s);
    healthy_ = load_->take_interval();
  }
  const LatencyLoad::Interval& get_healthy_interval() const { return healthy_; }
  // Covers the requests since the last call, and so the start of a fault.
  void expect_healthy_latency() {
    const LatencyLoad::Interval interval = load_->take_interval();
    EXPECT_LE(interval.reads.get_percentile(99) / 1us, healthy_.reads.get_percentile(99) * 3 / 2us);
    EXPECT_LE(interval.writes.get_percentile(99) / 1us,
              healthy_.writes.get_percentile(99) * 3 / 2us);
  }
  MaintenanceResponse request_lease() {
    return cluster_.call_leader(RequestMaintenanceRequest{{.racks = {"r12"}}, 10min}).value();
  }
  std::uint64_t get_term() {
    MetricsWriter writer;
    cluster_.get_leader().monitor->write_metrics(writer);
    const std::string text = writer.format_text();
    const std::string_view prefix = "\ndodeca_monitor_term ";
    return std::stoull(text.substr(text.find(prefix) + prefix.size()));
  }
  // Runs the simulator, and returns the names of the successive leaders.
  std::vector<std::string> observe_leaders(Duration duration) {
    std::vector<std::string> names;
    const TimePoint end_time = cluster_.simulator.get_time() + duration;
    for (; cluster_.simulator.get_time() < end_time; cluster_.simulator.run_for(500ms)) {
      for (const MonitorStatus& monitor : cluster_.get_status().monitors) {
        if (monitor.is_leader && (names.empty() || names.back() != monitor.name))
          names.push_back(monitor.name);
      }
    }
    return names;
  }

  ScriptedCluster cluster_;
  Machine& first_node_ = *cluster_.get_nodes()[2];
  Machine& second_node_ = *cluster_.get_nodes()[6];
  std::optional<LatencyLoad> load_;

 private:
  void toggle_pause(Machine& machine) {
    const bool is_active = pausing_machines_.contains(&machine);
    cluster_.set_paused(machine, is_active && machine.is_running());
    if (is_active) cluster_.simulator.schedule_event(250ms, [&] { toggle_pause(machine); });
  }

  LatencyLoad::Interval healthy_;
  std::set<Machine*> pausing_machines_;
};

class SlowMemberTest : public testing::TestWithParam<FaultCase>, public SlowMemberFixture {
 protected:
  // A stopped load needs running machines.
  ~SlowMemberTest() override { load_.reset(); }

  std::string describe_member(const Machine& machine) const {
    return fmt::format("{} ({}", machine.name, GetParam().expected_symptom);
  }
};

TEST_P(SlowMemberTest, OneNodeDelaysNeitherClientsNorALeaseOfAnotherRack) {
  start_load();
  const auto slots = cluster_.get_map().groups[0].slots;
  set_fault(second_node_, GetParam().fault);
  cluster_.simulator.run_for(15s);
  EXPECT_THAT(cluster_.get_health_check("NODE_SLOW").message,
              HasSubstr(": " + describe_member(second_node_)));
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"barrier_timeout", "4s"}));
  const MaintenanceResponse lease = request_lease();
  EXPECT_FALSE(lease.refusal) << lease.refusal->message;
  EXPECT_THAT(lease.warnings, testing::IsEmpty());
  expect_healthy_latency();

  set_fault(second_node_, GetParam().fault, /*is_active=*/false);
  const auto is_healthy = [&] { return cluster_.get_health_check("NODE_SLOW").code.empty(); };
  EXPECT_TRUE(cluster_.wait_until(is_healthy, 20s));
  EXPECT_EQ(cluster_.get_map().groups[0].slots, slots);
}

TEST_P(SlowMemberTest, TwoNodesDelayNoClientAndALeaseThatNeedsOneWarns) {
  start_load();
  for (Machine* node : {&first_node_, &second_node_}) set_fault(*node, GetParam().fault);
  cluster_.simulator.run_for(15s);
  expect_healthy_latency();
  const auto names_both_nodes = testing::AllOf(HasSubstr(describe_member(first_node_)),
                                               HasSubstr(describe_member(second_node_)));
  EXPECT_THAT(cluster_.get_health_check("NODE_SLOW").message, names_both_nodes);
  const MaintenanceResponse lease = request_lease();
  EXPECT_FALSE(lease.refusal) << lease.refusal->message;
  EXPECT_THAT(lease.warnings, testing::Contains(names_both_nodes));
}

TEST_P(SlowMemberTest, LeadershipMovesOnceToAMonitorThatIsNotSlow) {
  start_load({.reads_per_second = 100, .writes_per_second = 50});
  Machine* leader = &cluster_.get_leader();
  Machine* follower = cluster_.get_monitors()[cluster_.get_monitors()[0] == leader];
  const std::uint64_t term = get_term();
  for (Machine* monitor : {leader, follower}) set_fault(*monitor, GetParam().fault);
  EXPECT_THAT(observe_leaders(40s),
              testing::ElementsAre(leader->name, testing::Ne(follower->name)));
  EXPECT_EQ(get_term(), term + 1);
  EXPECT_THAT(
      cluster_.get_health_check("MONITOR_SLOW").message,
      testing::AllOf(HasSubstr(describe_member(*leader)), HasSubstr(describe_member(*follower))));
  EXPECT_FALSE(request_lease().refusal);
  expect_healthy_latency();
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowMemberTest, testing::ValuesIn(kFaultCases),
                         testing::PrintToStringParamName());

// One monitor cannot pass on its leadership, and five can.
TEST(PausingLeaderTest, NoNodeIsNamedForItsRoundTrips) {
  for (const int monitor_count : {1, 5}) {
    ScriptedCluster cluster({.monitor_count = monitor_count, .group_count = 8});
    // Spreads the heartbeats of the nodes evenly over the period of the pauses.
    for (Machine* node : cluster.get_nodes()) {
      cluster.set_paused(*node, true);
      cluster.simulator.run_for(1s + 500ms / 12);
      cluster.set_paused(*node, false);
    }
    cluster.simulator.run_for(15s);
    Machine& leader = cluster.get_leader();
    for (int index = 0; index < 60; ++index) {
      cluster.set_paused(leader, true);
      cluster.simulator.run_for(300ms);
      cluster.set_paused(leader, false);
      const TimePoint end_time = cluster.simulator.get_time() + 200ms;
      ASSERT_EQ(cluster.get_health_check("NODE_SLOW").message, "");
      cluster.simulator.run_for(std::max<Duration>(end_time - cluster.simulator.get_time(), 0s));
    }
  }
}

class SlowHomeTest : public testing::TestWithParam<FaultCase>, public SlowMemberFixture {
 protected:
  SlowHomeTest() : SlowMemberFixture(/*copy_cache_bytes=*/16 << 20) {}
  ~SlowHomeTest() override { load_.reset(); }
};

TEST_P(SlowHomeTest, ReadsOfCopiesWaitNeitherForANodeNorForAMonitor) {
  start_load({.writes_per_second = 50});
  for (Machine* machine : {&second_node_, &cluster_.get_leader()})
    set_fault(*machine, GetParam().fault);
  cluster_.simulator.run_for(15s);
  expect_healthy_latency();
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowHomeTest, testing::ValuesIn(kFaultCases),
                         testing::PrintToStringParamName());

// The run outlasts the time for which a gateway relies on its own observation.
TEST(ClosedLoopTest, NodeWithSlowSyncsDoesNotPaceTheWriters) {
  ScriptedCluster cluster(
      {.network = {.latency = {2ms, 4ms}, .window_size = 64 << 20}, .disk_latency = {2ms, 4ms}});
  WriteLoad load(cluster, 4 << 10);
  load.start_closed_loop(20);
  const Duration healthy_latency = load.measure_interval(2s).max_latency;
  cluster.get_nodes()[6]->disk->get_options().sync_delay = 3s;
  cluster.simulator.run_for(30s);
  EXPECT_TRUE(load.stop_load());
  EXPECT_LE(load.get_total().max_latency / 1ms, healthy_latency * 3 / 2ms);
}

class LateBarrierOwnerTest : public testing::Test, public SlowMemberFixture {};

TEST_F(LateBarrierOwnerTest, GrantWaitsUntilOneOfTwoHasTheWritesThatBothMissed) {
  cluster_.simulator.run_for(5s);  // A new leader delays a request, and the nodes would repair.
  WriteLoad load(cluster_, 800);
  const MachineList nodes = {&first_node_, &second_node_};
  const auto partition = cluster_.add_partition({nodes, cluster_.get_gateways()});
  load.start_open_loop(10ms);
  cluster_.simulator.run_for(200ms);
  ASSERT_TRUE(load.stop_load());
  for (Machine* node : nodes) cluster_.reset_connections(*node);
  cluster_.remove_partition(partition);
  const std::uint64_t write_count = load.get_total().success_count;
  ASSERT_GT(load.count_writes_below_quorum(write_count, "r12"), 0);
  std::optional<std::uint64_t> count_at_grant;
  cluster_.add_map_observer([&](const ClusterMap& previous, const ClusterMap& next) {
    for (Machine* node : nodes) node->disk->get_options().sync_delay = next.barrier ? 2s : 0s;
    if (previous.barrier && !next.barrier)
      count_at_grant = load.count_writes_below_quorum(write_count, "r12");
  });
  EXPECT_FALSE(request_lease().refusal);
  EXPECT_EQ(count_at_grant, 0);
}

class DistantMemberTest : public testing::Test, public SlowMemberFixture {
 protected:
  ~DistantMemberTest() override { load_.reset(); }
};

// The writes in transit to the node exceed its window.
TEST_F(DistantMemberTest, NodeDoesNotPaceAHighRateOfWrites) {
  start_load({.object_size = 4 << 10, .key_count = 4096, .writes_per_second = 2000});
  set_fault(second_node_, Fault::kLinkDelay);
  cluster_.simulator.run_for(7s);
  expect_healthy_latency();
}

// About 1% of these reads take further rounds even without a fault, so their p99 is unstable.
TEST_F(DistantMemberTest, NodeDelaysNoReadOfOftenWrittenKeys) {
  start_load({.object_size = 4 << 10, .key_count = 512, .writes_per_second = 2000});
  set_fault(second_node_, Fault::kLinkDelay);
  cluster_.simulator.run_for(7s);
  const LatencyLoad::Interval interval = load_->take_interval();
  const LatencyLoad::Interval& healthy = get_healthy_interval();
  EXPECT_LE(interval.writes.get_percentile(99), healthy.writes.get_percentile(99) * 3 / 2);
  EXPECT_LE(interval.reads.get_percentile(97), healthy.reads.get_percentile(97) * 3 / 2);
  EXPECT_LE(interval.reads.get_percentile(100), healthy.reads.get_percentile(100) * 2);
}

TEST_F(DistantMemberTest, LeaderStaysIfAllMonitorsAreDistant) {
  const std::uint64_t term = get_term();
  for (const Machine* monitor : cluster_.get_monitors())
    cluster_.simulator.get_network().set_host_delay(monitor->address.host, 60ms);
  EXPECT_THAT(observe_leaders(40s), testing::SizeIs(1));
  EXPECT_EQ(get_term(), term);
  EXPECT_THAT(cluster_.get_status().health_checks, testing::IsEmpty());
}

// The other monitors could not elect a leader without the vote of a slow one.
TEST_F(DistantMemberTest, LeaderStaysIfNoMajorityIsFaster) {
  const std::uint64_t term = get_term();
  MachineList followers = cluster_.get_monitors();
  std::erase(followers, &cluster_.get_leader());
  cluster_.simulator.get_network().set_host_delay(cluster_.get_leader().address.host, 100ms);
  for (int index = 0; index < 2; ++index)
    cluster_.crash_machine(*followers[index], CrashMode::kKill);
  EXPECT_THAT(observe_leaders(40s), testing::SizeIs(1));
  EXPECT_EQ(get_term(), term);
}

}  // namespace
}  // namespace dodeca
