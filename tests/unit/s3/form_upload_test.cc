#include <openssl/hmac.h>

#include <boost/algorithm/string/replace.hpp>
#include <list>

#include "gateway_fixture.h"
#include "s3/operations/form/form_decoder.h"

namespace dodeca::s3 {
namespace {

using testing::ElementsAre;

// Signs with version 2. The cluster tests also send the version 4 forms of boto3.
class FormUploadTest : public GatewayFixture {
 protected:
  static std::string format_form(Headers fields, std::string_view conditions,
                                 std::string_view content,
                                 std::string_view expiration = "2013-05-25T00:00:00.000Z") {
    const std::string policy = encode_base64(fmt::format(
        R"({{"expiration": "{}", "conditions": [{{"bucket": "bucket"}}, ["starts-with", "$key", "in/"]{}]}})",
        expiration, conditions));
    std::string signature(20, '\0');
    HMAC(EVP_sha1(), kSecretKey, std::strlen(kSecretKey),
         reinterpret_cast<const unsigned char*>(policy.data()), policy.size(),
         reinterpret_cast<unsigned char*>(signature.data()), nullptr);
    fields.insert({{"key", "in/${filename}"},
                   {"AWSAccessKeyId", kAccessKeyId},
                   {"Policy", policy},
                   {"signature", encode_base64(signature)}});
    std::string body;
    for (const auto& [name, value] : fields) {
      if (value == kOmitted) continue;
      body += fmt::format("--edge\r\nContent-Disposition: form-data; name=\"{}\"\r\n\r\n{}\r\n",
                          name, value);
    }
    return fmt::format(
        "{}--edge\r\nContent-Disposition: form-data; name=\"file\"; "
        "filename=\"C:\\a;b.txt\"\r\n\r\n{}\r\n--edge--\r\n",
        body, content);
  }
  static std::string format_post_header(std::size_t size, std::string_view bucket = "bucket") {
    return fmt::format(
        "POST /{} HTTP/1.1\r\nHost: gateway\r\nContent-Type: multipart/form-data; "
        "boundary=edge\r\nContent-Length: {}\r\n\r\n",
        bucket, size);
  }
  Response post_form(const std::string& body) {
    return send_raw(format_post_header(body.size()) + body);
  }
};

TEST_F(FormUploadTest, StoresTheFileWithItsFields) {
  const std::string content = "\r\n--edg\r\n" + std::string(300'000, '\r') + "--edge";
  const Response response = post_form(format_form(
      {{"Content-Type", "text/plain"},
       {"x-amz-meta-a", "1"},
       {"x-ignore-b", "2"},
       {"acl", "private"},
       {"tagging", "<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"}},
      R"(, ["starts-with", "$content-type", "text/"], {"X-Amz-Meta-A": "1"}, {"acl": "private"}, ["starts-with", "$tagging", ""])",
      content));
  EXPECT_EQ(response.get_outcome(), "204") << response.body;
  EXPECT_EQ(get_content("in/a;b.txt"), content);
  EXPECT_THAT(send_request({"HEAD", "/bucket/in/a%3Bb.txt"}).headers,
              testing::IsSupersetOf(Headers{{"content-type", "text/plain"},
                                            {"x-amz-meta-a", "1"},
                                            {"x-amz-tagging-count", "1"},
                                            {"etag", response.headers.at("etag")}}));
}

TEST_F(FormUploadTest, BucketPolicySeesTheHeadersOfTheForm) {
  ASSERT_EQ(get_outcome({"PUT", "/bucket?policy=", {}, R"({"Statement": {
      "Effect": "Deny", "Principal": "*", "Action": "s3:PutObject", "Resource": "*",
      "Condition": {"StringNotEquals": {"aws:Referer": "https://site/"}}}})"}),
            "204");
  const std::string body = format_form({}, "", "content");
  std::string header = format_post_header(body.size());
  EXPECT_EQ(send_raw(header + body).get_outcome(), "403 AccessDenied");
  boost::replace_first(header, "Host:", "Referer: https://site/\r\nHost:");
  EXPECT_EQ(send_raw(header + body).get_outcome(), "204");
}

TEST_F(FormUploadTest, SendsTheRequestedResponse) {
  const Response created = post_form(
      format_form({{"success_action_status", "201"}}, R"(, {"success_action_status": "201"})", ""));
  EXPECT_EQ(created.status, 201);
  EXPECT_THAT(created.select_texts("/PostResponse/Key"), ElementsAre("in/a;b.txt"));
  constexpr const char* kAnyUrl = R"(, ["starts-with", "$success_action_redirect", ""])";
  Response redirect = post_form(
      format_form({{"success_action_redirect", "https://example.org/?a=1#b"}}, kAnyUrl, ""));
  EXPECT_EQ(redirect.status, 303);
  EXPECT_EQ(redirect.headers["location"],
            "https://example.org/"
            "?a=1&bucket=bucket&key=in%2Fa%3Bb.txt&etag=%22d41d8cd98f00b204e9800998ecf8427e%22#b");
  EXPECT_EQ(post_form(format_form({{"success_action_redirect", "https://a\r\nb: c"}}, kAnyUrl, ""))
                .status,
            204);
}

TEST_F(FormUploadTest, RejectsWhatThePolicyDoesNotAllow) {
  const std::string valid_form = format_form({}, "", "content");
  const std::pair<std::string, const char*> cases[] = {
      {format_form({{"key", "out/a"}}, "", ""), "403 AccessDenied"},
      {format_form({{"key", kOmitted}}, "", ""), "400 InvalidArgument"},
      {format_form({{"Key", "in/a"}}, "", ""), "400 InvalidArgument"},
      {format_form({{"signature", "AAAA"}}, "", ""), "403 SignatureDoesNotMatch"},
      {format_form({{"AWSAccessKeyId", kOmitted}}, "", ""), "403 AccessDenied"},
      {format_form({{"x-amz-meta-a", "1"}}, "", ""), "403 AccessDenied"},
      {format_form({}, R"(, {"x-amz-meta-a": "1"})", ""), "403 AccessDenied"},
      {format_form({{"content-type", "image/png, text/html"}},
                   R"(, ["starts-with", "$Content-Type", "image/"])", ""),
       "403 AccessDenied"},
      {format_form({{"x-amz-meta-a", "1\r\nb: c"}}, R"(, ["starts-with", "$x-amz-meta-a", ""])",
                   ""),
       "400 InvalidArgument"},
      {format_form({{"x-amz-copy-source", "bucket/a"}}, R"(, {"x-amz-copy-source": "bucket/a"})",
                   ""),
       "400 InvalidArgument"},
      {format_form({{"acl", "public-read-write"}}, R"(, {"acl": "public-read-write"})", ""),
       "501 NotImplemented"},
      {format_form({{"x-amz-checksum-crc32", "AAAAAA=="}},
                   R"(, {"x-amz-checksum-crc32": "AAAAAA=="})", "a"),
       "400 BadDigest"},
      {format_form({}, R"(, ["content-length-range", 2, 3])", "a"), "400 EntityTooSmall"},
      {format_form({}, R"(, ["content-length-range", 2, 3])", "abcd"), "400 EntityTooLarge"},
      {format_form({}, R"(, ["content-length-range", -1, 3])", "a"), "400 InvalidPolicyDocument"},
      {format_form({}, ", " + std::string(5000, '[') + std::string(5000, ']'), ""),
       "400 InvalidPolicyDocument"},
      {format_form({}, "", "", "2013-05-23T00:00:00Z"), "403 AccessDenied"},
      {format_form({}, "", "", "2023-05-23T00:00:00Z"), "400 AuthorizationQueryParametersError"},
      {format_form({{"x-ignore-a", std::string(kMaxFormFieldsSize, 'a')}}, "", ""),
       "400 MaxPostPreDataLengthExceededError"},
      {valid_form.substr(0, valid_form.size() - 12), "400 IncompleteBody"},
      {valid_form.substr(0, 100), "400 MalformedPOSTRequest"},
  };
  for (const auto& [body, expected_outcome] : cases)
    EXPECT_EQ(post_form(body).get_outcome(), expected_outcome) << body.substr(0, 900);
  ASSERT_EQ(get_outcome({"PUT", "/other"}), "200");
  EXPECT_EQ(send_raw(format_post_header(valid_form.size(), "other") + valid_form).get_outcome(),
            "403 AccessDenied");
  backend_.committed_map.access_keys[kAccessKeyId].scope.is_read_only = true;
  EXPECT_THAT(send_request({"GET", "/"}).status, 200);  // Refreshes the map.
  EXPECT_EQ(post_form(valid_form).get_outcome(), "403 AccessDenied");
  EXPECT_THAT(send_request({"GET", "/bucket"}).select_texts("//Key"), testing::IsEmpty());
}

TEST_F(FormUploadTest, UnsignedFormsCannotHoldTheConnections) {
  std::list<TestConnection> connections;
  for (std::size_t index = 0; index < kMaxConnectionCount; ++index) {
    ASSERT_TRUE(connections.emplace_back(simulator_, client_process_, address_)
                    .send_bytes(format_post_header(1000)));
    simulator_.run_for(100ms);
  }
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(get_outcome({"GET", "/"}), "200");
  EXPECT_LT(simulator_.get_time() - start_time, 5s);
}

TEST_F(FormUploadTest, FileNameKeepsEscapedQuotes) {
  const auto post_file = [&](const std::string& name) {
    return post_form(boost::replace_first_copy(format_form({}, "", name), "C:\\a;b.txt", name))
        .get_outcome();
  };
  const std::pair<std::string, std::string> cases[] = {{R"(12\" a.wav)", R"(12" a.wav)"},
                                                       {R"(a\";b)", R"(a";b)"},
                                                       {R"(c\")", R"(c")"},
                                                       {R"(C:\\d\\e)", "e"},
                                                       {R"(\\server\f)", "f"}};
  for (const auto& [name, expected_name] : cases) {
    EXPECT_EQ(post_file(name), "204");
    EXPECT_EQ(get_content("in/" + expected_name), name);
  }
  for (const char* name : {"a\\", "a\\\\", "a/"}) EXPECT_EQ(post_file(name), "400 InvalidArgument");
  EXPECT_EQ(post_file(R"(12" a.wav)"), "400 MalformedPOSTRequest");
  for (const char* parameter : {"filename*=utf-8''g%3Bh", R"(filename= "g;h")"}) {
    const std::string form = format_form({}, "", parameter);
    EXPECT_EQ(
        post_form(boost::replace_first_copy(form, R"(filename="C:\a;b.txt")", parameter)).status,
        204);
    EXPECT_EQ(get_content("in/g;h"), parameter);
  }
  EXPECT_EQ(
      post_form(boost::replace_first_copy(format_form({}, "", ""), "filename=", "filename*0="))
          .status,
      400);
  EXPECT_EQ(get_content("in/"), "404 NoSuchKey");
}

TEST_F(FormUploadTest, RefusesConditionsFeatureHeadersAndASecondFile) {
  const std::string form = format_form({}, "", "first");
  for (const char* header : {"If-None-Match: *", "x-amz-server-side-encryption: AES256"}) {
    const std::string start = boost::replace_first_copy(format_post_header(form.size()), "Host",
                                                        fmt::format("{}\r\nHost", header));
    EXPECT_EQ(send_raw(start + form).get_outcome(), "501 NotImplemented");
  }
  EXPECT_EQ(post_form(format_form({{"If-None-Match", "*"}}, R"(, {"If-None-Match": "*"})", ""))
                .get_outcome(),
            "501 NotImplemented");
  const auto append_part = [](const std::string& body, const char* parameters) {
    return fmt::format("{}\r\nContent-Disposition: form-data; {}\r\n\r\n{}\r\n--edge--\r\n",
                       body.substr(0, body.size() - 4), parameters, std::string(50'000, 'x'));
  };
  const std::string longer_form = append_part(form, R"(name="submit")");
  for (const char* parameters : {R"(name="file")", R"(name="other"; filename="b")"}) {
    EXPECT_EQ(post_form(append_part(longer_form, parameters)).get_outcome(), "400 InvalidArgument");
  }
  EXPECT_EQ(get_content("in/a;b.txt"), "404 NoSuchKey");
  EXPECT_EQ(post_form(longer_form).get_outcome(), "204");
  EXPECT_EQ(get_content("in/a;b.txt"), "first");
}

TEST_F(FormUploadTest, SubstitutesTheFileNameInContentDisposition) {
  const std::string form =
      format_form({{"Content-Disposition", "inline; filename=\"${filename}\""}},
                  R"(, ["starts-with", "$content-disposition", ""])", "a");
  ASSERT_EQ(post_form(form).get_outcome(), "204");
  EXPECT_EQ(send_request({"HEAD", "/bucket/in/a%3Bb.txt"}).headers["content-disposition"],
            "inline; filename=\"a;b.txt\"");
}

TEST_F(FormUploadTest, FormWithoutADateWaitsForTheCloseThatAProxyPassesOn) {
  const std::string form = format_form({}, "", "older");
  TestConnection connection = open_connection();
  simulator_.run_for(3s);
  put_object("in/a;b.txt", "newer");
  ASSERT_TRUE(connection.send_bytes(format_post_header(form.size()) + form));
  simulator_.run_for(200ms);
  connection.close_output();
  EXPECT_EQ(connection.read_response().get_outcome(), "400 RequestTimeout");
  EXPECT_EQ(get_content("in/a;b.txt"), "newer");
}

}  // namespace
}  // namespace dodeca::s3
