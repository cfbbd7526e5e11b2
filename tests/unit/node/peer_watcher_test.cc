#include "node/background/peer_watcher.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/simulator.h"

namespace dodeca {
namespace {

// Each first ping to a peer opens a connection.
class PeerWatcherTest : public testing::Test {
 protected:
  static constexpr int kNodeCount = 1024;
  static constexpr int kStride = 8;

  PeerWatcherTest() {
    ClusterMap map{.epoch = 1};
    for (int index = 0; index < kNodeCount; ++index) {
      const Address address{make_host(index + 2), 7000};
      map.nodes.push_back({.address = address, .is_up = true});
      SimulatedProcess& peer = peers_.emplace_back(simulator_, "peer", address.host);
      peer.adopt_object(RpcServer::create(peer, credentials_, address).value());
    }
    connection_.get_map_history().publish_map(std::move(map));
  }

  std::vector<NodeId> run_checks(const std::vector<NodeId>& suspects, int check_count) {
    std::vector<NodeId> unreachable_nodes;
    for (int index = 0; index < check_count; ++index) {
      watcher_.add_suspects(suspects);
      unreachable_nodes = watcher_.check_peers(NodeId{0}, /*timeout=*/3s);
      simulator_.run_for(1s);
    }
    return unreachable_nodes;
  }
  std::uint64_t get_connection_count() {
    return simulator_.get_network().get_counters().connection_count;
  }

  const ClusterCredentials credentials_{ClusterId{1}, "secret"};
  Simulator simulator_{1};
  std::deque<SimulatedProcess> peers_;
  SimulatedProcess process_{simulator_, "watcher", make_host(1)};
  ClusterConnection connection_{process_,
                                {.credentials = credentials_, .defers_subscription = true}};
  PeerWatcher watcher_{connection_};
};

TEST_F(PeerWatcherTest, PingsTheSuspectsOfALargeClusterInRotation) {
  std::vector<NodeId> suspects;
  for (int index = 1; index <= 64; ++index) suspects.push_back(NodeId(index));
  run_checks(suspects, 1);
  EXPECT_EQ(get_connection_count(), suspects.size() / kStride);
  run_checks(suspects, kStride - 1);
  EXPECT_EQ(get_connection_count(), suspects.size());
}

TEST_F(PeerWatcherTest, UnreachableSuspectIsReportedAndCausesPingsToASampleOfThePeers) {
  simulator_.get_network().isolate_host(peers_[1].get_host());
  const std::vector<NodeId> suspects{NodeId{1}};
  EXPECT_EQ(run_checks(suspects, kStride + 4), suspects);
  EXPECT_GE(get_connection_count(), kNodeCount / kStride - 2);
  EXPECT_LE(get_connection_count(), 2 * kNodeCount / kStride);
}

TEST_F(PeerWatcherTest, NodeThatReachesNoPeerOfTheSampleReportsMoreThanIt) {
  simulator_.get_network().isolate_host(process_.get_host());
  EXPECT_GT(run_checks({NodeId{1}}, 3 * kStride).size(), 3 * kNodeCount / kStride);
}

}  // namespace
}  // namespace dodeca
