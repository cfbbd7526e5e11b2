#include "cli/lease_verification.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

TEST(LeaseVerificationTest, RefusesAGrantThatLeavesFewerPiecesThanRequested) {
  ClusterMap map{.header = {PlacementState::kActive}, .groups = {PlacementGroup{}}};
  for (int slot = 0; slot < kSlotCount; ++slot) {
    map.nodes.push_back({.name = fmt::format("n{}", slot), .is_up = true, .has_reported = true});
    map.groups[0].slots[slot].owner = NodeId(slot);
  }
  map.nodes[0].lease = {LeaseState::kGranted};
  EXPECT_FALSE(verify_piece_count(map, {"n0"}, 11));

  map.nodes[1].is_up = false;
  EXPECT_FALSE(verify_piece_count(map, {"n0"}, 10));
  EXPECT_EQ(verify_piece_count(map, {"n0"}, 11).value_or(Refusal{}).code, "TOO_FEW_PIECES");

  map.nodes[0].is_up = false;  // Its lease takes no piece away.
  EXPECT_FALSE(verify_piece_count(map, {"n0"}, 11));
}

}  // namespace
}  // namespace dodeca
