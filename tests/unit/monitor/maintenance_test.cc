#include "map/admission.h"
#include "monitor/leader/reachability_tracker.h"
#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

class MaintenanceTest : public MonitorTest {
 protected:
  void SetUp() override {
    create_cluster(2);
    simulator_.run_for(ReachabilityTracker::kReportTimeout);  // The leader is no longer new.
  }

  static RequestMaintenanceRequest make_request(int rack, Duration duration = 1h) {
    return {{.racks = {fmt::format("r{}", rack)}}, duration, "patching"};
  }
  Future<Result<MaintenanceResponse>> enqueue_request(NodeSelector selector) {
    auto call = start_call(RequestMaintenanceRequest{std::move(selector), 1h, "", true, 5min});
    simulator_.run_for(3s);
    return call;
  }
  void release_rack(int rack) {
    call_leader(ReleaseMaintenanceRequest{make_request(rack).selector});
  }
  std::string get_refusal_code(RequestMaintenanceRequest request) {
    return call_leader(std::move(request)).refusal.value_or(Refusal{}).code;
  }
  std::vector<LeaseStatus> list_leases() { return call_leader(ListMaintenanceRequest{}).leases; }
  void set_barrier_completion(std::initializer_list<const char*> names, bool completes_barriers) {
    for (const char* name : names) nodes_[name].completes_barriers = completes_barriers;
  }
  // Starts a request for rack 5 whose barrier only 9 owners of r9n0's groups complete.
  Future<Result<MaintenanceResponse>> start_blocked_request() {
    set_barrier_completion({"r9n0", "r10n0", "r10n1"}, false);
    auto call = start_call(make_request(5));
    simulator_.run_for(2s);
    EXPECT_TRUE(get_map().barrier);
    EXPECT_FALSE(call.is_ready());
    return call;
  }
};

TEST_F(MaintenanceTest, QueuedRequestIsGrantedOnlyWhileItIsRenewed) {
  for (const int rack : {5, 6}) ASSERT_EQ(get_refusal_code(make_request(rack)), "");
  const auto start_queued_request = [this](int rack) {
    RequestMaintenanceRequest request = make_request(rack);
    request.should_wait = true;
    request.renewal_id = rack;
    return start_call(request);
  };
  const auto renew_requests = [this](std::initializer_list<std::uint64_t> ids, Duration duration) {
    for (int count = 0; count < duration / kRenewalInterval; ++count) {
      simulator_.run_for(kRenewalInterval);
      for (const std::uint64_t id : ids) call_leader(RenewMaintenanceRequest{id});
    }
  };
  // Unlike a killed process, this caller repeats its request once it has been dropped.
  const auto abandoned_call = start_queued_request(7);
  const auto renewed_call = start_queued_request(8);
  renew_requests({7, 8}, 7s);
  release_rack(5);
  renew_requests({8}, 12s);
  EXPECT_FALSE(wait_for_result(renewed_call).value().refusal);
  EXPECT_TRUE(has_error_code(wait_for_result(abandoned_call), ErrorCode::kUnavailable));
  EXPECT_FALSE(get_node("r7n0").lease);
}

TEST_F(MaintenanceTest, TwoOfSeveralConcurrentRackRequestsAreGranted) {
  std::vector<Future<Result<MaintenanceResponse>>> calls;
  for (int rack = 5; rack < 9; ++rack) calls.push_back(start_call(make_request(rack)));
  std::vector<MaintenanceResponse> responses;
  responses.reserve(calls.size());
  for (const auto& call : calls) responses.push_back(wait_for_result(call).value());
  EXPECT_FALSE(responses[0].refusal || responses[1].refusal);
  EXPECT_TRUE(responses[0].warnings.empty());
  EXPECT_EQ(responses[1].warnings.size(), 1) << "exactly 10 pieces remain";
  ASSERT_TRUE(responses[2].refusal && responses[3].refusal);
  const Refusal& refusal = *responses[2].refusal;
  EXPECT_EQ(refusal.code, "TOO_FEW_PIECES");
  EXPECT_EQ(refusal.unsafe_group_count, 32);
  ASSERT_EQ(refusal.blockers.size(), 4);
  EXPECT_EQ(refusal.blockers[0].name, "r5n0");
  EXPECT_EQ(refusal.blockers[0].group_count, 16);
  EXPECT_TRUE(refusal.blockers[0].action.ends_with("release --rack r5"));

  const MaintenanceResponse repeated = call_leader(make_request(5));
  EXPECT_TRUE(repeated.was_already_granted);
  EXPECT_GT(repeated.leases.at(0).expiry_time, responses[0].leases.at(0).expiry_time);
  EXPECT_EQ(list_leases().size(), 4);
}

