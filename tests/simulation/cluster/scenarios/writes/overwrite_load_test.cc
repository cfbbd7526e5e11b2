#include <gtest/gtest.h>

#include "map/admission.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/write_load.h"

namespace dodeca {
namespace {

// The owners are seconds apart, so one frees a version while another has yet to commit it.
TEST(OverwriteLoadTest, SaturatedOwnersDoNotPullBackFreedWrites) {
  SimulatedCluster cluster(1, {.group_count = 8, .node_capacity_bytes = 512 << 20});
  ASSERT_TRUE(cluster.bootstrap_cluster());
  for (Machine* node : cluster.get_nodes()) node->disk->get_options().device = {2ms, 4'000'000};
  cluster.simulator.run_for(2s);
  WriteLoad load(cluster, 4 << 20);
  load.limit_key_count(2);
  load.start_closed_loop(120);
  EXPECT_FALSE(cluster.wait_until(
      [&] { return !std::ranges::all_of(cluster.get_map().nodes, has_caught_up); }, 60s));
  ASSERT_TRUE(load.stop_load());
  EXPECT_EQ(load.get_total().failure_count, 0) << load.get_total().last_error;
  EXPECT_EQ(cluster.report.violation, "");
}

// The map overtakes the requests to one owner, whose stage, commit and notice are then all fenced.
TEST(OverwriteLoadTest, FencedRequestsLeaveNoPieceOfAnOverwrittenVersion) {
  constexpr std::size_t kObjectSize = 8000;
  ScriptedCluster cluster({.group_count = 1});
  ASSERT_TRUE(cluster.put_object("key", kObjectSize));
  const MachineList owners = cluster.list_owners(cluster.make_key("key"));
  const RequestMaintenanceRequest request{{.nodes = {owners[1]->name}}, 10min};
  const auto partition = cluster.add_partition({{owners[0]}, {&cluster.get_operator()}});
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(cluster.put_object("key", kObjectSize));
  ASSERT_FALSE(cluster.call_leader(request).value().refusal);
  cluster.remove_partition(partition);
  cluster.simulator.run_for(1min);
  for (const Machine* owner : owners) {
    EXPECT_EQ(owner->node->get_store().find_shard(GroupId{0})->piece_bytes,
              kObjectSize / kDataSlotCount)
        << owner->name;
  }
}

}  // namespace
}  // namespace dodeca
