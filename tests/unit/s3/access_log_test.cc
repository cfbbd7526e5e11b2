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
                {{"key", "b"}, {"version_id", "1"}, {"error", "NoSuchVersion"}},
                {{"operation", "DeleteObjects"}, {"status", 200}}});
}

}  // namespace
}  // namespace dodeca::s3