TEST_F(MaintenanceTest, LeaseThatNeedsAFullDiskForWritesWaitsForFreeSpace) {
  nodes_["r9n0"].is_disk_full = true;
  ASSERT_TRUE(wait_until([&] { return get_node("r9n0").is_disk_full; }));
  const MaintenanceResponse first_response = call_leader(make_request(5));
  ASSERT_FALSE(first_response.refusal);
  EXPECT_NE(first_response.warnings.at(0).find("not full"), std::string::npos);

  const Refusal refusal =
      call_leader(CheckMaintenanceRequest{make_request(6).selector, 1h}).refusal.value();
  EXPECT_EQ(refusal.code, "DISK_FULL");
  EXPECT_EQ(refusal.blockers.at(0).name, "r9n0");
  EXPECT_EQ(refusal.blockers.at(0).state, "full");
  EXPECT_EQ(get_refusal_code(make_request(6)), "DISK_FULL");

  const auto call = enqueue_request(make_request(6).selector);
  nodes_["r9n0"].is_disk_full = false;
  simulator_.run_for(5s);
  EXPECT_FALSE(call.is_ready()) << "the disk may be full again at its next report";
  EXPECT_FALSE(wait_for_result(call).value().refusal);
}

TEST_F(MaintenanceTest, DiskThatFillsDuringTheBarrierWithdrawsALeaseThatNeedsIt) {
  ASSERT_EQ(get_refusal_code(make_request(6)), "");
  const auto call = start_blocked_request();
  nodes_["r9n0"].is_disk_full = true;
  ASSERT_TRUE(wait_until([&] { return get_node("r9n0").is_disk_full; }));
  set_barrier_completion({"r9n0", "r10n0", "r10n1"}, true);
  EXPECT_EQ(wait_for_result(call).value().refusal.value().code, "DISK_FULL");
}

TEST_F(MaintenanceTest, FailureDuringTheBarrierWithdrawsALeaseThatKeepsASparePiece) {
  RequestMaintenanceRequest request = make_request(5);
  request.min_piece_count = 11;
  nodes_["r9n0"].completes_barriers = false;
  const auto call = start_call(request);
  ASSERT_TRUE(wait_until([&] { return get_map().barrier.has_value(); }));
  stop_nodes({"r9n0"});
  EXPECT_EQ(wait_for_result(call).value().refusal.value().code, "TOO_FEW_PIECES");
}

TEST_F(MaintenanceTest, LeaseOfWholeMachinesReplacesAProcessOnlyOne) {
  RequestMaintenanceRequest request{{{"r5n0"}, {}, true}, 1h};
  request.origin.actor = "ada@desk";
  EXPECT_TRUE(call_leader(request).leases.at(0).is_process_only);
  request.selector.is_process_only = false;
  const LeaseStatus lease = call_leader(request).leases.at(0);
  EXPECT_FALSE(lease.is_process_only);
  EXPECT_EQ(lease.holder, "ada@desk");
}

TEST_F(MaintenanceTest, RequestThatWaitsForFreeSpaceDelaysNoLeaseOfAFullNode) {
  for (const char* name : {"r8n0", "r8n1", "r9n0", "r9n1"}) nodes_[name].is_disk_full = true;
  simulator_.run_for(2s);
  const auto blocked_call = enqueue_request(make_request(5).selector);
  EXPECT_TRUE(enqueue_request({.racks = {"r8", "r9"}}).is_ready());
  EXPECT_TRUE(get_node("r8n0").lease);
  EXPECT_FALSE(blocked_call.is_ready());
}

