// Requests, extensions and releases of nodes that already have a lease.

#include "monitor/status/cluster_overview.h"
#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

class ExistingLeaseTest : public MonitorTest {
 protected:
  void SetUp() override { create_cluster(2); }

  static RequestMaintenanceRequest make_request(NodeSelector selector,
                                                std::string actor = "ada@desk",
                                                std::string reason = "") {
    return {.selector = std::move(selector),
            .duration = 1h,
            .reason = std::move(reason),
            .origin = {std::move(actor)}};
  }
  template <class Request>
  std::string get_refusal_code(Request request) {
    return call_leader(std::move(request)).refusal.value_or(Refusal{}).code;
  }
  std::size_t count_leases() { return call_leader(ListMaintenanceRequest{}).leases.size(); }
  // Stalls each leader until `is_candidate` accepts the index of a new one.
  void change_leader(const std::function<bool(int)>& is_candidate) {
    for (int attempt = 0; attempt < 100 && !is_candidate(find_leader_index()); ++attempt) {
      SimulatedProcess& process = get_monitor_process(find_leader_index());
      process.pause();
      simulator_.run_for(3s);
      process.resume();
      simulator_.run_for(1s);
    }
    ASSERT_TRUE(is_candidate(find_leader_index()));
  }

  const NodeSelector rack_{.racks = {"r7"}};
  const NodeSelector node_{.nodes = {"r7n0"}};
};

TEST_F(ExistingLeaseTest, RunningNodeIsAdmittedAgain) {
  RequestMaintenanceRequest request = make_request(rack_);
  ASSERT_EQ(get_refusal_code(request), "");
  stop_nodes({"r8n0", "r8n1"});
  EXPECT_EQ(get_refusal_code(request), "");
  request.min_piece_count = 11;
  EXPECT_EQ(get_refusal_code(request), "TOO_FEW_PIECES");

  stop_nodes({"r9n0", "r9n1"});
  EXPECT_EQ(get_refusal_code(make_request(rack_)), "TOO_FEW_PIECES");
  EXPECT_EQ(get_refusal_code(CheckMaintenanceRequest{rack_, 1h}), "TOO_FEW_PIECES");
  const std::vector<RackSafety> racks = call_leader(GetOverviewRequest{}).racks;
  EXPECT_TRUE(std::ranges::find(racks, "r7", &RackSafety::rack)->refusal);
  EXPECT_EQ(count_leases(), 2);

  stop_nodes({"r7n0", "r7n1"});
  EXPECT_EQ(get_refusal_code(request), "") << "no selected node remains to be stopped";
}

TEST_F(ExistingLeaseTest, RepeatedRequestCountsAnUndetectedFailure) {
  ASSERT_EQ(get_refusal_code(make_request(rack_)), "");
  for (const char* name : {"r8n0", "r8n1", "r9n0"}) nodes_[name].is_running = false;
  EXPECT_EQ(get_refusal_code(make_request(rack_)), "TOO_FEW_PIECES");
}

TEST_F(ExistingLeaseTest, RepeatedRequestCountsFailedMonitors) {
  const int leader = find_leader_index();
  const RequestMaintenanceRequest request = make_request({.racks = {fmt::format("r{}", leader)}});
  ASSERT_EQ(get_refusal_code(request), "");
  for (const int offset : {1, 2}) {
    get_monitor_process((leader + offset) % kMonitorCount).crash(CrashMode::kKill);
  }
  EXPECT_EQ(get_refusal_code(request), "MONITOR_MAJORITY");
}

TEST_F(ExistingLeaseTest, RepeatedRequestCountsAMonitorWithAStalledDisk) {
  const int leader = find_leader_index();
  const RequestMaintenanceRequest request = make_request({.racks = {fmt::format("r{}", leader)}});
  ASSERT_EQ(get_refusal_code(request), "");
  get_monitor_process((leader + 1) % kMonitorCount).crash(CrashMode::kKill);
  simulator_.run_for(10s);
  get_monitor_disk((leader + 2) % kMonitorCount).get_options().is_stalled = true;
  EXPECT_EQ(get_refusal_code(request), "MONITOR_MAJORITY");
}

TEST_F(ExistingLeaseTest, LeaseIsNotSharedWithAnotherHolderOrWithARoll) {
  ASSERT_EQ(get_refusal_code(make_request(node_, "ada@desk", "roll 0123abcd: kernel")), "");
  EXPECT_EQ(get_refusal_code(make_request(node_)), "LEASE_HELD");
  EXPECT_EQ(get_refusal_code(make_request(node_, "ada@desk", "roll 99999999")), "LEASE_HELD");
  EXPECT_EQ(get_refusal_code(make_request(node_, "bob@desk", "roll 0123abcd")), "");
  EXPECT_EQ(call_leader(make_request(rack_)).refusal.value_or(Refusal{}).safe_nodes,
            std::vector<std::string>{"r7n1"});
  EXPECT_EQ(count_leases(), 1);

  RequestMaintenanceRequest request = make_request(rack_, "bob@desk");
  request.should_wait = true;
  const auto call = start_call(request);
  simulator_.run_for(5s);
  EXPECT_FALSE(call.is_ready());
  call_leader(ReleaseMaintenanceRequest{node_});
  EXPECT_EQ(wait_for_result(call).value().leases.at(0).holder, "bob@desk");
  EXPECT_EQ(get_refusal_code(make_request(node_)), "LEASE_HELD");
}

TEST_F(ExistingLeaseTest, LeaseLastsForTheDurationOfTheLastRequest) {
  ASSERT_EQ(get_refusal_code(RequestMaintenanceRequest{rack_, 20s}), "");
  simulator_.run_for(17s);
  ASSERT_EQ(get_refusal_code(RequestMaintenanceRequest{node_, 20s}), "");
  simulator_.run_for(19s);
  EXPECT_EQ(count_leases(), 1);
  EXPECT_TRUE(get_node("r7n0").lease);
}

TEST_F(ExistingLeaseTest, ExtensionByARestartedLeaderSurvivesALeaderChange) {
  ASSERT_EQ(get_refusal_code(RequestMaintenanceRequest{node_, 200s}), "");
  const TimePoint old_expiry = simulator_.get_time() + 200s;
  simulator_.run_for(120s);
  const int leader = find_leader_index();
  const std::set<int> restarted = {(leader + 1) % kMonitorCount, (leader + 2) % kMonitorCount};
  for (const int index : restarted) {
    get_monitor_process(index).crash(CrashMode::kKill);
    start_monitor(index);
    simulator_.run_for(3s);
  }
  change_leader([&](int index) { return restarted.contains(index); });
  call_leader(ExtendMaintenanceRequest{node_, 100s});
  change_leader([&](int index) { return !restarted.contains(index); });
  ASSERT_LT(simulator_.get_time(), old_expiry);
  simulator_.run_for(old_expiry + 10s - simulator_.get_time());
  EXPECT_EQ(count_leases(), 1);
}

}  // namespace
}  // namespace dodeca
