#include <nlohmann/json.hpp>

#include "gateway_fixture.h"

namespace dodeca::s3 {
namespace {

using Json = nlohmann::json;

struct MemoryLog final : AccessLog {
  void append_line(std::string_view line) override {
    EXPECT_EQ(line.find('\n'), line.size() - 1);
    EXPECT_EQ(line.find("Signature"), line.find("SignatureDoesNotMatch"));
    lines.push_back(Json::parse(line));
  }

  std::vector<Json> lines;
};

class AccessLogTest : public GatewayFixture {
 protected:
  AccessLogTest() { service_.set_access_log(log_); }

  void expect_lines(const Request& request, const std::vector<Json>& expected_lines) {
    log_->lines.clear();
    const Response response = send_request(request);
    ASSERT_EQ(log_->lines.size(), expected_lines.size());
    for (std::size_t index = 0; index < expected_lines.size(); ++index) {
      Json& line = log_->lines[index];
      EXPECT_EQ(line["request_id"], response.headers.at("x-amz-request-id"));
      EXPECT_THAT(line["time"].get<std::string>(),
                  testing::MatchesRegex(R"(2013-05-24T00:00:[0-9]{2}\.[0-9]{3}Z)"));
      EXPECT_THAT(line["address"].get<std::string>(),
                  testing::StartsWith(format_address({make_host(2), 1}).substr(0, 8)));
      for (const auto& [name, value] : expected_lines[index].items())
        EXPECT_EQ(line[name], value) << line;
    }
  }

  const RequestStatistics& get_statistics(RequestClass request_class) {
    return service_.get_traffic_meter().select_statistics(request_class);
  }

  std::shared_ptr<MemoryLog> log_ = std::make_shared<MemoryLog>();
};

TEST_F(AccessLogTest, RecordsWhoDidWhatWithWhichResult) {
  const std::string etag = "900150983cd24fb0d6963f7d28e17f72";
  expect_lines({"PUT", "/bucket/a%0A%22%C3%A9", {}, "abc"}, {{{"access_key", kAccessKeyId},
                                                              {"authenticated", true},
                                                              {"operation", "PutObject"},
                                                              {"bucket", "bucket"},
                                                              {"key", "a\n\"é"},
                                                              {"etag", etag},
                                                              {"status", 200},
                                                              {"request_bytes", 3}}});
  expect_lines(
      {"PUT", "/bucket/b", {{"x-amz-copy-source", "bucket/a%0A%22%C3%A9"}}},
      {{{"operation", "CopyObject"}, {"copy_source", "bucket/a%0A%22%C3%A9"}, {"etag", etag}}});
  expect_lines({"GET", "/bucket/c", {{"x-forwarded-for", "\xff"}}},
               {{{"status", 404}, {"error", "NoSuchKey"}, {"forwarded_for", "\uFFFD"}}});
  expect_lines({.method = "DELETE", .target = "/bucket/b", .secret = "other"},
               {{{"access_key", kAccessKeyId},
                 {"authenticated", false},
                 {"operation", "DeleteObject"},
                 {"status", 403}}});
  expect_lines({"GET", "/bucket/%zz"}, {{{"error", "InvalidURI"}}});
}

TEST_F(AccessLogTest, RecordsEachKeyOfABatchDeletion) {
  expect_lines({"POST",
                "/bucket?delete=",
                {},
                "<Delete><Quiet>true</Quiet><Object><Key>a</Key></Object><Object><Key>b</"
                "Key><VersionId>1</VersionId></Object></Delete>"},
               {{{"operation", "DeleteObject"}, {"key", "a"}, {"status", 204}},
                {{"key", "b"}, {"error", "InvalidArgument"}},
                {{"operation", "DeleteObjects"}, {"status", 200}}});
}

TEST_F(AccessLogTest, RecordsRejectedRequestsCompletely) {
  expect_lines({"GET", "/bucket/a", {{"cookie", std::string(kMaxHeaderSize, 'a')}}},
               {{{"status", 400}, {"error", "RequestHeaderSectionTooLarge"}}});
  expect_lines({"GET", "/bucket/%zz"}, {{{"status", 400}}});
  EXPECT_EQ(get_statistics(RequestClass::kOther).client_error_count, 2);
  expect_lines({"GET", "/bucket/a", {{"x-amz-date", "20120101T000000Z"}}},
               {{{"access_key", kAccessKeyId}, {"error", "RequestTimeTooSkewed"}}});
  for (const char* query : {"AWSAccessKeyId=KEY&Expires=1&Signature=a",
                            "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=KEY%2Fa"}) {
    expect_lines({"GET", fmt::format("/bucket/a?{}", query), {{"authorization", kOmitted}}},
                 {{{"access_key", "KEY"}, {"authenticated", false}}});
  }
  const std::string source = "bucket/" + encode_uri_path(std::string(kMaxKeySize, '*'));
  expect_lines({"PUT", "/bucket/b", {{"x-amz-copy-source", source}}}, {{{"copy_source", source}}});
}

Task<> delay_operation(Runtime& runtime) { co_await runtime.sleep_for(1min); }

TEST_F(AccessLogTest, RecordsTheRunningDeletionsOfADisconnectedClient) {
  backend_.before_object_operation = [this] { return delay_operation(server_process_); };
  ASSERT_TRUE(open_connection().send_bytes(format_request(
      {"POST", "/bucket?delete=", {}, "<Delete><Object><Key>a</Key></Object></Delete>"})));
  simulator_.run_for(10s);
  ASSERT_EQ(log_->lines.size(), 2);
  EXPECT_EQ(log_->lines[0]["key"], "a");
  EXPECT_EQ(log_->lines[0]["error"], "Cancelled");
  EXPECT_EQ(log_->lines[1]["error"], "Cancelled");
}

TEST_F(AccessLogTest, RecordsARequestThatTheStopCancels) {
  backend_.before_object_operation = [this] { return delay_operation(server_process_); };
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_request({"DELETE", "/bucket/a"})));
  simulator_.run_for(1s);
  simulator_.run_task(server_process_, server_.stop(1s));
  ASSERT_EQ(log_->lines.size(), 1);
  EXPECT_EQ(log_->lines[0]["key"], "a");
  EXPECT_EQ(log_->lines[0]["error"], "Cancelled");
}

TEST_F(AccessLogTest, RecordsAndCountsADownloadThatFailsWithinItsBody) {
  put_object("a", std::string(4 << 20, 'a'));
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket/a"})));
  simulator_.run_for(1s);
  backend_.object_status = make_error(ErrorCode::kUnavailable, "injected");
  ASSERT_EQ(connection.read_response().get_outcome(), "closed");
  ASSERT_EQ(log_->lines.size(), 3);
  Json& line = log_->lines[2];
  for (const char* name : {"request_id", "access_key", "key"})
    EXPECT_EQ(line[name], log_->lines[1][name]);
  EXPECT_EQ(line["error"], "ServiceUnavailable");
  EXPECT_EQ(line["response_bytes"], backend_.read_size);
  EXPECT_EQ(get_statistics(RequestClass::kLargeRead).server_error_count, 1);
}

TEST_F(AccessLogTest, RecordsADownloadThatTheStopCancels) {
  put_object("a", std::string(4 << 20, 'a'));
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket/a"})));
  simulator_.run_for(1s);
  simulator_.run_task(server_process_, server_.stop(1s));
  EXPECT_EQ(log_->lines.back()["error"], "Cancelled");
  EXPECT_EQ(get_statistics(RequestClass::kLargeRead).server_error_count, 0);
}

}  // namespace
}  // namespace dodeca::s3
