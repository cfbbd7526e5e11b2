// The steps of the maintenance-cycle benchmark under large uploads, on nodes that share one slow
// device, and therefore stall together.

#include <gmock/gmock.h>

#include "map/admission.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {
namespace {

class VideoCycle {
 public:
  VideoCycle(std::uint64_t seed, Duration max_stall_duration)
      : cluster_(seed, {.node_count = 24, .gateway_count = 1, .group_count = 16}),
        max_stall_duration_(max_stall_duration) {}

  // Returns the errors of the uploads.
  std::vector<std::string> run_cycle() {
    DODECA_CHECK(cluster_.bootstrap_cluster());
    for (int index = 0; index < 2; ++index) cluster_.start_machine(cluster_.add_node("r13"));
    cluster_.simulator.run_for(2s);
    for (Machine* node : cluster_.get_nodes()) node->disk->get_options().latency = {50ms, 150ms};
    cluster_.get_operator().process->spawn(stall_disks());
    Machine& gateway = *cluster_.get_gateways()[0];
    for (int index = 0; index < kUploaderCount; ++index)
      gateway.process->spawn(run_uploader(gateway, index));
    EXPECT_TRUE(cluster_.call_leader(ControlRebalanceRequest{RebalanceAction::kStart}));
    cluster_.simulator.run_for(3s);
    service_racks();
    is_stopped_ = true;
    EXPECT_TRUE(cluster_.wait_until([&] { return finished_count_ == kUploaderCount; }, 5min))
        << cluster_.report.violation;
    return errors_;
  }

 private:
  static constexpr int kUploaderCount = 4;
  static constexpr int kMebibytesPerUpload = 8;

  void service_racks() {
    request_lease("r07");
    for (Machine* node : cluster_.list_rack_machines("r07")) cluster_.stop_node(*node);
    cluster_.simulator.run_for(1s);
    cluster_.set_paused(*cluster_.get_nodes()[8], true);
    cluster_.simulator.run_for(1s);
    const RequestMaintenanceRequest unsafe_request{{.racks = {"r10", "r11"}}, 30min};
    EXPECT_TRUE(cluster_.call_leader(unsafe_request).value().refusal);
    cluster_.set_paused(*cluster_.get_nodes()[8], false);
    for (Machine* node : cluster_.list_rack_machines("r07")) {
      EXPECT_TRUE(cluster_.wait_until([&] { return !node->process; }, 1min));
      cluster_.start_machine(*node);
    }
    cluster_.simulator.run_for(3s);
    cluster_.wait_until(
        [&] { return std::ranges::all_of(cluster_.get_map().nodes, has_caught_up); }, 20s);
    release_lease("r07");
    request_lease("r08");
    cluster_.simulator.run_for(1s);
    release_lease("r08");
  }
  // A refusal fences the groups as often as a grant.
  void request_lease(const std::string& rack) {
    EXPECT_TRUE(cluster_.call_leader(RequestMaintenanceRequest{{.racks = {rack}}, 30min}));
  }
  void release_lease(const std::string& rack) {
    EXPECT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{.racks = {rack}}}));
  }

  Task<> stall_disks() {
    Runtime& runtime = *cluster_.get_operator().process;
    Random& random = cluster_.simulator.get_random();
    while (true) {
      co_await runtime.sleep_for(random.draw_duration(0s, 4s));
      for (Machine* node : cluster_.get_nodes()) node->disk->get_options().is_stalled = true;
      co_await runtime.sleep_for(random.draw_duration(0s, max_stall_duration_));
      for (Machine* node : cluster_.get_nodes()) node->disk->get_options().is_stalled = false;
    }
  }

  Task<> run_uploader(Machine& gateway, int index) {
    while (!is_stopped_) {
      const auto writer =
          gateway.client->begin_write({cluster_.get_bucket(), std::to_string(index)});
      Status status;
      for (int count = 0; status && count < kMebibytesPerUpload; ++count) {
        status = co_await writer->append(content_);
      }
      if (status) status = co_await writer->commit({});
      if (!status) errors_.push_back(status.error().message);
    }
    ++finished_count_;
  }

  SimulatedCluster cluster_;
  const Duration max_stall_duration_;
  const Buffer content_{std::string(1 << 20, 'x')};
  bool is_stopped_ = false;
  int finished_count_ = 0;
  std::vector<std::string> errors_;
};

TEST(VideoCycleTest, FencesDuringStallsOfTheDeviceFailNoUpload) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    EXPECT_THAT(VideoCycle(seed, 8s).run_cycle(), testing::IsEmpty()) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace dodeca
