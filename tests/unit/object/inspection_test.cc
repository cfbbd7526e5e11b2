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

TEST(LocateObjectTest, WaitsForOwnersThatReadALargePiece) {
  FakeCluster cluster;
  const WriteRecord record = cluster.insert_version(kKey, {"content"});
  for (FakeNode& node : cluster.nodes) node.delay = 10min;
  const ObjectLocation location =
      cluster.run_task(locate_object(*cluster.connection, kKey, kNoDeadline)).value();
  EXPECT_EQ(location.record, record);
  EXPECT_EQ(std::ranges::count(location.pieces, true, &PieceLocation::has_verified_piece), 12);
}

TEST(LargeAuditTest, OutlastsLongPagesAndSeveralFences) {
  FakeCluster cluster;
  cluster.insert_version(kKey, {"content"});
  for (FakeNode& node : cluster.nodes) node.delay = 10min;
  for (const Duration delay : {5min, 15min, 25min})
    cluster.simulator.schedule_event(delay, [&] {
      cluster.fence_groups();
      cluster.commit_map();
    });
  EXPECT_TRUE(cluster.run_task(audit_cluster(*cluster.connection)).value().is_clean());
}

TEST(LargeAuditTest, GivesUpOnAnOwnerThatIsMarkedDown) {
  FakeCluster cluster;
  cluster.nodes[3].delay = 24h;
  cluster.simulator.schedule_event(20s, [&] {
    cluster.map.nodes[3].is_up = false;
    cluster.commit_map();
  });
  EXPECT_EQ(cluster.run_task(audit_cluster(*cluster.connection)).value().failed_shard_count, 1);
  EXPECT_LT(cluster.elapsed_time, 1min);
}

TEST(AuditLossTest, NamesExactlyTheKeysWithARowOfFewerThan8Blocks) {
  FakeCluster cluster;
  const ObjectKey readable_key{kBucket, "readable"};
  const std::string content = cluster.draw_content(2 * kRowSize);
  const BlobId lost_blob = cluster.insert_version(kKey, {content}).blobs[0].id;
  const BlobId readable_blob = cluster.insert_version(readable_key, {content}).blobs[0].id;
  for (int slot = 0; slot < 5; ++slot) {
    cluster.nodes[slot].blobs[lost_blob].erase(1);
    cluster.nodes[slot].blobs[readable_blob].erase(slot % 2);
  }
  EXPECT_THAT(cluster.run_task(audit_cluster(*cluster.connection)).value().lost_keys,
              testing::ElementsAre(kKey));
}

TEST(AuditLossTest, NamesTheKeysOfFiveDeadNodesOnlyOnceTheyAreDeclaredLost) {
  FakeCluster cluster;
  cluster.insert_version(kKey, {"content"});
  cluster.insert_version({kBucket, "deleted"}, {"content"});
  cluster.insert_version({kBucket, "deleted"}, {});
  for (int slot = 0; slot < 5; ++slot) cluster.nodes[slot].kill_process();
  EXPECT_THAT(cluster.run_task(audit_cluster(*cluster.connection)).value().lost_keys,
              testing::IsEmpty());
  for (int slot = 0; slot < 5; ++slot) cluster.map.nodes[slot].is_declared_lost = true;
  cluster.commit_map();
  cluster.simulator.run_for(1s);
  EXPECT_THAT(cluster.run_task(audit_cluster(*cluster.connection)).value().lost_keys,
              testing::ElementsAre(kKey));
}

}  // namespace
}  // namespace dodeca
