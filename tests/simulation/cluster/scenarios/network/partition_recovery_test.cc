// The end of a partition marks no node down.

#include <gtest/gtest.h>

#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {
namespace {

class PartitionRecoveryTest : public testing::TestWithParam<int> {};

// The nodes reach the monitors before their peers, as when TCP retransmits after a backoff.
TEST_P(PartitionRecoveryTest, MarksNoNodeDown) {
  const int first_rack_index = GetParam();
  CheckedCluster cluster(1, {.node_count = 24, .group_count = 16});
  cluster.workload.set_enabled(true);
  cluster.simulator.run_for(5s);
  MachineList victims;
  for (const int offset : {0, 5, 6}) {
    std::ranges::copy(cluster.list_rack_machines(format_rack_name(first_rack_index + offset)),
                      std::back_inserter(victims));
  }
  MachineList other_nodes = cluster.get_nodes();
  std::erase_if(other_nodes, [&](Machine* node) { return std::ranges::count(victims, node) > 0; });
  const auto partition = cluster.add_partition({victims});
  const auto broken_connections = cluster.add_partition({victims, other_nodes});
  cluster.simulator.run_for(15s);

  std::vector<std::string> down_nodes;
  cluster.add_map_observer([&](const ClusterMap& previous, const ClusterMap& next) {
    for (std::size_t index = 0; index < previous.nodes.size(); ++index) {
      if (previous.nodes[index].is_up && !next.nodes[index].is_up) {
        down_nodes.push_back(next.nodes[index].name);
      }
    }
  });
  cluster.remove_partition(partition);
  cluster.simulator.run_for(7s);
  cluster.remove_partition(broken_connections);
  cluster.simulator.run_for(20s);
  EXPECT_EQ(down_nodes, std::vector<std::string>());
  cluster.check_final_state();
  EXPECT_EQ(cluster.report.violation, "");
}

// Racks 0 to 4 have a monitor, so one of these cuts off the leader.
INSTANTIATE_TEST_SUITE_P(Racks, PartitionRecoveryTest, testing::Range(0, 6));

}  // namespace
}  // namespace dodeca
