#include <gtest/gtest.h>

#include "unit/monitor/test_states.h"

namespace dodeca {
namespace {

constexpr ShardId kFirstShard{GroupId{0}, 0};
constexpr ShardId kSecondShard{GroupId{0}, 1};
constexpr NodeId kSource{0};
constexpr NodeId kDestination{12};
constexpr NodeId kNeighbor{13};

// Slot 0 has switched from the rack r0 to r12, and is not released.
class RackSpreadTest : public testing::Test {
 protected:
  RackSpreadTest() {
    EXPECT_TRUE(apply_command(command::PlanMoves{{{kFirstShard, kSource, kDestination}}}));
    EXPECT_TRUE(apply_command(
        command::SwitchSlot{get_process(map_, kDestination), get_ownership(map_, kFirstShard)}));
  }

  bool apply_command(Command command) {
    return !apply_batch(state_, {.commands = {std::move(command)}}).error;
  }
  bool switch_back() {
    EXPECT_TRUE(apply_command(command::SetLiveness{get_process(map_, kDestination), false}));
    return apply_command(command::SwitchBack{get_ownership(map_, kFirstShard)});
  }
  void rebuild_second_slot_on_neighbor() {
    const NodeId owner = map_.get_slot(kSecondShard).owner;
    ASSERT_TRUE(apply_command(command::SetLiveness{get_process(map_, owner), false}));
    ASSERT_TRUE(apply_command(command::ChangeNode{owner, NodeAction::kDeclareLost}));
    ASSERT_TRUE(apply_command(command::RebuildSlot{
        get_ownership(map_, kSecondShard), {owner, map_.get_node(owner).fence_epoch}, kNeighbor}));
  }

  MonitorState state_ = make_test_state(14, 1);
  ClusterMap& map_ = state_.map;
};

TEST_F(RackSpreadTest, SwitchBackCancelsAMoveIntoTheRackOfTheSource) {
  map_.get_node(kNeighbor).rack = "r0";
  ASSERT_TRUE(apply_command(command::PlanMoves{{{kSecondShard, NodeId{1}, kNeighbor}}}));
  ASSERT_TRUE(switch_back());
  EXPECT_EQ(map_.get_slot(kSecondShard).destination, kNoNode);
}

TEST_F(RackSpreadTest, SlotDoesNotSwitchBackIntoARackThatAnotherSlotHasTaken) {
  map_.get_node(kNeighbor).rack = "r0";
  rebuild_second_slot_on_neighbor();
  EXPECT_FALSE(switch_back());
}

TEST_F(RackSpreadTest, InterruptedMoveIsNotRepeatedIntoARackThatAnotherSlotHasTaken) {
  map_.get_node(kNeighbor).rack = "r12";
  ASSERT_TRUE(switch_back());
  rebuild_second_slot_on_neighbor();
  ASSERT_TRUE(apply_command(command::ReleaseSlot{get_process(map_, kSource), map_.epoch,
                                                 get_ownership(map_, kFirstShard)}));
  EXPECT_EQ(map_.get_slot(kFirstShard).destination, kNoNode);
}

}  // namespace
}  // namespace dodeca
