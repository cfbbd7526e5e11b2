#include <boost/algorithm/string/replace.hpp>

#include "gateway_fixture.h"
#include "s3/transfer/payload.h"

namespace dodeca::s3 {
namespace {

class StringBody final : public RequestBody {
 public:
  explicit StringBody(std::string bytes) : bytes_(std::move(bytes)) {}

  Task<HttpResult<Buffer>> read_next() override {
    const Buffer bytes = bytes_.get_slice(0, std::min<std::size_t>(bytes_.size(), 7));
    bytes_ = bytes_.get_suffix(bytes.size());
    co_return bytes;
  }

 private:
  Buffer bytes_;
};

// Returns the verified payload, or the error code.
Task<std::string> read_payload(std::string header, std::string body_bytes, WallTime now) {
  HttpParser parser;
  parser.append_input(Buffer(boost::replace_all_copy(header + "\n", "\n", "\r\n")));
  const HttpRequest http = *parser.parse_header().value();
  const S3Request request = parse_s3_request(http, {{"s3.amazonaws.com"}}).value();
  S3Result<SignatureChain> chain =
      parse_authorization(request, "us-east-1", now).and_then([&](Authorization authorization) {
        return SignatureVerifier().verify_request(request, std::move(authorization), kSecretKey);
      });
  if (!chain) co_return std::string(chain.error().code.name);
  StringBody body(std::move(body_bytes));
  Payload payload = Payload::create(request, body, *chain, 1 << 20).value();
  for (std::string content;;) {
    const S3Result<Buffer> bytes = co_await payload.read_next();
    if (!bytes) co_return std::string(bytes.error().code.name);
    if (bytes->empty()) co_return content;
    content += bytes->get_view();
  }
}

// The examples of "Authenticating Requests (AWS Signature Version 4)" in the S3 API reference.
class SignatureExampleTest : public testing::Test {
 protected:
  static std::string format_example(std::string_view start, std::string_view signed_headers,
                                    std::string_view signature) {
    return fmt::format(
        "{}\nx-amz-date: 20130524T000000Z\nAuthorization: AWS4-HMAC-SHA256 "
        "Credential={}/20130524/us-east-1/s3/aws4_request,SignedHeaders={},Signature={}\n",
        start, kAccessKeyId, signed_headers, signature);
  }
  static std::string format_chunks(std::array<const char*, 3> signatures) {
    return fmt::format(
        "10000;chunk-signature={}\r\n{}\r\n400;chunk-signature={}\r\n{}\r\n"
        "0;chunk-signature={}\r\n",
        signatures[0], std::string(65536, 'a'), signatures[1], std::string(1024, 'a'),
        signatures[2]);
  }
  std::string verify_example(std::string header, std::string body = "", Duration age = 0s) {
    return simulator_.run_task(
        process_, read_payload(std::move(header), std::move(body), kExampleTime + age));
  }

