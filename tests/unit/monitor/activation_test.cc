#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

class ActivationTest : public MonitorTest {
 protected:
  ActivationTest() {
    for (int rack = 0; rack < kSlotCount; ++rack) add_rack(rack, rack == 0 ? 2 : 1);
    simulator_.run_for(2s);
  }
  bool wait_until_active() {
    return wait_until([&] { return get_map().header.placement_state == PlacementState::kActive; });
  }
};

TEST_F(ActivationTest, SlotsOfANodeThatDiedBeforeTheActivationAreRebuilt) {
  nodes_["r0n1"].is_running = false;
  call_leader(InitializePlacementRequest{16});
  ASSERT_TRUE(wait_until_active());
  call_leader(ChangeNodeRequest{NodeAction::kDeclareLost, "r0n1"});
  EXPECT_TRUE(wait_until([&] { return count_slots("r0n0") == 16; }));
}

TEST_F(ActivationTest, PlacementThatCouldNotBeRebuiltIsRefused) {
  stop_nodes({"r1n0", "r2n0", "r3n0", "r4n0", "r5n0"});
  EXPECT_TRUE(
      has_error_code(try_call(InitializePlacementRequest{16}), ErrorCode::kFailedPrecondition));
}

}  // namespace
}  // namespace dodeca
