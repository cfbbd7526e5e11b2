// Links between gateways and nodes fail, while the nodes reach their peers and the monitors.

#include "cluster/decision_timeout.h"
#include "cluster/node_watcher.h"
#include "map/availability.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

using testing::HasSubstr;
using Direction = Partition::Direction;
using Racks = std::vector<std::string>;

Task<Status> write_object(ObjectClient& client, ObjectKey key) {
  const std::unique_ptr<ObjectWriter> writer = client.begin_write(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer::copy_from("value")));
  co_return co_await writer->commit({});
}

Task<> store_response(ClusterConnection& connection, RequestMaintenanceRequest request,
                      std::optional<Result<MaintenanceResponse>>& response) {
  response =
      co_await connection.call_leader(std::move(request), connection.get_runtime().get_time() + 1h);
}

// The gateways are idle unless a test writes. Racks r06 to r12 have no monitor.
class GatewayLinkCluster : public ScriptedCluster {
 public:
  explicit GatewayLinkCluster(ClusterOptions options = {}, std::uint64_t seed = 1)
      : ScriptedCluster(std::move(options), seed) {
    add_map_observer([this](const ClusterMap&, const ClusterMap& map) {
      has_had_barrier_ |= map.barrier.has_value();
    });
    simulator.run_for(5s);
  }

  bool has_had_barrier() const { return has_had_barrier_; }
  Machine& get_gateway(int index) const { return *get_gateways()[index]; }
  MachineList list_nodes(const Racks& racks) const {
    MachineList nodes = get_nodes();
    std::erase_if(nodes, [&](Machine* node) { return std::ranges::count(racks, node->rack) == 0; });
    return nodes;
  }
  PartitionHandle cut_racks(const Racks& racks, const MachineList& gateways = {},
                            Direction direction = Direction::kBoth) {
    return add_partition(
        {gateways.empty() ? get_gateways() : gateways, list_nodes(racks), direction});
  }
  bool is_ready(int index) const {
    return get_gateway(index).node_watcher->check_readiness().has_value();
  }
  bool can_write(int index) {
    Machine& gateway = get_gateway(index);
    return std::ranges::all_of(std::string_view("abcdefgh"), [&](char name) {
      return simulator.run_task(*gateway.process, write_object(*gateway.client, make_key({name})))
          .has_value();
    });
  }

  MaintenanceResponse request_racks(Racks racks, std::uint32_t min_piece_count = kWriteQuorum) {
    return call_leader(RequestMaintenanceRequest{.selector = {.racks = std::move(racks)},
                                                 .duration = 1h,
                                                 .min_piece_count = min_piece_count})
        .value();
  }
  MaintenanceResponse check_racks(Racks racks, std::uint32_t min_piece_count = kWriteQuorum) {
    return call_leader(CheckMaintenanceRequest{{.racks = std::move(racks)}, 1h, min_piece_count})
        .value();
  }
  // The result is set when the request ends.
  const std::optional<Result<MaintenanceResponse>>& start_request(Racks racks, bool should_wait) {
    get_operator().process->spawn(store_response(*get_operator().connection,
                                                 {.selector = {.racks = std::move(racks)},
                                                  .duration = 1h,
                                                  .should_wait = should_wait,
                                                  .timeout = 10min},
                                                 responses_.emplace_back()));
    return responses_.back();
  }

 private:
  bool has_had_barrier_ = false;
  std::list<std::optional<Result<MaintenanceResponse>>> responses_;
};

void expect_refusal_for_r12(const MaintenanceResponse& response, const std::string& gateways) {
  ASSERT_TRUE(response.refusal);
  EXPECT_EQ(response.refusal->code, "TOO_FEW_PIECES");
  EXPECT_THAT(response.refusal->message, HasSubstr("Gateways cannot reach r12n1."));
  ASSERT_EQ(response.refusal->blockers.size(), 1);
  const Blocker& blocker = response.refusal->blockers.front();
  EXPECT_EQ(blocker.name, "r12n1");
  EXPECT_EQ(blocker.state, "unreachable");
  EXPECT_THAT(blocker.action, HasSubstr("gateways " + gateways + ", or stop"));
}

