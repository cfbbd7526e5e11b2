#include "map/availability.h"
#include "map/id_ranges.h"
#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

class RebuildTimingTest : public MonitorTest {
 protected:
  void SetUp() override {
    create_cluster(3);
    set_setting("down_out_timeout", "10s");
    set_setting("rack_down_out_timeout", "20s");
  }

  bool is_out(const std::string& name) { return get_node(name).membership == NodeMembership::kOut; }
  // Only r5n2 stays down.
  void stop_rack_for(Duration duration) {
    stop_nodes({"r5n0", "r5n1", "r5n2"});
    simulator_.run_for(duration);
    nodes_["r5n0"].is_running = nodes_["r5n1"].is_running = true;
    ASSERT_TRUE(wait_until([&] { return get_node("r5n0").is_up && get_node("r5n1").is_up; }));
  }
  void expect_next_rebuild_after(Duration delay, std::uint32_t slot_count) {
    const auto has_rebuild_started = [&] { return count_slots("r5n2") < slot_count; };
    EXPECT_FALSE(wait_until(has_rebuild_started, delay - 1s));
    EXPECT_TRUE(wait_until(has_rebuild_started, 2s));
  }
};

TEST_F(RebuildTimingTest, LastNodeOfARackThatReturnsLateGetsAWholeTimeout) {
  stop_rack_for(18s);
  expect_next_rebuild_after(10s, count_slots("r5n2"));
}

TEST_F(RebuildTimingTest, LastNodeOfARenamedRackGetsAWholeTimeout) {
  stop_rack_for(9s);
  call_leader(RenameRackRequest{"r5", "hall2"});
  expect_next_rebuild_after(10s, count_slots("r5n2"));
}

TEST_F(RebuildTimingTest, FirstNodesOfARackThatWasOutDoNotRebuildTheOthers) {
  const std::uint32_t slot_count = count_slots("r5n2");
  stop_rack_for(30s);
  ASSERT_TRUE(is_out("r5n2"));
  expect_next_rebuild_after(10s, slot_count);
}

TEST_F(RebuildTimingTest, FlappingNeighborDoesNotPostponeARebuildForGood) {
  stop_nodes({"r5n2"});
  for (int count = 0; count < 8; ++count) {
    stop_nodes({"r5n0"});
    nodes_["r5n0"].is_running = true;
    simulator_.run_for(2s);
  }
  EXPECT_TRUE(is_out("r5n2"));
}

TEST_F(RebuildTimingTest, LeaseOfAnOutNodeHoldsItsRemainingRebuilds) {
  set_setting("lease_grace_period", "5s");
  nodes_["r5n0"].verifies_slots = nodes_["r5n1"].verifies_slots = false;
  stop_nodes({"r5n2"});
  simulator_.run_for(12s);
  ASSERT_TRUE(is_out("r5n2"));
  ASSERT_FALSE(call_leader(RequestMaintenanceRequest{{.nodes = {"r5n2"}}, 20s}).refusal);
  nodes_["r5n0"].verifies_slots = nodes_["r5n1"].verifies_slots = true;
  expect_next_rebuild_after(25s, count_slots("r5n2"));
}

TEST_F(RebuildTimingTest, GroupWithoutAWriteQuorumDoesNotWaitForRunningRebuilds) {
  for (auto& [name, node] : nodes_) node.verifies_slots = false;
  const std::vector<std::string> names = {"r5n0", "r5n1", "r6n0", "r6n1",
                                          "r7n0", "r7n1", "r8n0", "r8n1"};
  stop_nodes(names);
  for (const std::string& name : names)
    call_leader(ChangeNodeRequest{NodeAction::kDeclareLost, name});
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::all_of(get_group_ids(get_map()), [&](GroupId group) {
      return get_up_slots(get_map(), group).size() >= kWriteQuorum;
    });
  }));
}

// The parameter is the number of nodes in the new rack.
class PausedRebalanceTest : public MonitorTest, public testing::WithParamInterface<int> {};

TEST_P(PausedRebalanceTest, LostRackIsRebuiltOnTheNewRack) {
  create_cluster(1);
  add_rack(12, GetParam());
  for (auto& [name, node] : nodes_) node.completes_copies = false;
  ASSERT_GT(call_leader(ControlRebalanceRequest{RebalanceAction::kStart}).total_move_count, 0);
  call_leader(ControlRebalanceRequest{RebalanceAction::kPause});
  stop_nodes({"r5n0"});
  call_leader(ChangeNodeRequest{NodeAction::kDeclareLost, "r5n0"});
  EXPECT_TRUE(wait_until([&] { return count_slots("r5n0") == 0; }));
  EXPECT_EQ(get_status().rebalance.remaining_move_count, 0) << "each would share the new rack";
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, PausedRebalanceTest, testing::Values(1, 3));

}  // namespace
}  // namespace dodeca
