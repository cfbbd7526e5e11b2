#include "gateway_fixture.h"

namespace dodeca::s3 {
namespace {

using testing::ElementsAre;

using CompatibilityTest = GatewayFixture;

TEST_F(CompatibilityTest, ErrorsHaveTheElementsOfS3) {
  put_object("a", "0123456789");
  const std::string upload_id =
      send_request({"POST", "/bucket/a?uploads="}).select_texts("//UploadId").at(0);
  const std::string etag =
      send_request({"PUT", "/bucket/a?partNumber=1&uploadId=" + upload_id, {}, "1"})
          .headers["etag"];
  ASSERT_EQ(get_outcome({"PUT", "/bucket/a?partNumber=2&uploadId=" + upload_id, {}, "1"}), "200");
  const auto make_completion = [&](int first_number, int second_number) {
    constexpr const char* kPart = "<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>";
    return Request{"POST",
                   "/bucket/a?uploadId=" + upload_id,
                   {},
                   "<CompleteMultipartUpload>" + fmt::format(kPart, first_number, etag) +
                       fmt::format(kPart, second_number, etag) + "</CompleteMultipartUpload>"};
  };
  const struct {
    Request request;
    Headers expected_elements;
  } cases[] = {
      {{"GET", "/bucket/a", {{"range", "bytes=10-"}}},
       {{"Code", "InvalidRange"}, {"ActualObjectSize", "10"}, {"RangeRequested", "bytes=10-"}}},
      {{"GET", "/bucket/a", {{"if-match", "b"}}},
       {{"Condition", "If-Match"},
        {"Message", "At least one of the pre-conditions you specified did not hold"}}},
      {{"GET", "/bucket/a", {{"if-unmodified-since", "Fri, 24 May 2002 00:00:00 GMT"}}},
       {{"Condition", "If-Unmodified-Since"}}},
      {{"PUT",
        "/bucket/b",
        {{"x-amz-copy-source", "bucket/a"}, {"x-amz-copy-source-if-none-match", "*"}}},
       {{"Condition", "x-amz-copy-source-If-None-Match"}}},
      {{"GET", "/bucket/%3C%C3%A9"}, {{"Code", "NoSuchKey"}, {"Key", "<é"}}},
      {{"GET", "/bucket/%01"}, {{"Key", "%01"}}},
      {{"GET", "/missing/a"}, {{"Code", "NoSuchBucket"}, {"BucketName", "missing"}}},
      {{"PUT", "/A"}, {{"Code", "InvalidBucketName"}, {"BucketName", "A"}}},
      {{"DELETE", "/bucket"}, {{"Code", "BucketNotEmpty"}, {"BucketName", "bucket"}}},
      {{"GET", "/bucket?cors="}, {{"BucketName", "bucket"}}},
      {{"GET", "/bucket?max-keys=x"}, {{"ArgumentName", "max-keys"}, {"ArgumentValue", "x"}}},
      {{"GET", "/bucket/a?partNumber=2"}, {{"PartNumberRequested", "2"}, {"ActualPartCount", "1"}}},
      {{"GET", "/bucket/a?uploadId=1"}, {{"Code", "NoSuchUpload"}, {"UploadId", "1"}}},
      {make_completion(1, 2),
       {{"Code", "EntityTooSmall"},
        {"ProposedSize", "1"},
        {"MinSizeAllowed", "5242880"},
        {"PartNumber", "1"}}},
      {make_completion(1, 3),
       {{"Code", "InvalidPart"}, {"PartNumber", "3"}, {"UploadId", upload_id}}},
      {make_completion(2, 1), {{"Code", "InvalidPartOrder"}, {"UploadId", upload_id}}},
      {{"GET", "/bucket/" + std::string(1025, 'a')},
       {{"Size", "1025"}, {"MaxSizeAllowed", "1024"}}},
      {{"PUT", "/bucket/a", {{"content-length", "5368709121"}}},
       {{"ProposedSize", "5368709121"}, {"MaxSizeAllowed", "5368709120"}}},
      {{"PUT", "/bucket/a", {{"x-amz-meta-a", std::string(2048, 'a')}}},
       {{"Size", "2049"}, {"MaxSizeAllowed", "2048"}}},
      {{"PUT", "/bucket/a", {{"content-md5", "x"}}},
       {{"Code", "InvalidDigest"}, {"Content-MD5", "x"}}},
      {{"PUT", "/bucket/a", {{"content-md5", "AAAAAAAAAAAAAAAAAAAAAA=="}}},
       {{"CalculatedDigest", "1B2M2Y8AsgTpgAmY7PhCfg=="}}},
      {{"PUT", "/bucket/a", {{"x-amz-content-sha256", std::string(64, '0')}}},
       {{"ClientComputedContentSHA256", std::string(64, '0')}}},
      {{"PUT", "/bucket/a", {{"x-amz-tagging", "t=1&t=2"}}}, {{"TagKey", "t"}}},
      {{"PUT", "/bucket/a", {{"x-amz-grant-read", "id=a"}}}, {{"Header", "x-amz-grant-read"}}},
      {{"PATCH", "/bucket/a"}, {{"Method", "PATCH"}, {"ResourceType", "OBJECT"}}},
      {{"GET", "/", {{"x-amz-date", "20130523T000000Z"}}},
       {{"RequestTime", "20130523T000000Z"}, {"MaxAllowedSkewMilliseconds", "900000"}}},
      {{.method = "GET", .target = "/", .access_key_id = "OTHER"}, {{"AWSAccessKeyId", "OTHER"}}},
      {{.method = "GET", .target = "/", .secret = "other"},
       {{"Code", "SignatureDoesNotMatch"}, {"AWSAccessKeyId", kAccessKeyId}}},
      {{.method = "GET", .target = "/", .region = "eu-west-1"}, {{"Region", "us-east-1"}}},
      {{.method = "GET", .target = "/", .unsigned_header_name = "host"},
       {{"HeadersNotSigned", "host"}}},
  };
  for (const auto& [request, expected_elements] : cases) {
    const Response response = send_request(request);
    for (const auto& [name, text] : expected_elements) {
      EXPECT_THAT(response.select_texts(("/Error/" + name).c_str()), ElementsAre(text))
          << response.body;
    }
  }
}

TEST_F(CompatibilityTest, BucketLimitIsNotRetryable) {
  backend_.monitor_status = make_error(ErrorCode::kFailedPrecondition, "max_bucket_count");
  EXPECT_EQ(get_outcome({"PUT", "/other"}), "400 TooManyBuckets");
}

TEST_F(CompatibilityTest, IgnoresInputThatSelectsNoFeature) {
  const Request requests[] = {
      {"PUT",
       "/bucket/a",
       {{"x-amz-metadata-directive", "REPLACE"}, {"x-amz-unknown", "1"}},
       "content"},
      {"PUT",
       "/bucket/b?_=123&x-tag=",
       {{"range", "bytes=0-0"}, {"x-amz-checksum-mode", "ENABLED"}}},
      {"GET",
       "/bucket/a?_=123&nocache=&prefix=b&x-tag=1",
       {{"x-amz-meta-a", "1"}, {"x-amz-acl", "private"}}},
      {"GET",
       "/bucket?list-type=2&marker=&metadata=true",
       {{"if-none-match", "a"}, {"range", "bytes=0-0"}}},
      {"POST",
       "/bucket/c?uploads=",
       {{"x-amz-copy-source", "bucket/a"}, {"x-amz-metadata-directive", "REPLACE"}}},
  };
  for (const Request& request : requests) EXPECT_EQ(get_outcome(request), "200") << request.target;
  EXPECT_EQ(get_content("a"), "content");
}

TEST_F(CompatibilityTest, RejectsInputThatMaySelectAMissingFeature) {
  const Request requests[] = {
      {"DELETE", "/bucket?futureSubresource="},
      {"PUT", "/bucket/a?futureSubresource="},
      {"PUT", "/bucket/a?torrent=1"},
      {"DELETE", "/bucket?website="},
      {"DELETE", "/bucket/a", {{"x-amz-if-match-initiated-time", "1"}}},
      {"DELETE", "/bucket/a", {{"if-unmodified-since", "Fri, 24 May 2002 00:00:00 GMT"}}},
      {"GET", "/bucket/a", {{"x-amz-server-side-encryption-customer-algorithm", "AES256"}}},
      {"PUT", "/bucket/a", {{"x-amz-object-lock-future", "1"}}},
  };
  for (const Request& request : requests)
    EXPECT_EQ(get_outcome(request), "501 NotImplemented") << format_header(request);
}

TEST_F(CompatibilityTest, GatewayOfAnotherRegionAcceptsTheDefaultRegion) {
  S3Service service(server_process_, backend_, "eu-central-1", kMaxBufferedBytes);
  address_.port = 9001;
  const HttpServer server(server_process_, *server_process_.get_network().listen(address_, {}),
                          service, 8);
  EXPECT_THAT(send_request({"GET", "/bucket?location="}).select_texts("/LocationConstraint"),
              ElementsAre("eu-central-1"));
  EXPECT_EQ(get_outcome({"GET", "/"}), "200");
  EXPECT_EQ(get_outcome({.method = "GET", .target = "/", .region = "eu-central-1"}), "200");
  EXPECT_EQ(send_request({.method = "HEAD", .target = "/bucket", .region = "eu-west-1"})
                .headers["x-amz-bucket-region"],
            "eu-central-1");
  EXPECT_EQ(
      send_raw("HEAD /bucket HTTP/1.1\r\nHost: gateway\r\n\r\n").headers["x-amz-bucket-region"],
      "eu-central-1");
}

}  // namespace
}  // namespace dodeca::s3
