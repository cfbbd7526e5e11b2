#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

using ProgressStatusTest = MonitorTest;

TEST_F(ProgressStatusTest, TrafficDoesNotFallAtALeaderChange) {
  create_cluster(2);
  std::uint64_t expected_bytes = 0;
  for (int count = 0; count < 4; ++count) {
    for (auto& [name, node] : nodes_) node.traffic.catch_up_bytes += 1000;
    expected_bytes += 1000 * nodes_.size();
    while (get_status().traffic.catch_up_bytes < expected_bytes) simulator_.run_for(10ms);
    const int leader_index = find_leader_index();
    crash_leader();
    // A node can need longer than the command to find the new leader.
    nodes_["r5n0"].is_running = false;
    call_leader(GetEpochRequest{});
    simulator_.schedule_event(300ms, [&] { nodes_["r5n0"].is_running = true; });
    EXPECT_EQ(get_status().traffic.catch_up_bytes, expected_bytes);
    start_monitor(leader_index);
    simulator_.run_for(3s);
  }
}

TEST_F(ProgressStatusTest, RebalanceHasNoEstimateWhileMovesWait) {
  create_cluster(2);
  add_rack(12, 2);
  for (auto& [name, node] : nodes_) node.completes_copies = false;
  call_leader(ControlRebalanceRequest{RebalanceAction::kStart});
  const auto estimate_after_progress = [&] {
    for (int count = 0; count < 6; ++count) {
      nodes_["r12n0"].traffic.moved_bytes += 1000;
      simulator_.run_for(1s);
    }
    return get_status().rebalance.remaining_duration;
  };
  EXPECT_TRUE(estimate_after_progress());
  stop_nodes({"r12n1"});
  EXPECT_FALSE(estimate_after_progress());
}

}  // namespace
}  // namespace dodeca
