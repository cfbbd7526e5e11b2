// Expected failures for known issues that remain after a partial fix.

#include "simulation/cluster/garbage_checker.h"
#include "simulation/cluster/multipart_workload.h"
#include "simulation/cluster/scripted_cluster.h"
#include "simulation/cluster/write_load.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

Task<> run_completion(ObjectClient& client, ObjectKey upload, bool& is_completed) {
  const auto assemble_object = [](const OpenUpload& listing) {
    AssembledObject object{{listing.parts.at(0).blob.value()}, {}};
    object.attributes.metadata["x-amz-meta-padding"] = std::string(1900, 'x');
    return object;
  };
  is_completed =
      (co_await complete_upload(client, std::move(upload), {}, assemble_object)).has_value();
}

TEST(InterruptedCompletionTest, SucceedsAfterACrashBetweenTheTombstoneAndTheObject) {
  ScriptedCluster cluster({.group_count = 1});
  Machine& gateway = *cluster.get_gateways()[0];
  const auto run_task = [&](auto task) {
    return cluster.simulator.run_task(*gateway.process, std::move(task));
  };
  const ObjectKey key = cluster.make_key("key");
  const ObjectKey upload =
      make_upload_key(key, run_task(gateway.client->create_upload(key, {})).value());
  ASSERT_TRUE(run_task(write_part(*gateway.client, make_part_key(upload, 1), 1, 1000)));
  bool is_completed = false;
  const auto has_tombstone = [&](const Machine* node) {
    Store& store = node->node->get_store();
    const MachineList owners = cluster.list_owners(key);
    const auto slot = static_cast<SlotIndex>(std::ranges::find(owners, node) - owners.begin());
    return std::ranges::any_of(list_records(store, {GroupId{0}, slot}), [&](const auto& record) {
      return record.key == upload && record.version && record.version->is_tombstone;
    });
  };

  // With this TCP window, the object's record arrives long after the tombstone that precedes it.
  std::size_t& window_size = cluster.simulator.get_network().get_options().window_size;
  const std::size_t default_window_size = std::exchange(window_size, 16);
  gateway.process->spawn(run_completion(*gateway.client, upload, is_completed));
  ASSERT_TRUE(cluster.simulator.run_until(
      [&] { return std::ranges::any_of(cluster.get_nodes(), has_tombstone); }, 10s));
  cluster.crash_machine(gateway, CrashMode::kKill);
  window_size = default_window_size;
  cluster.start_machine(gateway);

  const Epoch epoch = cluster.get_map().epoch;
  ASSERT_TRUE(cluster.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
  ASSERT_TRUE(cluster.wait_until(
      [&] {
        return cluster.get_map().groups[0].checkpoint.horizon > epoch && check_no_garbage(cluster);
      },
      90s));
  ASSERT_TRUE(cluster.call_leader(SetSettingRequest{"max_write_duration", "1h"}));
  run_task(run_completion(*gateway.client, upload, is_completed));
  EXPECT_KNOWN_BUG("L3", is_completed);
}

TEST(RestoredMonitorTest, RefusesASettingWhileItReachesNoNode) {
  SimulatedCluster cluster(1, {.monitor_count = 1});
  ASSERT_TRUE(cluster.bootstrap_cluster());
  Machine& monitor = *cluster.get_monitors()[0];
  const SimulatedDisk::Snapshot old_disk = monitor.disk->take_snapshot();
  ASSERT_TRUE(cluster.call_leader(CreateBucketRequest{"later", 77}));
  cluster.simulator.run_for(5s);
  for (Machine* machine : cluster.get_nodes()) cluster.crash_machine(*machine, CrashMode::kKill);
  // Like a new `dodeca config set` process, the restarted client has no map.
  Machine& client = *cluster.get_gateways()[0];
  for (Machine* machine : cluster.get_gateways()) cluster.crash_machine(*machine, CrashMode::kKill);
  cluster.replace_disk(monitor, old_disk);
  cluster.start_machine(monitor);
  cluster.start_machine(client);
  const auto response = cluster.simulator.run_task(
      *client.process, client.connection->call_leader(SetSettingRequest{"scrub_period", "20d"},
                                                      client.process->get_time() + 30s));
  ASSERT_FALSE(response);
  EXPECT_NE(response.error().message.find("start the nodes"), std::string::npos);
}

TEST(FixedRateLoadTest, OneSlowDiskDelaysNoWrite) {
  ScriptedCluster cluster({.group_count = 8, .node_capacity_bytes = 128 << 20});
  for (Machine* node : cluster.get_nodes()) node->disk->get_options().device = {200us, 4'000'000};
  cluster.simulator.run_for(2s);
  WriteLoad load(cluster, 32 << 10);
  load.start_open_loop(5ms);
  EXPECT_LT(load.measure_interval(2s).max_latency, 1s);
  cluster.get_nodes()[0]->disk->get_options().device = {1200us, 4'000'000 / 6};
  cluster.wait_until([&] { return load.get_total().max_latency > 3s; }, 60s);
  ASSERT_TRUE(load.stop_load());
  EXPECT_EQ(load.get_total().failure_count, 0) << load.get_total().last_error;
  EXPECT_KNOWN_BUG("U6", load.get_total().max_latency <= 3s);
}

}  // namespace
}  // namespace dodeca
