// A peer freezes while a leased node pulls the records that it has missed.

#include "map/admission.h"
#include "node/reconciliation/record_puller.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/write_load.h"

namespace dodeca {
namespace {

// Returns the time from the node's first pulled record to the end of its catch-up.
Duration measure_catch_up(std::uint64_t seed, bool freezes_peer) {
  ScriptedCluster cluster({.group_count = 512}, seed);
  Machine& node = *cluster.get_nodes()[11];
  const RequestMaintenanceRequest request{{.nodes = {node.name}}, 1h};
  EXPECT_FALSE(cluster.call_leader(request).value().refusal);
  cluster.crash_machine(node, CrashMode::kKill);
  WriteLoad load(cluster, 100);
  load.start_open_loop(1ms);
  cluster.simulator.run_for(2s);
  EXPECT_TRUE(load.stop_load());
  cluster.simulator.run_for(5s);

  cluster.start_machine(node);
  const auto has_pulled_record = [&] {
    if (node.node == nullptr) return false;
    const Store& store = node.node->get_store();
    return std::ranges::any_of(store.list_shards(), [&](ShardId shard) {
      return store.find_shard(shard.group)->write_count > 0;
    });
  };
  EXPECT_TRUE(cluster.simulator.run_until(has_pulled_record, 10s));
  cluster.set_paused(*cluster.get_nodes()[5 + seed], freezes_peer);
  const TimePoint start_time = cluster.simulator.get_time();
  const NodeId id = *find_node_by_name(cluster.get_map(), node.name);
  EXPECT_TRUE(
      cluster.wait_until([&] { return has_caught_up(cluster.get_map().get_node(id)); }, 1min));
  return cluster.simulator.get_time() - start_time;
}

class FrozenPeerTest : public testing::TestWithParam<int> {};

TEST_P(FrozenPeerTest, CatchUpWaitsForOnePullTimeout) {
  const Duration healthy_duration = measure_catch_up(GetParam(), /*freezes_peer=*/false);
  EXPECT_LT(measure_catch_up(GetParam(), /*freezes_peer=*/true) / 1ms,
            (healthy_duration + kPullTimeout + 500ms) / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FrozenPeerTest, testing::Range(1, 4));

}  // namespace
}  // namespace dodeca
