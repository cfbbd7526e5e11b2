#include "map/planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "map/placement_topology.h"
#include "support/random.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kTebibyte = 1ULL << 40;

void add_nodes(ClusterMap& map, int rack, int node_count,
               std::uint64_t capacity_bytes = 16 * kTebibyte) {
  map.nodes.insert(map.nodes.end(), node_count,
                   {.rack = std::to_string(rack), .capacity_bytes = capacity_bytes, .is_up = true});
}

ClusterMap make_cluster(int rack_count, int nodes_per_rack, std::size_t group_count) {
  ClusterMap map;
  for (int rack = 0; rack < rack_count; ++rack) add_nodes(map, rack, nodes_per_rack);
  map.groups = plan_initial_placement(map.nodes, group_count).value();
  return map;
}

std::vector<ShardId> list_shards(const ClusterMap& map, NodeId node) {
  std::vector<ShardId> shards;
  for (std::uint32_t group = 0; group < map.groups.size(); ++group) {
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (map.groups[group].slots[slot].owner == node) shards.push_back({GroupId{group}, slot});
    }
  }
  return shards;
}

std::vector<int> count_slots(const ClusterMap& map, int first_slot = 0) {
  std::vector<int> counts(map.nodes.size());
  for (const PlacementGroup& group : map.groups) {
    for (int slot = first_slot; slot < kSlotCount; ++slot) {
      ++counts.at(to_integer(group.slots[slot].owner));
    }
  }
  return counts;
}

std::map<std::string, int> count_pieces_by_rack(const ClusterMap& map,
                                                const PlacementGroup& group) {
  std::map<std::string, int> counts;
  for (const SlotAssignment& slot : group.slots) ++counts[map.get_node(slot.owner).rack];
  return counts;
}

std::vector<double> compute_shares(const ClusterMap& map) {
  return compute_slot_shares(map.nodes, build_topology(map.nodes, is_eligible_node),
                             map.groups.size());
}

// Also checks that the moves are valid in any order.
void apply_moves(ClusterMap& map, const std::vector<PlannedMove>& moves) {
  std::set<std::pair<GroupId, std::string>> departed_racks;
  for (const PlannedMove& move : moves) {
    ASSERT_EQ(map.get_slot(move.shard).owner, move.source);
    ASSERT_EQ(map.get_node(move.destination).membership, NodeMembership::kIn);
    for (const SlotAssignment& slot : map.get_group(move.shard.group).slots) {
      ASSERT_NE(slot.owner, move.destination);
      ASSERT_NE(slot.previous_holder, move.destination);
    }
    const std::string& rack = map.get_node(move.source).rack;
    if (rack != map.get_node(move.destination).rack) departed_racks.emplace(move.shard.group, rack);
  }
  for (const PlannedMove& move : moves) {
    const std::string& rack = map.get_node(move.destination).rack;
    ASSERT_TRUE(rack == map.get_node(move.source).rack ||
                !departed_racks.contains({move.shard.group, rack}));
    map.get_slot(move.shard).owner = move.destination;
  }
}

// Owners are distinct, and no rack with an unused node has 2 pieces fewer than another rack.
void expect_even_spread(const ClusterMap& map) {
  std::map<std::string, int> node_counts;
  for (const NodeInfo& node : map.nodes) node_counts[node.rack] += is_eligible_node(node) ? 1 : 0;
  for (const PlacementGroup& group : map.groups) {
    std::set<NodeId> owners;
    for (const SlotAssignment& slot : group.slots) owners.insert(slot.owner);
    ASSERT_EQ(owners.size(), kSlotCount);
    std::map<std::string, int> piece_counts = count_pieces_by_rack(map, group);
    int max_piece_count = 0;
    for (const auto& [rack, count] : piece_counts)
      max_piece_count = std::max(max_piece_count, count);
    for (const auto& [rack, node_count] : node_counts) {
      ASSERT_GE(piece_counts[rack], std::min(node_count, max_piece_count - 1)) << "rack=" << rack;
    }
  }
}

void expect_balanced(const ClusterMap& map) {
  expect_even_spread(map);
  const std::vector<int> counts = count_slots(map);
  const std::vector<double> shares = compute_shares(map);
  for (std::size_t node = 0; node < counts.size(); ++node) {
    ASSERT_NEAR(counts[node], shares[node], 1 - kShareTolerance) << "node=" << node;
  }
  EXPECT_TRUE(plan_rebalance(map, {}).empty());
}