TEST(UnreachableNodeTest, LeaseThatNeedsTheNodeNeverBecomesPending) {
  for (const Direction direction : {Direction::kBoth, Direction::kOutbound, Direction::kInbound}) {
    for (const Duration delay : {0s, 10s}) {
      SCOPED_TRACE(fmt::format("direction={} delay={}", to_integer(direction), delay / 1s));
      GatewayLinkCluster cluster;
      cluster.cut_racks({"r12"}, {}, direction);
      cluster.simulator.run_for(delay);
      const MaintenanceResponse response = cluster.request_racks({"r07", "r08"});
      ASSERT_NO_FATAL_FAILURE(expect_refusal_for_r12(response, "gw1, gw2"));
      EXPECT_EQ(response.refusal->safe_nodes.size(), 1);
      EXPECT_FALSE(cluster.has_had_barrier());
    }
  }
}

// The rotation of the pings takes 2 s, which is longer than a grant.
TEST(UnreachableNodeTest, LeaseInALargeClusterAwaitsAProbeOfEveryNode) {
  GatewayLinkCluster cluster({.node_count = 264, .group_count = 32});
  const MachineList owners = cluster.list_owners(cluster.make_key("a"));
  Machine* node = *std::ranges::find(owners, "r12", &Machine::rack);
  cluster.add_partition({cluster.get_gateways(), {node}});
  const MaintenanceResponse response = cluster.request_racks({"r07", "r08"});
  ASSERT_TRUE(response.refusal);
  EXPECT_THAT(response.refusal->message, HasSubstr("cannot reach " + node->name));
  EXPECT_FALSE(cluster.has_had_barrier());

  cluster.add_partition({{&cluster.get_gateway(1)}, cluster.get_nodes()});
  EXPECT_TRUE(cluster.wait_until([&] { return !cluster.is_ready(1); }, 5s));
}

TEST(UnreachableNodeTest, CheckFindsACutThatHasJustBegun) {
  GatewayLinkCluster cluster;
  cluster.cut_racks({"r12"}, {&cluster.get_gateway(1)});
  expect_refusal_for_r12(cluster.check_racks({"r07", "r08"}), "gw2");
  expect_refusal_for_r12(cluster.check_racks({"r07"}, 11), "gw2");
  const MaintenanceResponse response = cluster.check_racks({"r07"});
  EXPECT_FALSE(response.refusal);
  EXPECT_EQ(response.min_available_pieces, 10);
  EXPECT_THAT(response.warnings, testing::ElementsAre(HasSubstr("no slack")));
}

TEST(UnreachableNodeTest, FirewallThatBlocksOnlyNewConnectionsRefusesALease) {
  GatewayLinkCluster cluster;
  const auto set_firewall = [&](bool is_active) {
    cluster.simulator.get_network().set_connects_blocked(
        cluster.get_gateway(1).address.host, cluster.list_nodes({"r12"})[0]->address.host,
        is_active);
  };
  set_firewall(true);
  ASSERT_NO_FATAL_FAILURE(expect_refusal_for_r12(cluster.request_racks({"r07", "r08"}), "gw2"));
  EXPECT_FALSE(cluster.has_had_barrier());
  EXPECT_THAT(cluster.get_health_check("NODE_UNREACHABLE").message, HasSubstr("r12n1 (from gw2)"));
  EXPECT_TRUE(cluster.is_ready(1));

  set_firewall(false);
  cluster.simulator.run_for(3s);
  EXPECT_FALSE(cluster.request_racks({"r07", "r08"}).refusal);
}

TEST(GatewayReadinessTest, GatewaysThatCanOpenNoConnectionStayReadyAndRefuseALease) {
  GatewayLinkCluster cluster;
  for (const Machine* gateway : cluster.get_gateways()) {
    for (const Machine* node : cluster.get_nodes()) {
      cluster.simulator.get_network().set_connects_blocked(gateway->address.host,
                                                           node->address.host, true);
    }
  }
  EXPECT_TRUE(cluster.check_racks({"r07", "r08"}).refusal);
  EXPECT_FALSE(
      cluster.wait_until([&] { return !cluster.is_ready(0) || !cluster.is_ready(1); }, 15s));
  EXPECT_KNOWN_BUG("O115", cluster.get_health_check("READS_AT_RISK").code.empty());
}

