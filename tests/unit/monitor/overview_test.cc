#include <gmock/gmock.h>

#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

class OverviewTest : public MonitorTest {
 protected:
  void SetUp() override { create_cluster(2); }

  // Also checks that the answer of each rack is that of `maintenance check`.
  RackSafety get_rack(const std::string& name) {
    const std::vector<RackSafety> racks = call_leader(GetOverviewRequest{}).racks;
    EXPECT_EQ(racks.size(), kSlotCount);
    for (const RackSafety& rack : racks) {
      const MaintenanceResponse check = call_leader(CheckMaintenanceRequest{{{}, {rack.rack}}, 1h});
      EXPECT_EQ(rack.is_safe() || rack.is_leased, !check.refusal) << rack.rack;
      const Refusal expected = check.refusal.value_or(Refusal{});
      const Refusal actual = rack.refusal.value_or(Refusal{});
      EXPECT_EQ(actual.message, expected.message);
      EXPECT_EQ(actual.blockers.size(), expected.blockers.size());
    }
    return *std::ranges::find(racks, name, &RackSafety::rack);
  }
  void lease_rack(const std::string& rack) {
    ASSERT_FALSE(call_leader(RequestMaintenanceRequest{{{}, {rack}}, 1h}).refusal);
  }
};

TEST_F(OverviewTest, CountsFailuresAndLeasesLikeACheck) {
  EXPECT_TRUE(get_rack("r0").is_safe() && get_rack("r0").leaves_spare_piece);
  stop_nodes({"r5n0"});
  EXPECT_TRUE(get_rack("r0").is_safe() && !get_rack("r0").leaves_spare_piece);
  lease_rack("r6");
  EXPECT_EQ(get_rack("r0").refusal.value().code, "TOO_FEW_PIECES");
  EXPECT_TRUE(get_rack("r5").is_safe());
  EXPECT_TRUE(get_rack("r6").is_leased);
}

TEST_F(OverviewTest, RackThatIsAlreadyDownLeavesNoSparePieceBesideALease) {
  stop_nodes({"r5n0", "r5n1"});
  EXPECT_TRUE(get_rack("r5").leaves_spare_piece);
  lease_rack("r6");
  EXPECT_TRUE(get_rack("r5").is_safe());
  EXPECT_FALSE(get_rack("r5").leaves_spare_piece);
}

TEST_F(OverviewTest, CountsMonitorsLikeACheck) {
  for (const int index : {3, 4}) get_monitor_process(index).crash(CrashMode::kKill);
  simulator_.run_for(5s);
  EXPECT_FALSE(get_rack("r0").is_safe());
  EXPECT_THAT(get_rack("r0").safe_nodes, testing::ElementsAre("r0n0", "r0n1"));
  EXPECT_TRUE(get_rack("r3").is_safe());
}

TEST_F(OverviewTest, ShowsTheQueue) {
  lease_rack("r6");
  lease_rack("r7");
  std::ignore =
      start_call(RequestMaintenanceRequest{{{}, {"r8"}}, 1h, "", true, 5min, 0, {"ada@desk"}});
  simulator_.run_for(1s);
  EXPECT_EQ(call_leader(GetOverviewRequest{}).queue.at(0).holder, "ada@desk");
}

TEST_F(OverviewTest, NextTransitionIsTheUrgentRebuildWhereThatApplies) {
  const auto get_delay = [this] {
    const ClusterStatus status = get_status();
    const auto node = std::ranges::find(status.nodes, "r5n0", &NodeStatus::name);
    return node->transitions.at(0).time - status.time;
  };
  stop_nodes({"r5n0"});
  EXPECT_GT(get_delay(), 29min);
  stop_nodes({"r6n0", "r6n1", "r7n0", "r7n1"});
  EXPECT_LE(get_delay(), 5min);
}

}  // namespace
}  // namespace dodeca
