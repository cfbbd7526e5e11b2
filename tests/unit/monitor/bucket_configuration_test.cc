// The commands that change the buckets' settings, and the documents' way to the map's subscribers.

#include <gtest/gtest.h>

#include "bucket/cors_section.h"
#include "cluster/map_history.h"
#include "support/simulator.h"
#include "unit/monitor/test_states.h"

namespace dodeca {
namespace {

class BucketConfigurationTest : public testing::Test {
 protected:
  BucketConfigurationTest() {
    state_.map.header.feature_version = kFeatureVersion3;
    for (const std::uint64_t id : {1, 2}) create_bucket(id);
  }

  std::optional<ErrorCode> apply_command(Command command) {
    const BatchResult result = apply_batch(
        state_, {.commands = {std::move(command)}, .origin = {"key@host"}, .segment_id = 1});
    monitor_.publish_map(state_.map, state_.bucket_configurations);
    return result.error ? std::optional(result.error->code) : std::nullopt;
  }
  void raise_feature_version() { apply_command(command::RaiseFeatureVersion{kFeatureVersion4}); }
  void create_bucket(std::uint64_t id) {
    apply_command(command::CreateBucket{std::to_string(id), BucketId{id}});
  }
  void delete_bucket(std::uint64_t id) {
    apply_command(command::DeleteBucket{{BucketId{id}, BucketDeletionStep::kMark}});
    apply_command(
        command::DeleteBucket{{BucketId{id}, BucketDeletionStep::kDelete, state_.map.epoch}});
  }
  std::optional<ErrorCode> set_section(std::uint64_t id, std::string name,
                                       std::optional<std::string> document) {
    SectionChange change{std::to_string(id), BucketId{id}, std::move(name)};
    if (document) change.document = Buffer(std::move(*document));
    return apply_command(command::SetBucketConfiguration{std::move(change)});
  }
  const BucketConfiguration& get_configuration(const std::string& bucket) const {
    return state_.bucket_configurations.at(get_configuration_id(state_.map.buckets.at(bucket)));
  }
  // Returns the number of the transferred configurations.
  std::size_t transfer_update(MapHistory& source, MapHistory& target) const {
    const std::string bytes = serialize(source.make_update(target.get_map()->epoch));
    const MapUpdate update = deserialize<MapUpdate>(bytes).value();
    EXPECT_TRUE(target.apply_update(update));
    EXPECT_TRUE(target.get_configurations() == state_.bucket_configurations);
    return update.configurations.size();
  }

  MonitorState state_ = make_test_state(12, 1);
  Simulator simulator_{1};
  SimulatedProcess process_{simulator_, "monitor", make_host(1)};
  MapHistory monitor_{process_};
};

TEST_F(BucketConfigurationTest, ChangeOfOneSectionKeepsTheOthersAndTheMapHasNoDocument) {
  raise_feature_version();
  const std::size_t map_size = serialize(state_.map).size();
  EXPECT_EQ(set_section(1, "first", std::string(100'000, 'a')), std::nullopt);
  EXPECT_LT(serialize(state_.map).size(), map_size + 16);
  set_section(1, "second", "b");
  EXPECT_EQ(state_.events.back().code, "BUCKET_SECOND_CHANGED");
  set_section(1, "first", std::nullopt);
  EXPECT_TRUE(get_configuration("1") == BucketConfiguration({{"second", Buffer("b")}}));

  const MonitorState expected_state = state_;
  EXPECT_EQ(set_section(1, "second", "b"), std::nullopt);
  EXPECT_EQ(set_section(2, "second", std::nullopt), std::nullopt);
  EXPECT_EQ(apply_command(command::SetBucketConfiguration{{"1", BucketId{2}, "second"}}),
            ErrorCode::kNotFound);
  EXPECT_TRUE(state_ == expected_state);

  delete_bucket(1);
  EXPECT_TRUE(state_.bucket_configurations.empty());
}

TEST_F(BucketConfigurationTest, OnlyOneChangeFollowsABaseRevision) {
  apply_command(command::RaiseFeatureVersion{kFeatureVersion5});
  const auto set_quota = [&](std::string document) {
    return apply_command(command::SetBucketConfiguration{
        {"1", BucketId{1}, "quota", Buffer(std::move(document))}, /*base_revision=*/0});
  };
  EXPECT_EQ(set_quota("a"), std::nullopt);
  EXPECT_EQ(set_quota("b"), ErrorCode::kAlreadyExists);
  EXPECT_TRUE(get_configuration("1") == BucketConfiguration({{"quota", Buffer("a")}}));
}

TEST_F(BucketConfigurationTest, SizeLimitsRefuseOnlyGrowth) {
  raise_feature_version();
  const std::string document(kMaxConfigurationSize - 1, 'a');
  const std::uint64_t full_count = kMaxTotalConfigurationSize / kMaxConfigurationSize;
  EXPECT_EQ(set_section(1, "a", document + "a"), ErrorCode::kInvalidArgument);
  for (std::uint64_t id = 1; id <= full_count; ++id) {
    create_bucket(id + 1);
    ASSERT_EQ(set_section(id, "a", document), std::nullopt);
  }
  const MonitorState expected_state = state_;
  EXPECT_EQ(set_section(full_count + 1, "a", ""), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(state_ == expected_state);
  EXPECT_EQ(set_section(1, "a", "smaller"), std::nullopt);
  EXPECT_EQ(set_section(full_count + 1, "a", ""), std::nullopt);
}

TEST_F(BucketConfigurationTest, UpgradeMigratesCorsRulesAndConvertsALateCommand) {
  MapHistory gateway(process_);
  const std::vector<CorsRule> rules = {{.id = "rule"}};
  const BucketConfiguration expected = {{"cors", Buffer(serialize(rules))}};
  apply_command(command::SetBucketCors{"1", BucketId{1}, rules});
  EXPECT_EQ(transfer_update(monitor_, gateway), 0);
  raise_feature_version();
  EXPECT_TRUE(get_configuration("1") == expected);
  EXPECT_EQ(transfer_update(monitor_, gateway), 1);

  apply_command(command::SetBucketCors{"2", BucketId{2}, rules});
  EXPECT_TRUE(get_configuration("2") == expected);
  EXPECT_EQ(state_.events.back().code, "BUCKET_CORS_CHANGED");
  for (const auto& [name, bucket] : state_.map.buckets) EXPECT_TRUE(bucket.cors_rules.empty());
}

TEST_F(BucketConfigurationTest, SubscriberFetchesOnlyLaterRevisionsAndPassesThemOn) {
  MapHistory node(process_);
  MapHistory gateway(process_);
  raise_feature_version();
  set_section(1, "a", "1");
  set_section(2, "a", "2");
  EXPECT_EQ(transfer_update(monitor_, node), 2);
  EXPECT_EQ(transfer_update(node, gateway), 2);

  create_bucket(3);
  EXPECT_EQ(transfer_update(monitor_, node), 0);
  set_section(2, "a", "3");
  set_section(2, "a", "4");
  const MapUpdate delayed_update = monitor_.make_update(gateway.get_map()->epoch);
  EXPECT_EQ(transfer_update(monitor_, node), 1);
  set_section(2, "a", "5");
  delete_bucket(1);
  EXPECT_EQ(transfer_update(monitor_, node), 1);
  EXPECT_EQ(transfer_update(node, gateway), 1);
  EXPECT_TRUE(gateway.apply_update(delayed_update));
  EXPECT_TRUE(gateway.get_configurations() == state_.bucket_configurations);
}

}  // namespace
}  // namespace dodeca
