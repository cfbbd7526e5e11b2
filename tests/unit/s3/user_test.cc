// The cases of users and sessions that need a controlled clock or map.

#include "gateway_fixture.h"
#include "map/identity_change.h"

namespace dodeca::s3 {
namespace {

constexpr const char* kAllowAll =
    R"({"Statement": {"Effect": "Allow", "Action": "*", "Resource": "*"}})";

class UserTest : public ManyConnectionsFixture {
 protected:
  UserTest() {
    put_object("key", "content");
    ClusterMap& map = backend_.committed_map;
    map.identities["user/ann"] = {.id = 1, .policies = {{"all", kAllowAll}}};
    map.identities["role/reader"] = {.id = 2, .policies = {{"all", kAllowAll}}};
    map.access_keys["ANN"] = {.secret = kSecretKey, .user = "ann", .session_secret = "hidden"};
  }

  void refresh_map() { ASSERT_TRUE(simulator_.run_task(server_process_, backend_.refresh_map())); }
  Request make_session_request(const Session& session) {
    const std::string token = encode_session_token(session);
    return {.method = "GET",
            .target = "/bucket/key",
            .headers = {{"x-amz-security-token", token}},
            .secret = derive_session_secret(token, backend_.committed_map.access_keys["ANN"]),
            .access_key_id = session.get_access_key_id()};
  }
  // Sends only the headers of uploads that together exceed their pool, and returns their body.
  std::string start_stalled_uploads() {
    std::string body(512 << 10, 'a');
    for (int index = 0; index < 12; ++index) {
      TestConnection& connection =
          connections_.emplace_back(simulator_, client_process_, address_2_);
      EXPECT_TRUE(connection.send_bytes(format_header(
          {.method = "PUT", .target = "/bucket/paced", .body = body, .access_key_id = "ANN"})));
    }
    simulator_.run_for(100ms);
    return body;
  }