TEST_F(MaintenanceTest, FullClusterGrantsLeases) {
  for (auto& [name, node] : nodes_) node.is_disk_full = true;
  simulator_.run_for(2s);
  for (const int rack : {5, 6}) EXPECT_EQ(get_refusal_code(make_request(rack)), "");
  EXPECT_EQ(get_refusal_code(make_request(7)), "TOO_FEW_PIECES");
}

TEST_F(MaintenanceTest, QueuedRequestsAreGrantedInOrder) {
  call_leader(make_request(5));
  call_leader(make_request(6));
  std::vector<Future<Result<MaintenanceResponse>>> calls;
  for (const int rack : {7, 8}) {
    RequestMaintenanceRequest request = make_request(rack);
    request.should_wait = true;
    calls.push_back(start_call(request));
    simulator_.run_for(1300ms);
  }
  EXPECT_FALSE(calls[0].is_ready());
  release_rack(5);
  EXPECT_FALSE(wait_for_result(calls[0])->refusal);
  EXPECT_TRUE(wait_for_result(calls[1])->refusal) << "its timeout expires";
}

TEST_F(MaintenanceTest, LargeQueuedRequestIsNotOvertakenBySmallOnes) {
  call_leader(RequestMaintenanceRequest{{{"r5n0"}}, 1h});
  const auto large_call = enqueue_request({.racks = {"r6", "r7"}});
  const auto small_call = enqueue_request({{"r5n1"}});
  EXPECT_FALSE(large_call.is_ready() || small_call.is_ready());
  EXPECT_EQ(call_leader(ListMaintenanceRequest{}).queue.size(), 2);
  EXPECT_EQ(get_refusal_code({{{"r8n0"}}, 1h, "", true, 2s}), "WAIT_TIMEOUT");
  EXPECT_EQ(get_refusal_code({{{"r8n0"}}, 1h}), "") << "a safe request without a wait is granted";
  call_leader(ReleaseMaintenanceRequest{{{"r5n0", "r8n0"}}});
  EXPECT_FALSE(wait_for_result(large_call)->refusal);
  EXPECT_FALSE(get_node("r5n1").lease);
  release_rack(6);
  EXPECT_FALSE(wait_for_result(small_call)->refusal);
}

TEST_F(MaintenanceTest, UrgentLeasesDelayAQueuedRequestOnlyWhileTheyOverlap) {
  std::array<std::string, 2> names{"r5n0", "r8n0"};
  call_leader(RequestMaintenanceRequest{{{names[0]}}, 1h});
  const auto queued_call = enqueue_request({.racks = {"r6", "r7"}});
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(get_refusal_code({{{names[1]}}, 1h}), "");
    call_leader(ReleaseMaintenanceRequest{{{names[0]}}});
    simulator_.run_for(2s);
    std::swap(names[0], names[1]);
  }
  EXPECT_FALSE(queued_call.is_ready());
  call_leader(ReleaseMaintenanceRequest{{{names[0]}}});
  EXPECT_EQ(get_refusal_code({{{names[1]}}, 1h}), "TOO_FEW_PIECES");
  EXPECT_FALSE(wait_for_result(queued_call)->refusal);
}

TEST_F(MaintenanceTest, RequestThatLeasesDoNotBlockDelaysNoOther) {
  stop_nodes({"r5n0"});
  const auto impossible_call = enqueue_request({.racks = {"r6", "r7", "r8"}});
  const auto repair_call = enqueue_request({.racks = {"r6", "r7"}});
  EXPECT_TRUE(enqueue_request({{"r9n0"}}).is_ready());
  EXPECT_TRUE(get_node("r9n0").lease);
  EXPECT_FALSE(impossible_call.is_ready() || repair_call.is_ready());
}

