#include <boost/algorithm/string/replace.hpp>

#include "gateway_fixture.h"

namespace dodeca::s3 {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsSupersetOf;
using testing::Key;
using testing::Not;

using ObjectTest = GatewayFixture;

const std::string kContent = "123456789";
const std::string kEtag = "\"25f9e794323b453885f5181f1b624d0b\"";
const std::string kPastDate = "Thu, 23 May 2013 23:59:59 GMT";
const std::string kModificationDate = "Fri, 24 May 2013 00:00:00 GMT";

TEST_F(ObjectTest, StoresReadsAndDeletesObjects) {
  for (const std::size_t size : {0, 1, 65536, 65537, 3'000'000}) {
    const std::string content = Random(size).draw_bytes(size);
    put_object("a", content);
    EXPECT_TRUE(get_content("a") == content) << size;
    EXPECT_EQ(send_request({"HEAD", "/bucket/a"}).headers["content-length"], std::to_string(size));
  }
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/a"}), "204");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/a?versionId=null"}), "204");
  Response response = send_request({"GET", "/bucket/a"});
  EXPECT_EQ(response.get_outcome(), "404 NoSuchKey");
  EXPECT_THAT(response.select_texts("//RequestId"),
              ElementsAre(response.headers["x-amz-request-id"]));
}

TEST_F(ObjectTest, ReturnsMetadataAndTags) {
  const Headers stored_headers = {
      {"cache-control", "no-cache"},  {"content-disposition", "inline"},
      {"content-encoding", "br"},     {"content-language", "fr"},
      {"content-type", "text/plain"}, {"expires", kPastDate},
      {"x-amz-meta-empty", ""},       {"x-amz-meta-name", "caf\u00e9 <&>"}};
  Headers headers = stored_headers;
  headers.insert({{"x-amz-tagging", "b=%3C+%3E&a"}, {"x-amz-acl", "private"}});
  put_object("a", kContent, headers);
  for (const char* method : {"GET", "HEAD"}) {
    Response response = send_request({method, "/bucket/a"});
    EXPECT_THAT(response.headers, IsSupersetOf(stored_headers));
    EXPECT_EQ(response.headers["etag"], kEtag);
    EXPECT_EQ(response.headers["last-modified"], kModificationDate);
    EXPECT_EQ(response.headers["x-amz-tagging-count"], "2");
  }
  EXPECT_THAT(send_request({"GET", "/bucket/a?tagging="}).select_texts("//Tag/*"),
              ElementsAre("a", "", "b", "< >"));
  EXPECT_EQ(send_request({"GET", "/bucket/a?response-content-type=a%2Fb"}).headers["content-type"],
            "a/b");
  EXPECT_EQ(get_outcome({"GET", "/bucket/a?response-expires=a%0D%0Ab%3Ac"}), "400 InvalidArgument");
}

TEST_F(ObjectTest, AcceptsHeadersAsParametersAndJoinsRepeatedHeaders) {
  const std::string bytes =
      format_request({"PUT", "/bucket/a?X-Amz-Meta-Query=value", {{"x-amz-meta-a", "2,1"}}});
  ASSERT_EQ(send_raw(boost::replace_first_copy(bytes, ": 2,1", ": 2\r\nX-Amz-Meta-A: 1")).status,
            200);
  EXPECT_THAT(send_request({"HEAD", "/bucket/a"}).headers,
              IsSupersetOf(Headers{{"x-amz-meta-a", "2,1"},
                                   {"x-amz-meta-query", "value"},
                                   {"content-type", "binary/octet-stream"}}));
  EXPECT_EQ(get_outcome({"PUT", "/bucket/a?x-amz-meta-a=%0D%0A"}), "400 InvalidArgument");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/a?x-amz-meta-%0A=a"}), "400 InvalidArgument");
}

