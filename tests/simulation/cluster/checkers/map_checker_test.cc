#include "simulation/cluster/checkers/map_checker.h"

#include "map/availability.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

using testing::StartsWith;

constexpr ShardId kShard{GroupId{0}, 0};

// The destination of a move has failed after the switch of kShard. One batch then changes the
// number of synced owners, and switches the slot back.
class SwitchBackCheckTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, cluster_.get_node(source_)));
    const auto has_switched = [&] { return cluster_.get_map().get_slot(kShard).owner != source_; };
    ASSERT_TRUE(cluster_.simulator.run_until(has_switched, 1min));
  }

  ClusterMap make_map(int synced_count, bool is_switched_back) const {
    ClusterMap map = cluster_.get_map();
    SlotAssignment& assignment = map.groups[0].slots[kShard.slot];
    map.get_node(assignment.owner).is_up = false;
    for (SlotIndex slot = 1; slot < kSlotCount; ++slot) {
      map.get_node(map.get_slot({kShard.group, slot}).owner).has_reported = slot <= synced_count;
    }
    if (is_switched_back) std::swap(assignment.owner, assignment.previous_holder);
    EXPECT_EQ(get_synced_slots(map, kShard.group).size(), synced_count);
    return map;
  }

  // The parameters are the numbers of synced owners. Returns the violation.
  std::string check_batch(int initial_count, int count_at_switch_back, int final_count) {
    MapChecker checker(cluster_);
    checker.observe_command(make_map(initial_count, false));
    checker.observe_command(make_map(count_at_switch_back, false));
    checker.observe_command(make_map(count_at_switch_back, true));
    checker.observe_map(make_map(initial_count, false), make_map(final_count, true));
    return std::exchange(cluster_.report.violation, "");
  }

  ScriptedCluster cluster_{{.rack_count = 13, .node_count = 13, .group_count = 1}};
  NodeId source_ = cluster_.get_map().get_slot(kShard).owner;
};

TEST_F(SwitchBackCheckTest, AcceptsEighthReportEarlierInTheBatch) {
  EXPECT_EQ(check_batch(7, 8, 8), "");
}

TEST_F(SwitchBackCheckTest, AcceptsRestartLaterInTheBatch) { EXPECT_EQ(check_batch(8, 8, 7), ""); }

TEST_F(SwitchBackCheckTest, RejectsEighthReportLaterInTheBatch) {
  EXPECT_THAT(check_batch(7, 7, 8), StartsWith("P5: switch"));
}

TEST_F(SwitchBackCheckTest, RejectsRestartEarlierInTheBatch) {
  EXPECT_THAT(check_batch(8, 7, 7), StartsWith("P5: switch"));
}

}  // namespace
}  // namespace dodeca
