#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

TEST(DiskErrorTest, TransientReadErrorsOnFiveNodesLoseNoObject) {
  ScriptedCluster cluster({.group_count = 1, .node_capacity_bytes = 8 << 20});
  for (int index = 0; index < 6; ++index)
    ASSERT_TRUE(cluster.put_object(std::to_string(index), 2 * kRowSize));
  const auto nodes = std::span(cluster.get_nodes()).first(kParitySlotCount + 1);
  for (Machine* node : nodes) node->disk->get_options().read_failure_probability = 1;
  EXPECT_FALSE(cluster.run_audit().is_clean());
  cluster.simulator.run_for(40s);
  for (Machine* node : nodes) node->disk->get_options().read_failure_probability = 0;
  cluster.simulator.run_for(40s);
  EXPECT_EQ(cluster.get_health_check("OBJECTS_LOST").code, "");
  EXPECT_TRUE(cluster.run_audit().is_clean());
}

TEST(DiskErrorTest, RebuiltIndexIsVerifiedBetweenFrequentFences) {
  ScriptedCluster cluster({.group_count = 1,
                           .settings = {{"max_write_duration", "3s"}},
                           .network = {.latency = {.minimum = 20ms, .maximum = 20ms}}});
  const MachineList owners = cluster.list_owners(cluster.make_key("key"));
  // Each page of 256 records costs a round trip, so one verification takes over 1 s.
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    for (std::uint64_t number = 1; number <= 8000; ++number) {
      WriteRecord record{.id = {number, number},
                         .key = cluster.make_key(std::to_string(number)),
                         .is_saved = true};
      record.version = Version{.tag = {1, number, record.id}};
      std::ignore =
          owners[slot]->node->get_store().put_write({GroupId{0}, slot}, record, {}, WriteOptions{});
    }
  }
  ASSERT_TRUE(cluster.delete_object("1"));
  ASSERT_TRUE(cluster.wait_until(
      [&] { return cluster.get_map().get_group(GroupId{0}).checkpoint.epoch > 0; }, 1min));
  cluster.simulator.run_for(5s);
  cluster.crash_machine(*owners[0], CrashMode::kKill);
  SimulatedDisk::Snapshot contents = owners[0]->disk->take_snapshot();
  contents.indexes.clear();
  cluster.replace_disk(*owners[0], contents);
  cluster.start_machine(*owners[0]);
  const auto is_verified = [&] {
    return owners[0]->node != nullptr &&
           owners[0]->node->get_store().find_shard(GroupId{0})->marks.checkpoint_epoch > 0;
  };
  // The start of an owner fences its group.
  for (int count = 0; count < 30 && !is_verified(); ++count) {
    Machine& node = *owners[kSlotCount - 1 - count % 2];
    cluster.crash_machine(node, CrashMode::kKill);
    cluster.start_machine(node);
    cluster.simulator.run_for(700ms);
  }
  EXPECT_TRUE(is_verified());
}

TEST(DiskErrorTest, IdleNodeReportsAStalledDataDirectoryBesideItsFastDirectory) {
  ScriptedCluster cluster({.group_count = 1, .fast_capacity_bytes = kMinFastCapacity});
  cluster.simulator.run_for(1min);
  SimulatedDiskOptions& options = cluster.get_nodes()[0]->disk->find_slow_disk()->get_options();
  options.is_stalled = true;
  cluster.simulator.run_for(22s);
  EXPECT_EQ(cluster.get_health_check("DISK_STALLED").code, "DISK_STALLED");
  options.is_stalled = false;
  EXPECT_TRUE(cluster.wait_for_all_pieces(1min));
}

Task<> send_audit_request(RpcClient& client, Address address, AuditRequest request,
                          std::optional<Result<AuditResponse>>& response) {
  response = co_await client.call(address, request, 10min);
}

TEST(SlowAuditTest, PageOutlastsAFenceThatLeavesTheOwner) {
  ScriptedCluster cluster({.group_count = 1});
  ASSERT_TRUE(cluster.put_object("key", kRowSize));
  const MachineList owners = cluster.list_owners(cluster.make_key("key"));
  const Epoch changed_epoch = get_changed_epoch(cluster.get_map(), GroupId{0});
  cluster.simulator.run_for(5s);
  owners[0]->disk->get_options().is_stalled = true;
  std::optional<Result<AuditResponse>> response;
  Machine& machine = cluster.get_operator();
  machine.process->spawn(send_audit_request(
      machine.connection->get_rpc_client(), owners[0]->address,
      {.header = {.shard = {GroupId{0}, 0}, .changed_epoch = changed_epoch}}, response));
  cluster.simulator.run_for(100ms);
  cluster.crash_machine(*owners[1], CrashMode::kKill);
  cluster.start_machine(*owners[1]);
  cluster.simulator.run_for(4s);
  EXPECT_GT(get_changed_epoch(cluster.get_map(), GroupId{0}), changed_epoch);
  EXPECT_FALSE(response);
  owners[0]->disk->get_options().is_stalled = false;
  ASSERT_TRUE(cluster.wait_until([&] { return response.has_value(); }, 1min));
  ASSERT_TRUE(*response) << response->error().message;
  EXPECT_EQ((*response)->verified_bytes, kMaxBlockSize);
}

}  // namespace
}  // namespace dodeca
