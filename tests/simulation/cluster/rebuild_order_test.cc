// More groups lose three owners than the destinations rebuild at a time.

#include <gtest/gtest.h>

#include "map/availability.h"
#include "map/id_ranges.h"
#include "simulation/cluster/simulated_cluster.h"

namespace dodeca {
namespace {

void write_objects(SimulatedCluster& cluster, int object_count, std::size_t size) {
  Machine& gateway = *cluster.get_gateways()[0];
  for (int index = 0; index < object_count; ++index) {
    const auto writer =
        gateway.client->begin_write({cluster.get_bucket(), fmt::format("{}-{}", size, index)});
    EXPECT_TRUE(cluster.simulator.run_task(*gateway.process,
                                           writer->append(Buffer(std::string(size, 'x')))));
    EXPECT_TRUE(cluster.simulator.run_task(*gateway.process, writer->commit({})));
  }
}

TEST(RebuildOrderTest, GroupsWithNineOwnersAcceptWritesBeforeTheirRebuild) {
  SimulatedCluster cluster(1, {.node_count = 24,
                               .group_count = 256,
                               .network = {.latency = {500us, 1500us}},
                               .disk_latency = {2ms, 4ms}});
  ASSERT_TRUE(cluster.bootstrap_cluster());
  write_objects(cluster, 1000, 8 << 10);
  ASSERT_TRUE(cluster.call_leader(SetSettingRequest{"rebuild_bytes_per_second", "1KiB/s"}));
  const auto lost_nodes = std::span(cluster.get_nodes()).first(3);
  for (Machine* node : lost_nodes) cluster.destroy_machine(*node);
  cluster.simulator.run_for(10s);
  for (const Machine* node : lost_nodes) {
    ASSERT_TRUE(cluster.call_leader(ChangeNodeRequest{NodeAction::kDeclareLost, node->name}));
  }
  cluster.simulator.run_for(1s);  // For the new owners, and their sync.
  write_objects(cluster, 200, 1 << 10);
  const ClusterMap& map = cluster.get_map();
  EXPECT_TRUE(std::ranges::any_of(get_group_ids(map), [&](GroupId group) {
    return get_available_slots(map, group).size() < kSlotCount;
  }));
}

}  // namespace
}  // namespace dodeca