TEST_F(ObjectTest, ServesRanges) {
  put_object("a", kContent);
  const struct {
    const char *range, *expected_outcome, *expected_content_range, *expected_body;
  } cases[] = {
      {"bytes=0-0", "206", "bytes 0-0/9", "1"},
      {"bytes=2-4", "206", "bytes 2-4/9", "345"},
      {"bytes=7-", "206", "bytes 7-8/9", "89"},
      {"bytes=-2", "206", "bytes 7-8/9", "89"},
      {"bytes=-20", "206", "bytes 0-8/9", "123456789"},
      {"bytes=0-18446744073709551615", "206", "bytes 0-8/9", "123456789"},
      {"bytes=1-99999999999999999999999", "206", "bytes 1-8/9", "23456789"},
      {"bytes=-99999999999999999999999", "206", "bytes 0-8/9", "123456789"},
      {"Bytes=2-4", "206", "bytes 2-4/9", "345"},
      {"bytes=99999999999999999999999-", "416 InvalidRange", "bytes */9"},
      {"bytes=9-", "416 InvalidRange", "bytes */9"},
      {"bytes=-0", "416 InvalidRange", "bytes */9"},
      {"bytes=4-2", "400 InvalidArgument", ""},
      {"bytes=4", "400 InvalidArgument", ""},
      {"bytes=0-1,3-4", "501 NotImplemented", ""},
  };
  for (const auto& [range, expected_outcome, expected_content_range, expected_body] : cases) {
    Response response = send_request({"GET", "/bucket/a", {{"range", range}}});
    EXPECT_EQ(response.get_outcome(), expected_outcome) << range;
    EXPECT_EQ(response.headers["content-range"], expected_content_range) << range;
    if (expected_body != nullptr) EXPECT_EQ(response.body, expected_body) << range;
    EXPECT_EQ(send_request({"HEAD", "/bucket/a", {{"range", range}}}).status, response.status);
  }
}

TEST_F(ObjectTest, OnlyAnEvaluatedDateConditionBypassesTheCache) {
  put_object("a", kContent);
  const std::pair<Headers, CachePolicy> cases[] = {
      {{}, CachePolicy::kValidate},
      {{{"if-modified-since", kPastDate}}, CachePolicy::kBypass},
      {{{"if-modified-since", kPastDate}, {"if-none-match", "other"}}, CachePolicy::kValidate},
      {{{"if-modified-since", kPastDate}, {"if-match", kEtag}}, CachePolicy::kBypass},
      {{{"if-unmodified-since", kPastDate}, {"if-match", kEtag}}, CachePolicy::kValidate},
      {{{"if-unmodified-since", kPastDate}}, CachePolicy::kBypass},
  };
  for (const auto& [headers, expected_policy] : cases) {
    Headers copy_headers = {{"x-amz-copy-source", "bucket/a"}};
    for (const auto& [name, value] : headers)
      copy_headers.emplace("x-amz-copy-source-" + name, value);
    for (const Request& request :
         {Request{"GET", "/bucket/a", headers}, Request{"HEAD", "/bucket/a", headers},
          Request{"PUT", "/bucket/b", copy_headers}}) {
      backend_.last_cache_policy.reset();
      send_request(request);
      EXPECT_EQ(backend_.last_cache_policy, expected_policy)
          << request.method << testing::PrintToString(headers);
    }
  }
}

