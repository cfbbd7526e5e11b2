#include "rpc/congestion_window.h"

#include <deque>

#include "simulated_rpc_fixture.h"

namespace dodeca {
namespace {

using SummaryRequest = BasicEchoRequest<to_integer(MethodId::kGetSummary)>;

class CongestionWindowTest : public testing::Test, public SimulatedRpcPair {
 protected:
  static constexpr int kPeerCount = 240;

  CongestionWindowTest() {
    for (int index = 0; index < kPeerCount; ++index) {
      const Address address = get_peer_address(index);
      SimulatedProcess& process = peers_.emplace_back(simulator, "peer", address.host);
      process.create_object<EchoService>(process, address);
    }
  }

  static Address get_peer_address(int index) { return {make_host(3 + index), 7000}; }

  // Returns one future for each peer.
  std::vector<EchoFuture> call_all_peers(Duration timeout = 2s) {
    std::vector<EchoFuture> futures;
    futures.reserve(kPeerCount);
    for (int index = 0; index < kPeerCount; ++index) {
      futures.push_back(
          client->call_in_background(get_peer_address(index), EchoRequest{}, timeout));
    }
    return futures;
  }
  void set_round_trip_time(Duration time) {
    network.set_host_delay(client_process.get_host(), time / 2);
  }

  std::deque<SimulatedProcess> peers_;
};

TEST_F(CongestionWindowTest, DeadPeersDoNotDelayTheOthers) {
  for (int index = 0; index < kPeerCount; index += 12)
    network.isolate_host(get_peer_address(index).host);
  for (int round = 0; round < 3; ++round) {
    const std::vector<EchoFuture> futures = call_all_peers();
    simulator.run_for(20ms);
    EXPECT_EQ(std::ranges::count_if(futures, &EchoFuture::is_ready), kPeerCount / 12 * 11);
    simulator.run_for(5s);
  }
}

TEST_F(CongestionWindowTest, LateAnswersShrinkTheWindowAndTimelyOnesRestoreIt) {
  set_round_trip_time(300ms);
  const std::vector<EchoFuture> futures = call_all_peers();
  simulator.run_for(5s);
  const std::uint64_t initial_count = get_connection_count();
  simulator.run_for(9s);  // Ten exchanges of three round trips.
  EXPECT_LE(get_connection_count() - initial_count, 11 * CongestionWindow::kMinSize);

  set_round_trip_time(0s);
  simulator.run_for(500ms);
  for (const EchoFuture& future : futures) {
    ASSERT_TRUE(future.is_ready());
    EXPECT_TRUE(wait_for_reply(future));
  }
  EXPECT_EQ(client->get_delay_allowance(), 0s);
}

TEST_F(CongestionWindowTest, SilenceOfAllPeersShrinksTheWindow) {
  network.isolate_host(client_process.get_host());
  std::ignore = call_all_peers();
  simulator.run_for(10s);
  const std::uint64_t initial_count = network.get_counters().packet_count;
  std::ignore = call_all_peers();
  simulator.run_for(50ms);
  // The simulator counts each SYN with an acknowledgement.
  EXPECT_EQ(network.get_counters().packet_count - initial_count, 2 * CongestionWindow::kMinSize);
}

TEST_F(CongestionWindowTest, WaitingCallsToOnePeerShareAWriteAndOtherCallsOvertakeThem) {
  ASSERT_TRUE(run_call());
  set_round_trip_time(300ms);
  std::ignore = call_all_peers();
  std::vector<EchoFuture> futures;
  for (int index = 0; index < 10; ++index) {
    futures.push_back(client->call_in_background(kAddress, EchoRequest{}, 1s));
    simulator.run_for(100ms);
  }
  EXPECT_TRUE(run_call());
  EXPECT_EQ(service->request_sizes.size(), 2);
  EXPECT_TRUE(wait_for_reply(futures.front()));  // Its timeout has not run while it waited.
  EXPECT_EQ(service->request_sizes.size(), 12);
}

TEST_F(CongestionWindowTest, SlowConnectionOpensAtTheFirstAttempt) {
  set_round_trip_time(800ms);
  EXPECT_TRUE(run_call(EchoRequest{}, 5s));
  EXPECT_EQ(get_connection_count(), 1);
}

TEST_F(CongestionWindowTest, TimeoutOfARepeatedMethodGrowsOnlyOnASlowNetwork) {
  ASSERT_TRUE(run_call());
  set_round_trip_time(800ms);
  EXPECT_THAT(run_call(SummaryRequest{}, 500ms), FailsWith(ErrorCode::kTimeout, ""));
  for (int index = 0; index < 4; ++index) client->record_round_trip(800ms);
  EXPECT_THAT(run_call(SummaryRequest{}, 500ms), FailsWith(ErrorCode::kUnavailable, "no handler"));
  EXPECT_THAT(run_call(EchoRequest{}, 500ms), FailsWith(ErrorCode::kTimeout, ""));
}

}  // namespace
}  // namespace dodeca
