#include "monitor/state/map_invariants.h"

#include <gtest/gtest.h>

#include "unit/map/test_maps.h"

namespace dodeca {
namespace {

TEST(MapInvariantsDeathTest, AbortsOnlyForANewViolation) {
  const ClusterMap valid_map = make_test_map(12, 1);
  ASSERT_TRUE(check_map_invariants(valid_map));
  void (*const corruptions[])(NodeInfo&) = {
      [](NodeInfo& node) { node.membership = NodeMembership::kOut; },
      [](NodeInfo& node) { node.lease = Lease{LeaseState::kPending}; },
      [](NodeInfo& node) { node.incomplete_groups = {GroupId{1}, GroupId{0}}; }};
  for (const auto corrupt_node : corruptions) {
    ClusterMap map = valid_map;
    corrupt_node(map.nodes[0]);
    EXPECT_DEATH(assert_map_transition(valid_map, map), "is invalid");
    assert_map_transition(map, map);
  }
}

}  // namespace
}  // namespace dodeca
