#include <boost/algorithm/string/replace.hpp>

#include "gateway_fixture.h"

namespace dodeca::s3 {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

// Gets an early response, and a late error truncates it.
constexpr const char* kUserAgent = "MinIO (linux; amd64) minio-go/v7.0.90 mc/RELEASE.2025-08-13";

class KeepAliveTest : public GatewayFixture {
 protected:
  KeepAliveTest() { put_object("source", std::string(10 * MemoryBackend::kReadSize, 'a')); }

  Task<> delay_step() {
    ++step_count_;
    co_await server_process_.sleep_for(4s);
  }
  void delay_writes() {
    backend_.before_append = [this] { return delay_step(); };
  }
  Response send_slow_request(Request request) {
    request.headers.emplace("user-agent", kUserAgent);
    EXPECT_TRUE(connection_.send_bytes(format_request(request)));
    Response response = connection_.read_response();
    EXPECT_EQ(response.status, 200);
    EXPECT_THAT(response.body, testing::HasSubstr("?>\n        "));
    EXPECT_THAT(response.headers["x-amz-request-id"], SizeIs(16));
    EXPECT_THAT(response.body, testing::StartsWith("<?xml"));
    EXPECT_LT(connection_.get_max_read_duration(), 2s);
    return response;
  }
  void expect_truncated_error(const Request& request, const std::string& expected_code) {
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(format_request(request)));
    const Response response = connection.read_response();
    EXPECT_EQ(response.get_outcome(), "closed");
    EXPECT_TRUE(response.headers.contains("content-length")) << "a proxy may remove chunks";
    EXPECT_THAT(response.body, testing::HasSubstr("<Error><Code>" + expected_code + "</Code>"));
    EXPECT_THAT(response.body, testing::Not(testing::HasSubstr("</Error>")));
  }

  std::string format_version_1_0_request(const Request& request) const {
    return boost::replace_first_copy(format_request(request), " HTTP/1.1", " HTTP/1.0");
  }
  void abandon_request(std::string_view bytes, Duration timeout) {
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(bytes));
    simulator_.run_for(timeout);
  }

  const Headers copy_headers_ = {{"x-amz-copy-source", "bucket/source"},
                                 {"user-agent", kUserAgent}};
  TestConnection connection_ = open_connection();
  int step_count_ = 0;
};

TEST_F(KeepAliveTest, EveryLongOperationSendsBytesWhileItRuns) {
  const std::string upload_id =
      send_request({"POST", "/bucket/object?uploads="}).select_texts("//UploadId").at(0);
  delay_writes();
  EXPECT_THAT(send_slow_request({"PUT", "/bucket/copy", copy_headers_})
                  .select_texts("/CopyObjectResult/ETag"),
              SizeIs(1));
  const std::string etag =
      send_slow_request({"PUT", "/bucket/object?partNumber=1&uploadId=" + upload_id, copy_headers_})
          .select_texts("/CopyPartResult/ETag")
          .at(0);
  const std::string parts = fmt::format(
      "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{}</ETag></Part></"
      "CompleteMultipartUpload>",
      etag);
  EXPECT_THAT(send_slow_request({"POST", "/bucket/object?uploadId=" + upload_id, {}, parts})
                  .select_texts("/CompleteMultipartUploadResult/Key"),
              ElementsAre("object"));
  EXPECT_EQ(get_content("object"), get_content("source"));
  backend_.before_object_operation = backend_.before_append;
  EXPECT_THAT(
      send_slow_request(
          {"POST", "/bucket?delete=", {}, "<Delete><Object><Key>copy</Key></Object></Delete>"})
          .select_texts("//Deleted/Key"),
      ElementsAre("copy"));
}

TEST_F(KeepAliveTest, LateErrorCompletesNeitherTheResponseNorItsDocument) {
  delay_writes();
  const std::pair<ErrorCode, std::string> cases[] = {{ErrorCode::kNoSpace, "InsufficientStorage"},
                                                     {ErrorCode::kNoMajority, "ServiceUnavailable"},
                                                     {ErrorCode::kOverloaded, "SlowDown"}};
  for (const auto& [code, expected_code] : cases) {
    backend_.object_status = {};
    simulator_.schedule_event(6s, [&] { backend_.object_status = make_error(code, "injected"); });
    expect_truncated_error({"PUT", "/bucket/copy", copy_headers_}, expected_code);
  }
}

