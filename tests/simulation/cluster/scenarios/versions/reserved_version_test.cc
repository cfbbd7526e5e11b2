// Writes whose client has got the id of their version in an early response.

#include "object/multipart/multipart.h"
#include "object/versioning/version_client.h"
#include "object/versioning/version_label.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/harness/test_requester.h"
#include "simulation/cluster/workloads/multipart_workload.h"

namespace dodeca {
namespace {

class ReservedVersionTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.simulator.run_for(5s);
    VersionClient versions(*machine_.connection, client_);
    ASSERT_TRUE(run_task(versions.set_versioning({key_.bucket, true})));
    ASSERT_TRUE(cluster_.put_object(key_.name, 1));
    upload_ = make_upload_key(key_, run_task(client_.create_upload(key_, {})).value());
    ASSERT_TRUE(run_task(write_part(client_, make_part_key(upload_, 1), 1, 100)));
    const Version head = read_head();
    reserved_ = {get_history_id(head), derive_history_id(&head, {1, 2})};
  }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*machine_.process, std::move(task));
  }
  Version read_head() { return run_task(client_.get_record(key_)).value().version.value(); }
  Result<AssembledObject> complete_with_reserved_id() {
    TestRequester requester(machine_.process->get_time());
    requester.reserve_version(reserved_);
    const auto assemble = [](const OpenUpload& listing) {
      return AssembledObject{{listing.parts.at(0).blob.value()}};
    };
    return run_task(complete_upload(client_, upload_, {1, 1}, assemble, {}, &requester));
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& machine_ = cluster_.get_operator();
  ObjectClient& client_ = *machine_.client;
  const ObjectKey key_ = cluster_.make_key("key");
  ObjectKey upload_;
  ReservedVersion reserved_;
};

TEST_F(ReservedVersionTest, CompletionTakesTheReservedIdAndPrecedesTheNextWrite) {
  ASSERT_TRUE(complete_with_reserved_id());
  EXPECT_TRUE(get_history_id(read_head()) == reserved_.id);
  EXPECT_TRUE(run_task(client_.get_record(make_version_key(key_, reserved_.id))));
  ASSERT_TRUE(cluster_.put_object(key_.name, 2));
  EXPECT_TRUE(get_history_id(read_head()) > reserved_.id);
}

TEST_F(ReservedVersionTest, WriteWithoutAReservationKeepsItsOwnTag) {
  TestRequester requester(machine_.process->get_time());
  requester.allow_reservation();
  const std::unique_ptr<ObjectWriter> writer = client_.begin_write(key_, {}, &requester);
  ASSERT_TRUE(run_task(writer->commit({})));
  EXPECT_EQ(writer->get_version().kind, WriteKind::kUnconditional);
}

TEST_F(ReservedVersionTest, WriteAfterTheReservationLeavesTheUploadOpen) {
  ASSERT_TRUE(cluster_.put_object(key_.name, 2));
  EXPECT_TRUE(has_error_code(complete_with_reserved_id(), ErrorCode::kSuperseded));
  EXPECT_EQ(cluster_.read_object(key_.name), 2);
  EXPECT_TRUE(run_task(check_upload_incomplete(client_, upload_)));
}

}  // namespace
}  // namespace dodeca