TEST_F(MaintenanceTest, NodeThatIsCatchingUpPassesTheRequestThatWaitsForIt) {
  for (std::uint32_t group = 0; group < get_map().groups.size(); ++group) {
    if (is_holder(get_map().groups[group], nodes_["r9n0"].id)) {
      nodes_["r9n0"].incomplete_groups.push_back(GroupId{group});
    }
  }
  ASSERT_TRUE(wait_until([&] { return !has_caught_up(get_node("r9n0")); }));
  const auto blocked_call = enqueue_request({.racks = {"r6", "r7"}});
  EXPECT_TRUE(enqueue_request({{"r9n0"}}).is_ready());
  EXPECT_TRUE(get_node("r9n0").lease);
  EXPECT_FALSE(blocked_call.is_ready());
}

TEST_F(MaintenanceTest, CallerThatEndsDuringTheBarrierGetsNoLease) {
  nodes_["r9n0"].completes_barriers = false;
  RequestMaintenanceRequest request = make_request(5);
  request.renewal_id = 1;
  const auto call = start_call(request);
  ASSERT_TRUE(wait_until([&] { return get_map().barrier.has_value(); }));
  call_leader(RenewMaintenanceRequest{1});
  nodes_["r9n0"].completes_barriers = true;
  EXPECT_FALSE(wait_until(
      [&] { return get_node("r5n0").lease.value_or(Lease{}).state == LeaseState::kGranted; }));
  EXPECT_TRUE(has_error_code(wait_for_result(call), ErrorCode::kUnavailable));
  EXPECT_TRUE(list_leases().empty());
}

TEST_F(MaintenanceTest, SparePieceRefusesASecondRackAndOffersTheLargestSubset) {
  const Refusal refusal =
      call_leader(CheckMaintenanceRequest{{{"r7n0"}, {"r5"}}, 1h, 11}).refusal.value();
  EXPECT_TRUE(refusal.message.ends_with("the minimum is 11."));
  EXPECT_EQ(refusal.safe_nodes, (std::vector<std::string>{"r5n0", "r5n1"}));
  EXPECT_EQ(refusal.unsafe_nodes, std::vector<std::string>{"r7n0"});
  for (const std::uint32_t count : {9, 12}) {
    EXPECT_TRUE(has_error_code(try_call(CheckMaintenanceRequest{{{"r7n0"}}, 1h, count}),
                               ErrorCode::kInvalidArgument));
  }
  EXPECT_TRUE(has_error_code(try_call(GetNodeProgressRequest{{NodeId{24}}}), ErrorCode::kNotFound));
}

TEST_F(MaintenanceTest, RackLeaseKeepsTheMonitorMajority) {
  const int leader = find_leader_index();
  get_monitor_process((leader + 1) % kMonitorCount).crash(CrashMode::kKill);
  simulator_.run_for(5s);
  EXPECT_EQ(get_refusal_code(make_request(leader)), "");
  const int rack = (leader + 2) % kMonitorCount;
  EXPECT_EQ(get_refusal_code(make_request(rack)), "MONITOR_MAJORITY");
  EXPECT_EQ(call_leader(RemoveMonitorRequest{make_member(rack).name}).refusal.value().code,
            "MONITOR_MAJORITY");
  EXPECT_EQ(get_refusal_code({{.nodes = {fmt::format("r{}n0", rack)}}, 1h}), "");
}

TEST_F(MaintenanceTest, MonitorsThatHaveJustFailedDoNotCountTowardTheMajority) {
  const int leader = find_leader_index();
  for (const int offset : {1, 2}) {
    get_monitor_process((leader + offset) % kMonitorCount).crash(CrashMode::kKill);
  }
  const auto call = start_call(make_request((leader + 3) % kMonitorCount));
  EXPECT_FALSE(wait_until([&] { return get_map().barrier.has_value(); }, 5s));
  EXPECT_EQ(wait_for_result(call)->refusal.value_or(Refusal{}).code, "MONITOR_MAJORITY");
}