TEST_F(KeepAliveTest, LateClientErrorIsTruncatedToo) {
  backend_.committed_map.header.feature_version = kLatestFeatureVersion;
  delay_writes();
  ASSERT_TRUE(connection_.send_bytes(format_request({"PUT", "/bucket/copy", {}, "other"})));
  Headers headers = copy_headers_;
  headers["if-none-match"] = "*";
  expect_truncated_error({"PUT", "/bucket/copy", headers}, "PreconditionFailed");
}

TEST_F(KeepAliveTest, BotocoreGetsACompleteLateErrorExceptForABatchDeletion) {
  delay_writes();
  const auto fail_after = [&](Duration delay) {
    backend_.object_status = {};
    simulator_.schedule_event(
        delay, [&] { backend_.object_status = make_error(ErrorCode::kNoMajority, "injected"); });
  };
  Headers headers = copy_headers_;
  for (const char* user_agent :
       {"aws-cli/2.36.47 md/awscrt#0.31.2 ua/2.1", "aiobotocore/3.1.0 ua/2.1 botocore/1.43.0",
        "Boto3/1.26.27 Python/3.11.2 Botocore/1.29.27"}) {
    headers["user-agent"] = user_agent;
    fail_after(6s);
    EXPECT_THAT(send_slow_request({"PUT", "/bucket/copy", headers}).select_texts("/Error/Code"),
                ElementsAre("ServiceUnavailable"));
  }

  backend_.before_object_operation = backend_.before_append;
  fail_after(2s);
  headers.erase("x-amz-copy-source");
  ASSERT_TRUE(connection_.send_bytes(format_request(
      {"POST", "/bucket?delete=", headers, "<Delete><Object><Key>a</Key></Object></Delete>"})));
  EXPECT_EQ(connection_.read_response().get_outcome(), "closed");
}

TEST_F(KeepAliveTest, JavaScriptSdkVersion2GetsNoTruncatedResponse) {
  delay_writes();
  simulator_.schedule_event(
      6s, [&] { backend_.object_status = make_error(ErrorCode::kNoMajority, "injected"); });
  Headers headers = copy_headers_;
  headers["user-agent"] = "aws-sdk-nodejs/2.1693.0 linux/v20.19.2 promise";
  EXPECT_THAT(send_slow_request({"PUT", "/bucket/copy", headers}).body,
              testing::EndsWith("</Error>"));

  backend_.before_object_operation = [this] { return delay_step(); };
  headers.erase("x-amz-copy-source");
  EXPECT_EQ(get_outcome({"POST", "/bucket?delete=", headers,
                         "<Delete><Object><Key>a</Key></Object></Delete>"}),
            "503 ServiceUnavailable");
}

TEST_F(KeepAliveTest, UnknownClientGetsTheStatusOfTheOutcome) {
  delay_writes();
  Headers headers = copy_headers_;
  for (const char* user_agent : {"GDAL/3.13.2", "curl/7.88.1", "Mozilla/5.0", "object_store/0.9.1",
                                 "object_store/0.11.2", kOmitted}) {
    headers["user-agent"] = user_agent;
    backend_.object_status = {};
    EXPECT_EQ(get_outcome({"PUT", "/bucket/copy", headers}), "200") << user_agent;
    simulator_.schedule_event(
        6s, [&] { backend_.object_status = make_error(ErrorCode::kNoSpace, "injected"); });
    EXPECT_EQ(send_request({"PUT", "/bucket/copy", headers}).status, 507) << user_agent;
  }
}

TEST_F(KeepAliveTest, EachKnownClientGetsAnEarlyResponse) {
  delay_writes();
  Headers headers = copy_headers_;
  for (const char* user_agent : {"aws-sdk-cpp/1.11.594 ua/2.1", "aws-sdk-go/1.44.298",
                                 "aws-sdk-js/3.1200.0", "MinIO (Linux; x86_64) minio-py/7.2.20",
                                 "rclone/v1.73.3", "s3fs/1.90", "object_store/0.12.4"}) {
    SCOPED_TRACE(user_agent);
    headers["user-agent"] = user_agent;
    EXPECT_THAT(send_slow_request({"PUT", "/bucket/copy", headers}).select_texts("/*/ETag"),
                SizeIs(1));
  }
}

