// Key scopes, addressing by host name, and CORS.

#include "gateway_fixture.h"
#include "s3/authorization/access_control.h"

namespace dodeca::s3 {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsSupersetOf;
using testing::Key;
using testing::Not;
using testing::Pair;

class AccessTest : public GatewayFixture {
 protected:
  AccessTest() {
    put_object("key", "content");
    EXPECT_EQ(get_outcome({"PUT", "/other"}), "200");
    EXPECT_EQ(get_outcome({"PUT", "/other/key", {}, "other content"}), "200");
  }

  void set_scope(KeyScope scope) {
    backend_.committed_map.access_keys[kAccessKeyId].scope = std::move(scope);
    ASSERT_TRUE(simulator_.run_task(server_process_, backend_.refresh_map()));
  }
  std::string put_cors_rules(std::string_view rules) {
    return get_outcome({"PUT",
                        "/bucket?cors=",
                        {},
                        fmt::format("<CORSConfiguration>{}</CORSConfiguration>", rules)});
  }
  Response send_preflight(std::string_view origin, std::string_view method,
                          std::string_view header_names = "") {
    return send_raw(fmt::format(
        "OPTIONS /bucket/key HTTP/1.1\r\nHost: gateway\r\nOrigin: {}\r\n"
        "Access-Control-Request-Method: {}\r\nAccess-Control-Request-Headers: {}\r\n\r\n",
        origin, method, header_names));
  }
};

TEST_F(AccessTest, KeyWithAPrefixReachesNoOtherObject) {
  set_scope({.prefix = "team/"});
  put_object("team/a", "own");
  const Request allowed_requests[] = {
      {"GET", "/bucket/team/a"},
      {"PUT", "/bucket/team/b", {{"x-amz-copy-source", "bucket/team/a"}}},
      {"POST", "/bucket/team/c?uploads="},
      {"GET", "/bucket?list-type=2&prefix=team%2Fa"},
      {"GET", "/bucket?location="},
      {"HEAD", "/bucket"},
      {"PUT", "/bucket"},
      {"GET", "/"}};
  for (const Request& request : allowed_requests)
    EXPECT_EQ(get_outcome(request), "200") << request.target;
  const Request denied_requests[] = {
      {"GET", "/bucket/key"},
      {"PUT", "/bucket/team"},
      {"DELETE", "/bucket/key"},
      {"GET", "/bucket/key?tagging="},
      {"POST", "/bucket/key?uploads="},
      {"PUT", "/bucket/team/b", {{"x-amz-copy-source", "bucket/key"}}},
      {"PUT", "/bucket/team/b?partNumber=1&uploadId=1", {{"x-amz-copy-source", "other/key"}}},
      {"GET", "/bucket"},
      {"GET", "/bucket?prefix=team"},
      {"GET", "/bucket?list-type=2"},
      {"GET", "/bucket?versions="},
      {"GET", "/bucket?uploads="},
      {"DELETE", "/bucket"},
      {"DELETE", "/bucket?cors="},
      {"PUT", "/bucket?tagging="},
      {"PUT", "/new"}};
  for (const Request& request : denied_requests)
    EXPECT_EQ(get_outcome(request), "403 AccessDenied") << request.target;

  const Response response = send_request(
      {"POST",
       "/bucket?delete=",
       {},
       "<Delete><Object><Key>key</Key></Object><Object><Key>team/a</Key></Object></Delete>"});
  EXPECT_THAT(response.select_texts("//Deleted/Key"), ElementsAre("team/a"));
  EXPECT_THAT(response.select_texts("//Error/Code"), ElementsAre("AccessDenied"));
  set_scope({});
  EXPECT_EQ(get_content("key"), "content");
}

TEST_F(AccessTest, UrlOfSignatureVersion2CannotSelectAnUnsignedSubresource) {
  const HttpRequest http;
  S3Request request{{}, http};
  request.query_signature_v2.emplace();
  const auto is_allowed = [&](std::string_view selector) {
    return authorize_presigned_request(request, {.selector = selector}).has_value();
  };
  EXPECT_TRUE(is_allowed("tagging"));
  EXPECT_TRUE(is_allowed("uploadId&x-amz-copy-source"));
  EXPECT_FALSE(is_allowed("publicAccessBlock"));
}

// rclone lists a path only after a HEAD has shown that it is no object.
TEST_F(AccessTest, KeyWithAPrefixLearnsThatItsDirectoryIsNoObject) {
  put_object("file", "content");
  set_scope({.prefix = "team/"});
  EXPECT_EQ(send_request({"HEAD", "/bucket/team"}).status, 404);
  EXPECT_EQ(send_request({"HEAD", "/bucket/tea"}).status, 403);
  set_scope({.prefix = "file/"});
  EXPECT_EQ(send_request({"HEAD", "/bucket/file"}).status, 403);
  EXPECT_EQ(get_outcome({"GET", "/bucket/file", {{"if-match", "other"}}}), "403 AccessDenied");
}

TEST_F(AccessTest, ExtensionsOfMinioAreNotImplemented) {
  EXPECT_EQ(get_outcome({"GET", "/bucket?events=a&events=b&ping=10"}), "501 NotImplemented");
  EXPECT_EQ(get_outcome({.method = "GET", .target = "/minio/admin/v3/info", .region = ""}),
            "501 NotImplemented");
}

TEST_F(AccessTest, ReadOnlyKeyChangesNothing) {
  set_scope({.is_read_only = true});
  for (const char* method : {"PUT", "POST", "DELETE"}) {
    for (const char* target :
         {"/bucket/key", "/bucket/key?tagging=", "/bucket/key?uploads=", "/bucket",
          "/bucket?cors=", "/bucket?tagging=", "/bucket?delete=", "/new"}) {
      EXPECT_EQ(get_outcome({method, target}), "403 AccessDenied") << method << " " << target;
    }
  }
  EXPECT_EQ(get_content("key"), "content");
  EXPECT_EQ(get_outcome({"HEAD", "/other/key"}), "200");
}

TEST_F(AccessTest, ScopedKeyReachesOnlyItsBuckets) {
  set_scope({.buckets = {"bucket", "new"}});
  for (const char* method : {"GET", "PUT", "DELETE"}) {
    for (const char* target : {"/other/key", "/other", "/absent", "/bucket2/key"}) {
      EXPECT_EQ(get_outcome({method, target}), "403 AccessDenied") << method << " " << target;
    }
  }
  for (const char* source : {"other/key", "/other/key", "%2Fother%2Fkey", "absent/key"}) {
    EXPECT_EQ(get_outcome({"PUT", "/bucket/copy", {{"x-amz-copy-source", source}}}),
              "403 AccessDenied");
  }
  EXPECT_EQ(get_outcome({"PUT", "/bucket/copy?x-amz-copy-source=other%2Fkey"}), "403 AccessDenied");
  EXPECT_EQ(get_outcome({"PUT", "/new"}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/new/copy", {{"x-amz-copy-source", "bucket/key"}}}), "200");
  EXPECT_THAT(send_request({"GET", "/"}).select_texts("//Name"), ElementsAre("bucket", "new"));
  EXPECT_THAT(send_request({"GET", "/?max-buckets=1"}).select_texts("//Name|/*/ContinuationToken"),
              ElementsAre("bucket", "new"));
  EXPECT_THAT(send_request({"GET", "/?continuation-token=new&max-buckets=1"})
                  .select_texts("//Name|/*/ContinuationToken"),
              ElementsAre("new"));
}

TEST_F(AccessTest, HostOutsideTheDomainsIsNeverReadAsPathStyle) {
  EXPECT_EQ(get_outcome({"PUT", "/other/key", {{"host", "bucket.s3.example"}}, "misplaced"}),
            "400 InvalidRequest");
  for (const char* host : {"gateway:9000", "127.0.0.1:9000", "[::1]:9000"}) {
    EXPECT_EQ(send_request({"GET", "/other/key", {{"host", host}}}).body, "other content");
  }
}

TEST_F(AccessTest, SubdomainNamesTheBucket) {
  service_.set_domains({"s3.example", "eu.s3.example"});
  for (const char* host :
       {"bucket.s3.example", "Bucket.S3.example.:9000", "bucket.eu.s3.example"}) {
    EXPECT_EQ(send_request({"GET", "/key", {{"host", host}}}).body, "content") << host;
  }
  EXPECT_EQ(send_request({"GET", "/bucket/key", {{"host", "eu.s3.example"}}}).body, "content");
  EXPECT_EQ(get_outcome({"PUT", "/other/key", {{"host", "bucket.s3.example"}}, "new"}), "200");
  EXPECT_THAT(send_request({"GET", "/", {{"host", "bucket.s3.example"}}}).select_texts("//Key"),
              ElementsAre("key", "other/key"));
  for (const char* host : {"bucket.xs3.example", ".s3.example", "bucket/key?.s3.example"}) {
    EXPECT_EQ(get_outcome({"GET", "/key", {{"host", host}}}), "400 InvalidRequest") << host;
  }
}

TEST_F(AccessTest, CorsRulesDecidePreflightsAndResponses) {
  EXPECT_EQ(send_preflight("https://a.example", "GET").get_outcome(), "403 AccessForbidden");
  ASSERT_EQ(put_cors_rules("<CORSRule><AllowedOrigin>https://*.example</AllowedOrigin>"
                           "<AllowedMethod>GET</AllowedMethod><AllowedHeader>Range</AllowedHeader>"
                           "<ExposeHeader>ETag</ExposeHeader><MaxAgeSeconds>60</MaxAgeSeconds>"
                           "</CORSRule><CORSRule><AllowedOrigin>*</AllowedOrigin>"
                           "<AllowedMethod>HEAD</AllowedMethod></CORSRule>"),
            "200");
  EXPECT_THAT(send_request({"GET", "/bucket?cors="}).select_texts("//CORSRule/*"),
              ElementsAre("Range", "GET", "https://*.example", "ETag", "60", "HEAD", "*"));
  EXPECT_THAT(send_preflight("https://a.example", "GET", "range").headers,
              IsSupersetOf({Pair("access-control-allow-origin", "https://a.example"),
                            Pair("access-control-allow-headers", "range"),
                            Pair("access-control-max-age", "60")}));
  EXPECT_THAT(send_preflight("http://other", "HEAD").headers,
              Contains(Pair("access-control-allow-origin", "*")));
  EXPECT_EQ(send_preflight("https://a.example", "PUT").status, 403);
  EXPECT_EQ(send_preflight("https://a.example", "GET", "range, other").status, 403);
  EXPECT_EQ(send_preflight("https://a.example.other", "GET").status, 403);
  for (const char* target : {"/bucket/key", "/bucket/absent"}) {
    EXPECT_THAT(send_request({"GET", target, {{"origin", "https://a.example"}}}).headers,
                Contains(Pair("access-control-expose-headers", "ETag")));
  }
  EXPECT_THAT(send_request({"GET", "/bucket/key", {{"origin", "http://other"}}}).headers,
              Not(Contains(Key("access-control-allow-origin"))));

  EXPECT_EQ(get_outcome({"DELETE", "/bucket?cors="}), "204");
  EXPECT_EQ(get_outcome({"GET", "/bucket?cors="}), "404 NoSuchCORSConfiguration");
  EXPECT_EQ(send_preflight("https://a.example", "GET").status, 403);
}

TEST_F(AccessTest, BoundsTheHeaderNamesOfAPreflight) {
  ASSERT_EQ(
      put_cors_rules("<CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
                     "<AllowedHeader>A*a</AllowedHeader></CORSRule>"),
      "200");
  EXPECT_EQ(send_preflight("https://a.example", "GET", "a").status, 403);
  std::string names = "aA";
  for (int count = 1; count < 128; ++count) names += ",aba";
  EXPECT_EQ(send_preflight("https://a.example", "GET", names).status, 200);
  EXPECT_EQ(send_preflight("https://a.example", "GET", names + ",aa").status, 400);
}

TEST_F(AccessTest, RejectsInvalidCorsRules) {
  const Headers cases = {{"", "400 MalformedXML"},
                         {"<AllowedMethod>PATCH</AllowedMethod>", "400 InvalidRequest"},
                         {"<AllowedOrigin>*.*</AllowedOrigin>", "400 InvalidRequest"},
                         {"<ExposeHeader>a&#13;&#10;b: c</ExposeHeader>", "400 InvalidRequest"},
                         {"<AllowedMethod>GET</AllowedMethod><ID>&#1;</ID>", "400 MalformedXML"},
                         {"<MaxAgeSeconds>-1</MaxAgeSeconds>", "400 MalformedXML"}};
  for (const auto& [element, expected_outcome] : cases) {
    EXPECT_EQ(
        put_cors_rules("<CORSRule><AllowedOrigin>*</AllowedOrigin>" + element + "</CORSRule>"),
        expected_outcome)
        << element;
  }
}

TEST_F(AccessTest, RejectedRequestsCannotHoldAllConnections) {
  std::vector<TestConnection> connections;
  while (connections.size() < kMaxConnectionCount) {
    ASSERT_TRUE(connections.emplace_back(open_connection())
                    .send_bytes("PUT /bucket/key HTTP/1.1\r\nContent-Length: 1000\r\n\r\n"));
    EXPECT_EQ(connections.back().read_response().status, 403);
  }
  const TimePoint start_time = client_process_.get_time();
  EXPECT_EQ(get_content("key"), "content");
  EXPECT_LT(client_process_.get_time() - start_time, kBodyTimeout / 10);
}

}  // namespace
}  // namespace dodeca::s3
