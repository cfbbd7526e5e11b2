// Walks the route table: each operation needs exactly the actions that S3 documents for it.

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "gateway_fixture.h"
#include "s3/routing/route_table.h"

namespace dodeca::s3 {
namespace {

constexpr const char* kDenied = "403 AccessDenied";
constexpr const char* kSource = "x-amz-copy-source";
constexpr const char* kTags =
    "<Tagging><TagSet><Tag><Key>c</Key><Value>d</Value></Tag></TagSet></Tagging>";
constexpr const char* kRetainUntil = "x-amz-object-lock-retain-until-date";
constexpr const char* kBypass = "x-amz-bypass-governance-retention";

enum class Effect {
  kNone,
  kChange,
  kNeedsVersioning,  // MemoryBackend has none, so only the decision is checked.
};

struct RouteCase {
  std::string_view route_name;
  std::vector<std::string> actions;  // Without "s3:".
  Effect effect = Effect::kNone;
  Request request;  // UPLOAD in its target stands for the id of the upload.
};

Request make_batch(std::string_view elements, Headers headers = {}) {
  return {"POST", "/bucket?delete=", std::move(headers),
          fmt::format("<Delete><Object><Key>key</Key>{}</Object></Delete>", elements)};
}

std::vector<RouteCase> make_bucket_cases() {
  using enum Effect;
  return {
      {"ListBuckets", {"ListAllMyBuckets"}, kNone, {"GET", "/"}},
      {"CreateBucket", {"CreateBucket"}, kChange, {"PUT", "/new"}},
      {"CreateBucket",
       {"CreateBucket", "PutBucketAcl"},
       kChange,
       {"PUT", "/new", {{"x-amz-acl", "public-read"}}}},
      {"CreateBucket",
       {"CreateBucket", "PutBucketOwnershipControls"},
       kChange,
       {"PUT", "/new", {{"x-amz-object-ownership", "BucketOwnerEnforced"}}}},
      {"CreateBucket",
       {"CreateBucket", "PutBucketObjectLockConfiguration", "PutBucketVersioning"},
       kNeedsVersioning,
       {"PUT", "/new", {{"x-amz-bucket-object-lock-enabled", "true"}}}},
      {"DeleteBucket", {"DeleteBucket"}, kChange, {"DELETE", "/empty"}},
      {"HeadBucket", {"ListBucket"}, kNone, {"HEAD", "/bucket"}},
      {"GetBucketLocation", {"GetBucketLocation"}, kNone, {"GET", "/bucket?location="}},
      {"ListObjects", {"ListBucket"}, kNone, {"GET", "/bucket"}},
      {"ListObjectsV2", {"ListBucket"}, kNone, {"GET", "/bucket?list-type=2"}},
      {"ListObjectVersions", {"ListBucketVersions"}, kNone, {"GET", "/bucket?versions="}},
      {"ListMultipartUploads", {"ListBucketMultipartUploads"}, kNone, {"GET", "/bucket?uploads="}},
      {"GetBucketAcl", {"GetBucketAcl"}, kNone, {"GET", "/bucket?acl="}},
      {"PutBucketAcl",
       {"PutBucketAcl"},
       kChange,
       {"PUT", "/bucket?acl=", {{"x-amz-acl", "public-read"}}}},
      {"GetBucketVersioning", {"GetBucketVersioning"}, kNone, {"GET", "/bucket?versioning="}},
      {"PutBucketVersioning",
       {"PutBucketVersioning"},
       kNeedsVersioning,
       {"PUT", "/bucket?versioning="}},
      {"GetObjectLockConfiguration",
       {"GetBucketObjectLockConfiguration"},
       kNeedsVersioning,
       {"GET", "/bucket?object-lock="}},
      {"PutObjectLockConfiguration",
       {"PutBucketObjectLockConfiguration"},
       kNeedsVersioning,
       {"PUT", "/bucket?object-lock="}},
      {"GetBucketPolicyStatus", {"GetBucketPolicyStatus"}, kNone, {"GET", "/bucket?policyStatus="}},
  };
}

// A setting that "bucket" has, and "empty" lacks.
struct Setting {
  const char* parameter;
  std::array<const char*, 3> route_names;  // Of GET, PUT and DELETE.
  std::array<const char*, 3> actions;
  const char* document;
};

constexpr auto kSettings = std::to_array<Setting>({
    {"tagging",
     {"GetBucketTagging", "PutBucketTagging", "DeleteBucketTagging"},
     {"GetBucketTagging", "PutBucketTagging", "PutBucketTagging"},
     kTags},
    {"cors",
     {"GetBucketCors", "PutBucketCors", "DeleteBucketCors"},
     {"GetBucketCORS", "PutBucketCORS", "PutBucketCORS"},
     "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</"
     "AllowedMethod></CORSRule></CORSConfiguration>"},
    {"lifecycle",
     {"GetBucketLifecycleConfiguration", "PutBucketLifecycleConfiguration",
      "DeleteBucketLifecycle"},
     {"GetLifecycleConfiguration", "PutLifecycleConfiguration", "PutLifecycleConfiguration"},
     "<LifecycleConfiguration><Rule><ID>a</ID><Filter/><Status>Enabled</"
     "Status><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>"},
    {"policy",
     {"GetBucketPolicy", "PutBucketPolicy", "DeleteBucketPolicy"},
     {"GetBucketPolicy", "PutBucketPolicy", "DeleteBucketPolicy"},
     R"({"Statement": {"Effect": "Deny", "Principal": "*", "Action": "s3:RestoreObject", "Resource": "*"}})"},
    {"publicAccessBlock",
     {"GetPublicAccessBlock", "PutPublicAccessBlock", "DeletePublicAccessBlock"},
     {"GetBucketPublicAccessBlock", "PutBucketPublicAccessBlock", "PutBucketPublicAccessBlock"},
     "<PublicAccessBlockConfiguration><BlockPublicPolicy>true</BlockPublicPolicy></"
     "PublicAccessBlockConfiguration>"},
});

std::vector<RouteCase> make_object_cases() {
  using enum Effect;
  const Headers public_acl{{"x-amz-acl", "public-read"}};
  const Headers attributes{{"x-amz-object-attributes", "ETag"}};
  return {
      {"GetObject", {"GetObject"}, kNone, {"GET", "/bucket/key"}},
      {"GetObject", {"GetObjectVersion"}, kNone, {"GET", "/bucket/key?versionId=null"}},
      {"HeadObject", {"GetObject"}, kNone, {"HEAD", "/bucket/key"}},
      {"HeadObject", {"GetObjectVersion"}, kNone, {"HEAD", "/bucket/key?versionId=null"}},
      {"GetObjectAttributes",
       {"GetObjectAttributes", "GetObject"},
       kNone,
       {"GET", "/bucket/key?attributes=", attributes}},
      {"GetObjectAttributes",
       {"GetObjectVersionAttributes", "GetObjectVersion"},
       kNone,
       {"GET", "/bucket/key?attributes=&versionId=null", attributes}},
      {"GetObjectAcl", {"GetObjectAcl"}, kNone, {"GET", "/bucket/key?acl="}},
      {"GetObjectAcl", {"GetObjectVersionAcl"}, kNone, {"GET", "/bucket/key?acl=&versionId=null"}},
      {"PutObjectAcl", {"PutObjectAcl"}, kChange, {"PUT", "/bucket/key?acl=", public_acl}},
      {"PutObjectAcl",
       {"PutObjectVersionAcl"},
       kChange,
       {"PUT", "/bucket/key?acl=&versionId=null", public_acl}},
      {"GetObjectTagging", {"GetObjectTagging"}, kNone, {"GET", "/bucket/key?tagging="}},
      {"GetObjectTagging",
       {"GetObjectVersionTagging"},
       kNone,
       {"GET", "/bucket/key?tagging=&versionId=null"}},
      {"PutObjectTagging",
       {"PutObjectTagging"},
       kChange,
       {"PUT", "/bucket/key?tagging=", {}, kTags}},
      {"PutObjectTagging",
       {"PutObjectVersionTagging"},
       kChange,
       {"PUT", "/bucket/key?tagging=&versionId=null", {}, kTags}},
      {"DeleteObjectTagging",
       {"DeleteObjectTagging"},
       kChange,
       {"DELETE", "/bucket/tagged?tagging="}},
      {"DeleteObjectTagging",
       {"DeleteObjectVersionTagging"},
       kChange,
       {"DELETE", "/bucket/tagged?tagging=&versionId=null"}},
      {"GetObjectRetention",
       {"GetObjectRetention"},
       kNeedsVersioning,
       {"GET", "/bucket/key?retention="}},
      {"PutObjectRetention",
       {"PutObjectRetention"},
       kNeedsVersioning,
       {"PUT", "/bucket/key?retention="}},
      {"PutObjectRetention",
       {"PutObjectRetention", "BypassGovernanceRetention"},
       kNeedsVersioning,
       {"PUT", "/bucket/key?retention=", {{kBypass, "TRUE"}}}},
      {"GetObjectLegalHold",
       {"GetObjectLegalHold"},
       kNeedsVersioning,
       {"GET", "/bucket/key?legal-hold="}},
      {"PutObjectLegalHold",
       {"PutObjectLegalHold"},
       kNeedsVersioning,
       {"PUT", "/bucket/key?legal-hold="}},
      {"PutObject",
       {"PutObject", "GetObject"},
       kChange,
       {"PUT", "/bucket/key", {{"if-match", "*"}}}},
      {"CopyObject",
       {"PutObject", "GetObjectVersion"},
       kChange,
       {"PUT", "/bucket/new", {{kSource, "bucket/key?versionId=null"}}}},
      {"CopyObject",
       {"PutObject", "PutObjectTagging", "GetObject", "GetObjectTagging"},
       kChange,
       {"PUT", "/bucket/new", {{kSource, "bucket/tagged"}}}},
      {"CopyObject",
       {"PutObject", "PutObjectTagging", "GetObjectVersion", "GetObjectVersionTagging"},
       kChange,
       {"PUT", "/bucket/new", {{kSource, "bucket/tagged?versionId=null"}}}},
      {"UploadPart", {"PutObject"}, kChange, {"PUT", "/bucket/new?partNumber=2&uploadId=UPLOAD"}},
      {"UploadPartCopy",
       {"PutObject", "GetObject"},
       kChange,
       {"PUT", "/bucket/new?partNumber=2&uploadId=UPLOAD", {{kSource, "bucket/tagged"}}}},
      {"CompleteMultipartUpload",
       {"PutObject"},
       kChange,
       {"POST",
        "/bucket/new?uploadId=UPLOAD",
        {},
        "<CompleteMultipartUpload><Part><PartNumber>1</"
        "PartNumber><ETag>0cc175b9c0f1b6a831c399e269772661</ETag></Part></"
        "CompleteMultipartUpload>"}},
      {"AbortMultipartUpload",
       {"AbortMultipartUpload"},
       kChange,
       {"DELETE", "/bucket/new?uploadId=UPLOAD"}},
      {"ListParts", {"ListMultipartUploadParts"}, kNone, {"GET", "/bucket/new?uploadId=UPLOAD"}},
      {"DeleteObject", {"DeleteObject"}, kChange, {"DELETE", "/bucket/key"}},
      {"DeleteObject",
       {"DeleteObjectVersion", "BypassGovernanceRetention"},
       kChange,
       {"DELETE", "/bucket/key?versionId=null", {{kBypass, "true"}}}},
      {"DeleteObject",
       {"DeleteObject", "GetObject"},
       kChange,
       {"DELETE", "/bucket/key", {{"if-match", "*"}}}},
      {"DeleteObject",
       {"DeleteObject", "GetObject"},
       kChange,
       {"DELETE", "/bucket/key", {{"x-amz-if-match-size", "1"}}}},
      {"DeleteObjects", {"DeleteObject"}, kChange, make_batch("")},
      {"DeleteObjects",
       {"DeleteObjectVersion", "BypassGovernanceRetention"},
       kChange,
       make_batch("<VersionId>null</VersionId>", {{kBypass, "true"}})},
      {"DeleteObjects", {"DeleteObject", "GetObject"}, kChange, make_batch("<ETag>*</ETag>")},
      {"DeleteObjects", {"DeleteObject", "GetObject"}, kChange, make_batch("<Size>1</Size>")},
  };
}

// Each operation that creates an object, with each attribute that needs an action.
void add_creation_cases(std::vector<RouteCase>& cases) {
  using enum Effect;
  const RouteCase creations[] = {
      {"PutObject", {"PutObject"}, kChange, {"PUT", "/bucket/new"}},
      {"CreateMultipartUpload", {"PutObject"}, kChange, {"POST", "/bucket/new?uploads="}},
      {"CopyObject",
       {"PutObject", "GetObject"},
       kChange,
       {"PUT",
        "/bucket/new",
        {{kSource, "bucket/tagged"}, {"x-amz-tagging-directive", "REPLACE"}}}}};
  const std::tuple<const char*, Effect, Headers> attributes[] = {
      {"PutObjectAcl", kChange, {{"x-amz-acl", "public-read"}}},
      {"PutObjectTagging", kChange, {{"x-amz-tagging", "c=d"}}},
      {"PutObjectLegalHold", kNeedsVersioning, {{"x-amz-object-lock-legal-hold", "ON"}}},
      {"PutObjectRetention",
       kNeedsVersioning,
       {{"x-amz-object-lock-mode", "GOVERNANCE"}, {kRetainUntil, "2100-01-01T00:00:00Z"}}}};
  for (const RouteCase& creation : creations) {
    cases.push_back(creation);
    for (const auto& [action, effect, headers] : attributes) {
      RouteCase& route_case = cases.emplace_back(creation);
      route_case.actions.emplace_back(action);
      route_case.effect = effect;
      route_case.request.headers.insert(headers.begin(), headers.end());
    }
  }
}

std::vector<RouteCase> make_cases() {
  std::vector<RouteCase> cases = make_bucket_cases();
  for (const auto& [parameter, names, actions, document] : kSettings) {
    const std::string query = fmt::format("?{}=", parameter);
    cases.push_back({names[0], {actions[0]}, Effect::kNone, {"GET", "/bucket" + query}});
    cases.push_back(
        {names[1], {actions[1]}, Effect::kChange, {"PUT", "/empty" + query, {}, document}});
    cases.push_back({names[2], {actions[2]}, Effect::kChange, {"DELETE", "/bucket" + query}});
  }
  std::ranges::move(make_object_cases(), std::back_inserter(cases));
  add_creation_cases(cases);
  return cases;
}

// A gateway with something to read and to change for each case, and one user.
class PopulatedGateway : public GatewayFixture {
 public:
  PopulatedGateway() {
    backend_.committed_map.header.feature_version = kLatestFeatureVersion;
    backend_.committed_map.access_keys["ANN"] = {.secret = kSecretKey, .user = "ann"};
    put_object("key", "a");
    put_object("tagged", "a", {{"x-amz-tagging", "a=b"}});
    EXPECT_EQ(get_outcome({"PUT", "/empty"}), "200");
    for (const Setting& setting : kSettings) {
      const std::string target = fmt::format("/bucket?{}=", setting.parameter);
      EXPECT_LT(send_request({"PUT", target, {}, setting.document}).status, 300) << target;
    }
    upload_id_ = send_request({"POST", "/bucket/new?uploads="}).select_texts("//UploadId").at(0);
    EXPECT_EQ(get_outcome({"PUT", "/bucket/new?partNumber=1&uploadId=" + upload_id_, {}, "a"}),
              "200");
  }