TEST_F(MaintenanceTest, IncompleteBarrierIsWithdrawnAndNamesTheNode) {
  const Refusal refusal = wait_for_result(start_blocked_request())->refusal.value();
  EXPECT_EQ(refusal.code, "BARRIER_TIMEOUT");
  std::set<std::string> names;
  for (const Blocker& blocker : refusal.blockers) names.insert(blocker.name);
  EXPECT_EQ(names, (std::set<std::string>{"r9n0", "r10n0", "r10n1"}));
  EXPECT_TRUE(list_leases().empty());
}

TEST_F(MaintenanceTest, LateOwnerBlocksOnlyALeaseThatNeedsItsPiece) {
  set_barrier_completion({"r9n0"}, false);
  RequestMaintenanceRequest request = make_request(5);
  request.min_piece_count = 11;
  const Refusal refusal = call_leader(request).refusal.value();
  EXPECT_EQ(refusal.code, "BARRIER_TIMEOUT");
  ASSERT_EQ(refusal.blockers.size(), 1);
  EXPECT_EQ(refusal.blockers[0].name, "r9n0");
  EXPECT_EQ(get_refusal_code(make_request(5)), "");
}

TEST_F(MaintenanceTest, WaitingRequestWhoseBarrierTimesOutLetsALaterOnePass) {
  set_barrier_completion({"r9n0"}, false);
  RequestMaintenanceRequest waiting_request = make_request(5);
  waiting_request.min_piece_count = 11;
  waiting_request.should_wait = true;
  waiting_request.timeout = 5min;
  const auto waiting_call = start_call(waiting_request);
  ASSERT_TRUE(wait_until([&] { return get_map().barrier.has_value(); }));
  EXPECT_EQ(get_refusal_code({{.nodes = {"r9n0"}}, 1h}), "");
  EXPECT_FALSE(waiting_call.is_ready());
}

TEST_F(MaintenanceTest, NodeThatJoinsALeasedRackSharesItsLease) {
  add_rack(12, 1);
  ASSERT_EQ(get_refusal_code(make_request(12, 2h)), "");
  add_rack(12, 2);
  call_leader(ControlRebalanceRequest{RebalanceAction::kStart});
  simulator_.run_for(1min);
  EXPECT_EQ(count_slots("r12n1"), 0);
  EXPECT_EQ(list_leases().size(), 2);
  release_rack(12);
  EXPECT_TRUE(wait_until([&] { return count_slots("r12n1") > 0; }, 5min));
}

// A pending lease would leave writes with 9 counted owners until the failure is detected.
TEST_F(MaintenanceTest, UndetectedFailureRefusesALeaseThatNeverBecomesPending) {
  call_leader(make_request(5));
  simulator_.run_for(1s);
  nodes_["r9n0"].is_running = false;
  const auto call = start_call(make_request(6));
  EXPECT_FALSE(wait_until([&] { return get_map().barrier.has_value(); }, 10s));
  EXPECT_EQ(wait_for_result(call)->refusal.value().code, "TOO_FEW_PIECES");
}

TEST_F(MaintenanceTest, RequestBehindAnotherBarrierNeedsRecentHeartbeats) {
  set_setting("heartbeat_timeout", "1h");
  const auto first_call = start_blocked_request();
  const auto second_call = start_call(make_request(6));
  simulator_.run_for(2s);
  for (const char* name : {"r7n0", "r7n1", "r8n0"}) nodes_[name].is_running = false;
  simulator_.run_for(1s);
  release_rack(5);
  EXPECT_FALSE(wait_until([&] { return get_node("r6n0").lease.has_value(); }, 5s));
  for (auto& [name, node] : nodes_) node.is_running = node.completes_barriers = true;
  EXPECT_FALSE(wait_for_result(second_call)->refusal);
}

