// Bucket policies, canned ACLs and the public access block, through the gateway.

#include <fmt/format.h>

#include "gateway_fixture.h"

namespace dodeca::s3 {
namespace {

using testing::ElementsAre;

constexpr const char* kDenied = "403 AccessDenied";

class BucketPolicyTest : public GatewayFixture {
 protected:
  BucketPolicyTest() {
    put_object("public/a", "open", {{"x-amz-tagging", "state=released"}});
    put_object("private/a", "closed", {{"x-amz-tagging", "state=draft"}});
  }

  static std::string make_statement(std::string_view effect, std::string_view action,
                                    std::string_view path, std::string_view condition = "") {
    return fmt::format(R"({{"Effect": "{}", "Principal": "*", "Action": "{}", )"
                       R"("Resource": "arn:aws:s3:::{}", "Condition": {{{}}}}})",
                       effect, action, path, condition);
  }
  std::string send_policy(const std::vector<std::string>& statements) {
    return get_outcome({"PUT",
                        "/bucket?policy=",
                        {},
                        fmt::format(R"({{"Statement": [{}]}})", fmt::join(statements, ","))});
  }
  void put_policy(const std::vector<std::string>& statements) {
    ASSERT_EQ(send_policy(statements), "204");
  }
  void put_block(std::string_view name) {
    ASSERT_EQ(get_outcome({"PUT",
                           "/bucket?publicAccessBlock=",
                           {},
                           fmt::format("<PublicAccessBlockConfiguration><{0}>true</{0}>"
                                       "</PublicAccessBlockConfiguration>",
                                       name)}),
              "200");
  }
  // For a hook of the backend, which runs during another request.
  Task<> store_secret_if(bool is_due, std::string key) {
    if (!is_due) co_return;
    const auto writer = backend_.get_object_client().begin_write(
        {backend_.committed_map.buckets.at("bucket").id, std::move(key)});
    EXPECT_TRUE(co_await writer->append(Buffer::copy_from("secret")));
    const ObjectAttributes attributes{.metadata = {{"x-amz-tagging", "state=secret"}}};
    EXPECT_TRUE(co_await writer->commit(attributes));
  }
  Response send_anonymous(Request request) {
    request.headers["authorization"] = kOmitted;
    return send_request(request);
  }
  std::string get_anonymous_outcome(Request request) {
    return send_anonymous(std::move(request)).get_outcome();
  }
};

TEST_F(BucketPolicyTest, AnonymousRequestWithoutAnAllowanceReachesNoNodeOrMonitor) {
  put_policy({make_statement("Allow", "s3:GetObject", "bucket/public/*")});
  backend_.object_status = backend_.monitor_status = make_error(ErrorCode::kUnavailable, "down");
  for (const char* method : {"GET", "PUT", "POST", "DELETE"}) {
    for (const char* target :
         {"/", "/bucket", "/absent", "/absent/a", "/bucket/private/a",
          "/bucket?policy=", "/bucket?delete=", "/bucket/public/a?tagging=",
          "/bucket/public/a?acl=", "/bucket/public/a?versionId=null", "/bucket/public"}) {
      EXPECT_EQ(get_anonymous_outcome({method, target}), kDenied) << method << " " << target;
    }
  }
}

TEST_F(BucketPolicyTest, AnonymousReadEndsWithThePolicy) {
  put_policy({make_statement("Allow", "s3:GetObject", "bucket/public/*")});
  EXPECT_EQ(send_anonymous({"GET", "/bucket/public/a"}).body, "open");
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket/public/a?response-content-type=text%2Fhtml"}),
            "400 InvalidRequest");
  EXPECT_EQ(get_outcome({.method = "GET", .target = "/bucket/public/a", .secret = "wrong"}),
            "403 SignatureDoesNotMatch");
  EXPECT_EQ(send_policy({make_statement("Allow", "s3:Read", "bucket")}), "400 MalformedPolicy");
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket/public/a"}), "200");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket?policy="}), "204");
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket/public/a"}), kDenied);
  EXPECT_EQ(get_outcome({"GET", "/bucket?policy="}), "404 NoSuchBucketPolicy");
}