TEST(UnreachableNodeTest, RepeatedChecksOpenOneConnectionPerGatewayAndNode) {
  GatewayLinkCluster cluster;
  const SimulatedNetworkCounters& counters = cluster.simulator.get_network().get_counters();
  const std::uint64_t connection_count = counters.connection_count;
  for (int count = 0; count < 8; ++count) EXPECT_FALSE(cluster.check_racks({"r07"}).refusal);
  EXPECT_LT(counters.connection_count - connection_count, 2 * (2 * kSlotCount));
}

TEST(UnreachableNodeTest, RepeatedRequestIsRefused) {
  GatewayLinkCluster cluster;
  ASSERT_FALSE(cluster.request_racks({"r07", "r08"}).refusal);
  cluster.cut_racks({"r12"});
  expect_refusal_for_r12(cluster.request_racks({"r07", "r08"}), "gw1, gw2");
  const ClusterStatus status = cluster.get_status();
  EXPECT_EQ(status.summary, "reads are available; writes of some objects may fail");
  EXPECT_EQ(status.health, Health::kCritical);
}

TEST(UnreachableNodeTest, NewLeaderWaitsForTheGateways) {
  GatewayLinkCluster cluster;
  cluster.cut_racks({"r12"});
  cluster.simulator.run_for(10s);
  cluster.crash_machine(cluster.get_leader(), CrashMode::kKill);
  // The gateways find the new leader later than the nodes do.
  const auto partition = cluster.add_partition({cluster.get_gateways(), cluster.get_monitors()});
  const auto& response = cluster.start_request({"r07", "r08"}, /*should_wait=*/false);
  cluster.get_status();
  cluster.simulator.run_for(1s);
  cluster.remove_partition(partition);
  ASSERT_TRUE(cluster.wait_until([&] { return response.has_value(); }, 30s));
  expect_refusal_for_r12(response->value(), "gw1, gw2");
  EXPECT_FALSE(cluster.has_had_barrier());
}

Task<> send_renewals(ClusterConnection& connection, RenewMaintenanceRequest request) {
  Runtime& runtime = connection.get_runtime();
  while (true) {
    co_await runtime.sleep_for(kRenewalInterval);
    std::ignore = co_await connection.call_leader(request, runtime.get_time() + 1s);
  }
}

// Like `maintenance request --rack r08 --timeout 5s`.
Task<> request_with_short_timeout(ClusterConnection& connection,
                                  std::optional<Result<MaintenanceResponse>>& response) {
  constexpr Duration kTimeout = 5s;
  Runtime& runtime = connection.get_runtime();
  const TimePoint start_time = runtime.get_time();
  const auto update_timeout = [&](RequestMaintenanceRequest& attempt) {
    attempt.timeout = start_time + get_decision_timeout(kTimeout) - runtime.get_time();
  };
  RequestMaintenanceRequest request{.selector = {.racks = {"r08"}}, .duration = 1h};
  request.renewal_id = 1;
  TaskScope renewals;
  renewals.spawn(send_renewals(connection, {request.renewal_id}));
  response = co_await connection.call_leader(request, start_time + kTimeout, update_timeout);
}

// Kills the leader as the request starts. After `partition_delay`, if that is set, one node and one
// gateway are cut off. Returns the code of the refusal, or the empty string after a grant.
std::string request_during_election(std::uint64_t seed, std::optional<Duration> partition_delay) {
  GatewayLinkCluster cluster({}, seed);
  std::optional<Result<MaintenanceResponse>> response;
  Machine& requester = cluster.get_operator();
  cluster.crash_machine(cluster.get_leader(), CrashMode::kKill);
  requester.process->spawn(request_with_short_timeout(*requester.connection, response));
  if (partition_delay) {
    cluster.simulator.run_for(*partition_delay);
    cluster.add_partition({{cluster.list_nodes({"r07"}).front(), &cluster.get_gateway(0)}});
  }
  if (!cluster.wait_until([&] { return response.has_value(); }, 10s)) return "no response";
  if (!*response) return response->error().message;
  return response->value().refusal.value_or(Refusal{}).code;
}

TEST(LeaseDuringElectionTest, SafeRequestIsGrantedWithin5Seconds) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_EQ(request_during_election(seed, std::nullopt), "") << "seed=" << seed;
  }
}

// The delay is that of the audit's record. The outcome depends on the node's last heartbeat.
TEST(LeaseDuringElectionTest, SafeRequestIsGrantedWithin5SecondsDespiteANodeFailure) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_EQ(request_during_election(seed, 1670ms), "") << "seed=" << seed;
  }
}

