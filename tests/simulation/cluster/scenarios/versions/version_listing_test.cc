#include "object/versioning/version_listing.h"

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

TEST(VersionListingTest, LaterPageShowsTheLatestVersionAfterARemoval) {
  ScriptedCluster cluster({.group_count = 1});
  cluster.simulator.run_for(5s);
  Machine& machine = cluster.get_operator();
  VersionClient& versions = machine.process->adopt_object(
      std::make_unique<VersionClient>(*machine.connection, *machine.client));
  const auto run_task = [&](auto task) {
    return cluster.simulator.run_task(*machine.process, std::move(task));
  };
  const ObjectKey key = cluster.make_key("key");
  const auto list_after = [&](std::optional<VersionId> id) {
    const auto list = [&](ListQuery query) {
      return list_objects(*machine.connection, *machine.client, std::move(query));
    };
    const VersionQuery query{
        .bucket = key.bucket, .start_after_name = id ? key.name : "", .start_after_id = id};
    return run_task(list_versions(versions, list, query)).value().entries;
  };
  const auto list_latest_flags = [&](const VersionId& id) {
    std::vector<bool> flags;
    for (const VersionEntry& entry : list_after(id)) flags.push_back(entry.is_latest);
    return flags;
  };

  ASSERT_TRUE(cluster.put_object(key.name, 100));
  ASSERT_TRUE(run_task(versions.set_versioning({key.bucket, true})));
  ASSERT_TRUE(cluster.put_object(key.name, 100));
  ASSERT_TRUE(cluster.delete_object(key.name));
  const std::vector<VersionEntry> entries = list_after(std::nullopt);
  ASSERT_EQ(entries.size(), 3);
  const VersionId marker_id = entries[0].history_id.value();
  EXPECT_THAT(list_latest_flags(marker_id), testing::ElementsAre(false, false));
  ASSERT_TRUE(run_task(versions.remove_version(make_version_key(key, marker_id))));
  EXPECT_THAT(list_latest_flags(marker_id), testing::ElementsAre(true, false));
  ASSERT_TRUE(run_task(versions.remove_version(make_version_key(key, *entries[1].history_id))));
  EXPECT_THAT(list_latest_flags(marker_id), testing::ElementsAre(true));
}

// The parameter is the delimiter.
class MarkerListingTest : public testing::TestWithParam<const char*> {};

TEST_P(MarkerListingTest, PageDoesNotScanTheLaterDeleteMarkers) {
  constexpr int kDirectoryCount = 150;
  const std::string delimiter = GetParam();
  ScriptedCluster cluster({.group_count = 1});
  cluster.simulator.run_for(5s);
  Machine& machine = cluster.get_operator();
  VersionClient& versions = machine.process->adopt_object(
      std::make_unique<VersionClient>(*machine.connection, *machine.client));
  const auto run_task = [&](auto task) {
    return cluster.simulator.run_task(*machine.process, std::move(task));
  };
  const BucketId bucket = cluster.make_key("").bucket;
  // These have no row in the listing of the versions.
  std::set<std::string> keys = {"100/c", "149/c"};
  for (const std::string& key : keys) ASSERT_TRUE(cluster.put_object(key, 100));
  ASSERT_TRUE(run_task(versions.set_versioning({bucket, true})));
  for (int index = 0; index < 2 * kDirectoryCount; ++index) {
    const std::string key = fmt::format("{:03}/{}", index / 2, "ab"[index % 2]);
    ASSERT_TRUE(cluster.delete_object(*keys.insert(key).first));
  }

  const auto list = [&](ListQuery query) {
    return list_objects(*machine.connection, *machine.client, std::move(query));
  };
  VersionQuery query{.bucket = bucket, .delimiter = delimiter, .max_entry_count = 3};
  std::vector<std::string> names;
  std::vector<std::uint64_t> page_costs;
  for (bool is_truncated = true; is_truncated;) {
    const std::uint64_t initial_bytes = cluster.simulator.get_network().get_counters().sent_bytes;
    const VersionPage page = run_task(list_versions(versions, list, query)).value();
    page_costs.push_back(cluster.simulator.get_network().get_counters().sent_bytes - initial_bytes);
    for (const VersionEntry& entry : page.entries) names.push_back(entry.name);
    is_truncated = page.is_truncated;
    query.start_after_name = names.back();
  }
  std::set<std::string> expected_names;
  for (const std::string& key : keys)
    expected_names.insert(delimiter.empty() ? key : key.substr(0, 4));
  EXPECT_THAT(names, testing::ElementsAreArray(expected_names));
  EXPECT_LT(page_costs.front(), 2 * page_costs[page_costs.size() - 4]);
}

INSTANTIATE_TEST_SUITE_P(Delimiters, MarkerListingTest, testing::Values("", "/"));

}  // namespace
}  // namespace dodeca