TEST_F(KeepAliveTest, QuickOperationKeepsItsStatusAndLength) {
  EXPECT_TRUE(
      send_request({"PUT", "/bucket/copy", copy_headers_}).headers.contains("content-length"));
  backend_.before_object_operation = [this] { return delay_step(); };
  EXPECT_EQ(get_outcome({"PUT", "/bucket/copy", {{"x-amz-copy-source", "bucket/missing"}}}),
            "404 NoSuchKey");
}

TEST_F(KeepAliveTest, DisconnectCancelsTheOperation) {
  delay_writes();
  {
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(format_request({"PUT", "/bucket/copy", copy_headers_})));
    simulator_.run_for(500ms);
  }
  simulator_.run_for(60s);
  EXPECT_EQ(step_count_, 1);
  EXPECT_EQ(get_content("copy"), "404 NoSuchKey");
}

TEST_F(KeepAliveTest, DisconnectCancelsAnOperationOfVersion10) {
  delay_writes();
  abandon_request(format_version_1_0_request({"PUT", "/bucket/copy", copy_headers_}), 2500ms);
  simulator_.run_for(60s);
  EXPECT_EQ(step_count_, 1);
  EXPECT_EQ(get_content("copy").substr(0, 20), "404 NoSuchKey");
}

TEST_F(KeepAliveTest, LateErrorOfVersion10HasItsOwnStatus) {
  delay_writes();
  simulator_.schedule_event(
      6s, [&] { backend_.object_status = make_error(ErrorCode::kNoSpace, "injected"); });
  EXPECT_EQ(
      send_raw(format_version_1_0_request({"PUT", "/bucket/copy", copy_headers_})).get_outcome(),
      "507 InsufficientStorage");
}

TEST_F(KeepAliveTest, CopyThatEndsWithinOneIntervalOfADisconnectDoesNotCommit) {
  backend_.before_append = [this] { return server_process_.sleep_for(50ms); };
  abandon_request(format_request({"PUT", "/bucket/copy", copy_headers_}), 100ms);
  put_object("copy", "newer");
  simulator_.run_for(10s);
  EXPECT_EQ(get_content("copy").substr(0, 20), "newer");
}

TEST_F(KeepAliveTest, BatchDeletionStartsNoKeyAfterADisconnect) {
  std::string objects;
  for (int index = 0; index < 100; ++index) objects += "<Object><Key>other</Key></Object>";
  backend_.before_object_operation = [this] { return server_process_.sleep_for(200ms); };
  abandon_request(format_request({"POST",
                                  "/bucket?delete=",
                                  {},
                                  "<Delete>" + objects + "<Object><Key>a</Key></Object></Delete>"}),
                  100ms);
  put_object("a", "newer");
  simulator_.run_for(10s);
  EXPECT_EQ(get_content("a"), "newer");
}

TEST_F(KeepAliveTest, LargestResultsFitIntoTheDeclaredLength) {
  const std::string key(1024, '"');
  const std::string path = "/bucket/" + encode_uri_path(key);
  const std::string target =
      "uploadId=" + send_request({"POST", path + "?uploads="}).select_texts("//UploadId").at(0);
  const std::string etag =
      send_request({"PUT", path + "?partNumber=1&" + target, {}, "a"}).headers["etag"];
  delay_writes();
  const std::string parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" +
                            etag + "</ETag></Part></CompleteMultipartUpload>";
  EXPECT_THAT(send_slow_request({"POST", path + "?" + target, {}, parts}).select_texts("/*/Key"),
              ElementsAre(key));
  backend_.before_object_operation = backend_.before_append;
  std::string objects;
  for (int index = 0; index < 1000; ++index) objects += "<Object><Key>" + key + "</Key></Object>";
  EXPECT_THAT(send_slow_request({"POST", "/bucket?delete=", {}, "<Delete>" + objects + "</Delete>"})
                  .select_texts("//Deleted/Key"),
              SizeIs(1000));
}

TEST_F(KeepAliveTest, OperationThatOutlastsThePaddingStillSucceeds) {
  backend_.before_append = [this] { return server_process_.sleep_for(28min); };
  EXPECT_THAT(send_request({"PUT", "/bucket/copy", copy_headers_}).select_texts("/*/ETag"),
              SizeIs(1));
}

}  // namespace
}  // namespace dodeca::s3