  // Returns the outcome of the request, or that of its only entry if that has failed.
  std::string send_as_user(Request request, const std::vector<std::string>& allowed_actions,
                           const std::string& denied_action, std::string_view resource = "*") {
    const auto make_policy = [&](std::string_view effect, const std::vector<std::string>& actions) {
      return fmt::format(
          R"({{"Statement": {{"Effect": "{}", "Action": ["s3:{}"], "Resource": "{}"}}}})", effect,
          fmt::join(actions, R"(", "s3:)"), resource);
    };
    Identity& user = backend_.committed_map.identities["user/ann"];
    user.policies = {{"allowance", make_policy("Allow", allowed_actions)}};
    if (!denied_action.empty()) user.policies["denial"] = make_policy("Deny", {denied_action});
    ++user.revision;
    EXPECT_TRUE(simulator_.run_task(server_process_, backend_.refresh_map()));
    request.access_key_id = "ANN";
    boost::replace_all(request.target, "UPLOAD", upload_id_);
    const Response response = send_request(request);
    const bool has_denied_entry =
        response.body.find("<Code>AccessDenied</Code>") != std::string::npos;
    return has_denied_entry || response.status == 403 ? kDenied : response.get_outcome();
  }

  // Returns the settings of all buckets, and all that the account can read in "bucket".
  std::string read_state() {
    std::string state = serialize(backend_.committed_map.buckets);
    state += serialize(backend_.committed_configurations);
    std::vector<std::string> targets = {"/bucket",
                                        "/bucket?uploads=", "/bucket/new?uploadId=" + upload_id_};
    for (const char* key : {"key", "tagged", "new"}) {
      for (const char* query : {"", "?acl=", "?tagging="})
        targets.push_back(fmt::format("/bucket/{}{}", key, query));
    }
    for (const std::string& target : targets) {
      const Response response = send_request({"GET", target});
      state += response.status == 200 ? response.body : response.get_outcome();
    }
    return state;
  }

