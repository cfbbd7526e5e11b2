// Two owners cannot keep up with the writes, and a lease of a third one needs them.

#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/write_load.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

MachineList get_slow_nodes(const ScriptedCluster& cluster) {
  return {cluster.get_nodes()[6], cluster.get_nodes()[7]};
}

bool request_lease(ScriptedCluster& cluster) {
  const RequestMaintenanceRequest request{{.racks = {"r10"}}, 10min};
  return !cluster.call_leader(request, 1min).value().refusal;
}

TEST(LaggingOwnerTest, RefusedRequestDoesNotSlowTheWriters) {
  ScriptedCluster cluster({.group_count = 64});
  for (Machine* node : cluster.get_nodes()) node->disk->get_options().device = {200us, 20'000'000};
  cluster.simulator.run_for(4s);
  const auto limit_links = [&](std::uint64_t bytes_per_second) {
    for (const Machine* node : get_slow_nodes(cluster))
      cluster.simulator.get_network().limit_link_rate({node->address.host}, bytes_per_second);
  };
  limit_links(500'000);
  WriteLoad load(cluster, 16 << 10);
  load.start_closed_loop(64);
  cluster.simulator.run_for(7s);
  const std::uint64_t previous_rate = load.measure_interval(3s).success_count / 3;

  const std::uint64_t start_count = load.get_total().success_count;
  const TimePoint start_time = cluster.simulator.get_time();
  EXPECT_FALSE(request_lease(cluster));
  cluster.simulator.run_for(2s);  // An immediate refusal must be measurable too.
  const Duration duration = cluster.simulator.get_time() - start_time;
  EXPECT_GT((load.get_total().success_count - start_count) * 1s / duration, previous_rate * 2 / 3);

  ASSERT_TRUE(load.stop_load());
  EXPECT_EQ(load.get_total().failure_count, 0) << load.get_total().last_error;
  limit_links(0);
  cluster.simulator.run_for(20s);
  ASSERT_TRUE(cluster.wait_for_all_pieces(2min));
  EXPECT_TRUE(request_lease(cluster));
}

TEST(SlowOwnerTest, WritesUnderAGrantedLeaseStayFast) {
  ScriptedCluster cluster({});
  cluster.simulator.run_for(4s);
  for (Machine* node : get_slow_nodes(cluster)) node->disk->get_options().sync_delay = 2s;
  WriteLoad load(cluster, 800);
  load.start_open_loop(100ms);
  cluster.simulator.run_for(15s);
  std::ignore = request_lease(cluster);
  cluster.simulator.run_for(10s);
  EXPECT_KNOWN_BUG("H109", load.measure_interval(10s).max_latency < 1s);
  EXPECT_TRUE(load.stop_load());
}

}  // namespace
}  // namespace dodeca
