#include "monitor/leader/isolation_detector.h"

#include <gtest/gtest.h>

#include "map/id_ranges.h"

namespace dodeca {
namespace {

// Node i is in rack i modulo 12.
class IsolationDetectorTest : public testing::Test {
 protected:
  static constexpr int kNodeCount = 24;

  IsolationDetectorTest() {
    for (int index = 0; index < kNodeCount; ++index) {
      map_.nodes.push_back({.rack = std::to_string(index % kSlotCount), .is_up = true});
    }
  }

  void report_node(int reporter, int subject) {
    if (reporter != subject) unreachable_nodes_[NodeId(reporter)].push_back(NodeId(subject));
  }

  NodeSet find_isolated_nodes_after(Duration duration) {
    IsolationDetector::Reports reports;
    for (const NodeId id : get_node_ids(map_)) reports[id] = {&unreachable_nodes_[id]};
    for (const TimePoint end_time = time_ + duration; time_ <= end_time; time_ += 250ms) {
      detector_.update_isolation(map_, reports, time_, /*is_new_leader=*/false);
    }
    NodeSet nodes;
    for (const NodeId id : get_node_ids(map_)) {
      if (detector_.is_isolated(id)) nodes.insert(id);
    }
    return nodes;
  }

 private:
  ClusterMap map_;
  std::map<NodeId, std::vector<NodeId>> unreachable_nodes_;
  IsolationDetector detector_;
  TimePoint time_;
};

TEST_F(IsolationDetectorTest, IgnoresTwoNodesThatReachNoPeer) {
  for (const int reporter : {0, 1}) report_node(reporter, 2);
  EXPECT_EQ(find_isolated_nodes_after(6s), NodeSet());
  for (int subject = 3; subject < kNodeCount; ++subject) {
    for (const int reporter : {0, 1}) report_node(reporter, subject);
  }
  EXPECT_EQ(find_isolated_nodes_after(1min), NodeSet());
}

TEST_F(IsolationDetectorTest, BlamesTheSmallerSideOfAPartition) {
  for (int peer = 2; peer < kNodeCount; ++peer) {
    for (const int node : {0, 1}) {
      report_node(node, peer);
      report_node(peer, node);
    }
  }
  EXPECT_EQ(find_isolated_nodes_after(2s), NodeSet({NodeId{0}, NodeId{1}}));
  EXPECT_EQ(find_isolated_nodes_after(1min), NodeSet({NodeId{0}, NodeId{1}}));
}

TEST_F(IsolationDetectorTest, IsolatesANodeThatOnlyTwoRacksCannotReach) {
  for (const int reporter : {0, 1}) report_node(reporter, 2);
  EXPECT_EQ(find_isolated_nodes_after(10s), NodeSet({NodeId{2}}));
}

}  // namespace
}  // namespace dodeca