 private:
  void TestBody() override {}

  std::string upload_id_;
};

TEST(RouteAuthorizationTest, EachRouteHasACase) {
  const std::vector<RouteCase> cases = make_cases();
  for (const Route& route : get_routes()) {
    EXPECT_TRUE(std::ranges::any_of(cases, [&](const RouteCase& route_case) {
      return route_case.route_name == route.name && route_case.request.method == route.method;
    })) << route.name;
  }
}

TEST(RouteAuthorizationTest, DenialOfEachActionRefusesTheOperationWithoutAnEffect) {
  for (const auto& [route_name, actions, effect, request] : make_cases()) {
    SCOPED_TRACE(fmt::format("route={} actions={}", route_name, fmt::join(actions, ",")));
    PopulatedGateway gateway;
    const std::string initial_state = gateway.read_state();
    for (const std::string& action : actions)
      EXPECT_EQ(gateway.send_as_user(request, {"*"}, action), kDenied) << action;
    Request unsigned_request = request;
    unsigned_request.headers["authorization"] = kOmitted;
    EXPECT_EQ(gateway.send_as_user(unsigned_request, {"*"}, ""), kDenied);
    EXPECT_TRUE(gateway.read_state() == initial_state);

    // The actions suffice, and read_state would have shown an effect.
    const std::string outcome = gateway.send_as_user(request, actions, "");
    EXPECT_NE(outcome, kDenied);
    if (effect == Effect::kNeedsVersioning) continue;
    EXPECT_TRUE(outcome.starts_with('2')) << outcome;
    EXPECT_EQ(gateway.read_state() != initial_state, effect == Effect::kChange);
  }
}

TEST(RouteAuthorizationTest, RightsInOneBucketRevealNoOtherBucket) {
  PopulatedGateway gateway;
  for (RouteCase& route_case : make_cases()) {
    Request& request = route_case.request;
    const std::size_t name_end =
        std::min(request.target.find_first_of("/?", 1), request.target.size());
    const std::string suffix = request.target.substr(name_end);
    for (const char* bucket : {"/bucket", "/absent"}) {
      request.target = bucket + suffix;
      EXPECT_EQ(gateway.send_as_user(request, {"*"}, "", "arn:aws:s3:::own*"), kDenied)
          << request.method << " " << request.target;
    }
  }
  // rclone creates the bucket before each upload.
  EXPECT_EQ(gateway.send_as_user({"PUT", "/bucket"}, {"PutObject"}, "", "arn:aws:s3:::bucket/a/*"),
            "200");
}

}  // namespace
}  // namespace dodeca::s3
