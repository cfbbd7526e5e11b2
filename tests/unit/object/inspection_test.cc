#include "cluster/inspection.h"

#include "fake_cluster.h"

namespace dodeca {
namespace {

TEST(LocateObjectTest, ReportsEachOwner) {
  FakeCluster cluster;
  cluster.insert_version(kKey, {"old"});
  const WriteRecord record = cluster.insert_version(kKey, {"new"}, make_slots(1, 12));
  cluster.nodes[1].blobs.clear();
  cluster.nodes[2].kill_process();
  cluster.nodes[3].process->pause();
  cluster.fence_groups();
  const Result<ObjectLocation> location =
      cluster.run_task(locate_object(*cluster.connection, kKey, cluster.get_deadline(30s)));
  ASSERT_THAT(location, Succeeds());
  EXPECT_EQ(location->record, record);
  for (int slot = 0; slot < kSlotCount; ++slot) {
    const PieceLocation& piece = location->pieces[slot];
    EXPECT_EQ(piece.owner, NodeId(slot));
    EXPECT_EQ(piece.error.has_value(), slot == 2 || slot == 3) << slot;
    EXPECT_EQ(piece.has_verified_piece, slot > 3) << slot;
  }
}

class AuditTest : public testing::Test, public FakeCluster {
 protected:
  static constexpr int kKeyCount = 200;

  AuditTest() : FakeCluster({.node_count = 20, .group_count = 64}) {
    for (int index = 0; index < kKeyCount; ++index) {
      insert_version({kBucket, std::to_string(index)}, {"content"});
    }
  }
  AuditReport run_audit() { return run_task(audit_cluster(*connection)).value(); }
};

TEST_F(AuditTest, RetriesFencedAndSyncingShards) {
  fence_groups();
  nodes[4].is_synced = false;
  simulator.schedule_event(3s, [&] { nodes[4].is_synced = true; });
  const AuditReport report = run_audit();
  EXPECT_TRUE(report.is_clean());
  EXPECT_EQ(report.shard_count, 64 * kSlotCount);
  EXPECT_EQ(report.record_count, kKeyCount * kSlotCount);
}

TEST_F(AuditTest, NamesADamagedKey) {
  get_owner(kKey, 5).blobs.erase(insert_version(kKey, {"content"}).blobs[0].id);
  const AuditReport report = run_audit();
  EXPECT_FALSE(report.is_clean());
  ASSERT_EQ(report.damaged_pieces.size(), 1);
  EXPECT_EQ(report.damaged_pieces[0].key, kKey);
  EXPECT_EQ(report.damaged_pieces[0].shard.slot, 5);
}

TEST_F(AuditTest, NamesUnreachableOwnersWithoutWaitingForEachShard) {
  nodes[1].kill_process();
  nodes[2].process->pause();
  const AuditReport report = run_audit();
  EXPECT_FALSE(report.is_clean());
  EXPECT_THAT(report.unreachable_owners, testing::ElementsAre(NodeId{1}, NodeId{2}));
  EXPECT_LT(elapsed_time, 20s);
}

}  // namespace
}  // namespace dodeca
