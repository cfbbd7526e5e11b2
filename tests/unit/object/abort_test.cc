#include "common/register_key.h"
#include "fake_cluster.h"
#include "object/multipart/multipart.h"

namespace dodeca {
namespace {

TEST(AbortTest, SucceedsIfFullOwnersRefuseToEndABallot) {
  FakeCluster cluster;
  ObjectClient& client = *cluster.client;
  const ObjectKey upload_key =
      make_upload_key(kKey, cluster.run_task(client.create_upload(kKey, {})).value());
  cluster.insert_version(make_register_key(kKey, Register::kPromise), {});
  int refusal_count = 0;
  for (FakeNode& node : cluster.nodes) {
    node.before_put_write = [&](const PutWriteRequest& request) {
      node.write_error.reset();
      if (node.records.contains(request.record.key)) return;
      node.write_error = Error{ErrorCode::kNoSpace, "the node refuses new keys"};
      ++refusal_count;
    };
  }
  EXPECT_THAT(cluster.run_task(abort_upload(client, upload_key)), Succeeds());
  EXPECT_GT(refusal_count, 0);
  EXPECT_THAT(cluster.run_task(client.get_record(upload_key)), HasErrorCode(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace dodeca