TEST_F(MaintenanceTest, RequestBehindAnotherBarrierNeedsRecentMonitorReplies) {
  const int leader = find_leader_index();
  const auto first_call = start_blocked_request();
  const auto second_call = start_call(make_request((leader + 3) % kMonitorCount));
  simulator_.run_for(2s);
  for (const int offset : {1, 2}) {
    get_monitor_process((leader + offset) % kMonitorCount).crash(CrashMode::kKill);
  }
  release_rack(5);
  ASSERT_TRUE(wait_until([&] { return !get_node("r5n0").lease; }));
  EXPECT_FALSE(wait_until([&] { return get_map().barrier.has_value(); }, 5s));
  EXPECT_EQ(wait_for_result(second_call)->refusal.value_or(Refusal{}).code, "MONITOR_MAJORITY");
}

TEST_F(MaintenanceTest, SilentNodeDelaysOnlyALeaseThatNeedsItsPiece) {
  set_setting("heartbeat_timeout", "1h");
  nodes_["r9n0"].is_running = false;
  const auto blocked_call = start_call(RequestMaintenanceRequest{{.racks = {"r5", "r6"}}, 1h});
  EXPECT_FALSE(wait_until([&] { return get_map().barrier.has_value(); }, 20s));
  const Refusal refusal = wait_for_result(blocked_call)->refusal.value();
  EXPECT_EQ(refusal.code, "BARRIER_TIMEOUT");
  EXPECT_EQ(refusal.blockers.at(0).name, "r9n0");
  const auto call = start_call(make_request(5));
  EXPECT_TRUE(wait_until([&] { return get_map().barrier.has_value(); }, 2s));
}

TEST_F(MaintenanceTest, BarrierIsRetriedWithoutAFailedOwner) {
  const auto call = start_blocked_request();
  nodes_["r9n0"].is_running = false;
  simulator_.run_for(1s);
  set_barrier_completion({"r10n0", "r10n1"}, true);
  const MaintenanceResponse response = wait_for_result(call).value();
  EXPECT_FALSE(response.refusal);
  EXPECT_EQ(response.min_available_pieces, 10);
}

TEST_F(MaintenanceTest, PendingLeaseIsWithdrawnIfFewerThanTenOwnersRemain) {
  const auto call = start_blocked_request();
  for (const char* name : {"r9n0", "r8n0", "r8n1"}) nodes_[name].is_running = false;
  EXPECT_EQ(wait_for_result(call)->refusal.value().code, "TOO_FEW_PIECES");
  EXPECT_TRUE(list_leases().empty());
}

TEST_F(MaintenanceTest, PendingLeaseCountsAndSurvivesALeaderChange) {
  const auto call = start_blocked_request();
  EXPECT_EQ(get_refusal_code({{.racks = {"r6", "r7"}}, 1h}), "TOO_FEW_PIECES");
  const Epoch barrier_epoch = get_map().barrier->epoch;
  crash_leader();
  simulator_.run_for(4s);
  EXPECT_EQ(get_map().barrier.value().epoch, barrier_epoch);
  nodes_["r9n0"].completes_barriers = true;
  EXPECT_FALSE(wait_for_result(call)->refusal);
  EXPECT_EQ(list_leases().at(0).state, LeaseState::kGranted);
}

TEST_F(MaintenanceTest, LeaseOfARunningNodeEndsAtItsExtendedExpiry) {
  call_leader(make_request(5, 10s));
  simulator_.run_for(5s);
  call_leader(ExtendMaintenanceRequest{make_request(5).selector, 20s});
  call_leader(ExtendMaintenanceRequest{make_request(5).selector, 1s});
  simulator_.run_for(19s);
  EXPECT_EQ(list_leases().size(), 2);
  simulator_.run_for(2s);
  EXPECT_TRUE(list_leases().empty());
}

TEST_F(MaintenanceTest, ListedExpiryIsNotLateAfterAGrantWithAFastClock) {
  SimulatedProcess& leader = get_monitor_process(find_leader_index());
  leader.shift_wall_clock(1h);
  call_leader(make_request(5, 10s));
  leader.shift_wall_clock(-1h);
  const WallTime expiry_time = list_leases().at(0).expiry_time;
  EXPECT_LE(expiry_time, leader.get_wall_time() + 10s);
  EXPECT_GE(expiry_time, leader.get_wall_time() + 9s);
}