TEST(UnreachableNodeTest, CutDuringTheBarrierWithdrawsTheLease) {
  GatewayLinkCluster cluster;
  const auto& response = cluster.start_request({"r07", "r08"}, /*should_wait=*/false);
  ASSERT_TRUE(
      cluster.simulator.run_until([&] { return cluster.get_map().barrier.has_value(); }, 10s));
  // The barrier lasts, because one of its owners cannot pull from the others.
  const auto partition = cluster.add_partition({cluster.list_nodes({"r11"}), cluster.get_nodes()});
  cluster.cut_racks({"r12"});
  cluster.simulator.run_for(4s);
  ASSERT_TRUE(cluster.get_map().barrier);
  cluster.remove_partition(partition);
  ASSERT_TRUE(cluster.wait_until([&] { return response.has_value(); }, 3s));
  expect_refusal_for_r12(response->value(), "gw1, gw2");
}

TEST(UnreachableNodeTest, WaitingRequestDelaysNoOtherAndIsGrantedAfterTheRepair) {
  GatewayLinkCluster cluster;
  const auto partition = cluster.cut_racks({"r12"});
  const auto& blocked = cluster.start_request({"r07", "r08"}, /*should_wait=*/true);
  cluster.simulator.run_for(1min);
  const auto& later = cluster.start_request({"r09"}, /*should_wait=*/true);
  ASSERT_TRUE(cluster.wait_until([&] { return later.has_value(); }, 5s));
  EXPECT_FALSE(later->value().refusal);
  ASSERT_TRUE(cluster.call_leader(ReleaseMaintenanceRequest{{.racks = {"r09"}}}));
  cluster.simulator.run_for(10s);
  ASSERT_FALSE(blocked);
  cluster.remove_partition(partition);
  ASSERT_TRUE(cluster.wait_until([&] { return blocked.has_value(); }, 10s));
  EXPECT_FALSE(blocked->value().refusal);
  EXPECT_TRUE(cluster.can_write(0) && cluster.can_write(1));
}

TEST(UnreachableNodeTest, NodeIsReportedAndLeasedButNotRebuilt) {
  GatewayLinkCluster cluster({.node_count = 24, .settings = {{"down_out_timeout", "10s"}}});
  Machine& node = *cluster.list_owners(cluster.make_key("a"))[0];
  const Epoch epoch = cluster.get_map().epoch;
  cluster.add_partition({cluster.get_gateways(), {&node}});
  cluster.simulator.run_for(7s);
  EXPECT_THAT(cluster.get_health_check("NODE_UNREACHABLE").message,
              testing::EndsWith(": " + node.name + " (from gw1, gw2)"));
  EXPECT_TRUE(cluster.get_status().group_count_by_available_pieces.contains(11));
  cluster.simulator.run_for(1min);
  EXPECT_EQ(cluster.get_map().epoch, epoch);
  EXPECT_TRUE(cluster.is_ready(0) && cluster.is_ready(1));
  EXPECT_FALSE(cluster.request_racks({node.rack}, 11).refusal);
  EXPECT_EQ(cluster.get_health_check("NODE_UNREACHABLE").code, "");
}

TEST(UnreachableNodeTest, EachGatewayIsCountedByItself) {
  GatewayLinkCluster cluster;
  cluster.cut_racks({"r11"}, {&cluster.get_gateway(0)});
  cluster.cut_racks({"r12"}, {&cluster.get_gateway(1)});
  cluster.simulator.run_for(10s);
  EXPECT_FALSE(cluster.request_racks({"r07"}).refusal);
  EXPECT_TRUE(cluster.can_write(0) && cluster.can_write(1));
  EXPECT_TRUE(cluster.request_racks({"r11"}).refusal);
}

TEST(UnreachableNodeTest, LastReportOfAStoppedGatewayRefusesNothing) {
  for (const bool is_check : {false, true}) {
    GatewayLinkCluster cluster;
    cluster.cut_racks({"r12"}, {&cluster.get_gateway(1)});
    cluster.simulator.run_for(10s);
    cluster.crash_machine(cluster.get_gateway(1), CrashMode::kKill);
    const Racks racks = {"r07", "r08"};
    EXPECT_FALSE((is_check ? cluster.check_racks(racks) : cluster.request_racks(racks)).refusal);
  }
}

