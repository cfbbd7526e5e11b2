// Nodes that run, and are of no use.

#include "map/availability.h"
#include "protocol/reconciliation_protocol.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

Task<Result<ShardSummary>> answer_with_other_hash() {
  co_return ShardSummary{.is_synced = true, .has_synced_as_owner = true, .root_hash = 1};
}

Task<> send_offers(SimulatedProcess& process, const SimulatedCluster& cluster, SlotIndex own_slot) {
  RpcClient client(process, make_credentials(), process.get_host());
  while (true) {
    const GroupRoute route = make_route(cluster.get_map(), GroupId{0});
    const SlotIndex slot = own_slot + 1;
    std::ignore =
        co_await client.call(route.holders[slot].address,
                             GetSummaryRequest{route.make_header(slot), {{own_slot, 1}}}, 1s);
    co_await process.sleep_for(500ms);
  }
}

// As behind an MTU mismatch, the node exchanges small summaries, and no records.
TEST(FaultyNodeTest, OffersOfADownNodeMakeNoOtherOwnerUnavailable) {
  ScriptedCluster cluster({.group_count = 1});
  ASSERT_TRUE(cluster.put_object("key", 1000));
  ASSERT_TRUE(cluster.wait_for_all_pieces(10s));
  Machine& node = *cluster.list_owners(cluster.make_key("key"))[0];
  cluster.crash_machine(node, CrashMode::kKill);
  cluster.simulator.run_for(5s);
  SimulatedProcess process(cluster.simulator, "faulty", node.address.host);
  RpcServer& server =
      process.adopt_object(RpcServer::create(process, make_credentials(), node.address).value());
  server.register_handler<GetSummaryRequest>(
      process.create_object<TaskScope>(),
      [](const GetSummaryRequest&) { return answer_with_other_hash(); });
  // A restarted owner syncs from the first owners that answer.
  Machine& restarted_node = *cluster.list_owners(cluster.make_key("key"))[5];
  cluster.crash_machine(restarted_node, CrashMode::kKill);
  cluster.start_machine(restarted_node);
  cluster.simulator.run_for(2s);
  process.spawn(send_offers(process, cluster, 0));
  EXPECT_FALSE(cluster.wait_until(
      [&] { return get_available_slots(cluster.get_map(), GroupId{0}).size() < kSlotCount - 1; },
      90s));
}

TEST(FaultyNodeTest, NodeThatRestartsBeforeEachCatchUpIsRebuilt) {
  ScriptedCluster cluster(
      {.node_count = 13, .group_count = 2, .settings = {{"down_out_timeout", "10s"}}});
  ASSERT_TRUE(cluster.wait_for_all_pieces(10s));
  const MachineList owners = cluster.list_owners(cluster.make_key("key"));
  Machine& node = **std::ranges::find(owners, "r01", &Machine::rack);
  cluster.add_partition({{&node}, cluster.get_nodes()});
  for (int count = 0; count < 20; ++count) {
    cluster.crash_machine(node, CrashMode::kKill);
    cluster.start_machine(node);
    cluster.simulator.run_for(1s);
    if (count < 9)
      EXPECT_THAT(cluster.list_owners(cluster.make_key("key")), testing::Contains(&node));
  }
  EXPECT_THAT(cluster.list_owners(cluster.make_key("key")), testing::Not(testing::Contains(&node)));
}

}  // namespace
}  // namespace dodeca
