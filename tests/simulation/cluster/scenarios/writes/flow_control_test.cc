// Writers that saturate the disks. The devices are slow, so that few bytes saturate them.

#include <gmock/gmock.h>

#include "map/admission.h"
#include "simulation/cluster/workloads/write_load.h"

namespace dodeca {
namespace {

struct LoadCase {
  const char* name;
  std::size_t object_size;
  int writer_count;
  DeviceModel device;
  std::uint64_t node_capacity_bytes;  // Determines the size of a segment, and so of its sync.
};

std::ostream& operator<<(std::ostream& stream, const LoadCase& load_case) {
  return stream << load_case.name;
}

constexpr LoadCase kSmallObjects{"SmallObjects", 8 << 10, 512, {200us, 1'000'000}, 128 << 20};
constexpr LoadCase kMediumObjects{"MediumObjects", 32 << 10, 256, {200us, 4'000'000}, 128 << 20};
constexpr LoadCase kLargeObjects{"LargeObjects", 4 << 20, 48, {2ms, 4'000'000}, 512 << 20};

class FlowControlFixture {
 protected:
  explicit FlowControlFixture(const LoadCase& load_case)
      : case_(load_case),
        cluster_(1, {.group_count = 8, .node_capacity_bytes = load_case.node_capacity_bytes}) {
    DODECA_CHECK(cluster_.bootstrap_cluster());
    for (int index = 0; index < kSlotCount; ++index) slow_down_disk(index, 1);
    cluster_.add_map_observer([this](const ClusterMap& /*previous*/, const ClusterMap& next) {
      has_down_node_ |= !std::ranges::all_of(next.nodes, &NodeInfo::is_up);
    });
    cluster_.simulator.run_for(2s);
    load_.emplace(cluster_, case_.object_size);
  }
  ~FlowControlFixture() {
    EXPECT_TRUE(load_->stop_load());
    EXPECT_EQ(load_->get_total().failure_count, 0) << load_->get_total().last_error;
    EXPECT_EQ(cluster_.report.violation, "");
  }

  Machine& get_node(int index) { return *cluster_.get_nodes()[index]; }
  void slow_down_disk(int node_index, int factor) {
    get_node(node_index).disk->get_options().device = {case_.device.seek_duration * factor,
                                                       case_.device.bytes_per_second / factor};
  }
  std::string get_slow_node_message() {
    const ClusterStatus status = cluster_.call_leader(GetStatusRequest{}).value();
    const auto check = std::ranges::find(status.health_checks, "NODE_SLOW", &HealthCheck::code);
    return check == status.health_checks.end() ? "" : check->message;
  }

  LoadCase case_;
  SimulatedCluster cluster_;
  std::optional<WriteLoad> load_;
  bool has_down_node_ = false;
};

class SaturatingWriterTest : public testing::TestWithParam<LoadCase>, public FlowControlFixture {
 protected:
  SaturatingWriterTest() : FlowControlFixture(GetParam()) {}
};

TEST_P(SaturatingWriterTest, NodesAtHalfSpeedKeepUpAndALeaseIsGranted) {
  slow_down_disk(0, 2);
  slow_down_disk(1, 2);
  load_->start_closed_loop(case_.writer_count);
  EXPECT_GT(load_->measure_interval(40s).success_count, case_.writer_count);
  const std::string message = get_slow_node_message();
  EXPECT_THAT(message, testing::Not(testing::ContainsRegex("misses|lacks")));
  for (int index = 2; index < kSlotCount; ++index)
    EXPECT_THAT(message, testing::Not(testing::HasSubstr(get_node(index).name)));
  const NodeSelector rack{.racks = {get_node(5).rack}};
  const MaintenanceResponse lease =
      cluster_.call_leader(RequestMaintenanceRequest{rack, 10min}).value();
  ASSERT_FALSE(lease.refusal) << lease.refusal->message;
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{rack}));
  ASSERT_TRUE(load_->stop_load());
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(load_->count_missing_pieces(), 0);
  EXPECT_FALSE(has_down_node_);
}

