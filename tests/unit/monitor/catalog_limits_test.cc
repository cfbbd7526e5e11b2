// The limits on users, keys, buckets and settings, which concurrent requests must not pass.

#include "map/key_scope.h"
#include "monitor/services/owner_share.h"
#include "protocol/identity_protocol.h"
#include "unit/monitor/monitor_fixture.h"

namespace dodeca {
namespace {

class CatalogLimitsTest : public MonitorTest {
 protected:
  CatalogLimitsTest() {
    create_cluster(1);
    call_leader(ChangeIdentityRequest{{.name = "user/ann", .id = 1, .value = Identity()}});
  }

  template <class Request>
  int count_successes(const std::vector<Request>& requests) {
    std::vector<Future<Result<typename Request::Response>>> calls;
    calls.reserve(requests.size());
    for (const Request& request : requests) calls.push_back(start_call(request));
    int success_count = 0;
    for (const auto& call : calls) success_count += wait_for_result(call).has_value();
    return success_count;
  }
};

TEST_F(CatalogLimitsTest, ConcurrentCreationsKeepTheKeyLimitOfAUser) {
  std::vector<CreateKeyRequest> requests;
  for (std::uint64_t id = 1; id <= 40; ++id)
    requests.push_back({.request_id = id, .user = "ann", .max_user_key_count = 10});
  EXPECT_EQ(count_successes(requests), 10);
  // A repetition gets its key.
  EXPECT_EQ(count_successes(requests), 10);
}

// 2,700 such keys would exceed kMaxMessageSize, within which the map and a snapshot must stay.
TEST(KeyLimitTest, BucketNamesOfAllKeysAreLimited) {
  KeyScope scope;
  for (int index = 0; index < 100; ++index) scope.buckets.insert(fmt::format("{:0255}", index));
  ClusterMap map;
  while (map.access_keys.size() < 2700 && check_total_scope_size(scope, map))
    map.access_keys[std::to_string(map.access_keys.size())].scope = scope;
  EXPECT_LT(serialize(map).size(), kMaxMessageSize / 4);
  EXPECT_TRUE(check_total_scope_size({}, map));
}

TEST_F(CatalogLimitsTest, ConcurrentCreationsKeepNamesDistinct) {
  std::vector<ChangeIdentityRequest> requests;
  for (const char* name : {"user/bob", "user/Bob", "user/BOB"})
    requests.push_back({{.name = name, .id = 2, .value = Identity()}});
  EXPECT_EQ(count_successes(requests), 1);
}

TEST_F(CatalogLimitsTest, UserLeavesSpaceForTheSettingsOfOthers) {
  const auto set_section = [&](std::uint64_t id, std::string name, std::size_t size) {
    return try_call(ChangeBucketRequest{SetBucketConfiguration{
        {std::to_string(id), BucketId{id}, std::move(name), Buffer(std::string(size, 'a'))}}});
  };
  constexpr std::size_t kSize = 200 << 10;
  std::uint64_t id = 0;
  do {
    ++id;
    call_leader(CreateBucketRequest{.name = std::to_string(id), .request_id = id, .owner = "ann"});
  } while (set_section(id, "lifecycle", kSize));
  EXPECT_EQ(id, kMaxTotalConfigurationSize / 2 / kSize + 1);
  EXPECT_TRUE(set_section(1, "lifecycle", kSize - 1));
  call_leader(CreateBucketRequest{"100", 100});
  EXPECT_TRUE(set_section(100, "policy", kSize));
}

TEST(OwnerShareTest, UserLeavesBucketsToOthers) {
  MonitorState state;
  while (state.map.buckets.size() < kMaxBucketCount / 2)
    state.map.buckets[std::to_string(state.map.buckets.size())].owner = "ann";
  EXPECT_FALSE(check_owner_share(command::CreateBucket{"new", {}, "ann"}, state));
  EXPECT_TRUE(check_owner_share(command::CreateBucket{"0", {}, "ann"}, state));
  EXPECT_TRUE(check_owner_share(command::CreateBucket{"new", {}, "bob"}, state));
}

}  // namespace
}  // namespace dodeca