TEST_F(MaintenanceTest, RackRequestLengthensAShorterLeaseOfOneOfItsNodes) {
  call_leader(RequestMaintenanceRequest{{.nodes = {"r5n0"}}, 10s});
  call_leader(make_request(5));
  simulator_.run_for(20s);
  EXPECT_EQ(list_leases().size(), 2);
}

TEST_F(MaintenanceTest, OverrunLeaseIsRebuiltAfterGraceDespiteALeaderChange) {
  set_setting("down_out_timeout", "1s");
  set_setting("lease_grace_period", "20s");
  call_leader(RequestMaintenanceRequest{{.nodes = {"r5n0"}}, 20s});
  // The reply follows the grant by up to kHeartbeatInterval.
  const SimulatedProcess& leader = get_monitor_process(find_leader_index());
  const Duration remaining_duration = get_node("r5n0").lease->expiry_time - leader.get_wall_time();
  const TimePoint grant_time = simulator_.get_time() + remaining_duration - 20s;
  EXPECT_GE(grant_time, simulator_.get_time() - kHeartbeatInterval);
  stop_nodes({"r5n0"});
  crash_leader();
  simulator_.run_for(25s);
  EXPECT_TRUE(has_health_code("LEASE_OVERRUN"));
  ASSERT_TRUE(wait_until([&] { return get_node("r5n0").membership == NodeMembership::kOut; }));
  EXPECT_GE(simulator_.get_time() - grant_time, 40s - 10ms);
  EXPECT_LE(simulator_.get_time() - grant_time, 41s);
  ASSERT_TRUE(wait_until([&] { return count_slots("r5n0") == 0; }));
  simulator_.run_for(2s);
  EXPECT_TRUE(list_leases().empty());
  EXPECT_EQ(get_refusal_code({{.racks = {"r6", "r7"}}, 1h}), "")
      << "the pieces count, not the node";
}

TEST_F(MaintenanceTest, RequestWaitsForRunningSwitchesAndHoldsNewOnes) {
  add_rack(12, 2);
  nodes_["r12n0"].verifies_slots = false;
  nodes_["r12n1"].completes_copies = false;
  call_leader(make_request(5));
  call_leader(ControlRebalanceRequest{});
  simulator_.run_for(2s);
  ASSERT_GT(count_slots("r12n0"), 0);
  EXPECT_FALSE(call_leader(CheckMaintenanceRequest{make_request(6).selector, 1h}).refusal);
  const auto call = start_call(make_request(6));
  simulator_.run_for(100ms);
  nodes_["r12n1"].completes_copies = true;
  simulator_.run_for(3s);
  EXPECT_FALSE(call.is_ready() || get_map().barrier);
  EXPECT_EQ(count_slots("r12n1"), 0);
  nodes_["r12n0"].verifies_slots = true;
  EXPECT_FALSE(wait_for_result(call)->refusal);
}

TEST_F(MaintenanceTest, WaitingRequestHoldsNewSwitchesUntilTheSlowOnesEnd) {
  add_rack(12, 2);
  nodes_["r12n0"].verifies_slots = false;
  nodes_["r12n1"].completes_copies = false;
  call_leader(make_request(5));
  call_leader(ControlRebalanceRequest{});
  ASSERT_TRUE(wait_until([&] { return count_slots("r12n0") > 0; }));
  const auto call = enqueue_request(make_request(6).selector);
  nodes_["r12n1"].completes_copies = true;
  simulator_.run_for(30s);
  EXPECT_FALSE(call.is_ready());
  EXPECT_EQ(count_slots("r12n1"), 0);
  nodes_["r12n0"].verifies_slots = true;
  EXPECT_FALSE(wait_for_result(call)->refusal);
}

}  // namespace
}  // namespace dodeca