TEST_F(ObjectTest, EvaluatesConditions) {
  put_object("a", kContent);
  const std::pair<Headers, int> cases[] = {
      {{{"if-match", "\"other\", " + kEtag}}, 200},
      {{{"if-match", "*"}}, 200},
      {{{"if-match", "W/" + kEtag}}, 412},
      {{{"if-none-match", "W/" + kEtag}}, 304},
      {{{"if-none-match", "other"}}, 200},
      {{{"if-modified-since", kPastDate}}, 200},
      {{{"if-modified-since", kModificationDate}}, 304},
      {{{"if-modified-since", "Fri May 24 00:00:00 2013"}}, 304},
      {{{"if-modified-since", "Fri, 31 Dec 9999 00:00:00 GMT"}}, 304},
      {{{"if-unmodified-since", kPastDate}}, 412},
      {{{"if-unmodified-since", "Thu, 23 May 2013 23:59:59 UTC"}}, 412},
      {{{"if-unmodified-since", "Fri, 24 May 2013 01:59:59 +0200"}}, 412},
      {{{"if-unmodified-since", "Thu, 23 May 2013 22:00:00 -0200"}}, 200},
      {{{"if-unmodified-since", kModificationDate}}, 200},
      {{{"if-match", kEtag}, {"if-unmodified-since", kPastDate}}, 200},
      {{{"if-none-match", kEtag}, {"if-modified-since", kPastDate}}, 304},
      {{{"range", "bytes=0-0"}, {"if-range", kEtag}}, 206},
      {{{"range", "bytes=1-1"}, {"if-range", "\"other\""}}, 200},
      {{{"range", "bytes=99-"}, {"if-range", kPastDate}}, 200},
  };
  for (const auto& [headers, expected_status] : cases) {
    const Response response = send_request({"GET", "/bucket/a", headers});
    EXPECT_EQ(response.status, expected_status) << testing::PrintToString(headers);
    if (expected_status == 200) EXPECT_EQ(response.body, kContent);
    EXPECT_EQ(send_request({"HEAD", "/bucket/a", headers}).status, expected_status);
  }
}

Request make_aws_chunked_request(const std::string& trailer_name, std::string body) {
  return {"PUT",
          "/bucket/a",
          {{"content-encoding", "aws-chunked"},
           {"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
           {"x-amz-decoded-content-length", "9"},
           {"x-amz-trailer", trailer_name}},
          std::move(body)};
}

TEST_F(ObjectTest, VerifiesAndReturnsChecksums) {
  const Headers checksums = {
      {"x-amz-checksum-crc32", "y/Q5Jg=="},
      {"x-amz-checksum-crc32c", "4waSgw=="},
      {"x-amz-checksum-crc64nvme", "rosUhgp5mIg="},
      {"x-amz-checksum-sha1", "98O8HYCOBHMq32eZZczDTKeuNEE="},
      {"x-amz-checksum-sha256", "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU="}};
  for (const auto& checksum : checksums) {
    const auto& [name, value] = checksum;
    put_object("a", kContent, {checksum});
    EXPECT_EQ(get_outcome({"PUT", "/bucket/a", {checksum}, "other"}), "400 BadDigest");
    const std::string end = fmt::format("5\r\n56789\r\n0\r\n{}:{}\r\n\r\n", name, value);
    EXPECT_EQ(get_outcome(make_aws_chunked_request(name, "4\r\n1234\r\n" + end)), "200");
    EXPECT_EQ(get_outcome(make_aws_chunked_request(name, "4\r\n4321\r\n" + end)), "400 BadDigest");

    Request request{"GET", "/bucket/a"};
    EXPECT_THAT(send_request(request).headers, Not(Contains(Key(name))));
    request.headers["x-amz-checksum-mode"] = "ENABLED";
    EXPECT_THAT(send_request(request).headers, Contains(checksum));
    EXPECT_EQ(send_request(request).body, kContent);
    request.headers["range"] = "bytes=1-";
    EXPECT_THAT(send_request(request).headers, Not(Contains(Key(name))));
  }
}

TEST_F(ObjectTest, DoesNotStoreTheAwsChunkedEncoding) {
  Request request = make_aws_chunked_request(kOmitted, "9\r\n123456789\r\n0\r\n\r\n");
  ASSERT_EQ(get_outcome(request), "200");
  EXPECT_THAT(send_request({"HEAD", "/bucket/a"}).headers, Not(Contains(Key("content-encoding"))));
  for (const char* encoding : {"aws-chunked,gzip", "gzip, aws-chunked"}) {
    request.headers["content-encoding"] = encoding;
    ASSERT_EQ(get_outcome(request), "200");
    EXPECT_EQ(send_request({"HEAD", "/bucket/a"}).headers["content-encoding"], "gzip");
  }
}

TEST_F(ObjectTest, EncodingThatOnlyContainsAwsChunkedIsStored) {
  const Headers headers = {{"content-encoding", "x-aws-chunked-2"},
                           {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}};
  ASSERT_EQ(get_outcome({"PUT", "/bucket/a", headers, "content"}), "200");
  EXPECT_EQ(send_request({"HEAD", "/bucket/a"}).headers["content-encoding"], "x-aws-chunked-2");
}

TEST_F(ObjectTest, UploadStatesAtMostOneChecksum) {
  const Headers::value_type crc32{"x-amz-checksum-crc32", "y/Q5Jg=="};
  const Request conflicting_requests[] = {
      {"PUT", "/bucket/a", {crc32, {"x-amz-checksum-crc32c", "4waSgw=="}}, kContent},
      {"PUT", "/bucket/a?x-amz-checksum-crc32c=4waSgw%3D%3D", {crc32}, kContent},
      {"PUT", "/bucket/a", {crc32, {"x-amz-trailer", "x-amz-checksum-crc32"}}, kContent}};
  for (const Request& request : conflicting_requests) {
    const Response response = send_request(request);
    EXPECT_EQ(response.get_outcome(), "400 InvalidRequest");
    EXPECT_THAT(response.body, testing::HasSubstr("at most one checksum"));
  }
}

TEST_F(ObjectTest, ChecksumIsVerifiedIfItsNameHasUppercaseLetters) {
  std::string bytes =
      format_request({"PUT", "/bucket/a", {{"x-amz-checksum-crc32", "y/Q5Jg=="}}, "other"});
  const std::string_view name = "X-Amz-Checksum-CRC32:";
  bytes.replace(bytes.find("x-amz-checksum-crc32:"), name.size(), name);
  EXPECT_EQ(send_raw(bytes).get_outcome(), "400 BadDigest");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/a?X-Amz-Checksum-CRC32C=4waSgw%3D%3D", {}, "other"}),
            "400 BadDigest");
}

