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

}  // namespace
}  // namespace dodeca
