#include "fake_cluster.h"

namespace dodeca {
namespace {

TEST(WithdrawalTest, ContinuesThroughAFence) {
  FakeCluster cluster;
  const WriteRecord base = cluster.insert_version(kKey, {"content"});
  bool is_fenced = false;
  for (FakeNode& node : cluster.nodes) {
    node.before_put_write = [&](const PutWriteRequest& request) {
      if (request.record.version && !std::exchange(is_fenced, true)) cluster.fence_groups();
    };
  }
  const auto reject_update = [](ObjectAttributes& /*attributes*/) { return false; };
  EXPECT_THAT(
      cluster.run_task(cluster.client->revise_version(base, RevisionKind::kTags, reject_update)),
      HasErrorCode(ErrorCode::kConditionFailed));
  cluster.simulator.run_for(1s);
  ASSERT_TRUE(is_fenced);
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    for (const auto& [id, record] : cluster.get_owner(kKey, slot).records.at(kKey))
      EXPECT_TRUE(record.version);
  }
}

}  // namespace
}  // namespace dodeca
