#include "protocol/upgrade_protocol.h"
#include "protocol/usage_protocol.h"
#include "simulation/cluster/scripted_cluster.h"
#include "simulation/cluster/usage_checker.h"

namespace dodeca {
namespace {

BucketList list_buckets(ScriptedCluster& cluster) {
  cluster.simulator.run_for(100ms);  // For the slowest owners and the notices.
  return cluster.call_leader(ListBucketsRequest{}).value();
}

TEST(UsageScenarioTest, CountsEachGroupOnceWhileNodesFail) {
  ScriptedCluster cluster({.node_count = 24, .group_count = 8});
  for (int index = 0; index < 40; ++index)
    ASSERT_TRUE(cluster.put_object(std::to_string(index), 100));
  ASSERT_TRUE(cluster.put_object("0", 5000));
  ASSERT_TRUE(cluster.delete_object("1"));
  const BucketUsage expected_usage{39, 38 * 100 + 5000};
  EXPECT_EQ(list_buckets(cluster).buckets.at(0).usage, expected_usage);

  // These nodes are asked first, and the map does not show their failures yet.
  cluster.set_paused(cluster.get_node(NodeId{0}), true);
  cluster.crash_machine(cluster.get_node(NodeId{1}), CrashMode::kKill);
  cluster.replace_disk(cluster.get_node(NodeId{2}), {});
  cluster.start_machine(cluster.get_node(NodeId{2}));
  for (int count = 0; count < 10; ++count) {
    const BucketList list = list_buckets(cluster);
    EXPECT_EQ(list.buckets.at(0).usage, expected_usage);
    EXPECT_EQ(list.missing_group_count, 0);
  }
}

TEST(UsageScenarioTest, CountsTheObjectsOfFormatVersion1ThatChangeDuringTheMigration) {
  constexpr int kKeyCount = 600;
  ScriptedCluster cluster({.group_count = 1, .initial_feature_version = kFeatureVersion1});
  for (int index = 0; index < kKeyCount; ++index)
    ASSERT_TRUE(cluster.put_object(std::to_string(index), 10));
  EXPECT_TRUE(
      has_error_code(cluster.call_leader(ListBucketsRequest{}), ErrorCode::kFailedPrecondition));
  ASSERT_FALSE(cluster.call_leader(RaiseFeatureVersionRequest{}).value().refusal);
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(cluster.put_object(std::to_string(index), 30));
    ASSERT_TRUE(cluster.delete_object(std::to_string(kKeyCount - 1 - index)));
  }
  cluster.simulator.run_for(2s);
  EXPECT_EQ(list_buckets(cluster).buckets.at(0).usage, (BucketUsage{590, 6100}));
  check_usage_counters(cluster);
}

TEST(UsageScenarioTest, BucketStaysFullWhileItsUsageIsUnknown) {
  ScriptedCluster cluster({});
  const std::string name = cluster.get_map().buckets.begin()->first;
  const auto is_full = [&] { return cluster.get_map().buckets.at(name).is_full; };
  ASSERT_TRUE(cluster.call_leader(SetBucketQuotaRequest{name, 1000}));
  ASSERT_TRUE(cluster.put_object("a", 999));
  EXPECT_FALSE(cluster.wait_until(is_full, 3s));
  ASSERT_TRUE(cluster.put_object("b", 1));
  EXPECT_TRUE(cluster.wait_until(is_full, 1500ms));

  cluster.crash_machine(cluster.get_leader(), CrashMode::kKill);
  for (Machine* node : cluster.get_nodes()) cluster.crash_machine(*node, CrashMode::kKill);
  EXPECT_EQ(list_buckets(cluster).missing_group_count, cluster.get_map().groups.size());
  for (Machine* node : cluster.get_nodes()) cluster.start_machine(*node);
  EXPECT_FALSE(cluster.wait_until(std::not_fn(is_full), 15s));
  ASSERT_TRUE(cluster.delete_object("b"));
  EXPECT_TRUE(cluster.wait_until(std::not_fn(is_full), 1500ms));
}

}  // namespace
}  // namespace dodeca
