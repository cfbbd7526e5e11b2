#include "simulation/cluster/scripted_cluster.h"

namespace dodeca {
namespace {

// Flips a bit in row `rows_by_node[index]` on each node, and returns the count of an audit.
int count_pieces_after_damage(const std::vector<RowIndex>& rows_by_node) {
  ScriptedCluster cluster({.group_count = 1});
  EXPECT_TRUE(cluster.put_object("object", 6 * kRowSize));
  cluster.simulator.run_for(3s);
  for (std::size_t index = 0; index < rows_by_node.size(); ++index) {
    cluster.get_nodes()[index]->disk->flip_bit(
        "segment-000000000001", rows_by_node[index] * kMaxBlockSize + kMaxBlockSize / 2);
  }
  int piece_count = -1;
  FixityCollector collector(
      [&](const ObjectFixity& object) { piece_count = object.count_verified_pieces(); });
  Machine& machine = cluster.get_operator();
  const auto report = cluster.simulator.run_task(
      *machine.process, audit_cluster(*machine.connection, {.fixity = &collector}));
  EXPECT_EQ(report.value().damaged_piece_count, rows_by_node.size());
  EXPECT_EQ(report.value().lost_keys.empty(), piece_count >= kDataSlotCount);
  return piece_count;
}

TEST(ManifestTest, CountsThePiecesOfTheMostDamagedRow) {
  EXPECT_EQ(count_pieces_after_damage({}), 12);
  EXPECT_EQ(count_pieces_after_damage({0, 1, 2, 3, 4, 5}), 11);
  EXPECT_EQ(count_pieces_after_damage({1, 1, 1, 1, 2, 2}), 8);
  EXPECT_EQ(count_pieces_after_damage({5, 5, 5, 5, 5}), 7);
}

}  // namespace
}  // namespace dodeca
