#include "object/versioning/bucket_restore.h"

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

TEST(BucketRestoreTest, SkipsTheKeysThatChangeBeforeItListsThem) {
  ScriptedCluster cluster({.group_count = 1});
  cluster.simulator.run_for(5s);
  Machine& machine = cluster.get_operator();
  const auto run_task = [&](auto task) {
    return cluster.simulator.run_task(*machine.process, std::move(task));
  };
  VersionClient& versions = machine.process->adopt_object(
      std::make_unique<VersionClient>(*machine.connection, *machine.client));
  ASSERT_TRUE(run_task(versions.set_versioning({cluster.get_bucket(), true})));
  const std::vector<std::string> names = {"deleted", "replaced", "tagged", "untouched"};
  for (const std::string& name : names) ASSERT_TRUE(cluster.put_object(name, 1));
  const auto time = std::chrono::floor<std::chrono::seconds>(machine.process->get_wall_time());
  cluster.simulator.run_for(2s);
  for (const std::string& name : names) ASSERT_TRUE(cluster.put_object(name, 2));

  BucketRestore& restore = machine.process->adopt_object(std::make_unique<BucketRestore>(
      *machine.connection, RestoreOptions{.bucket = cluster.get_bucket(),
                                          .time = time,
                                          .start_time = machine.process->get_wall_time()}));
  cluster.simulator.run_for(1ms);
  ASSERT_TRUE(cluster.put_object("added", 3));
  ASSERT_TRUE(cluster.delete_object("deleted"));
  ASSERT_TRUE(cluster.put_object("replaced", 3));
  const auto add_tag = [](ObjectAttributes& attributes) {
    return attributes.metadata.emplace("x-amz-tagging", "keep=yes").second;
  };
  ASSERT_TRUE(run_task(versions.revise_version(cluster.make_key("tagged"), add_tag)));

  const std::vector<RestoredKey> keys = run_task(restore.restore_next_keys()).value();
  ASSERT_EQ(keys.size(), 5);
  for (const RestoredKey& key : keys) {
    EXPECT_EQ(key.outcome.value(),
              key.name == "untouched" ? RestoreOutcome::kRestored : RestoreOutcome::kSkipped)
        << key.name;
  }
  EXPECT_EQ(cluster.read_object("replaced").value(), 3);
  EXPECT_EQ(cluster.read_object("untouched").value(), 1);
}

TEST(BucketRestoreTest, RestoresAKeyWhoseHeadIsARemovedDeleteMarker) {
  ScriptedCluster cluster({.group_count = 1});
  cluster.simulator.run_for(5s);
  Machine& machine = cluster.get_operator();
  const auto run_task = [&](auto task) {
    return cluster.simulator.run_task(*machine.process, std::move(task));
  };
  VersionClient& versions = machine.process->adopt_object(
      std::make_unique<VersionClient>(*machine.connection, *machine.client));
  ASSERT_TRUE(run_task(versions.set_versioning({cluster.get_bucket(), true})));
  ASSERT_TRUE(cluster.put_object("key", 1));
  const auto time = std::chrono::floor<std::chrono::seconds>(machine.process->get_wall_time());
  cluster.simulator.run_for(2s);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(cluster.delete_object("key"));
  const ObjectKey key = cluster.make_key("key");
  const Version marker = *run_task(machine.client->get_highest_version(key)).value();
  ASSERT_TRUE(run_task(versions.remove_version(make_version_key(key, get_history_id(marker)), {},
                                               {.defers_refresh = true})));
  cluster.simulator.run_for(2s);

  BucketRestore& restore = machine.process->adopt_object(std::make_unique<BucketRestore>(
      *machine.connection, RestoreOptions{.bucket = cluster.get_bucket(),
                                          .time = time,
                                          .start_time = machine.process->get_wall_time()}));
  EXPECT_EQ(run_task(restore.restore_next_keys()).value().at(0).outcome.value(),
            RestoreOutcome::kRestored);
}

}  // namespace
}  // namespace dodeca