TEST_P(SaturatingWriterTest, ManyTimesTheQueuesOfTheNodesFailNothingAndMarkNoNodeDown) {
  load_->start_closed_loop(5 * case_.writer_count);
  cluster_.simulator.run_for(10s);
  ASSERT_TRUE(load_->stop_load());
  EXPECT_FALSE(has_down_node_);
  EXPECT_EQ(cluster_.call_leader(GetStatusRequest{}).value().traffic.rebuilt_bytes, 0);
}

INSTANTIATE_TEST_SUITE_P(Sizes, SaturatingWriterTest, testing::Values(kSmallObjects, kLargeObjects),
                         testing::PrintToStringParamName());

class HalfSpeedIngestTest : public testing::Test, public FlowControlFixture {
 protected:
  HalfSpeedIngestTest() : FlowControlFixture(kLargeObjects) {}
};

TEST_F(HalfSpeedIngestTest, NodesMissNoWriteOfALongIngest) {
  slow_down_disk(0, 2);
  slow_down_disk(1, 2);
  load_->start_closed_loop(case_.writer_count);
  const auto has_backlog = [this] {
    return !std::ranges::all_of(cluster_.get_map().nodes, has_caught_up);
  };
  const auto get_repaired_bytes = [this] {
    return cluster_.call_leader(GetStatusRequest{}).value().traffic.catch_up_bytes;
  };
  // Until then, the nodes work off the queue from before the pacing began.
  cluster_.simulator.run_for(40s);
  const std::uint64_t initial_repaired_bytes = get_repaired_bytes();
  EXPECT_FALSE(cluster_.wait_until(has_backlog, 90s));
  EXPECT_EQ(get_repaired_bytes(), initial_repaired_bytes);
  const RequestMaintenanceRequest request{{.racks = {get_node(5).rack}}, 10min};
  const MaintenanceResponse lease = cluster_.call_leader(request).value();
  EXPECT_FALSE(lease.refusal) << lease.refusal->message;
}

// The disks take about 700 writes per second.
class SlowNodeTest : public testing::Test, public FlowControlFixture {
 protected:
  SlowNodeTest() : FlowControlFixture(kMediumObjects) {}

  testing::Matcher<std::string> match_left_out_node(int node_index) {
    return testing::ContainsRegex(": " + get_node(node_index).name +
                                  R"( \([^)]*misses writes[^)]*\)$)");
  }
  // The disk answers every request this much later, without a limit of its throughput.
  void delay_disk(int node_index, Duration latency) {
    get_node(node_index).disk->get_options() = {.latency = {latency, latency}};
  }
};

TEST_F(SlowNodeTest, NodeFarSlowerThanItsPeersIsReportedAndNotWaitedFor) {
  slow_down_disk(0, 6);
  load_->start_closed_loop(case_.writer_count);
  // The slow disk alone takes about 2,400 writes in this time.
  EXPECT_GT(load_->measure_interval(20s).success_count, 8000);
  EXPECT_FALSE(has_down_node_);
  EXPECT_THAT(get_slow_node_message(), match_left_out_node(0));
}

// The node completes half of the writes, but waiting for it does not slow their arrival.
TEST_F(SlowNodeTest, NodeThatCannotSustainAFixedRateIsLeftOut) {
  slow_down_disk(0, 6);
  load_->start_open_loop(5ms);
  const testing::Matcher<std::string> is_left_out = match_left_out_node(0);
  for (int count = 0; count < 20 && !is_left_out.Matches(get_slow_node_message()); ++count) {
    cluster_.simulator.run_for(5s);
  }
  EXPECT_THAT(get_slow_node_message(), is_left_out);
  EXPECT_LT(load_->get_total().max_latency, 1s);
}

TEST_F(SlowNodeTest, LatencyBelowSaturationIsThatOfTheTenthReply) {
  for (int index = 2; index < kSlotCount; ++index) delay_disk(index, 1ms);
  delay_disk(0, 700ms);
  cluster_.set_paused(get_node(1), true);
  load_->start_open_loop(10ms);
  EXPECT_LT(load_->measure_interval(20s).max_latency, 100ms);
}

}  // namespace
}  // namespace dodeca
