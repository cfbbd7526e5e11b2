#include "map/wave_planner.h"

#include <gtest/gtest.h>

#include "map/id_ranges.h"
#include "map/planner.h"
#include "support/random.h"
#include "unit/map/test_maps.h"

namespace dodeca {
namespace {

ClusterMap make_cluster(int rack_count, int nodes_per_rack, std::size_t group_count) {
  ClusterMap map = make_test_map(rack_count * nodes_per_rack, 0);
  for (int index = 0; index < std::ssize(map.nodes); ++index) {
    map.nodes[index].rack = fmt::format("r{:02}", index / nodes_per_rack);
  }
  map.groups = plan_initial_placement(map.nodes, group_count).value();
  return map;
}

NodeSet make_node_range(int first_id, int count) {
  NodeSet nodes;
  for (int index = 0; index < count; ++index) nodes.insert(NodeId(first_id + index));
  return nodes;
}

bool is_safe(const ClusterMap& map, const NodeSet& nodes, int min_piece_count) {
  return evaluate_maintenance(map, nodes, min_piece_count).outcome == AdmissionOutcome::kSafe;
}

void expect_safe_partition(const ClusterMap& map, const std::vector<NodeSet>& waves,
                           const NodeSet& nodes, int min_piece_count) {
  NodeSet planned_nodes;
  for (const NodeSet& wave : waves) {
    EXPECT_FALSE(wave.empty());
    EXPECT_TRUE(is_safe(map, wave, min_piece_count));
    for (const NodeId node : wave) EXPECT_TRUE(planned_nodes.insert(node).second);
  }
  EXPECT_EQ(planned_nodes, nodes);
  EXPECT_GE(waves.size(), get_min_wave_count(map, nodes, min_piece_count));
}

TEST(PlanWavesTest, TwelveRacksTakeOneWaveEachInOrder) {
  const std::vector<NodeSet> waves =
      plan_waves(make_cluster(12, 20, 4096), make_node_range(0, 240), 11);
  ASSERT_EQ(waves.size(), 12);
  for (int rack = 0; rack < 12; ++rack) EXPECT_EQ(waves[rack], make_node_range(20 * rack, 20));
}

TEST(PlanWavesTest, WaveCountFollowsTheTopologyAndTheSparePiece) {
  const struct {
    const char* name;
    int rack_count, nodes_per_rack, min_piece_count;
    std::size_t expected_wave_count, expected_lower_bound;
  } cases[] = {
      {"no spare piece", 12, 20, 10, 6, 6}, {"13 racks", 13, 20, 11, 13, 12},
      {"one rack", 1, 12, 11, 12, 12},      {"three pieces per rack", 4, 3, 10, 6, 6},
      {"1,000 nodes", 50, 20, 11, 50, 12},
  };
  for (const auto& test_case : cases) {
    SCOPED_TRACE(test_case.name);
    const ClusterMap map = make_cluster(test_case.rack_count, test_case.nodes_per_rack, 4096);
    const NodeSet nodes = make_node_range(0, test_case.rack_count * test_case.nodes_per_rack);
    const std::vector<NodeSet> waves = plan_waves(map, nodes, test_case.min_piece_count);
    expect_safe_partition(map, waves, nodes, test_case.min_piece_count);
    EXPECT_LE(waves.size(), test_case.expected_wave_count);
    EXPECT_EQ(get_min_wave_count(map, nodes, test_case.min_piece_count),
              test_case.expected_lower_bound);
  }
}

TEST(PlanWavesTest, NodesWithoutACommonGroupShareAWave) {
  const ClusterMap map = make_test_map(36, 36);
  EXPECT_EQ(plan_waves(map, {NodeId{0}, NodeId{12}, NodeId{24}}, 11).size(), 1);
  EXPECT_EQ(plan_waves(map, {NodeId{0}, NodeId{11}}, 11).size(), 2);
  EXPECT_TRUE(plan_waves(map, {}, 11).empty());
}

TEST(PlanWavesTest, FullDiskUsesASparePiece) {
  ClusterMap map = make_test_map(12, 1);
  const NodeSet nodes = make_node_range(0, 12);
  map.nodes[0].is_disk_full = true;
  expect_safe_partition(map, plan_waves(map, nodes, 10), nodes, 10);
  EXPECT_EQ(get_min_wave_count(map, make_node_range(1, 2), 10), 2);
  map.nodes[1].is_disk_full = true;
  EXPECT_EQ(plan_waves(map, nodes, 10).size(), 12) << "no node is omitted";
  map.nodes[2].is_disk_full = true;
  EXPECT_EQ(plan_waves(map, nodes, 10).size(), 6) << "the group accepts no writes anyway";
}

TEST(PlanWavesTest, ImprovesOnFirstFit) {
  // The conflicts form the path 0, 8, 16, 24, and the racks' names order it as 0, 24, 8, 16.
  ClusterMap map = make_test_map(48, 48);
  map.nodes[0].rack = "a";
  map.nodes[24].rack = "b";
  map.nodes[8].rack = "c";
  map.nodes[16].rack = "d";
  EXPECT_EQ(plan_waves(map, {NodeId{0}, NodeId{8}, NodeId{16}, NodeId{24}}, 11),
            (std::vector<NodeSet>{{NodeId{0}, NodeId{16}}, {NodeId{8}, NodeId{24}}}));
}

TEST(WavePlannerTest, RandomPlansAreSafeAndSubsetsAreMaximal) {
  for (int seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto draw_between = [&](int low, int high) -> int {
      return random.draw_between(low, high);
    };
    ClusterMap map = make_cluster(draw_between(4, 20), draw_between(3, 8), 1 << draw_between(1, 6));
    const int min_piece_count = draw_between(10, 11);
    const int selected_percent = draw_between(5, 100);
    NodeSet nodes;
    for (const NodeId id : get_node_ids(map)) {
      if (draw_between(1, 100) <= selected_percent) nodes.insert(id);
    }
    expect_safe_partition(map, plan_waves(map, nodes, min_piece_count), nodes, min_piece_count);

    for (int count = draw_between(0, 4); count > 0; --count) {
      map.nodes[random.draw_below(map.nodes.size())].is_up = false;
    }
    for (int count = draw_between(0, 4); count > 0; --count) {
      map.nodes[random.draw_below(map.nodes.size())].is_disk_full = true;
    }
    const NodeSet subset = find_largest_safe_subset(map, nodes, min_piece_count);
    EXPECT_TRUE(std::ranges::includes(nodes, subset));
    EXPECT_TRUE(is_safe(map, subset, min_piece_count));
    for (const NodeId node : nodes) {
      NodeSet superset = subset;
      if (superset.insert(node).second) EXPECT_FALSE(is_safe(map, superset, min_piece_count));
    }
  }
}

TEST(FindLargestSafeSubsetTest, KeepsTheRacksThatFit) {
  ClusterMap map = make_cluster(12, 20, 4096);
  EXPECT_EQ(find_largest_safe_subset(map, make_node_range(0, 60), 10), make_node_range(0, 40));
  map.nodes[45].is_up = false;
  EXPECT_EQ(find_largest_safe_subset(map, make_node_range(0, 60), 11), make_node_range(40, 20));
  map.nodes[5].lease = Lease{};
  EXPECT_TRUE(find_largest_safe_subset(map, make_node_range(0, 60), 11).contains(NodeId{5}));
}

TEST(EvaluateMaintenanceTest, SparePieceIsRequiredOnlyWhereAPieceIsLost) {
  ClusterMap map = make_test_map(12, 1);
  EXPECT_TRUE(is_safe(map, {NodeId{0}}, 11));
  map.nodes[1].is_up = false;
  EXPECT_EQ(evaluate_maintenance(map, {NodeId{0}}, 11).required_count, 11);
  map.nodes[2].is_up = false;
  EXPECT_TRUE(is_safe(map, {NodeId{1}}, 11));
  map.nodes[3].is_up = false;
  EXPECT_FALSE(is_safe(map, {NodeId{1}}, 11));
}

TEST(QueuedRequestTest, IsDelayedByYoungerLeasesTogether) {
  ClusterMap map = make_test_map(36, 36);
  map.nodes[1].lease = map.nodes[2].lease = Lease{};
  map.nodes[1].is_up = false;
  const QueuedRequest request{{NodeId{0}}, 10, {NodeId{1}, NodeId{2}}};
  EXPECT_TRUE(is_safe_after_leases(map, request));
  EXPECT_FALSE(would_delay_request(map, {NodeId{3}}, request));
  map.nodes[3].lease = Lease{};
  EXPECT_TRUE(would_delay_request(map, {NodeId{4}}, request));
  EXPECT_FALSE(would_delay_request(map, {NodeId{18}}, request)) << "it has no common group";
  map.nodes[5].is_up = map.nodes[6].is_up = false;
  EXPECT_FALSE(is_safe_after_leases(map, request));
}

}  // namespace
}  // namespace dodeca