TEST_F(ObjectTest, InvalidUploadKeepsTheEarlierVersion) {
  put_object("a", kContent, {{"content-md5", "JfnnlDI7RTiF9RgfG2JNCw=="}});
  const auto make_request = [](Headers headers) {
    return Request{"PUT", "/bucket/a", std::move(headers), "other"};
  };
  const std::pair<Request, const char*> cases[] = {
      {make_request({{"content-md5", "JfnnlDI7RTiF9RgfG2JNCw=="}}), "400 BadDigest"},
      {make_request({{"content-md5", "YQ=="}}), "400 InvalidDigest"},
      {make_request({{"content-length", "6"}}), "400 IncompleteBody"},
      {make_request({{"content-length", "5368709121"}}), "400 EntityTooLarge"},
      {make_request({{"content-length", kOmitted}}), "411 MissingContentLength"},
      {make_request({{"x-amz-content-sha256", std::string(64, '0')}}),
       "400 XAmzContentSHA256Mismatch"},
      {make_request({{"x-amz-content-sha256", "unknown"}}), "400 InvalidArgument"},
      {make_request({{"x-amz-checksum-crc32", "bad"}}), "400 BadDigest"},
      {make_request({{"x-amz-sdk-checksum-algorithm", "CRC32"}}), "400 InvalidRequest"},
      {make_request({{"x-amz-trailer", "x-amz-checksum-crc32"}}), "400 InvalidRequest"},
      {make_request({{"x-amz-meta-a", std::string(2048, 'a')}}), "400 MetadataTooLarge"},
      {make_request({{"x-amz-tagging", "a=1&a=2"}}), "400 InvalidTag"},
      {{"PUT",
        "/bucket/a",
        {{"content-encoding", "gzip, aws-chunked"}, {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}},
        "5\r\nother\r\n0\r\n\r\n"},
       "400 InvalidArgument"},
      {make_aws_chunked_request(kOmitted, "5\r\nother\r\n0\r\n\r\n"), "400 IncompleteBody"},
      {make_aws_chunked_request(kOmitted, "a\r\notherother\r\n0\r\n\r\n"), "400 IncompleteBody"},
      {make_aws_chunked_request(kOmitted, "9\r\n987654321\r\n"), "400 IncompleteBody"},
      {make_aws_chunked_request(kOmitted, "other\r\n"), "400 InvalidRequest"},
      {make_aws_chunked_request(kOmitted, std::string(2000, '0')), "400 InvalidRequest"},
      {make_aws_chunked_request(kOmitted, "9\r\n987654321\r\n0\r\na:b\r\n\r\n"),
       "400 MalformedTrailerError"},
  };
  for (const auto& [request, expected_outcome] : cases) {
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(format_request(request)));
    connection.close_output();
    EXPECT_EQ(connection.read_response().get_outcome(), expected_outcome)
        << format_request(request);
    EXPECT_EQ(get_content("a"), kContent);
  }
}