TEST(UnreachableNodeTest, NoSwitchTakesTheTenthReachablePiece) {
  GatewayLinkCluster cluster;
  const auto partition = cluster.cut_racks({"r11", "r12"});
  cluster.simulator.run_for(10s);
  cluster.add_node("r07");
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_map().nodes.size() == 13; }, 10s));
  ASSERT_TRUE(cluster.call_leader(ControlRebalanceRequest{}));
  const auto has_switched = [&] {
    return std::ranges::any_of(list_map_shards(cluster.get_map()), [&](ShardId shard) {
      return cluster.get_map().get_slot(shard).owner == NodeId{12};
    });
  };
  EXPECT_FALSE(cluster.wait_until(has_switched, 30s));
  cluster.remove_partition(partition);
  EXPECT_TRUE(cluster.wait_until(has_switched, 30s));
}

TEST(UnreachableNodeTest, NodeThatWasFrozenOrRestartedIsNotReported) {
  GatewayLinkCluster cluster;
  const MachineList nodes = cluster.list_nodes({"r11", "r12"});
  const auto expect_no_report = [&](Duration duration) {
    for (; duration > 0s; duration -= 200ms) {
      cluster.simulator.run_for(200ms);
      ASSERT_EQ(cluster.get_health_check("NODE_UNREACHABLE").code, "");
    }
  };
  for (const Duration duration : {2s, 4s, 20s}) {
    cluster.set_paused(*nodes[0], true);
    cluster.crash_machine(*nodes[1], CrashMode::kPowerLoss);
    expect_no_report(duration);
    cluster.set_paused(*nodes[0], false);
    cluster.start_machine(*nodes[1]);
    expect_no_report(15s);
  }
  EXPECT_FALSE(cluster.request_racks({"r07", "r08"}).refusal);
}

TEST(GatewayReadinessTest, BrokenGatewayBlocksNoLease) {
  using Fault = void (*)(GatewayLinkCluster&, Machine&);
  const std::pair<const char*, Fault> faults[] = {
      {"killed", [](auto& cluster, Machine& gw) { cluster.crash_machine(gw, CrashMode::kKill); }},
      {"paused", [](auto& cluster, Machine& gw) { cluster.set_paused(gw, true); }},
      {"cut from all", [](auto& cluster, Machine& gw) { cluster.add_partition({{&gw}}); }},
      {"cut from the nodes",
       [](auto& cluster, Machine& gw) { cluster.add_partition({{&gw}, cluster.get_nodes()}); }},
      {"cut from three racks",
       [](auto& cluster, Machine& gw) { cluster.cut_racks({"r10", "r11", "r12"}, {&gw}); }}};
  for (const auto& [name, inject_fault] : faults) {
    GatewayLinkCluster cluster;
    inject_fault(cluster, cluster.get_gateway(1));
    EXPECT_FALSE(cluster.request_racks({"r07", "r08"}).refusal) << name;
    EXPECT_TRUE(cluster.is_ready(0) && cluster.can_write(0)) << name;
  }
}

TEST(GatewayReadinessTest, GatewayWithoutNodesIsUnreadyAndNamedWithin5Seconds) {
  for (const Direction direction : {Direction::kBoth, Direction::kOutbound, Direction::kInbound}) {
    GatewayLinkCluster cluster;
    const auto partition =
        cluster.add_partition({{&cluster.get_gateway(1)}, cluster.get_nodes(), direction});
    cluster.simulator.run_for(5s);
    EXPECT_FALSE(cluster.is_ready(1));
    EXPECT_TRUE(cluster.is_ready(0));
    const ClusterStatus status = cluster.get_status();
    ASSERT_EQ(status.health_checks.size(), 1);
    EXPECT_EQ(status.health_checks[0].code, "GATEWAY_ISOLATED");
    EXPECT_THAT(status.health_checks[0].message, testing::EndsWith(": gw2"));
    EXPECT_EQ(status.summary, "reads and writes are available");
    cluster.remove_partition(partition);
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_ready(1); }, 5s));
  }
}

