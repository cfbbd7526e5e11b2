#include "monitor/status/capacity.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

constexpr std::size_t kGroupCount = 10;

// 12 nodes with a slot of each group, a capacity of 1,000 bytes and a reserve of 100.
std::vector<NodeCapacity> make_nodes() {
  std::vector<NodeCapacity> nodes;
  nodes.reserve(kSlotCount);
  for (int index = 0; index < kSlotCount; ++index) {
    nodes.push_back({std::to_string(index), kGroupCount, 300, {100, 1000, 900}});
  }
  return nodes;
}

ClusterStatus make_status(const std::vector<NodeCapacity>& nodes) {
  ClusterStatus status;
  fill_capacity(nodes, kGroupCount, status);
  return status;
}

TEST(CapacityTest, ReclaimableBytesAreFreeAndTheReserveIsNot) {
  const ClusterStatus status = make_status(make_nodes());
  EXPECT_EQ(status.raw_used_bytes, 12 * 300);
  EXPECT_EQ(status.raw_reclaimable_bytes, 12 * 100);
  EXPECT_EQ(status.raw_capacity_bytes, 12 * 1000);
  EXPECT_EQ(status.usable->used_bytes, 8 * 200);
  EXPECT_EQ(status.usable->capacity_bytes, 8 * 900);
}

TEST(CapacityTest, SmallestNodeLimitsAndANodeWithoutSlotsAddsNothing) {
  std::vector<NodeCapacity> nodes = make_nodes();
  nodes[4].space.writable_capacity_bytes = 400;
  nodes.push_back({"empty", 0, 0, {0, 5000, 4900}});
  const ClusterStatus status = make_status(nodes);
  EXPECT_EQ(status.raw_capacity_bytes, 17'000);
  EXPECT_EQ(status.usable->capacity_bytes, 8 * 400);
  EXPECT_EQ(status.usable->limiting_node, "4");
}

TEST(CapacityTest, FreeSpaceOfASharedFileSystemCountsOnce) {
  std::vector<NodeCapacity> nodes = make_nodes();
  for (NodeCapacity& node : nodes) {
    node.space.file_system_id = 1;
    node.space.file_system_free_bytes = 1300;
  }
  const ClusterStatus status = make_status(nodes);
  EXPECT_EQ(status.raw_capacity_bytes, 12 * 300 + 1300);
  EXPECT_EQ(status.usable->capacity_bytes, 8 * 400);
}

TEST(CapacityTest, NodeBeyondItsLimitLeavesNoFreeBytes) {
  std::vector<NodeCapacity> nodes = make_nodes();
  nodes[0].used_bytes = 1500;
  const ClusterStatus status = make_status(nodes);
  EXPECT_EQ(status.usable->capacity_bytes, status.usable->used_bytes);
}

}  // namespace
}  // namespace dodeca