TEST_F(ObjectTest, ReplacesAndDeletesTags) {
  put_object("a", kContent, {{"x-amz-tagging", "old=1"}, {"x-amz-meta-name", "kept"}});
  const auto put_tags = [&](const std::string& key, const std::string& tags) {
    return get_outcome({"PUT",
                        "/bucket/" + key + "?tagging=",
                        {},
                        "<Tagging><TagSet>" + tags + "</TagSet></Tagging>"});
  };
  const auto get_tags = [&] {
    return send_request({"GET", "/bucket/a?tagging="}).select_texts("//Tag/*");
  };
  const std::string tag = "<Tag><Key>a&amp;b=</Key><Value>c+ d</Value></Tag>";
  EXPECT_EQ(put_tags("a", tag), "200");
  EXPECT_EQ(put_tags("a", tag + tag), "400 InvalidTag");
  EXPECT_EQ(put_tags("a", "<Tag><Key>a</Key></Tag>"), "400 MalformedXML");
  EXPECT_EQ(put_tags("absent", tag), "404 NoSuchKey");
  EXPECT_THAT(get_tags(), testing::ElementsAre("a&b=", "c+ d"));
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/a?tagging="}), "204");
  EXPECT_THAT(get_tags(), testing::IsEmpty());
  EXPECT_EQ(get_content("a"), kContent);
  EXPECT_EQ(send_request({"HEAD", "/bucket/a"}).headers["x-amz-meta-name"], "kept");
}