void expect_even_parity(const ClusterMap& map, double tolerance) {
  const std::vector<int> counts = count_slots(map);
  const std::vector<int> parity_counts = count_slots(map, kDataSlotCount);
  for (std::size_t node = 0; node < counts.size(); ++node) {
    ASSERT_NEAR(parity_counts[node], counts[node] / 3.0, tolerance) << "node=" << node;
  }
}

std::size_t count_peers(const ClusterMap& map, NodeId node) {
  std::set<NodeId> members;
  for (const ShardId shard : list_shards(map, node)) {
    for (const SlotAssignment& slot : map.get_group(shard.group).slots) members.insert(slot.owner);
  }
  return members.size() - 1;
}

std::vector<PlannedMove> rebalance_and_check(ClusterMap& map) {
  std::vector<PlannedMove> moves = plan_rebalance(map, {});
  EXPECT_EQ(plan_rebalance(map, {}), moves);
  EXPECT_TRUE(std::ranges::is_sorted(moves, {}, &PlannedMove::shard));
  apply_moves(map, moves);
  expect_balanced(map);
  return moves;
}

TEST(InitialPlacementTest, RejectsInvalidInput) {
  ClusterMap map = make_cluster(12, 1, 1);
  EXPECT_TRUE(has_error_code(plan_initial_placement(map.nodes, 0), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error_code(plan_initial_placement(map.nodes, 6), ErrorCode::kInvalidArgument));
  map.nodes[0].membership = NodeMembership::kDraining;
  EXPECT_TRUE(has_error_code(plan_initial_placement(map.nodes, 8), ErrorCode::kFailedPrecondition));
}

TEST(InitialPlacementTest, BalancesSlotsParityAndPeers) {
  const ClusterMap map = make_cluster(12, 20, 4096);
  EXPECT_EQ(make_cluster(12, 20, 4096), map);
  expect_balanced(map);
  expect_even_parity(map, 1.5);
  for (std::uint16_t node = 0; node < 240; ++node) EXPECT_GE(count_peers(map, NodeId{node}), 218);
}

TEST(InitialPlacementTest, FollowsCapacityWithinRackLimits) {
  const struct {
    const char* name;
    int equal_rack_count;  // Racks of one node of 16 TiB, beside one rack with the nodes below.
    std::vector<std::uint64_t> tebibytes;
    std::vector<int> expected_counts;
  } cases[] = {
      {"12 racks: a large rack takes one slot per group", 11, {16, 48}, {256, 768}},
      {"12 racks: a small rack takes one slot per group", 11, {1, 3}, {256, 768}},
      {"16 racks: proportional", 15, {4, 12}, {192, 576}},
      {"16 racks: a large rack is limited", 15, {100, 300}, {256, 768}},
      {"11 racks: a node takes at most one slot per group", 10, {1, 1, 100}, {512, 512, 1024}},
  };
  for (const auto& [name, equal_rack_count, tebibytes, expected_counts] : cases) {
    ClusterMap map;
    for (const std::uint64_t size : tebibytes) add_nodes(map, 99, 1, size * kTebibyte);
    for (int rack = 0; rack < equal_rack_count; ++rack) add_nodes(map, rack, 1);
    map.groups = plan_initial_placement(map.nodes, 1024).value();
    std::vector<int> counts = count_slots(map);
    counts.resize(tebibytes.size());
    EXPECT_EQ(counts, expected_counts) << name;
    expect_balanced(map);
  }
}

TEST(RebalanceTest, NewRackTakesOnlyItsShare) {
  const struct {
    int rack_count;
    int nodes_per_rack;
    std::size_t group_count;
  } cases[] = {{12, 20, 4096}, {12, 20, 1024}, {12, 20, 16384}, {12, 3, 4096},   {12, 3, 256},
               {12, 3, 64},    {12, 1, 4096},  {12, 1, 256},    {49, 20, 16384}, {4, 5, 1024}};
  for (const auto& [rack_count, nodes_per_rack, group_count] : cases) {
    SCOPED_TRACE(fmt::format("{}x{} group_count={}", rack_count, nodes_per_rack, group_count));
    ClusterMap map = make_cluster(rack_count, nodes_per_rack, group_count);
    add_nodes(map, rack_count, nodes_per_rack);
    const std::vector<PlannedMove> moves = rebalance_and_check(map);
    const double new_rack_share = kSlotCount * group_count / (rack_count + 1.0);
    EXPECT_LE(moves.size(), 1.02 * new_rack_share);
    const double node_share = new_rack_share / nodes_per_rack;
    for (const int count : count_slots(map)) EXPECT_NEAR(count, node_share, 1);
    expect_even_parity(map, 3);
  }
}

TEST(RebalanceTest, SpreadsSourcesAndPeersOfNewNodes) {
  ClusterMap map = make_cluster(12, 20, 4096);
  add_nodes(map, 12, 20);
  std::map<NodeId, int> counts_by_source;
  std::map<NodeId, std::set<NodeId>> sources_by_destination;
  for (const PlannedMove& move : rebalance_and_check(map)) {
    ++counts_by_source[move.source];
    sources_by_destination[move.destination].insert(move.source);
  }
  EXPECT_EQ(counts_by_source.size(), 240);
  for (const auto& [source, count] : counts_by_source) EXPECT_NEAR(count, 15, 1);
  EXPECT_EQ(sources_by_destination.size(), 20);
  for (const auto& [destination, sources] : sources_by_destination) {
    EXPECT_GE(sources.size(), 110);
    EXPECT_GE(count_peers(map, destination), 235);
  }
}

TEST(RebalanceTest, OversizedNewRackTakesAtMostOneSlotPerGroup) {
  ClusterMap map = make_cluster(12, 20, 4096);
  add_nodes(map, 12, 40);
  EXPECT_EQ(rebalance_and_check(map).size(), 40 * (4096 / 40));
  expect_even_parity(map, 3);
}

TEST(RebalanceTest, DrainMovesOnlySlotsOfDrainedNode) {
  for (const int rack_count : {12, 20}) {
    ClusterMap map = make_cluster(rack_count, 20, 4096);
    map.nodes[7].membership = NodeMembership::kDraining;
    const std::size_t slot_count = count_slots(map)[7];
    EXPECT_EQ(rebalance_and_check(map).size(), slot_count) << "rack_count=" << rack_count;
    expect_even_parity(map, 3);
  }
}

TEST(RebalanceTest, LeavesLostSlotsToRebuild) {
  ClusterMap map = make_cluster(12, 3, 256);
  map.nodes[0].membership = NodeMembership::kOut;
  EXPECT_TRUE(plan_rebalance(map, {}).empty());
}

TEST(RebalanceTest, LostRackDoesNotRelaxSpread) {
  ClusterMap map = make_cluster(12, 2, 256);
  map.nodes[0].membership = map.nodes[1].membership = NodeMembership::kOut;
  add_nodes(map, 5, 6);
  const std::vector<PlannedMove> moves = plan_rebalance(map, {});
  EXPECT_FALSE(moves.empty());
  apply_moves(map, moves);
  for (const PlacementGroup& group : map.groups) {
    ASSERT_EQ(count_pieces_by_rack(map, group).size(), kSlotCount);
  }
}

TEST(RebalanceTest, NeverChoosesPreviousHolder) {
  ClusterMap map = make_cluster(12, 1, 64);
  add_nodes(map, 12, 1);
  for (int group = 0; group < 60; ++group) map.groups[group].slots[0].previous_holder = NodeId{12};
  const std::vector<PlannedMove> moves = plan_rebalance(map, {});
  EXPECT_EQ(moves.size(), 4);
  apply_moves(map, moves);
}

TEST(RebalanceTest, StopsAtFullRatio) {
  ClusterMap map = make_cluster(12, 3, 256);
  add_nodes(map, 12, 3);
  map.nodes[0].membership = NodeMembership::kDraining;
  const std::vector<PlannedMove> moves =
      plan_rebalance(map, {.bytes_per_slot = kTebibyte, .full_ratio = 0.5});
  EXPECT_EQ(moves.size(), 3 * 8);
  for (const PlannedMove& move : moves) EXPECT_EQ(move.source, NodeId{0});
  apply_moves(map, moves);
}

void add_random_nodes(ClusterMap& map, Random& random, int rack) {
  for (auto count = random.draw_between(1, 5); count > 0; --count) {
    add_nodes(map, rack, 1, random.draw_between(4, random.draw_bool(0.05) ? 400 : 16) * kTebibyte);
  }
}

void apply_random_change(ClusterMap& map, Random& random) {
  if (random.draw_bool(0.5)) {
    add_random_nodes(map, random, static_cast<int>(random.draw_below(20)));
  } else if (random.draw_bool(0.3)) {
    random.draw_element(map.nodes).capacity_bytes *= 2;
  } else if (std::ranges::count_if(map.nodes, is_eligible_node) > kSlotCount) {
    random.draw_element(map.nodes).membership = NodeMembership::kDraining;
  }
}

TEST(RebalanceTest, BalancesRandomClustersAfterRandomChanges) {
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    ClusterMap map;
    const auto rack_count = random.draw_between(1, 16);
    for (int rack = 0; rack < rack_count || map.nodes.size() < kSlotCount; ++rack) {
      add_random_nodes(map, random, static_cast<int>(rack % rack_count));
    }
    map.groups = plan_initial_placement(map.nodes, 1 << random.draw_below(9)).value();
    expect_balanced(map);
    for (int round = 0; round < 3; ++round) {
      for (auto count = random.draw_between(1, 4); count > 0; --count) {
        apply_random_change(map, random);
      }
      rebalance_and_check(map);
    }
  }
}

