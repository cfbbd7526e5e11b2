#include "gateway_fixture.h"

namespace dodeca::s3 {
namespace {

Task<> refresh_local_map(Backend& backend) { std::ignore = co_await backend.refresh_map(); }

class BucketDeletionTest : public GatewayFixture {
 protected:
  // Leaves the gateway with the map that a quorum operation gives it after another gateway's
  // deletion.
  void delete_through_other_gateway() {
    ClusterMap& map = backend_.committed_map;
    map.header.deleting_buckets[map.buckets.at("bucket").id] = 1;
    ASSERT_TRUE(simulator_.run_task(server_process_, backend_.refresh_map()));
    map.deleted_buckets = std::exchange(map.header.deleting_buckets, {});
    map.buckets.clear();
  }

  // Gives "bucket" the id of another bucket with the object "key", unknown to the local map.
  void recreate_through_other_gateway() {
    ASSERT_EQ(get_outcome({"PUT", "/other"}), "200");
    ASSERT_EQ(get_outcome({"PUT", "/other/key", {}, "content"}), "200");
    ClusterMap& map = backend_.committed_map;
    map.deleted_buckets[map.buckets.at("bucket").id] = map.epoch;
    map.buckets.at("bucket") = map.buckets.at("other");
  }
};

TEST_F(BucketDeletionTest, DeletesOnlyAnEmptyBucket) {
  put_object("key", "content");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket"}), "409 BucketNotEmpty");
  EXPECT_EQ(get_content("key"), "content");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket"}), "404 NoSuchBucket");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key"}), "404 NoSuchBucket");
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_EQ(get_content("key"), "404 NoSuchKey");
}

TEST_F(BucketDeletionTest, NoBucketChangesIfItsConnectionClosesDuringAWaitForTheMonitors) {
  ASSERT_EQ(get_outcome({"PUT",
                         "/bucket?cors=",
                         {},
                         "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"
                         "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"}),
            "200");
  backend_.before_monitor_request = [this] { return server_process_.sleep_for(1s); };
  const Request requests[] = {{"PUT", "/new"}, {"DELETE", "/bucket?cors="}, {"DELETE", "/bucket"}};
  for (const Request& request : requests) {
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(format_request(request)));
    simulator_.run_for(500ms);
    connection.close_output();
    EXPECT_EQ(connection.read_response().get_outcome(), "400 RequestTimeout") << request.target;
  }
  EXPECT_FALSE(backend_.committed_map.buckets.contains("new"));
  ASSERT_TRUE(backend_.committed_map.buckets.contains("bucket"));
  EXPECT_EQ(get_outcome({"GET", "/bucket?cors="}), "200");
}

TEST_F(BucketDeletionTest, ReportsDeletionByAnotherGateway) {
  delete_through_other_gateway();
  EXPECT_EQ(get_content("key"), "404 NoSuchBucket");
}

TEST_F(BucketDeletionTest, UploadFailsAfterADeletionThatTheMapNoLongerNames) {
  backend_.before_append = [this] {
    backend_.committed_map.buckets.clear();
    ++backend_.committed_map.epoch;
    return refresh_local_map(backend_);
  };
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", {}, "content"}), "404 NoSuchBucket");
}

TEST_F(BucketDeletionTest, CreatesBucketThatAnotherGatewayDeleted) {
  delete_through_other_gateway();
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_TRUE(backend_.committed_map.buckets.contains("bucket"));
}

TEST_F(BucketDeletionTest, StaleMapDoesNotConfirmTheDeletionOfARecreatedBucket) {
  recreate_through_other_gateway();
  EXPECT_EQ(get_outcome({"DELETE", "/bucket"}), "409 BucketNotEmpty");
}

TEST_F(BucketDeletionTest, StaleMapDoesNotDenyACopySourceInARecreatedBucket) {
  recreate_through_other_gateway();
  // As the fence of the deletion does.
  backend_.before_object_operation = [this] { return refresh_local_map(backend_); };
  const Request request{"PUT", "/other/copy", {{"x-amz-copy-source", "bucket/key"}}};
  EXPECT_EQ(get_outcome(request), "503 ServiceUnavailable");
  EXPECT_EQ(get_outcome(request), "200");
}

// None of these requests writes, so no owner refuses it.
std::vector<Request> list_unwritten_requests() {
  const std::string id = format_version_id({1, 1, {1, 1}});
  const auto make_batch = [](const std::string& element) {
    return Request{"POST",
                   "/bucket?delete=",
                   {},
                   "<Delete><Object><Key>key</Key>" + element + "</Object></Delete>"};
  };
  return {{"DELETE", "/bucket/key?versionId=" + id},
          make_batch("<VersionId>" + id + "</VersionId>"),
          make_batch("<ETag>*</ETag>"),
          {"PUT", "/other/copy", {{"x-amz-copy-source", "bucket/key?versionId=" + id}}}};
}

class StaleAnswerTest : public BucketDeletionTest,
                        public testing::WithParamInterface<std::size_t> {};

TEST_P(StaleAnswerTest, StaleMapGivesNoAnswerAboutARecreatedBucket) {
  recreate_through_other_gateway();
  backend_.before_object_operation = [this] { return refresh_local_map(backend_); };
  EXPECT_EQ(get_outcome(list_unwritten_requests()[GetParam()]), "503 ServiceUnavailable");
}

INSTANTIATE_TEST_SUITE_P(Requests, StaleAnswerTest,
                         testing::Range<std::size_t>(0, list_unwritten_requests().size()));

TEST_F(BucketDeletionTest, DelayedWriteDoesNotEnterARecreatedBucket) {
  put_object("first", "content");
  // Another gateway creates "late". The gateway learns of it only after its re-creation.
  ClusterMap& map = backend_.committed_map;
  map.deleted_buckets[BucketId{1001}] = ++map.epoch;
  map.buckets["late"] = {BucketId{1002}};
  backend_.before_monitor_request = [this] { return server_process_.sleep_for(1s); };
  const Request request{"PUT", "/late/key", {}, "content"};
  EXPECT_EQ(get_outcome(request), "503 ServiceUnavailable");
  EXPECT_EQ(get_outcome({"GET", "/late/key"}), "404 NoSuchKey");
  EXPECT_EQ(get_outcome(request), "200");

  map.buckets["new"] = {BucketId{1003}};
  ++map.epoch;
  EXPECT_EQ(get_outcome({"PUT", "/new/key", {}, "content"}), "200");
}

}  // namespace
}  // namespace dodeca::s3