TEST_F(ObjectTest, RejectsInvalidKeys) {
  EXPECT_EQ(get_outcome({"PUT", "/bucket/" + std::string(1024, 'a')}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/" + std::string(1025, 'a')}), "400 KeyTooLongError");
  for (const char* target : {"/bucket/%", "/bucket/%4", "/bucket/%zz", "/bucket/%FF", "/bucket/%00",
                             "//a", "ftp://gateway/bucket/a"}) {
    EXPECT_EQ(get_outcome({"PUT", target}), "400 InvalidURI") << target;
  }
}

TEST_F(ObjectTest, NeverIgnoresAnUnimplementedFeature) {
  put_object("a", kContent);
  std::vector<Request> requests = {
      {"DELETE", "/bucket?website="},  {"POST", "/bucket"},
      {"POST", "/bucket/a?restore="},  {"PUT", "/bucket/a?partNumber=1"},
      {"PUT", "/bucket?replication="}, {"GET", "/bucket?website="}};
  for (const char* method : {"GET", "PUT", "DELETE"}) {
    for (const std::string query : {"torrent=", "restore=", "x-amz-acl=public-read-write"}) {
      requests.push_back({method, "/bucket/a?" + query});
    }
  }
  for (const auto& header : Headers{{"content-range", "bytes 0-0/9"},
                                    {"if-none-match", kEtag},
                                    {"x-amz-acl", "public-read-write"},
                                    {"x-amz-checksum-xxhash64", "AAAAAAAAAAA="},
                                    {"x-amz-copy-source-range", "bytes=0-0"},
                                    {"x-amz-grant-read", "id=a"},
                                    {"x-amz-website-redirect-location", "/b"},
                                    {"x-amz-server-side-encryption", "AES256"},
                                    {"x-amz-storage-class", "GLACIER"},
                                    {"x-amz-write-offset-bytes", "9"}}) {
    requests.push_back({"PUT", "/bucket/a", {header}});
  }
  for (const Request& request : requests) {
    EXPECT_EQ(get_outcome(request), "501 NotImplemented") << format_header(request);
  }
  EXPECT_EQ(get_outcome({"PATCH", "/bucket/a"}), "405 MethodNotAllowed");
  EXPECT_EQ(get_content("a"), kContent);
}

TEST_F(ObjectTest, ConvertsClusterErrors) {
  const std::pair<ErrorCode, const char*> cases[] = {
      {ErrorCode::kUnavailable, "503 ServiceUnavailable"},
      {ErrorCode::kNoMajority, "503 ServiceUnavailable"},
      {ErrorCode::kTimeout, "503 ServiceUnavailable"},
      {ErrorCode::kPermissionDenied, "503 ServiceUnavailable"},
      {ErrorCode::kOverloaded, "503 SlowDown"},
      {ErrorCode::kNoSpace, "507 InsufficientStorage"}};
  for (const auto& [code, expected_outcome] : cases) {
    backend_.object_status = make_error(code, "injected");
    for (const char* method : {"GET", "PUT", "DELETE"}) {
      EXPECT_EQ(get_outcome({method, "/bucket/a"}), expected_outcome) << method;
    }
    EXPECT_EQ(get_outcome({"GET", "/bucket"}), expected_outcome);
  }
}

TEST_F(ObjectTest, CopiesObjects) {
  put_object(
      "a b+?", kContent,
      {{"x-amz-meta-a", "1"}, {"x-amz-tagging", "a=1"}, {"x-amz-checksum-crc32", "y/Q5Jg=="}});
  const Request head{"HEAD", "/bucket/copy", {{"x-amz-checksum-mode", "ENABLED"}}};
  EXPECT_THAT(send_request({"PUT", "/bucket/copy", {{"x-amz-copy-source", "bucket/a%20b%2B%3F"}}})
                  .select_texts("/CopyObjectResult/ETag"),
              ElementsAre(kEtag));
  EXPECT_THAT(send_request(head).headers,
              IsSupersetOf(Headers{{"x-amz-meta-a", "1"},
                                   {"x-amz-tagging-count", "1"},
                                   {"x-amz-checksum-crc32", "y/Q5Jg=="}}));

  EXPECT_EQ(get_outcome({"PUT",
                         "/bucket/copy",
                         {{"x-amz-copy-source", "/bucket/copy?versionId=null"},
                          {"x-amz-checksum-algorithm", "CRC32C"},
                          {"x-amz-metadata-directive", "REPLACE"},
                          {"x-amz-tagging-directive", "REPLACE"},
                          {"x-amz-meta-b", "2"}}}),
            "200");
  const Headers headers = send_request(head).headers;
  EXPECT_THAT(headers,
              IsSupersetOf(Headers{{"x-amz-meta-b", "2"}, {"x-amz-checksum-crc32c", "4waSgw=="}}));
  EXPECT_FALSE(headers.contains("x-amz-meta-a") || headers.contains("x-amz-tagging-count"));
  EXPECT_EQ(get_content("copy"), kContent);
}

TEST_F(ObjectTest, RejectsInvalidCopies) {
  put_object("a", kContent);
  put_object("b", "other");
  const std::string source = "x-amz-copy-source";
  const std::pair<Headers, const char*> cases[] = {
      {{{source, "bucket/missing"}}, "404 NoSuchKey"},
      {{{source, "missing/a"}}, "404 NoSuchBucket"},
      {{{source, "bucket"}}, "400 InvalidArgument"},
      {{{source, "bucket/b"}}, "400 InvalidRequest"},
      {{{source, "bucket/a?versionId=1"}}, "400 InvalidArgument"},
      {{{source, "bucket/a"}, {"x-amz-metadata-directive", "MERGE"}}, "400 InvalidArgument"},
      {{{source, "bucket/a"}, {source + "-if-unmodified-since", "2001-01-01T00:00:00Z"}},
       "400 InvalidArgument"},
      {{{source, "bucket/a"}, {source + "-if-unmodified-since", kPastDate}},
       "412 PreconditionFailed"},
      {{{source, "bucket/a"}, {source + "-if-match", "other"}}, "412 PreconditionFailed"},
      {{{source, "bucket/a"}, {source + "-if-none-match", kEtag}}, "412 PreconditionFailed"},
  };
  for (const auto& [headers, expected_outcome] : cases) {
    EXPECT_EQ(get_outcome({"PUT", "/bucket/b", headers}), expected_outcome) << headers.at(source);
  }
  EXPECT_EQ(get_content("b"), "other");
}

TEST_F(ObjectTest, SuffixRangeOfAnEmptyObjectIsSatisfiable) {
  put_object("a", "");
  EXPECT_EQ(get_outcome({"GET", "/bucket/a", {{"range", "bytes=-5"}}}), "200");
  EXPECT_EQ(get_outcome({"GET", "/bucket/a", {{"range", "bytes=0-"}}}), "416 InvalidRange");
}

TEST_F(ObjectTest, IfRangeWithADateNeverMixesVersions) {
  put_object("a", "AAAA");
  const std::string date = send_request({"HEAD", "/bucket/a"}).headers["last-modified"];
  put_object("a", "BBBB");
  Response response =
      send_request({"GET", "/bucket/a", {{"range", "bytes=2-"}, {"if-range", date}}});
  ASSERT_EQ(response.headers["last-modified"], date);
  EXPECT_EQ(response.status, 200);
  EXPECT_EQ(response.body, "BBBB");
}

TEST_F(ObjectTest, ListingAndHeadAgreeOnTheModificationTime) {
  simulator_.run_for(1500ms);
  put_object("a", kContent);
  EXPECT_EQ(send_request({"HEAD", "/bucket/a"}).headers["last-modified"],
            "Fri, 24 May 2013 00:00:01 GMT");
  EXPECT_THAT(send_request({"GET", "/bucket"}).select_texts("//LastModified"),
              ElementsAre("2013-05-24T00:00:01.000Z"));
}

TEST_F(ObjectTest, AcceptsTheDefaultHeadersOfCurrentClients) {
  put_object("a", kContent, {{"x-amz-checksum-crc32", "y/Q5Jg=="}});
  // The C++ SDK and the Common Runtime.
  EXPECT_THAT(send_request({"GET", "/bucket/a", {{"x-amz-checksum-mode", "enabled"}}}).headers,
              Contains(Key("x-amz-checksum-crc32")));
  // awscli 2.36.
  EXPECT_EQ(get_outcome({"PUT",
                         "/bucket/b",
                         {{"x-amz-copy-source", "bucket/a"},
                          {"x-amz-object-annotation-directive", "EXCLUDE"}}}),
            "200");
  EXPECT_EQ(get_content("b"), kContent);
}

TEST_F(ObjectTest, PlusInACopySourceIsASpace) {
  put_object("a b", "space");
  put_object("a+b", "plus");
  for (const auto& [source, expected_content] :
       Headers{{"bucket%2Fa+b", "space"}, {"bucket/a%2Bb", "plus"}}) {
    EXPECT_EQ(get_outcome({"PUT", "/bucket/copy", {{"x-amz-copy-source", source}}}), "200");
    EXPECT_EQ(get_content("copy"), expected_content);
  }
}

}  // namespace
}  // namespace dodeca::s3