std::vector<ShardId> lose_node(ClusterMap& map, NodeId node) {
  map.get_node(node).membership = NodeMembership::kOut;
  map.get_node(node).is_up = false;
  return list_shards(map, node);
}

TEST(RebuildTest, SpreadsLostNodeOverItsRack) {
  ClusterMap map = make_cluster(12, 20, 4096);
  const std::vector<ShardId> shards = lose_node(map, NodeId{0});
  const std::vector<PlannedMove> moves = plan_rebuild(map, shards, {}, true);
  EXPECT_EQ(moves.size(), shards.size());
  apply_moves(map, moves);
  expect_balanced(map);
  expect_even_parity(map, 3);
}

TEST(RebuildTest, SharesRackOnlyIfAllowed) {
  ClusterMap map = make_cluster(12, 2, 64);
  std::vector<ShardId> shards = lose_node(map, NodeId{0});
  std::ranges::copy(lose_node(map, NodeId{1}), std::back_inserter(shards));
  EXPECT_TRUE(plan_rebuild(map, shards, {}, false).empty());
  const std::vector<PlannedMove> moves = plan_rebuild(map, shards, {}, true);
  EXPECT_EQ(moves.size(), 64);
  apply_moves(map, moves);
  expect_even_spread(map);
}

TEST(RebuildTest, StaysInRackThatAlreadyHasTwoPieces) {
  ClusterMap map = make_cluster(12, 1, 1);
  add_nodes(map, 0, 2);
  map.get_slot(list_shards(map, NodeId{1}).at(0)).owner = NodeId{12};
  map.nodes[1].membership = NodeMembership::kDraining;
  const std::vector<PlannedMove> moves = plan_rebuild(map, lose_node(map, NodeId{0}), {}, false);
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].destination, NodeId{13});
}