  const Session session_{7, "ANN", "role/reader", 2, "name", kExampleTime + 1h};
};

TEST_F(UserTest, SessionEndsAtItsExpiryTime) {
  simulator_.run_for(59min);
  EXPECT_EQ(get_outcome(make_session_request(session_)), "200");
  simulator_.run_for(1min);
  EXPECT_EQ(get_outcome(make_session_request(session_)), "400 ExpiredToken");
}

TEST_F(UserTest, SessionEndsWithItsRole) {
  backend_.committed_map.identities["role/reader"].id = 3;
  EXPECT_EQ(get_outcome(make_session_request(session_)), "403 InvalidAccessKeyId");
}

TEST_F(UserTest, HolderOfAKeyCannotMakeASession) {
  Session session = session_;
  session.expiry_time += 24h;
  Request request = make_session_request(session_);
  request.headers = make_session_request(session).headers;
  EXPECT_EQ(get_outcome(request), "403 SignatureDoesNotMatch");
  // A key of the account has an empty session_secret.
  session.source_key_id = kAccessKeyId;
  request.headers = make_session_request(session).headers;
  request.secret = derive_session_secret(encode_session_token(session), {});
  EXPECT_EQ(get_outcome(request), "403 InvalidAccessKeyId");
  request.headers["x-amz-security-token"] = "a";
  EXPECT_EQ(get_outcome(request), "400 InvalidToken");
}

TEST_F(UserTest, RequestRateDelaysAndThenRefusesOnlyItsUser) {
  backend_.committed_map.identities["user/ann"].limits[kRequestRateLimit] = 10;
  refresh_map();
  const TimePoint start_time = server_process_.get_time();
  for (int index = 0; index < 50; ++index)
    start_request(index % 2 == 0
                      ? make_session_request(session_)
                      : Request{.method = "GET", .target = "/bucket/key", .access_key_id = "ANN"});
  EXPECT_EQ(get_content("key"), "content");
  EXPECT_LT(server_process_.get_time() - start_time, 200ms);
  std::map<std::string, int> counts;
  for (TestConnection& connection : connections_)
    ++counts[connection.read_response().get_outcome()];
  EXPECT_NEAR(counts["200"], 20, 2);
  EXPECT_EQ(counts["200"] + counts["503 SlowDown"], 50);
  EXPECT_GT(server_process_.get_time() - start_time, 900ms);
  const ClientTraffic traffic = service_.get_traffic_meter().get_total_traffic();
  EXPECT_EQ(traffic.get_statistics(RequestClass::kRead).server_error_count, 0);
}

TEST_F(UserTest, PacedUploadsLeaveBuffersToOtherClients) {
  backend_.committed_map.identities["user/ann"].limits[kByteRateLimit] = 1;
  refresh_map();
  // Each would hold its buffer while the rate delays its body.
  const std::string body = start_stalled_uploads();
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(get_outcome({"PUT", "/bucket/other", {}, body}), "200");
  EXPECT_LT(simulator_.get_time() - start_time, 1s);
  EXPECT_EQ(connections_.back().read_response().get_outcome(), "503 SlowDown");
}

TEST_F(UserTest, SlowUploadsWithoutARateLeaveBuffersToOtherClients) {
  refresh_map();
  const std::string body = start_stalled_uploads();
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(get_outcome({"PUT", "/bucket/other", {}, body}), "200");
  EXPECT_LT(simulator_.get_time() - start_time, 1s);
}

TEST_F(UserTest, SlowUploadsOfAKeyOfTheAccountLeaveBuffersToItsOtherKeys) {
  backend_.committed_map.access_keys["ANN"] = {.secret = kSecretKey};
  refresh_map();
  const std::string body = start_stalled_uploads();
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(get_outcome({"PUT", "/bucket/other", {}, body}), "200");
  EXPECT_LT(simulator_.get_time() - start_time, 1s);
}

TEST_F(UserTest, PacedUploadsWaitForEachOtherWhileTheyMakeProgress) {
  backend_.committed_map.identities["user/ann"].limits[kByteRateLimit] = 160 << 10;
  refresh_map();
  const std::string body = start_stalled_uploads();
  const TimePoint start_time = simulator_.get_time();
  for (TestConnection& connection : connections_) ASSERT_TRUE(connection.send_bytes(body));
  for (TestConnection& connection : connections_)
    EXPECT_EQ(connection.read_response().get_outcome(), "200");
  EXPECT_GT(simulator_.get_time() - start_time, 6 * MemoryPool::kWaitTimeout);
}

TEST_F(UserTest, OnlyTheFirstWaitersOfASlowClientWaitLongerAndNotWithoutEnd) {
  refresh_map();
  start_stalled_uploads();
  start_stalled_uploads();
  const auto count_refusals_after = [&](Duration duration) {
    for (; duration > 0s; duration -= 1s) {
      EXPECT_TRUE(connections_.front().send_bytes(std::string(kMinBytesPerSecond, 'a')));
      simulator_.run_for(1s);
    }
    return service_.get_traffic_meter().select_statistics(RequestClass::kWrite).server_error_count;
  };
  const std::size_t waiter_count = connections_.size() - 4;
  EXPECT_EQ(count_refusals_after(30s), waiter_count - BufferShare::kMaxLongWaitCount);
  EXPECT_EQ(count_refusals_after(20s), waiter_count);
}

TEST_F(UserTest, ConditionsOfAPartAndACompletionHaveTheValuesOfTheirUpload) {
  backend_.committed_map.identities["user/ann"].policies = {{"all", R"({"Statement": [
      {"Effect": "Allow", "Action": "s3:GetObject", "Resource": "*"},
      {"Effect": "Allow", "Action": "s3:PutObject", "Resource": "*", "Condition": {"StringEquals": {
          "s3:x-amz-acl": "bucket-owner-full-control", "s3:x-amz-storage-class": "STANDARD",
          "s3:RequestObjectTag/team": "news"}}}]})"}};
  refresh_map();
  // rclone creates the bucket first, without those headers.
  EXPECT_EQ(get_outcome({.method = "PUT", .target = "/bucket", .access_key_id = "ANN"}), "200");
  const Headers required_headers{{"x-amz-acl", "bucket-owner-full-control"},
                                 {"x-amz-storage-class", "STANDARD"},
                                 {"x-amz-tagging", "team=news"}};
  for (const std::string omitted_name : {"x-amz-acl", "x-amz-storage-class", "x-amz-tagging", ""}) {
    Headers headers = required_headers;
    headers.erase(omitted_name);
    const std::string id =
        send_request({"POST", "/bucket/new?uploads=", headers}).select_texts("//UploadId").at(0);
    const Request completion{
        "POST",
        "/bucket/new?uploadId=" + id,
        {},
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"
        "0cc175b9c0f1b6a831c399e269772661</ETag></Part></CompleteMultipartUpload>"};
    // The headers of a part do not count.
    for (Request request :
         {Request{"PUT", "/bucket/new?partNumber=1&uploadId=" + id, required_headers, "a"},
          Request{"PUT",
                  "/bucket/new?partNumber=2&uploadId=" + id,
                  {{"x-amz-copy-source", "bucket/key"}}},
          completion, completion}) {
      request.access_key_id = "ANN";
      EXPECT_EQ(get_outcome(request), omitted_name.empty() ? "200" : "403 AccessDenied")
          << omitted_name << " " << request.target;
    }
  }
}

TEST(IdentityChangeTest, NewNameMustDifferInMoreThanCase) {
  ClusterMap map;
  map.identities = {{"user/ann", {}}, {"user/Ann", {}}};
  const auto check_name = [&](const char* name) {
    return check_identity_limits({.name = name, .value = Identity()}, map);
  };
  EXPECT_TRUE(has_error_code(check_name("user/ANN"), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(check_name("user/Ann"));
  EXPECT_TRUE(check_name("role/ANN"));
}

TEST(IdentityChangeTest, DelayedChangeUndoesNoLaterOne) {
  ClusterMap map{.epoch = 5};
  const auto apply_change = [&](const IdentityChange& change) {
    ++map.epoch;
    return apply_identity_change(change, {}, map).has_value();
  };
  const IdentityChange creation{"user/ann", 1, 0, Identity()};
  EXPECT_TRUE(apply_change(creation) && apply_change(creation));
  const IdentityChange grant{"user/ann", 1, 6, Identity{.policies = {{"all", kAllowAll}}}};
  EXPECT_TRUE(apply_change(grant) && apply_change(grant));
  EXPECT_TRUE(apply_change({"user/ann", 1, 8, Identity()}));
  EXPECT_FALSE(apply_change(grant));
  EXPECT_FALSE(apply_change({"user/ann", 1, 8}));
  EXPECT_TRUE(apply_change({"user/ann", 1, 10}));
  EXPECT_FALSE(apply_change(grant));
  EXPECT_TRUE(map.identities.empty());
}

}  // namespace
}  // namespace dodeca::s3