  Simulator simulator_{1};
  SimulatedProcess process_{simulator_, "gateway", make_host(1)};
};

TEST_F(SignatureExampleTest, VerifiesGetRequests) {
  const struct {
    const char *target, *range, *signature;
  } cases[] = {
      {"/test.txt", "range;", "f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"},
      {"/?lifecycle", "", "fea454ca298b7da1c68078a5d1bdbfbbe0d65c699e0f91ac7a200a0136783543"},
      {"/?prefix=J&max-keys=2", "",
       "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"},
  };
  for (const auto& [target, range, signature] : cases) {
    const std::string header = format_example(
        fmt::format("GET {} HTTP/1.1\nHost: examplebucket.s3.amazonaws.com\nRange: bytes=0-9\n"
                    "x-amz-content-sha256: "
                    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
                    target),
        fmt::format("host;{}x-amz-content-sha256;x-amz-date", range), signature);
    EXPECT_EQ(verify_example(header), "") << target;
    EXPECT_EQ(verify_example(header, "", 15min), "");
    EXPECT_EQ(verify_example(header, "", 15min + 1s), "RequestTimeTooSkewed");
    EXPECT_EQ(verify_example(header, "", -15min - 1s), "RequestTimeTooSkewed");
    EXPECT_EQ(verify_example(header + "x-amz-acl: private\n"), "AccessDenied");
    EXPECT_EQ(verify_example(boost::replace_first_copy(header, "examplebucket", "other")),
              "SignatureDoesNotMatch");
    EXPECT_EQ(verify_example(boost::replace_first_copy(header, "=host;", "=")), "AccessDenied");
  }
}

TEST_F(SignatureExampleTest, VerifiesSignedPayload) {
  const std::string header = format_example(
      "PUT /test$file.text HTTP/1.1\nHost: examplebucket.s3.amazonaws.com\nContent-Length: 21\n"
      "Date: Fri,  24 May 2013 00:00:00 GMT\nx-amz-storage-class: REDUCED_REDUNDANCY\n"
      "x-amz-content-sha256: 44ce7dd67c959e0d3524ffac1771dfbba87d2b6b4b4e99e42034a8b803f8b072",
      "date;host;x-amz-content-sha256;x-amz-date;x-amz-storage-class",
      "98ad721746da40c64f1a55b78f14c238d841ea1380cd77a1b5971af0ece108bd");
  EXPECT_EQ(verify_example(header, "Welcome to Amazon S3."), "Welcome to Amazon S3.");
  EXPECT_EQ(verify_example(header, "Welcome to Amazon S4."), "XAmzContentSHA256Mismatch");
}

TEST_F(SignatureExampleTest, VerifiesPresignedUrl) {
  const std::string header =
      "GET /test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE"
      "%2F20130524%2Fus-east-1%2Fs3%2Faws4_request&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400"
      "&X-Amz-SignedHeaders=host&X-Amz-Signature="
      "aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404 HTTP/1.1\n"
      "Host: examplebucket.s3.amazonaws.com\n";
  EXPECT_EQ(verify_example(header, "", 24h - 1s), "");
  EXPECT_EQ(verify_example(header, "", 24h), "AccessDenied");
  EXPECT_EQ(verify_example(header, "", -1h), "AccessDenied");
  EXPECT_EQ(verify_example(header + "x-amz-copy-source: a/b\n"), "AccessDenied");
  EXPECT_EQ(verify_example(boost::replace_first_copy(header, "86400", "86401")),
            "SignatureDoesNotMatch");
  EXPECT_EQ(verify_example(boost::replace_first_copy(header, "86400", "604801")),
            "AuthorizationQueryParametersError");
}

// From "Signing and authenticating REST requests", the description of Signature Version 2.
TEST_F(SignatureExampleTest, VerifiesPresignedUrlOfVersion2) {
  const std::string header =
      "GET /photos/puppy.jpg?AWSAccessKeyId=AKIAIOSFODNN7EXAMPLE&Expires=1175139620"
      "&Signature=NpgCjnDzrM%2BWFzoENXmpNDUsSn8%3D HTTP/1.1\nHost: johnsmith.s3.amazonaws.com\n";
  const Duration lifetime = WallTime(1175139620s) - kExampleTime;
  EXPECT_EQ(verify_example(header, "", lifetime - 1s), "");
  EXPECT_EQ(verify_example(header, "", lifetime), "AccessDenied");
  for (const auto& [text, replacement] : Headers{{"GET", "DELETE"},
                                                 {"johnsmith", "other"},
                                                 {"puppy", "kitten"},
                                                 {"1175139620", "1175139621"},
                                                 {"?", "?tagging&"},
                                                 {"&", "&x-amz-copy-source=a/b&"},
                                                 {"Host", "x-amz-copy-source: a/b\nHost"}}) {
    EXPECT_EQ(
        verify_example(boost::replace_first_copy(header, text, replacement), "", lifetime - 1s),
        "SignatureDoesNotMatch")
        << replacement;
  }
}

TEST_F(SignatureExampleTest, UrlOfVersion2CannotLoseAParameterToAnother) {
  const auto verify_query = [&](std::string_view query, std::string_view signature) {
    return verify_example(
        fmt::format("GET /a?{}&AWSAccessKeyId=AKIAIOSFODNN7EXAMPLE&Expires=1175139620&Signature={} "
                    "HTTP/1.1\nHost: johnsmith.s3.amazonaws.com\n",
                    query, signature),
        "", WallTime(1175139619s) - kExampleTime);
  };
  // All three queries have the same signed text.
  const char* const signature = "WdTpOAACkE%2BQHi3tvTYbEffXPjY%3D";
  EXPECT_EQ(verify_query("response-expires=0&versionId=null", signature), "");
  EXPECT_EQ(verify_query("response-expires=0%26versionId%3Dnull", signature), "AccessDenied");
  EXPECT_EQ(verify_query("response-expires%3D0%26versionId=null", signature), "AccessDenied");
  EXPECT_EQ(verify_query("response-content-disposition=filename%3DQ%26A.pdf",
                         "oaSKlOeAUfWUuxVBr%2Fz0D7cQD9M%3D"),
            "");
}

TEST_F(SignatureExampleTest, UrlOfVersion2ForTheKeySlashDoesNotCoverItsBucket) {
  // The signed resource is "/johnsmith//".
  const auto verify_path = [&](std::string_view path) {
    return verify_example(
        fmt::format("DELETE {}?AWSAccessKeyId=AKIAIOSFODNN7EXAMPLE&Expires=1175139620&Signature="
                    "Yjo4KK%2BZKv47yZkTYAv3JYGmMj4%3D HTTP/1.1\nHost: johnsmith.s3.amazonaws.com\n",
                    path),
        "", WallTime(1175139619s) - kExampleTime);
  };
  EXPECT_EQ(verify_path("//"), "");
  EXPECT_EQ(verify_path("/"), "SignatureDoesNotMatch");
}

constexpr std::string_view kChunkedStart =
    "PUT /examplebucket/chunkObject.txt HTTP/1.1\nHost: s3.amazonaws.com\n"
    "x-amz-storage-class: REDUCED_REDUNDANCY\nContent-Encoding: aws-chunked\n"
    "x-amz-decoded-content-length: 66560\nContent-Length: 66824\n"
    "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD";

TEST_F(SignatureExampleTest, VerifiesSignedChunks) {
  const std::string header =
      format_example(kChunkedStart,
                     "content-encoding;content-length;host;x-amz-content-sha256;x-amz-date;"
                     "x-amz-decoded-content-length;x-amz-storage-class",
                     "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9");
  const std::string body =
      format_chunks({"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
                     "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
                     "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9"}) +
      "\r\n";
  EXPECT_EQ(verify_example(header, body), std::string(66560, 'a'));
  EXPECT_EQ(verify_example(header, boost::replace_last_copy(body, "aaaa", "aaab")),
            "SignatureDoesNotMatch");
  EXPECT_EQ(verify_example(header, boost::replace_last_copy(body, "df9", "df8")),
            "SignatureDoesNotMatch");
  EXPECT_EQ(verify_example(header, body.substr(0, body.rfind("0;chunk"))), "IncompleteBody");
}

TEST_F(SignatureExampleTest, VerifiesSignedTrailer) {
  const std::string header = format_example(
      fmt::format("{}-TRAILER\nx-amz-trailer: x-amz-checksum-crc32c", kChunkedStart),
      "content-encoding;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;"
      "x-amz-storage-class;x-amz-trailer",
      "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e");
  const std::string chunks =
      format_chunks({"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
                     "1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
                     "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992"});
  const std::string checksum = "x-amz-checksum-crc32c:sOO8/Q==";
  const std::string signature =
      "\r\nx-amz-trailer-signature:"
      "d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n";
  const std::string content(66560, 'a');
  EXPECT_EQ(verify_example(header, chunks + checksum + signature), content);
  EXPECT_EQ(verify_example(header, chunks + checksum + "\n" + signature), content);
  EXPECT_EQ(verify_example(header, chunks + checksum + "\r\n\r\n"), "SignatureDoesNotMatch");
  EXPECT_EQ(verify_example(header, chunks + "\r\n"), "MalformedTrailerError");
}

using AuthenticationTest = GatewayFixture;

TEST_F(AuthenticationTest, RejectsInvalidCredentials) {
  const std::pair<Request, const char*> cases[] = {
      {{"GET", "/", {}, "", "wrong"}, "403 SignatureDoesNotMatch"},
      {{"GET", "/", {}, "", kSecretKey, "unknown"}, "403 InvalidAccessKeyId"},
      {{"GET", "/", {{"x-amz-date", kOmitted}}}, "403 AccessDenied"},
      {{"GET", "/", {{"x-amz-date", "20131324T000000Z"}}}, "403 AccessDenied"},
      {{"GET", "/", {{"x-amz-date", "99990101T000000Z"}}}, "403 RequestTimeTooSkewed"},
      {{"GET", "/", {{"x-amz-content-sha256", kOmitted}}}, "400 InvalidRequest"},
      {{"GET", "/", {{"host", kOmitted}}}, "400 BadRequest"},
      {{"GET", "/", {{"authorization", "AWS key:signature"}}}, "501 NotImplemented"},
      {{"GET", "/", {{"authorization", "AWS4-HMAC-SHA256 "}}}, "400 AuthorizationHeaderMalformed"},
  };
  for (const auto& [request, expected_outcome] : cases) {
    EXPECT_EQ(get_outcome(request), expected_outcome) << format_header(request);
  }
  EXPECT_EQ(send_raw("GET /bucket HTTP/1.1\r\nHost: h\r\n\r\n").get_outcome(), "403 AccessDenied");
}

TEST_F(AuthenticationTest, NamesTheExpectedRegion) {
  const Response response = send_request({.method = "GET", .target = "/", .region = "eu-west-1"});
  EXPECT_EQ(response.get_outcome(), "400 AuthorizationHeaderMalformed");
  EXPECT_THAT(response.select_texts("/Error/Region"), testing::ElementsAre("us-east-1"));
}

TEST_F(AuthenticationTest, CachedSigningKeyDoesNotOutliveItsSecret) {
  backend_.committed_map.access_keys[kAccessKeyId].secret = "new";
  ASSERT_TRUE(simulator_.run_task(server_process_, backend_.refresh_map()));
  EXPECT_EQ(get_outcome({"GET", "/bucket"}), "403 SignatureDoesNotMatch");
  EXPECT_EQ(get_outcome({"GET", "/bucket", {}, "", "new"}), "200");
}

TEST_F(AuthenticationTest, DeniesAKeyOrBucketOnlyAfterTheMonitorsConfirm) {
  const Request new_key_request{"GET", "/bucket", {}, "", "secret", "new"};
  backend_.committed_map.access_keys["new"].secret = "secret";
  backend_.monitor_status = make_error(ErrorCode::kNoMajority, "injected");
  EXPECT_EQ(get_outcome(new_key_request), "503 ServiceUnavailable");
  EXPECT_EQ(get_outcome({"GET", "/other"}), "503 ServiceUnavailable");
  EXPECT_EQ(get_outcome({"GET", "/"}), "503 ServiceUnavailable");
  EXPECT_EQ(get_outcome({"GET", "/bucket"}), "200");

  backend_.monitor_status = {};
  EXPECT_EQ(get_outcome(new_key_request), "200");
  EXPECT_EQ(get_outcome({"GET", "/other"}), "404 NoSuchBucket");
  backend_.committed_map.buckets["other"].id = BucketId{9};
  EXPECT_EQ(get_outcome({"GET", "/other"}), "200");
  const int refresh_count = backend_.refresh_count;
  EXPECT_EQ(get_outcome({"GET", "/other"}), "200");
  EXPECT_EQ(backend_.refresh_count, refresh_count);
}

TEST_F(AuthenticationTest, OnlyThePayloadHashNeedNotBeASignedHeader) {
  Request request{.method = "PUT",
                  .target = "/bucket/a",
                  .body = "content",
                  .unsigned_header_name = "x-amz-content-sha256"};
  const std::string bytes = format_request(request);
  EXPECT_EQ(send_raw(bytes).get_outcome(), "200");
  EXPECT_EQ(
      send_raw(boost::replace_first_copy(bytes, "sha256: ed70", "sha256: ed71")).get_outcome(),
      "403 SignatureDoesNotMatch");
  request.unsigned_header_name = "x-amz-date";
  EXPECT_EQ(get_outcome(request), "403 AccessDenied");
}

}  // namespace
}  // namespace dodeca::s3
