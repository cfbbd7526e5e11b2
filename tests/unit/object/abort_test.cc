#include "fake_cluster.h"
#include "object/multipart/multipart.h"
#include "record/acceptance.h"
#include "record/register_key.h"
#include "record/upload_tombstone.h"

namespace dodeca {
namespace {

TEST(AbortTest, RunsItsBallotOnOwnersThatRefuseNewKeys) {
  FakeCluster cluster;
  ObjectClient& client = *cluster.client;
  const ObjectKey upload_key =
      make_upload_key(kKey, cluster.run_task(client.create_upload(kKey, {})).value());
  cluster.insert_version(make_register_key(kKey, Register::kPromise), {});
  for (FakeNode& node : cluster.nodes) {
    node.before_put_write = [&](const PutWriteRequest& request) {
      node.write_error.reset();
      if (request.is_key_stored || node.records.contains(request.record.key)) return;
      node.write_error = Error{ErrorCode::kNoSpace, "the node refuses new keys"};
    };
  }
  EXPECT_THAT(cluster.run_task(abort_upload(client, upload_key)), Succeeds());
  EXPECT_NE(cluster.nodes[0].find_highest_version(make_register_key(kKey, Register::kAcceptance)),
            nullptr);
  EXPECT_THAT(cluster.run_task(client.get_record(upload_key)), HasErrorCode(ErrorCode::kNotFound));
}

// A tombstone without a ballot would exclude neither a completion nor a change of lifecycle rules.
TEST(AbortTest, LeavesTheUploadOpenIfTheOwnersRefuseItsBallot) {
  for (const KeyKind refused_kind : {KeyKind::kPromise, KeyKind::kAcceptance}) {
    FakeCluster cluster;
    ObjectClient& client = *cluster.client;
    const ObjectKey upload_key =
        make_upload_key(kKey, cluster.run_task(client.create_upload(kKey, {})).value());
    for (FakeNode& node : cluster.nodes) {
      node.before_put_write = [&](const PutWriteRequest& request) {
        node.write_error.reset();
        if (request.record.key.kind == refused_kind)
          node.write_error = Error{ErrorCode::kNoSpace, "the file system is full"};
      };
    }
    EXPECT_THAT(cluster.run_task(abort_upload(client, upload_key)),
                HasErrorCode(ErrorCode::kNoSpace));
    EXPECT_THAT(cluster.run_task(client.get_record(upload_key)), Succeeds());
  }
}

// The second ballot may have adopted a proposal that the first one has missed.
TEST(AbortTest, EndsTheBallotThatHasPreemptedTheAwaitedOne) {
  FakeCluster cluster;
  ObjectClient& client = *cluster.client;
  const ObjectKey upload_key =
      make_upload_key(kKey, cluster.run_task(client.create_upload(kKey, {})).value());
  const ObjectKey promise_key = make_register_key(kKey, Register::kPromise);
  const ObjectKey acceptance_key = make_register_key(kKey, Register::kAcceptance);
  cluster.insert_version(promise_key, {});
  WriteRecord acceptance = cluster.insert_version(acceptance_key, {}, /*slots=*/{});
  acceptance.version->attributes = encode_acceptance({});
  const WriteRecord second_promise = cluster.insert_version(promise_key, {}, /*slots=*/{});
  cluster.simulator.schedule_event(50ms, [&] {
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      cluster.get_owner(kKey, slot).merge_record(second_promise);
      cluster.get_owner(kKey, slot).merge_record(acceptance);
    }
  });
  ASSERT_THAT(cluster.run_task(abort_upload(client, upload_key)), Succeeds());
  EXPECT_GT(cluster.get_owner(kKey, 0).find_highest_version(acceptance_key)->version->tag,
            second_promise.version->tag);
}

}  // namespace
}  // namespace dodeca