TEST_F(BucketPolicyTest, OnlyWhoMayListAKeyLearnsThatItIsMissing) {
  put_policy({make_statement("Allow", "s3:GetObject", "bucket/public/*"),
              make_statement("Allow", "s3:ListBucket", "bucket",
                             R"("StringLike": {"s3:prefix": "private/*"})")});
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket/public/b"}), kDenied);
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket/private/b"}), "404 NoSuchKey");
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket/private/a"}), kDenied);
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket?prefix=private%2F"}), "200");
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket"}), kDenied);
}

TEST_F(BucketPolicyTest, DenialCoversEveryWayToReadOrDelete) {
  put_policy({make_statement("Deny", "s3:GetObject", "bucket/private/*"),
              make_statement("Deny", "s3:GetObjectVersion", "bucket/private/*"),
              make_statement("Deny", "s3:Delete*", "bucket/private/*")});
  const Request requests[] = {
      {"GET", "/bucket/private/a"},
      {"GET", "/bucket/privat%65/a?versionId=null"},
      {"PUT", "/bucket/b", {{"x-amz-copy-source", "/bucket/private%2Fa"}}},
      {"PUT", "/bucket/b?x-amz-copy-source=bucket%2Fprivate%2Fa%3FversionId%3Dnull"},
      {"GET", "/bucket/private/a?attributes=", {{"x-amz-object-attributes", "ETag"}}},
      {"PUT", "/bucket/private/a", {{"if-match", "guess"}}},
      {"DELETE", "/bucket/private/a"}};
  for (const Request& request : requests)
    EXPECT_EQ(send_request(request).status, 403) << request.target;
  const Response response = send_request({"POST",
                                          "/bucket?delete=",
                                          {},
                                          "<Delete><Object><Key>private/a</Key></"
                                          "Object><Object><Key>public/a</Key></Object></Delete>"});
  EXPECT_THAT(response.select_texts("//Error/Key"), ElementsAre("private/a"));
  EXPECT_THAT(response.select_texts("//Deleted/Key"), ElementsAre("public/a"));
}

TEST_F(BucketPolicyTest, PolicyOfABucketThatTheLocalMapLacksApplies) {
  put_policy({make_statement("Deny", "s3:GetObject", "bucket/*")});
  ASSERT_EQ(get_outcome({"PUT", "/other"}), "200");
  for (const Request& request :
       {Request{"GET", "/bucket/public/a"},
        Request{"PUT", "/other/a", {{"x-amz-copy-source", "bucket/public/a"}}}}) {
    auto entry = backend_.committed_map.buckets.extract("bucket");
    ASSERT_TRUE(simulator_.run_task(server_process_, backend_.refresh_map()));
    backend_.committed_map.buckets.insert(std::move(entry));
    ++backend_.committed_map.epoch;
    EXPECT_EQ(get_outcome(request), kDenied) << request.target;
  }
}

TEST_F(BucketPolicyTest, PolicyWidensNoScopeAndLocksOutNoUnscopedKey) {
  put_policy({make_statement("Allow", "*", "*")});
  backend_.committed_map.access_keys[kAccessKeyId].scope.is_read_only = true;
  ASSERT_TRUE(simulator_.run_task(server_process_, backend_.refresh_map()));
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/public/a"}), kDenied);
  backend_.committed_map.access_keys[kAccessKeyId].scope = {};
  ASSERT_TRUE(simulator_.run_task(server_process_, backend_.refresh_map()));
  put_policy({make_statement("Deny", "*", "*")});
  EXPECT_EQ(get_outcome({"GET", "/bucket"}), kDenied);
  EXPECT_EQ(get_outcome({"DELETE", "/bucket?policy="}), "204");
}

TEST_F(BucketPolicyTest, ConditionOnTagsAppliesToTheVersionThatIsRead) {
  const char* const condition = R"("StringEquals": {"s3:ExistingObjectTag/state": "released"})";
  put_policy({make_statement("Allow", "s3:GetObject", "bucket/*", condition),
              make_statement("Allow", "s3:DeleteObjectTagging", "bucket/*", condition),
              make_statement("Allow", "s3:PutObject", "bucket/copy")});
  EXPECT_EQ(send_anonymous({"GET", "/bucket/public/a"}).body, "open");
  const Request denied_requests[] = {
      {"GET", "/bucket/private/a"},
      {"HEAD", "/bucket/private/a"},
      {"GET", "/bucket/private/a", {{"if-none-match", "*"}}},
      {"GET", "/bucket/private/a", {{"range", "bytes=99-"}}},
      {"GET", "/bucket/absent"},
      {"PUT", "/bucket/copy", {{"x-amz-copy-source", "bucket/private/a"}}},
      {"DELETE", "/bucket/private/a?tagging="}};
  for (const Request& request : denied_requests)
    EXPECT_EQ(send_anonymous(request).status, 403) << request.method << " " << request.target;
  EXPECT_EQ(get_content("copy"), "404 NoSuchKey");
  EXPECT_EQ(send_request({"HEAD", "/bucket/private/a"}).headers["x-amz-tagging-count"], "1");
  EXPECT_EQ(get_anonymous_outcome({"DELETE", "/bucket/public/a?tagging="}), "204");
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket/public/a"}), kDenied);
}

TEST_F(BucketPolicyTest, TagChangeIsAuthorizedForTheVersionThatItFollows) {
  put_policy({make_statement("Allow", "s3:DeleteObjectTagging", "bucket/*",
                             R"("StringEquals": {"s3:ExistingObjectTag/state": "released"})")});
  int commit_count = 0;
  backend_.before_commit = [&] { return store_secret_if(++commit_count == 1, "public/a"); };
  EXPECT_EQ(get_anonymous_outcome({"DELETE", "/bucket/public/a?tagging="}), kDenied);
  EXPECT_EQ(send_request({"HEAD", "/bucket/public/a"}).headers["x-amz-tagging-count"], "1");
}

TEST_F(BucketPolicyTest, EachVersionThatAGetOpensIsAuthorized) {
  put_policy({make_statement("Allow", "s3:GetObject", "bucket/*",
                             R"("StringEquals": {"s3:ExistingObjectTag/state": "released"})")});
  for (const Request& request :
       {Request{"GET", "/bucket/b?partNumber=1"},
        Request{"GET", "/bucket/b", {{"range", "bytes=0-0"}, {"if-range", "\"other\""}}}}) {
    put_object("b", "open", {{"x-amz-tagging", "state=released"}});
    int open_count = 0;
    backend_.before_object_operation = [&] { return store_secret_if(++open_count == 2, "b"); };
    EXPECT_EQ(get_anonymous_outcome(request), kDenied) << request.target;
    EXPECT_EQ(open_count, 2);
    backend_.before_object_operation = nullptr;
  }
}

TEST_F(BucketPolicyTest, ConditionOnRequestTagsAppliesToThoseThatACopyTakesOver) {
  const char* const condition = R"("StringEquals": {"s3:RequestObjectTag/state": "released"})";
  put_policy({make_statement("Deny", "s3:PutObject", "bucket/denied", condition),
              make_statement("Allow", "s3:PutObject*", "bucket/required", condition),
              make_statement("Allow", "s3:GetObject*", "bucket/*")});
  const Headers released{{"x-amz-copy-source", "bucket/public/a"}};
  const Headers draft{{"x-amz-copy-source", "bucket/private/a"}};
  EXPECT_EQ(get_outcome({"PUT", "/bucket/denied", released}), kDenied);
  EXPECT_EQ(get_content("denied"), "404 NoSuchKey");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/denied", draft}), "200");
  EXPECT_EQ(get_anonymous_outcome({"PUT", "/bucket/required", draft}), kDenied);
  EXPECT_EQ(get_anonymous_outcome({"PUT", "/bucket/required", released}), "200");
}

TEST_F(BucketPolicyTest, CopyReportsItsMissingDestinationWithoutTheRightToListItsSource) {
  put_policy({make_statement("Allow", "s3:*Object*", "bucket/*")});
  EXPECT_EQ(
      get_anonymous_outcome(
          {"PUT", "/bucket/b", {{"x-amz-copy-source", "bucket/public/a"}, {"if-match", "0"}}}),
      "404 NoSuchKey");
}

TEST_F(BucketPolicyTest, TagCountNeedsTheRightToReadTags) {
  put_policy({make_statement("Allow", "s3:GetObject", "bucket/*"),
              make_statement("Allow", "s3:GetObjectTagging", "bucket/public/*")});
  EXPECT_EQ(send_anonymous({"GET", "/bucket/public/a"}).headers.count("x-amz-tagging-count"), 1U);
  EXPECT_EQ(send_anonymous({"GET", "/bucket/private/a"}).headers.count("x-amz-tagging-count"), 0U);
}

TEST_F(BucketPolicyTest, EtagOfABatchEntryStandsForIfMatch) {
  put_policy({make_statement("Deny", "s3:DeleteObject*", "bucket/*",
                             R"("Null": {"s3:if-match": "true"})")});
  const Response response =
      send_request({"POST",
                    "/bucket?delete=",
                    {},
                    "<Delete><Object><Key>private/a</Key></Object>"
                    "<Object><Key>public/a</Key><ETag>*</ETag></Object></Delete>"});
  EXPECT_THAT(response.select_texts("//Error/Key"), ElementsAre("private/a"));
  EXPECT_THAT(response.select_texts("//Deleted/Key"), ElementsAre("public/a"));
}

TEST_F(BucketPolicyTest, ConditionOnThePayloadHashAppliesToWhatIsSigned) {
  put_policy(
      {make_statement("Deny", "s3:PutObject", "bucket/*",
                      R"("StringEquals": {"s3:x-amz-content-sha256": "UNSIGNED-PAYLOAD"})")});
  // The holder of the URL can add this header, which is that of an empty body.
  for (const char* header :
       {"",
        "x-amz-content-sha256: "
        "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855\r\n"}) {
    EXPECT_EQ(send_raw(format_presigned_header({"PUT", "/bucket/b"}) + header +
                       "content-length: 0\r\n\r\n")
                  .get_outcome(),
              kDenied);
  }
  EXPECT_EQ(get_outcome({"PUT", "/bucket/b"}), "200");
}

TEST_F(BucketPolicyTest, ConditionOnAHeaderCoversItsOtherForms) {
  put_policy(
      {make_statement("Deny", "s3:Put*", "*", R"("StringLike": {"s3:x-amz-acl": "public*"})"),
       make_statement("Deny", "s3:Put*", "*",
                      R"("StringEquals": {"s3:RequestObjectTag/state": "released"})")});
  const Request requests[] = {
      {"PUT", "/bucket/b", {{"x-amz-acl", "PUBLIC-READ"}}},
      {"PUT", "/bucket/b?x-amz-acl=public-read"},
      {"PUT",
       "/bucket/private/a?acl=",
       {},
       "<AccessControlPolicy><AccessControlList><Grant><Grantee><URI>"
       "http://acs.amazonaws.com/groups/global/AllUsers</URI></Grantee>"
       "<Permission>READ</Permission></Grant></AccessControlList></AccessControlPolicy>"},
      {"PUT", "/bucket/b", {{"x-amz-tagging", "a=b&state=rele%61sed"}}},
      {"PUT",
       "/bucket/private/a?tagging=",
       {},
       "<Tagging><TagSet><Tag><Key>state</Key><Value>released</Value></Tag></TagSet></Tagging>"}};
  for (const Request& request : requests)
    EXPECT_EQ(get_outcome(request), kDenied) << request.target;
  EXPECT_EQ(get_outcome({"PUT", "/bucket/b", {{"x-amz-tagging", "state=draft"}}}), "200");
}

TEST_F(BucketPolicyTest, AnonymousUploadNeedsAnAllowanceForItsAcl) {
  put_policy({make_statement("Allow", "s3:PutObject", "bucket/inbox/*")});
  EXPECT_EQ(get_anonymous_outcome({"PUT", "/bucket/inbox/a", {}, "gift"}), "200");
  EXPECT_EQ(get_content("inbox/a"), "gift");
  for (const auto& header : Headers{{"x-amz-acl", "public-read"},
                                    {"x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"},
                                    {"x-amz-copy-source", "bucket/private/a"}}) {
    EXPECT_EQ(get_anonymous_outcome({"PUT", "/bucket/inbox/b", {header}}), kDenied) << header.first;
  }
}

TEST_F(BucketPolicyTest, PublicAclOpensOneObjectAndNoCopyOfIt) {
  put_object("b", "published", {{"x-amz-acl", "public-read"}});
  EXPECT_EQ(send_anonymous({"GET", "/bucket/b"}).body, "published");
  EXPECT_THAT(send_request({"GET", "/bucket/b?acl="}).select_texts("//Permission"),
              ElementsAre("READ", "FULL_CONTROL"));
  ASSERT_EQ(get_outcome({"PUT", "/bucket/copy", {{"x-amz-copy-source", "bucket/b"}}}), "200");
  for (const char* target : {"/bucket/copy", "/bucket/private/a", "/bucket/absent", "/bucket"})
    EXPECT_EQ(get_anonymous_outcome({"GET", target}), kDenied) << target;
  EXPECT_EQ(get_outcome({"PUT", "/bucket/b?acl=", {{"x-amz-acl", "private"}}}), "200");
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket/b"}), kDenied);
  EXPECT_EQ(get_outcome({"PUT", "/bucket?acl=", {{"x-amz-acl", "public-read"}}}), "200");
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket"}), "200");
  EXPECT_EQ(get_anonymous_outcome({"GET", "/bucket/b"}), kDenied);
}

TEST_F(BucketPolicyTest, OwnerCannotGetALesserGrant) {
  for (const auto& [permission, expected_outcome] :
       Headers{{"READ", "501 NotImplemented"}, {"FULL_CONTROL", "200"}}) {
    const std::string body = fmt::format(
        "<AccessControlPolicy><AccessControlList><Grant><Grantee><ID>dodeca</ID></Grantee>"
        "<Permission>{}</Permission></Grant></AccessControlList></AccessControlPolicy>",
        permission);
    EXPECT_EQ(get_outcome({"PUT", "/bucket/private/a?acl=", {}, body}), expected_outcome);
  }
}

TEST_F(BucketPolicyTest, EachSettingOfThePublicAccessBlockHasItsEffect) {
  const std::string statement = make_statement("Allow", "s3:GetObject", "bucket/public/*");
  const Request acl_request{"PUT", "/bucket/b", {{"x-amz-acl", "public-read"}}};
  put_policy({statement});
  ASSERT_EQ(get_outcome(acl_request), "200");
  for (const std::string_view name :
       {"BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets"}) {
    put_block(name);
    EXPECT_EQ(get_outcome(acl_request) == kDenied, name == "BlockPublicAcls");
    EXPECT_EQ(send_anonymous({"GET", "/bucket/b"}).status == 403, name == "IgnorePublicAcls");
    EXPECT_EQ(send_policy({statement}) == kDenied, name == "BlockPublicPolicy");
    EXPECT_EQ(send_anonymous({"GET", "/bucket/public/a"}).status == 403,
              name == "RestrictPublicBuckets");
  }
}

}  // namespace
}  // namespace dodeca::s3
