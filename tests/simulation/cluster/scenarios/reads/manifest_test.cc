#include "simulation/cluster/harness/scripted_cluster.h"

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
    // Otherwise the read of another owner's repair can make it repair its piece before its scan.
    cluster.set_free_bytes(*cluster.get_nodes()[index], 0);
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

TEST(ManifestTest, CountsNoDamagedPieceThatIsRepairedDuringTheAudit) {
  constexpr int kObjectCount = 40;
  ScriptedCluster cluster({.group_count = 1});
  for (int index = 0; index < kObjectCount; ++index)
    ASSERT_TRUE(cluster.put_object(std::to_string(index), kRowSize));
  cluster.simulator.run_for(3s);
  SimulatedDisk& disk = *cluster.get_nodes()[0]->disk;
  for (int index = 0; index < kObjectCount; ++index)
    disk.flip_bit("segment-000000000001", index * kMaxBlockSize + kMaxBlockSize / 2);
  disk.get_options().device = {50ms, 100'000'000};

  std::map<int, int> object_count_by_piece_count;
  FixityCollector collector([&](const ObjectFixity& object) {
    ++object_count_by_piece_count[object.count_verified_pieces()];
  });
  Machine& machine = cluster.get_operator();
  const auto report = cluster.simulator.run_task(
      *machine.process, audit_cluster(*machine.connection, {.fixity = &collector}));
  ASSERT_EQ(report.value().damaged_piece_count, kObjectCount);
  EXPECT_EQ(object_count_by_piece_count, (std::map<int, int>{{11, kObjectCount}}));
}

Task<> run_audit(ClusterConnection& connection, FixityCollector& collector, bool& is_finished) {
  EXPECT_TRUE(co_await audit_cluster(connection, {.fixity = &collector}));
  is_finished = true;
}

// The upload has a lower write id than all other objects, and the version that it replaces a
// higher.
TEST(ManifestTest, ListsAKeyThatALongUploadOverwritesDuringTheAudit) {
  constexpr int kObjectCount = 600;  // More than one page.
  ScriptedCluster cluster({.group_count = 1});
  Machine& gateway = *cluster.get_gateways()[0];
  const auto writer = gateway.client->begin_write(cluster.make_key("overwritten"));
  ASSERT_TRUE(cluster.simulator.run_task(*gateway.process, writer->append(Buffer("content"))));
  cluster.simulator.run_for(1s);
  for (int index = 0; index < kObjectCount; ++index)
    ASSERT_TRUE(cluster.put_object(std::to_string(index), 100));
  ASSERT_TRUE(cluster.put_object("overwritten", 100));

  std::set<std::string> names;
  FixityCollector collector([&](const ObjectFixity& object) { names.insert(object.key.name); });
  Machine& machine = cluster.get_operator();
  bool is_finished = false;
  machine.process->spawn(run_audit(*machine.connection, collector, is_finished));
  // The owners finish the first page, and get the request of the second after the commit.
  cluster.simulator.run_for(1ms);
  cluster.set_paused(machine, true);
  cluster.simulator.run_for(2s);
  ASSERT_FALSE(is_finished);
  ASSERT_TRUE(cluster.simulator.run_task(*gateway.process, writer->commit({})));
  cluster.simulator.run_for(1s);
  cluster.set_paused(machine, false);
  ASSERT_TRUE(cluster.wait_until([&] { return is_finished; }, 60s));
  EXPECT_EQ(names.size(), kObjectCount + 1);
}

}  // namespace
}  // namespace dodeca
