// Nodes that have no lease, although their machine may reboot.

#include <gmock/gmock.h>

#include "map/admission.h"
#include "monitor/status/cluster_overview.h"
#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

// r1n0 shares the machine of mon1.
class ReservedMachineTest : public MonitorTest {
 protected:
  void SetUp() override {
    node_addresses_["r1n0"] = {make_member(1).address.host, 7100};
    create_cluster(1);
    simulator_.run_for(10s);
  }

  void reserve_monitor(std::uint64_t renewal_id, bool reserves_machine) {
    call_leader(RenewMaintenanceRequest{.renewal_id = renewal_id,
                                        .reserved_monitor = make_member(1).id,
                                        .reservation_duration = 1h,
                                        .reserves_machine = reserves_machine});
  }

  RequestMaintenanceRequest request_{{.racks = {"r9", "r10"}}, 1h};
};

TEST_F(ReservedMachineTest, NodeIsUnavailableUntilTheReservationEnds) {
  reserve_monitor(1, true);
  EXPECT_TRUE(call_leader(CheckMaintenanceRequest{request_.selector, 1h}).refusal);
  const std::vector<RackSafety> racks = call_leader(GetOverviewRequest{}).racks;
  EXPECT_FALSE(std::ranges::find(racks, "r9", &RackSafety::rack)->leaves_spare_piece);
  const Refusal refusal = call_leader(request_).refusal.value_or(Refusal{});
  EXPECT_EQ(refusal.code, "TOO_FEW_PIECES");
  EXPECT_EQ(refusal.safe_nodes.size(), 1);
  ASSERT_EQ(refusal.blockers.size(), 1);
  EXPECT_EQ(refusal.blockers[0].name, "r1n0");
  EXPECT_THAT(refusal.blockers[0].action, testing::HasSubstr("its machine's monitor"));

  call_leader(RenewMaintenanceRequest{1});
  EXPECT_FALSE(call_leader(request_).refusal);
}

TEST_F(ReservedMachineTest, NodeIsAvailableIfOnlyTheMonitorIsReserved) {
  reserve_monitor(1, false);
  EXPECT_FALSE(call_leader(request_).refusal);
}

TEST_F(ReservedMachineTest, PendingLeaseIsWithdrawn) {
  nodes_["r5n0"].completes_barriers = false;
  const auto response = start_call(request_);
  ASSERT_TRUE(wait_until([&] { return get_map().barrier.has_value(); }));
  reserve_monitor(1, true);
  nodes_["r5n0"].completes_barriers = true;
  EXPECT_TRUE(wait_for_result(response).value().refusal);
}

TEST_F(ReservedMachineTest, ReservationOutlastsATakeoverAndTheLeader) {
  reserve_monitor(1, true);
  simulator_.run_for(10s);
  reserve_monitor(2, false);
  crash_leader();
  EXPECT_EQ(call_leader(request_).refusal.value_or(Refusal{}).code, "TOO_FEW_PIECES");
}

TEST_F(ReservedMachineTest, BlockedRequestDoesNotDelayTheLeaseOfARepeatedRoll) {
  reserve_monitor(1, true);
  request_.should_wait = true;
  request_.timeout = 5min;
  std::ignore = start_call(request_);
  simulator_.run_for(2s);
  request_.selector = {.nodes = {"r1n0"}};
  request_.timeout = 10s;
  EXPECT_FALSE(call_leader(request_).refusal);
}

// r5n1 shares the machine of r5n0, and is down when r5n0 gets a lease of 30 s.
class LeasedMachineTest : public MonitorTest {
 protected:
  void SetUp() override {
    node_addresses_ = {{"r5n0", {make_host(500), 7100}}, {"r5n1", {make_host(500), 7101}}};
    create_cluster(4);
    set_setting("down_out_timeout", "10s");
    set_setting("lease_grace_period", "5s");
    stop_nodes({"r5n1"});
  }

  void request_lease() {
    ASSERT_FALSE(call_leader(RequestMaintenanceRequest{selector_, 30s}).refusal);
    grant_time_ = simulator_.get_time();
  }
  void stop_machine_after_return() {
    nodes_["r5n1"].is_running = true;
    ASSERT_TRUE(wait_until([&] { return get_node("r5n1").is_up; }));
    stop_nodes({"r5n0", "r5n1"});
  }
  void expect_out_at(TimePoint time) {
    const auto is_out = [&] { return get_node("r5n1").membership == NodeMembership::kOut; };
    EXPECT_FALSE(wait_until(is_out, time - 1s - simulator_.get_time()));
    EXPECT_TRUE(wait_until(is_out, 2s));
  }

  NodeSelector selector_{.nodes = {"r5n0"}};
  TimePoint grant_time_;
};

TEST_F(LeasedMachineTest, ReturnedNodeStaysInUntilTheGracePeriodEnds) {
  request_lease();
  stop_machine_after_return();
  expect_out_at(grant_time_ + 35s);
}

TEST_F(LeasedMachineTest, ExtensionAppliesToAReturnedNodeUnderANewLeader) {
  request_lease();
  stop_machine_after_return();
  call_leader(ExtendMaintenanceRequest{selector_, 1min});
  const TimePoint extension_time = simulator_.get_time();
  crash_leader();
  expect_out_at(extension_time + 65s);
}

TEST_F(LeasedMachineTest, ReleaseStartsTheGracePeriodOfAReturnedNode) {
  request_lease();
  stop_machine_after_return();
  simulator_.run_for(15s);
  call_leader(ReleaseMaintenanceRequest{selector_});
  expect_out_at(simulator_.get_time() + 5s);
}

TEST_F(LeasedMachineTest, ReturnedNodeIsNotRebuiltUrgently) {
  set_setting("urgent_down_out_timeout", "3s");
  request_lease();
  stop_machine_after_return();
  const std::uint32_t slot_count = count_slots("r5n1");
  const auto& slots = std::ranges::find_if(get_map().groups, [&](const PlacementGroup& group) {
                        return has_role(group, nodes_.at("r5n1").id);
                      })->slots;
  std::vector<std::string> failed_nodes;
  for (const SlotAssignment& slot : slots) {
    const NodeInfo& owner = get_map().get_node(slot.owner);
    if (owner.rack == "r8" || owner.rack == "r9") failed_nodes.push_back(owner.name);
  }
  const auto count_failed_slots = [&] {
    return count_slots(failed_nodes.at(0)) + count_slots(failed_nodes.at(1));
  };
  const std::uint32_t failed_slot_count = count_failed_slots();
  stop_nodes(failed_nodes);
  simulator_.run_for(8s);
  EXPECT_LT(count_failed_slots(), failed_slot_count);
  EXPECT_EQ(count_slots("r5n1"), slot_count);
}

TEST_F(LeasedMachineTest, NodeThatStaysDownKeepsItsDeadline) {
  const TimePoint down_time = simulator_.get_time();
  request_lease();
  expect_out_at(down_time + 10s);
}

TEST_F(LeasedMachineTest, ProcessOnlyLeasePostponesNothing) {
  selector_.is_process_only = true;
  request_lease();
  stop_machine_after_return();
  expect_out_at(simulator_.get_time() + 10s);
}

}  // namespace
}  // namespace dodeca
