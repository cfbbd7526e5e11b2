// The replies to an operator's changes while nodes cannot store the map.

#include "protocol/bucket_protocol.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

using testing::HasSubstr;

constexpr const char* kWarning = "a recovery could undo it";

TEST(DurableChangeTest, CommandsWarnAndBucketChangesFailOnFullFileSystems) {
  ScriptedCluster cluster({});
  ASSERT_TRUE(cluster.wait_for_all_pieces(10s));
  for (Machine* node : cluster.get_nodes()) cluster.set_free_bytes(*node, 0);
  // A new key needs a new file, and so does every change after the failure.
  EXPECT_THAT(cluster.call_leader(CreateKeyRequest{1}).value().durability_warning,
              HasSubstr(kWarning));
  const SetSettingRequest request{"scrub_period", "9d"};
  EXPECT_THAT(cluster.call_leader(request).value().durability_warning, HasSubstr(kWarning));
  EXPECT_TRUE(cluster.get_map().header.settings.contains("scrub_period"));
  EXPECT_TRUE(
      has_error_code(cluster.call_leader(ChangeBucketRequest{CreateBucketRequest{"new", 77}}),
                     ErrorCode::kUnavailable));

  for (Machine* node : cluster.get_nodes()) cluster.set_free_bytes(*node, std::nullopt);
  EXPECT_EQ(cluster.call_leader(request).value().durability_warning, "");
}

TEST(DurableChangeTest, DeclarationWarnsWithFourRunningNodes) {
  ScriptedCluster cluster({});
  const MachineList& nodes = cluster.get_nodes();
  for (Machine* node : std::span(nodes).first(8))
    cluster.crash_machine(*node, CrashMode::kPowerLoss);
  cluster.simulator.run_for(10s);
  const TimePoint start_time = cluster.simulator.get_time();
  const ChangeNodeRequest request{
      .action = NodeAction::kDeclareLost, .name = nodes[0]->name, .trusts_monitors = true};
  EXPECT_THAT(cluster.call_leader(request).value().durability_warning, HasSubstr(kWarning));
  EXPECT_LT(cluster.simulator.get_time() - start_time, 1s);
}

TEST(DurableChangeTest, AnotherGroupStoresTheChangeIfTheFirstOneIsDown) {
  ScriptedCluster cluster({.node_count = 36, .group_count = 8});
  for (const SlotAssignment& slot : std::array(cluster.get_map().groups[0].slots))
    cluster.crash_machine(cluster.get_node(slot.owner), CrashMode::kPowerLoss);
  EXPECT_EQ(cluster.call_leader(SetSettingRequest{"scrub_period", "9d"}).value().durability_warning,
            "");
}

}  // namespace
}  // namespace dodeca
