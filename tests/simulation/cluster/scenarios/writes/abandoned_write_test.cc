#include <gtest/gtest.h>

#include "object/bucket_deletion.h"
#include "object/multipart/multipart.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

Task<bool> make_ready_task(bool value) { co_return value; }

enum class WriteKind { kPut, kDeletion, kConditionalPut, kRevision, kCompletion };

// Gateway 1 runs the abandoned write, and the operator's client all other requests.
class AbandonedWriteTest : public testing::TestWithParam<WriteKind> {
 protected:
  ~AbandonedWriteTest() override { cluster_.crash_machine(get_gateway(), CrashMode::kKill); }

  Machine& get_gateway() { return *cluster_.get_gateways()[1]; }
  ObjectClient& get_client() { return *cluster_.get_operator().client; }
  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*cluster_.get_operator().process, std::move(task));
  }
  static Task<Status> revise_tags(ObjectClient& client, WriteRecord base, std::string tags,
                                  CancellationCheck is_cancelled = {}) {
    const auto update = [&](ObjectAttributes& attributes) {
      attributes.metadata["x-amz-tagging"] = tags;
      return true;
    };
    DODECA_CO_RETURN_IF_ERROR(co_await client.revise_version(std::move(base), RevisionKind::kTags,
                                                             update, std::move(is_cancelled)));
    co_return Status{};
  }
  Task<Status> run_write(ObjectClient& client, WriteRecord base, ObjectKey upload) {
    const auto is_cancelled = [this] { return make_ready_task(is_abandoned_); };
    if (GetParam() == WriteKind::kDeletion)
      co_return co_await client.delete_object(key_, {}, is_cancelled);
    if (GetParam() == WriteKind::kRevision)
      co_return co_await revise_tags(client, base, "older", is_cancelled);
    if (GetParam() == WriteKind::kCompletion) {
      const auto assemble = [](const OpenUpload&) { return AssembledObject(); };
      DODECA_CO_RETURN_IF_ERROR(
          co_await complete_upload(client, upload, {1, 1}, assemble, {}, is_cancelled));
      co_return Status{};
    }
    WriteCondition condition;
    if (GetParam() == WriteKind::kConditionalPut)
      condition = [](const ObjectAttributes* attributes) { return attributes != nullptr; };
    const auto writer = client.begin_write(key_, condition, is_cancelled);
    co_return co_await writer->commit({});
  }
  Task<> record_write(WriteRecord base, ObjectKey upload) {
    status_ = co_await run_write(*get_gateway().client, std::move(base), std::move(upload));
  }

  ScriptedCluster cluster_{{.group_count = 1, .cache_bytes = 1 << 20}};
  ObjectKey key_;
  bool is_abandoned_ = false;
  std::optional<Status> status_;
};

TEST_P(AbandonedWriteTest, PartitionAtAnyStepDoesNotMakeItUndoALaterWrite) {
  int cancellation_count = 0;
  for (Duration delay = 0s;; delay += 500us) {
    SCOPED_TRACE(delay.count());
    key_ = cluster_.make_key(std::to_string(delay.count()));
    ASSERT_TRUE(cluster_.put_object(key_.name, 1));
    const WriteRecord base = run_task(get_client().get_record(key_)).value();
    const UploadId upload_id = run_task(get_client().create_upload(key_, {})).value();
    is_abandoned_ = false;
    status_.reset();
    get_gateway().process->spawn(record_write(base, make_upload_key(key_, upload_id)));
    cluster_.simulator.run_for(delay);
    if (status_) break;
    const auto partition = cluster_.add_partition({{&get_gateway()}, cluster_.get_nodes()});
    cluster_.simulator.run_for(100ms);
    is_abandoned_ = true;

    ASSERT_TRUE(GetParam() == WriteKind::kRevision
                    ? run_task(revise_tags(get_client(), base, "newer"))
                    : cluster_.put_object(key_.name, 2));
    const WriteRecord later_write = run_task(get_client().get_record(key_)).value();
    cluster_.remove_partition(partition);
    ASSERT_TRUE(cluster_.wait_until([&] { return status_.has_value(); }, 30s));
    cancellation_count += has_error_code(*status_, ErrorCode::kConnectionLost) ? 1 : 0;
    const Result<WriteRecord> record = run_task(get_client().get_record(key_));
    EXPECT_TRUE(record && record->id == later_write.id);
  }
  EXPECT_TRUE(*status_);
  EXPECT_GT(cancellation_count, 0);
}

TEST(AbandonedBucketDeletionTest, LeavesTheBucketWritable) {
  ScriptedCluster cluster({.group_count = 1});
  Machine& gateway = *cluster.get_gateways()[0];
  // The client leaves after the first listing.
  const auto is_marked = [&] { return !cluster.get_map().header.deleting_buckets.empty(); };
  const Status status = cluster.simulator.run_task(
      *gateway.process, delete_bucket(*gateway.connection, cluster.get_bucket(), {},
                                      [&] { return make_ready_task(is_marked()); }));
  EXPECT_TRUE(has_error_code(status, ErrorCode::kConnectionLost));
  EXPECT_FALSE(is_marked());
  EXPECT_TRUE(cluster.put_object("key", 1));
}

INSTANTIATE_TEST_SUITE_P(Kinds, AbandonedWriteTest,
                         testing::Values(WriteKind::kPut, WriteKind::kDeletion,
                                         WriteKind::kConditionalPut, WriteKind::kRevision,
                                         WriteKind::kCompletion));

}  // namespace
}  // namespace dodeca