TEST(RebuildTest, SkipsUnsuitableDestinations) {
  const struct {
    const char* name;
    void (*change_map)(ClusterMap&);
    std::size_t expected_move_count;
  } cases[] = {
      {"suitable", [](ClusterMap&) {}, 1},
      {"down", [](ClusterMap& map) { map.nodes[12].is_up = false; }, 0},
      {"leased", [](ClusterMap& map) { map.nodes[12].lease.emplace(); }, 0},
      {"full", [](ClusterMap& map) { map.nodes[12].capacity_bytes = kTebibyte; }, 0},
      {"draining", [](ClusterMap& map) { map.nodes[12].membership = NodeMembership::kDraining; },
       0},
      {"move to cancel", [](ClusterMap& map) { map.groups[0].slots[5].destination = NodeId{12}; },
       1},
      {"holder", [](ClusterMap& map) { map.groups[0].slots[5].previous_holder = NodeId{12}; }, 0},
  };
  for (const auto& [name, change_map, expected_move_count] : cases) {
    ClusterMap map = make_cluster(12, 1, 1);
    add_nodes(map, 12, 1);
    change_map(map);
    // The one spare node can take only one slot of the group. The last two shards do not exist.
    const std::vector<ShardId> shards = {
        {GroupId{0}, 0}, {GroupId{0}, 0}, {GroupId{0}, 1}, {GroupId{0}, 12}, {GroupId{1}, 0}};
    EXPECT_EQ(plan_rebuild(map, shards, {.bytes_per_slot = kTebibyte}, true).size(),
              expected_move_count)
        << name;
  }
}

}  // namespace
}  // namespace dodeca