TEST(GatewayReadinessTest, GatewayThatStartsWithoutNodesIsNeverReady) {
  GatewayLinkCluster cluster({.gateway_count = 1});
  cluster.crash_machine(cluster.get_gateway(0), CrashMode::kKill);
  cluster.add_partition({cluster.get_gateways(), cluster.get_nodes()});
  cluster.start_machine(cluster.get_gateway(0));
  EXPECT_FALSE(cluster.wait_until([&] { return cluster.is_ready(0); }, 10s));
  EXPECT_EQ(cluster.get_health_check("GATEWAYS_DOWN").severity, Health::kCritical);
  EXPECT_THAT(cluster.get_status().summary, HasSubstr("no gateway reaches enough nodes"));
}

TEST(GatewayReadinessTest, GatewayThatCannotWriteIsUnreadyOnlyWhileAnotherOneCan) {
  GatewayLinkCluster cluster;
  cluster.cut_racks({"r10", "r11", "r12"}, {&cluster.get_gateway(1)});
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.is_ready(1); }, 10s));
  cluster.crash_machine(cluster.get_leader(), CrashMode::kKill);
  EXPECT_FALSE(cluster.wait_until([&] { return cluster.is_ready(1); }, 30s));
  cluster.crash_machine(cluster.get_gateway(0), CrashMode::kKill);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_ready(1); }, 5s));
  EXPECT_FALSE(cluster.get_gateway(1).node_watcher->check_write_quorum());
}

TEST(GatewayReadinessTest, FaultOfTheClusterRemovesNoGatewayThatCanRead) {
  GatewayLinkCluster cluster({.gateway_count = 3});
  const Racks racks = {"r01", "r02", "r03", "r04"};
  const auto expect_readiness = [&](const char* fault) {
    EXPECT_FALSE(cluster.wait_until(
        [&] { return !(cluster.is_ready(0) && cluster.is_ready(1) && cluster.is_ready(2)); }, 30s))
        << fault;
  };
  const auto partition = cluster.cut_racks(racks);
  expect_readiness("all gateways are cut from four racks");
  cluster.remove_partition(partition);
  expect_readiness("the end of that cut");
  cluster.set_paused(cluster.get_gateway(0), true);
  cluster.simulator.run_for(20s);
  cluster.set_paused(cluster.get_gateway(0), false);
  expect_readiness("a pause of the gateway");
  for (const std::string& rack : racks) {
    for (Machine* machine : cluster.list_rack_machines(rack)) {
      cluster.crash_machine(*machine, CrashMode::kPowerLoss);
    }
  }
  expect_readiness("four racks and their monitors are down");
}

// Each seed cuts random links, and compares the answer to a lease request with the cuts.
TEST(UnreachableNodeTest, LeaseIsGrantedIfAndOnlyIfEachGatewayKeepsItsPieces) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    GatewayLinkCluster cluster({.gateway_count = 3, .group_count = 2}, seed);
    Random& random = cluster.simulator.get_random();
    const Racks racks = random.draw_bool(0.5) ? Racks{"r07"} : Racks{"r07", "r08"};
    const std::uint32_t min_piece_count = racks.size() == 1 && random.draw_bool(0.3) ? 11 : 10;
    bool is_safe = true;
    for (Machine* gateway : cluster.get_gateways()) {
      std::set<std::string> absent_racks(racks.begin(), racks.end());
      // With more than two cuts, the gateway cannot write even without the lease.
      for (int count = draw_choice(random, {0, 0, 1, 1, 2}); count > 0; --count) {
        const std::string rack = format_rack_name(random.draw_between(7, 11));
        cluster.cut_racks({rack}, {gateway}, Direction(random.draw_below(3)));
        absent_racks.insert(rack);
      }
      is_safe &= kSlotCount - absent_racks.size() >= min_piece_count;
    }
    cluster.simulator.run_for(draw_choice(random, {0ms, 300ms, 3000ms, 9000ms}));
    if (random.draw_bool(0.3)) cluster.crash_machine(cluster.get_leader(), CrashMode::kKill);
    if (random.draw_bool(0.3)) {
      EXPECT_EQ(!cluster.check_racks(racks, min_piece_count).refusal, is_safe);
    }
    EXPECT_EQ(!cluster.request_racks(racks, min_piece_count).refusal, is_safe);
    for (int index = 0; index < 3; ++index) {
      EXPECT_TRUE(cluster.is_ready(index) && cluster.can_write(index)) << index;
    }
  }
}

}  // namespace
}  // namespace dodeca
