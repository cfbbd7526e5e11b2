#include "gateway_fixture.h"

namespace dodeca::s3 {
namespace {

constexpr const char* kEtagOfA = "\"0cc175b9c0f1b6a831c399e269772661\"";

// The parameter is the operation that writes "new" to the key "key".
class ConditionalWriteTest : public GatewayFixture,
                             public testing::WithParamInterface<std::string> {
 protected:
  ConditionalWriteTest() { put_object("source", "new"); }

  Request make_write(Headers headers) {
    if (GetParam() == "put") return {"PUT", "/bucket/key", headers, "new"};
    if (GetParam() == "copy") {
      headers["x-amz-copy-source"] = "bucket/source";
      return {"PUT", "/bucket/key", headers};
    }
    const std::string id =
        send_request({"POST", "/bucket/key?uploads="}).select_texts("//UploadId").at(0);
    const std::string etag =
        send_request({"PUT", "/bucket/key?partNumber=1&uploadId=" + id, {}, "new"})
            .headers.at("etag");
    return {"POST", "/bucket/key?uploadId=" + id, headers,
            "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag +
                "</ETag></Part></CompleteMultipartUpload>"};
  }
  Task<> write_other_object() {
    ObjectClient& client = backend_.get_object_client();
    const auto writer = client.begin_write({backend_.committed_map.buckets.at("bucket").id, "key"});
    EXPECT_TRUE(co_await writer->commit({.etag = "other"}));
  }
  Task<> skip_step() { co_return; }
  // Creates an empty object between the early check and the commit.
  std::string get_outcome_of_race(const Request& request) {
    backend_.before_append = [this, is_first = true]() mutable {
      return std::exchange(is_first, false) ? write_other_object() : skip_step();
    };
    return get_outcome(request);
  }
  void make_key_append_only() {
    backend_.committed_map.access_keys[kAccessKeyId].scope.is_append_only = true;
    ASSERT_TRUE(simulator_.run_task(server_process_, backend_.refresh_map()));
  }
};

TEST_P(ConditionalWriteTest, IfNoneMatchCreatesOnly) {
  const Request request = make_write({{"if-none-match", "*"}});
  EXPECT_EQ(get_outcome(request), "200");
  EXPECT_EQ(get_outcome(request), GetParam() == "completion" ? "200" : "412 PreconditionFailed");
  put_object("key", "a");
  EXPECT_EQ(get_outcome(make_write({{"if-none-match", "*"}})), "412 PreconditionFailed");
  EXPECT_EQ(get_outcome(make_write({{"if-none-match", kEtagOfA}})), "501 NotImplemented");
  EXPECT_EQ(get_content("key"), "a");
}

TEST_P(ConditionalWriteTest, IfMatchReplacesOnlyThatVersion) {
  EXPECT_EQ(get_outcome(make_write({{"if-match", kEtagOfA}})), "404 NoSuchKey");
  put_object("key", "b");
  EXPECT_EQ(get_outcome(make_write({{"if-match", kEtagOfA}})), "412 PreconditionFailed");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key", {{"if-match", kEtagOfA}}}),
            "412 PreconditionFailed");
  put_object("key", "a");
  EXPECT_EQ(get_outcome(make_write({{"if-match", kEtagOfA}})), "200");
  EXPECT_EQ(get_content("key"), "new");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key", {{"if-match", "*"}}}), "204");
}

TEST_P(ConditionalWriteTest, ConditionAlsoHoldsAtTheCommit) {
  EXPECT_EQ(get_outcome_of_race(make_write({{"if-none-match", "*"}})), "412 PreconditionFailed");
  EXPECT_EQ(get_content("key"), "");
}

TEST_P(ConditionalWriteTest, AppendOnlyKeyDestroysNothing) {
  make_key_append_only();
  EXPECT_EQ(get_outcome(make_write({})), "200");
  const Request requests[] = {
      make_write({}),
      make_write({{"if-match", "*"}}),
      {"DELETE", "/bucket/key"},
      {"POST", "/bucket?delete="},
      {"PUT",
       "/bucket/key",
       {{"x-amz-copy-source", "bucket/key"}, {"x-amz-metadata-directive", "REPLACE"}}},
      {"PUT", "/bucket/key?tagging="},
      {"DELETE", "/bucket/key?tagging="},
      {"DELETE", "/bucket/key?uploadId=1"},
      {"GET", "/bucket?uploads="},
      {"PUT", "/bucket?cors="},
      {"DELETE", "/bucket?tagging="},
      {"DELETE", "/bucket"}};
  for (const Request& request : requests)
    EXPECT_EQ(get_outcome(request), "403 AccessDenied") << format_header(request);
  EXPECT_EQ(get_content("key"), "new");
}

TEST_P(ConditionalWriteTest, AppendOnlyKeyLosesARace) {
  make_key_append_only();
  EXPECT_EQ(get_outcome_of_race(make_write({})), "403 AccessDenied");
  EXPECT_EQ(get_content("key"), "");
}

INSTANTIATE_TEST_SUITE_P(Operations, ConditionalWriteTest,
                         testing::Values("put", "copy", "completion"));

// Another write replaces the object "key" between the read and the commit of a request.
class ReplacedObjectTest : public ManyConnectionsFixture {
 protected:
  // An empty `content` deletes the object.
  std::string get_outcome_of_race(const Request& request, const std::string& content) {
    put_object("key", "a");
    backend_.before_commit = [this] { return server_process_.sleep_for(100ms); };
    TestConnection& connection = start_request(request);
    simulator_.run_for(50ms);
    backend_.before_commit = nullptr;
    EXPECT_LT(send_request({content.empty() ? "DELETE" : "PUT", "/bucket/key", {}, content}).status,
              300);
    return connection.read_response().get_outcome();
  }
  static Request make_self_copy(Headers headers) {
    headers.insert({{"x-amz-copy-source", "bucket/key"}, {"x-amz-metadata-directive", "REPLACE"}});
    return {"PUT", "/bucket/key", std::move(headers)};
  }
};

TEST_F(ReplacedObjectTest, DeletionComparesTheSizeOfTheNewObject) {
  const Request deletion{"DELETE", "/bucket/key", {{"x-amz-if-match-size", "1"}}};
  EXPECT_EQ(get_outcome_of_race(deletion, "b"), "204");
  EXPECT_EQ(get_outcome_of_race(deletion, "bb"), "412 PreconditionFailed");
}

TEST_F(ReplacedObjectTest, SelfCopyChecksItsConditionAndChecksumAgain) {
  EXPECT_EQ(get_outcome_of_race(make_self_copy({}), "b"), "200");
  EXPECT_EQ(get_outcome_of_race(make_self_copy({{"if-match", kEtagOfA}}), "b"),
            "412 PreconditionFailed");
  EXPECT_THAT(get_outcome_of_race(make_self_copy({{"x-amz-checksum-algorithm", "SHA256"}}), "b"),
              testing::StartsWith("503"));
}

TEST_F(ReplacedObjectTest, RevisionOfADeletedObjectFails) {
  EXPECT_EQ(get_outcome_of_race(make_self_copy({}), ""), "404 NoSuchKey");
  EXPECT_EQ(get_outcome_of_race({"DELETE", "/bucket/key?tagging="}, ""), "404 NoSuchKey");
}

}  // namespace
}  // namespace dodeca::s3
