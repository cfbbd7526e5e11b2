#include "simulated_rpc_fixture.h"

namespace dodeca {
namespace {

constexpr std::size_t kMiB = 1 << 20;

class RpcCallTest : public testing::Test, public SimulatedRpcPair {
 protected:
  template <class Request>
  std::vector<EchoFuture> start_calls(int count, const Request& request, Duration timeout) {
    std::vector<EchoFuture> futures(count);
    for (EchoFuture& future : futures) future = start_call(request, timeout);
    return futures;
  }
  int count_errors(const std::vector<EchoFuture>& futures, ErrorCode code) {
    return std::ranges::count_if(futures, [&](const EchoFuture& future) {
      const Result<EchoResponse> reply = wait_for_reply(future);
      EXPECT_TRUE(reply || reply.error().code == code) << reply.error().message;
      return !reply;
    });
  }
};

TEST_F(RpcCallTest, ExecutesInOrderAndRepliesOutOfOrder) {
  const EchoFuture slow = start_call(EchoRequest{Buffer("slow"), 500ms});
  EXPECT_EQ(run_call(EchoRequest{Buffer("quick")}).value().payload.get_view(), "quick");
  EXPECT_FALSE(slow.is_ready());
  EXPECT_EQ(wait_for_reply(slow).value().payload.get_view(), "slow");
  EXPECT_THAT(service->request_sizes, testing::ElementsAre(4, 5));
  EXPECT_EQ(get_connection_count(), 1);
}

TEST_F(RpcCallTest, ReportsErrorsWithoutClosingTheConnection) {
  EXPECT_THAT(run_call(EchoRequest{.error = Error{ErrorCode::kNotLeader, "try mon2"}}),
              FailsWith(ErrorCode::kNotLeader, "try mon2"));
  EXPECT_THAT(run_call(UnregisteredRequest{}), FailsWith(ErrorCode::kUnavailable, "method=3"));
  EXPECT_THAT(run_call(EchoRequest{make_payload(kMaxMessageSize)}),
              FailsWith(ErrorCode::kInvalidArgument, "exceeds the maximum"));
  EXPECT_THAT(run_call(EchoRequest{.response_size = kMaxMessageSize}),
              FailsWith(ErrorCode::kInternal, "exceeds the maximum"));
  EXPECT_THAT(run_call(EchoRequest{.delay = 2s}), FailsWith(ErrorCode::kTimeout, "timeout=1000ms"));
  EXPECT_TRUE(run_call(EchoRequest{make_payload(kMaxMessageSize - 100), 2s}, Duration::max()));
  EXPECT_EQ(get_connection_count(), 1);
}

TEST_F(RpcCallTest, InlineHandlerRepliesLaterAndInAnyOrder) {
  constexpr Address kInlineAddress{kAddress.host, 7001};
  const auto server = RpcServer::create(*server_process, kTestCredentials, kInlineAddress).value();
  std::vector<std::pair<EchoRequest, Responder<EchoResponse>>> calls;
  server->register_inline_handler<EchoRequest>(
      [&](EchoRequest&& request, Responder<EchoResponse> responder) {
        calls.emplace_back(std::move(request), std::move(responder));
      });
  // The sizes fill several allocations of the output, and the larger ones are not copied.
  Random random(1);
  std::vector<std::pair<Buffer, EchoFuture>> futures;
  for (int index = 0; index < 100; ++index) {
    const Buffer payload(random.draw_bytes(index * 61));
    futures.emplace_back(payload, client->call(kInlineAddress, EchoRequest{payload}, 1s));
  }
  const EchoFuture failed = client->call(kInlineAddress, EchoRequest{}, 1s);
  const EchoFuture dropped = client->call(kInlineAddress, EchoRequest{}, 1s);
  simulator.run_for(100ms);
  ASSERT_EQ(calls.size(), 102);
  calls[100].second.send_error({ErrorCode::kNoSpace, "full"});
  for (int index = 99; index >= 0; --index) {
    calls[index].second.send_reply(EchoResponse{calls[index].first.payload});
  }
  calls.clear();
  for (const auto& [payload, future] : futures) {
    EXPECT_EQ(wait_for_reply(future).value().payload, payload);
  }
  EXPECT_THAT(wait_for_reply(failed), FailsWith(ErrorCode::kNoSpace, "full"));
  EXPECT_THAT(wait_for_reply(dropped), FailsWith(ErrorCode::kTimeout, "no reply"));

  std::ignore = client->call(kInlineAddress, EchoRequest{}, 1s);
  simulator.run_for(100ms);
  client.reset();
  simulator.run_for(100ms);
  calls.at(0).second.send_reply(EchoResponse{});  // The connection is gone.
}

TEST_F(RpcCallTest, IdleConnectionCausesNoEvents) {
  ASSERT_TRUE(run_call());
  simulator.run_for(100ms);
  const std::uint64_t event_count = simulator.get_event_count();
  simulator.run_for(1h);
  EXPECT_EQ(simulator.get_event_count(), event_count);
  EXPECT_EQ(get_unresponsive_duration(), 0s);
}

TEST_F(RpcCallTest, FailsFastDuringBackoffButNeverInline) {
  server_process->crash(CrashMode::kKill);
  for (int index = 0; index < 20; ++index) {
    simulator.run_for(500ms);
    EXPECT_THAT(run_call(), FailsWith(ErrorCode::kUnavailable, "10.0.0.1:7000"));
  }
  start_server();
  const EchoFuture future = start_call();
  EXPECT_FALSE(future.is_ready());
  EXPECT_THAT(wait_for_reply(future), FailsWith(ErrorCode::kUnavailable, "10.0.0.1:7000"));
  EXPECT_GT(get_unresponsive_duration(), 9s);
  simulator.run_for(500ms);
  EXPECT_TRUE(run_call());
  EXPECT_EQ(get_unresponsive_duration(), 0s);
}

TEST_F(RpcCallTest, ResetFailsPendingCallsAtOnce) {
  const EchoFuture future = start_call(EchoRequest{.delay = 1h}, 2h);
  simulator.run_for(1s);
  server_process->crash(CrashMode::kKill);
  simulator.run_for(10ms);
  ASSERT_TRUE(future.is_ready());
  EXPECT_THAT(wait_for_reply(future), FailsWith(ErrorCode::kUnavailable, ""));
}

TEST_F(RpcCallTest, ReconnectsWithoutBackoffAfterAnIdleConnectionCloses) {
  ASSERT_TRUE(run_call());
  start_server();
  simulator.run_for(10ms);
  EXPECT_EQ(get_unresponsive_duration(), 0s);
  EXPECT_TRUE(run_call());
}

TEST_F(RpcCallTest, FrozenPeerCostsBoundedMemoryAndExpiredRequestsAreDropped) {
  ASSERT_TRUE(run_call());
  server_process->pause();
  const EchoRequest request{make_payload(kMiB)};
  const std::vector<EchoFuture> queued = start_calls(32, request, 2s);
  EXPECT_EQ(count_errors(start_calls(10, request, 1h), ErrorCode::kOverloaded), 10);
  EXPECT_EQ(count_errors(queued, ErrorCode::kTimeout), 32);
  EXPECT_GE(get_unresponsive_duration(), 2s);
  const EchoFuture admitted = start_call(request);
  server_process->resume();
  EXPECT_TRUE(wait_for_reply(admitted));
  // The first call, the request that was being written, and the last call.
  EXPECT_THAT(service->request_sizes, testing::ElementsAre(0, kMiB, kMiB));
}

TEST_F(RpcCallTest, CallWithLongTimeoutSurvivesPausedPeer) {
  ASSERT_TRUE(run_call());
  server_process->pause();
  const EchoFuture future = start_call(EchoRequest{}, 60s);
  for (Duration elapsed = 0s; elapsed < 30s; elapsed += 1s) {
    EXPECT_EQ(get_unresponsive_duration(), elapsed);
    simulator.run_for(1s);
  }
  server_process->resume();
  EXPECT_TRUE(wait_for_reply(future));
}

TEST_F(RpcCallTest, PeerWithASlowCallIsResponsiveAfterAPauseOfTheQueries) {
  ASSERT_TRUE(run_call());
  EXPECT_EQ(get_unresponsive_duration(), 0s);
  const EchoFuture future = start_call(EchoRequest{.delay = 5s}, 60s);
  simulator.run_for(2s);
  EXPECT_EQ(get_unresponsive_duration(), 0s);
  EXPECT_TRUE(wait_for_reply(future));
}

TEST_F(RpcCallTest, ReadOutlastsItsTimeoutOnlyWhileQueuedRepliesArrive) {
  const EchoFuture stuck = start_call(BlockReadRequest{.delay = 1h}, 10s);
  std::vector<EchoFuture> queued;
  for (Duration delay = 3s; delay < 40s; delay += 3s) {
    queued.push_back(start_call(BlockReadRequest{.delay = delay}, 10s));
  }
  for (const EchoFuture& future : queued) EXPECT_TRUE(wait_for_reply(future));
  const TimePoint start_time = simulator.get_time();
  EXPECT_THAT(wait_for_reply(stuck), FailsWith(ErrorCode::kTimeout, ""));
  EXPECT_LT(simulator.get_time() - start_time, 20s);
}

TEST_F(RpcCallTest, QuickRepliesDoNotExtendAStuckRead) {
  const EchoFuture stuck = start_call(BlockReadRequest{.delay = 1h}, 10s);
  for (int index = 0; index < 9; ++index) {
    ASSERT_TRUE(run_call(BlockReadRequest{.delay = 1s}, 10s));
  }
  const TimePoint start_time = simulator.get_time();
  EXPECT_THAT(wait_for_reply(stuck), FailsWith(ErrorCode::kTimeout, ""));
  EXPECT_LT(simulator.get_time() - start_time, 2s);
}

TEST_F(RpcCallTest, ReplacesSilentConnection) {
  ASSERT_TRUE(run_call());
  network.isolate_host(kAddress.host);
  const EchoFuture future = start_call(EchoRequest{}, 1h);
  EXPECT_THAT(run_call(), FailsWith(ErrorCode::kTimeout, ""));
  EXPECT_THAT(wait_for_reply(future), FailsWith(ErrorCode::kUnavailable, "ping"));
  network.heal_partitions();
  simulator.run_for(1s);
  EXPECT_TRUE(run_call());
  EXPECT_EQ(get_connection_count(), 2);
}

TEST_F(RpcCallTest, ServerInBackoffEndsTheConnectionOfAClientThatReturns) {
  ASSERT_TRUE(run_call());
  simulator.run_for(3s);
  network.set_retransmission_timeout_count(kAddress.host, 3);
  ASSERT_TRUE(run_call());
  simulator.run_for(3s);
  network.set_retransmission_timeout_count(kAddress.host, 4);
  EXPECT_THAT(run_call(), FailsWith(ErrorCode::kUnavailable, ""));
  simulator.run_for(100ms);
  EXPECT_TRUE(run_call());
  EXPECT_EQ(get_connection_count(), 2);
}

// As on a saturated link, which drops replies and delivers requests.
TEST_F(RpcCallTest, ServerInBackoffKeepsTheConnectionWhileRequestsArrive) {
  ASSERT_TRUE(run_call());
  network.set_retransmission_timeout_count(kAddress.host, 4);
  RpcClient other_client(client_process, kTestCredentials, client_process.get_host());
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(wait_for_reply(other_client.call(kAddress, EchoRequest{.delay = 1s}, 2s)));
  }
  EXPECT_TRUE(run_call());
  EXPECT_EQ(get_connection_count(), 2);
}

TEST_F(RpcCallTest, CongestedServerInBackoffEndsTheConnectionOnlyAfterAnOutage) {
  ASSERT_TRUE(run_call());
  for (const Duration request_interval : {1s, 3s}) {
    network.block_link(kAddress.host, client_process.get_host());
    const auto futures = start_calls(6, EchoRequest{.response_size = 8 * kMiB}, 1h);
    network.set_retransmission_timeout_count(kAddress.host, 4);
    for (int index = 0; index < 3; ++index) {
      simulator.run_for(request_interval);
      std::ignore = start_call(EchoRequest{}, 1h);
    }
    simulator.run_for(200ms);
    network.heal_partitions();
    EXPECT_EQ(count_errors(futures, ErrorCode::kUnavailable), request_interval == 3s ? 6 : 0);
  }
}

TEST_F(RpcCallTest, CongestedServerWithAFullReceiveWindowEndsTheConnectionAfterAnOutage) {
  ASSERT_TRUE(run_call());
  network.block_link(kAddress.host, client_process.get_host());
  const auto futures = start_calls(6, EchoRequest{.response_size = 8 * kMiB}, 1h);
  simulator.run_for(100ms);
  std::ignore = start_calls(4, EchoRequest{make_payload(kMiB)}, 1h);
  simulator.run_for(100ms);
  network.set_retransmission_timeout_count(kAddress.host, 4);
  simulator.run_for(3s);
  std::ignore = start_call(EchoRequest{}, 1h);
  simulator.run_for(5s);
  network.heal_partitions();
  EXPECT_EQ(count_errors(futures, ErrorCode::kUnavailable), 6);
}

TEST_F(RpcCallTest, ClientWithoutCpuTimeCompletesEachHandshakeOnItsFirstConnection) {
  constexpr int kPeerCount = 100;
  network.get_options().latency = {0s, 0s};
  std::vector<EchoFuture> futures;
  for (std::uint16_t port = 1; port <= kPeerCount; ++port) {
    const Address address{kAddress.host, port};
    server_process->create_object<EchoService>(*server_process, address);
    futures.push_back(client->call(address, EchoRequest{}, 1h));
  }
  // Each byte of either end stalls the client for 1 ms, so a handshake takes about 300 ms.
  const std::uint64_t& sent_bytes = network.get_counters().sent_bytes;
  std::uint64_t charged_bytes = 0;
  while (simulator.run_until([&] { return sent_bytes > charged_bytes; }, 10s)) {
    client_process.pause();
    simulator.run_for((sent_bytes - std::exchange(charged_bytes, sent_bytes)) * 1ms);
    client_process.resume();
  }
  EXPECT_EQ(count_errors(futures, ErrorCode::kUnavailable), 0);
  EXPECT_EQ(get_connection_count(), kPeerCount);
}

TEST_F(RpcCallTest, StallOfBothEndsDoesNotRepeatTheFirstHandshake) {
  server_process->pause();
  const EchoFuture future = start_call(EchoRequest{}, 1h);
  simulator.run_for(10ms);
  client_process.pause();
  simulator.run_for(2s);
  client_process.resume();
  simulator.run_for(10ms);
  server_process->resume();
  EXPECT_TRUE(wait_for_reply(future));
  EXPECT_EQ(get_connection_count(), 1);
}

TEST_F(RpcCallTest, ResetAfterAPartitionEndsTheSilenceOnlyIfThePeerIsRunning) {
  for (const bool is_peer_running : {true, false}) {
    ASSERT_TRUE(run_call());
    ASSERT_EQ(get_unresponsive_duration(), 0s);
    network.isolate_host(kAddress.host);
    const EchoFuture future = start_call(EchoRequest{}, 1min);
    network.set_retransmission_timeout_count(client_process.get_host(), 3);
    network.set_retransmission_timeout_count(kAddress.host, 4);
    simulator.run_for(3s);
    if (!is_peer_running) server_process->crash(CrashMode::kKill);
    network.heal_partitions();
    EXPECT_THAT(wait_for_reply(future), FailsWith(ErrorCode::kUnavailable, ""));
    EXPECT_EQ(get_unresponsive_duration() / 1s, is_peer_running ? 0 : 3);
  }
}

TEST_F(RpcCallTest, LongPollsNeverReplaceTheConnection) {
  const EchoFuture parked = start_call(LongPollRequest{.delay = 10min}, 1h);
  for (int index = 0; index < 10; ++index) {
    EXPECT_THAT(run_call(LongPollRequest{.delay = 1h}, 30s), FailsWith(ErrorCode::kTimeout, ""));
  }
  EXPECT_TRUE(wait_for_reply(parked));
  EXPECT_EQ(get_connection_count(), 1);
}

TEST_F(RpcCallTest, UnresponsiveDurationRecoversThroughQueriesAlone) {
  for (const CrashMode mode : {CrashMode::kKill, CrashMode::kPowerLoss}) {
    ASSERT_TRUE(run_call());
    server_process->crash(mode);
    ASSERT_FALSE(run_call());
    simulator.run_for(20s);
    EXPECT_GE(get_unresponsive_duration(), 20s);
    simulator.run_for(20s);
    start_server();
    EXPECT_GE(get_unresponsive_duration(), 40s);
    simulator.run_for(100ms);
    EXPECT_EQ(get_unresponsive_duration(), 0s);
  }
}

TEST_F(RpcCallTest, ParkedRequestsAreBoundedAndDoNotBlockOtherMethods) {
  const std::vector<EchoFuture> parked = start_calls(20'000, LongPollRequest{.delay = 1min}, 1h);
  EXPECT_TRUE(run_call());
  EXPECT_THAT(count_errors(parked, ErrorCode::kOverloaded),
              testing::AllOf(testing::Gt(3600), testing::Lt(3700)));
  EXPECT_TRUE(run_call(LongPollRequest{}));
}

TEST_F(RpcCallTest, CancelledHandlersReleaseTheirQuota) {
  const LongPollRequest request{make_payload(33 * kMiB), 1h};
  for (int index = 0; index < 2; ++index) {
    EXPECT_THAT(run_call(request), FailsWith(ErrorCode::kTimeout, ""));
  }
  EXPECT_THAT(run_call(LongPollRequest{}), FailsWith(ErrorCode::kOverloaded, "method=2"));
  service->cancel_handlers();
  EXPECT_TRUE(run_call(LongPollRequest{}));
}

TEST_F(RpcCallTest, ServerStopsExecutingForFrozenClient) {
  ASSERT_TRUE(run_call());
  const auto futures = start_calls(20, EchoRequest{.response_size = 8 * kMiB}, 1h);
  simulator.run_for(1us);
  client_process.pause();
  simulator.run_for(10s);
  EXPECT_EQ(service->request_sizes.size(), 1 + 4);
  client_process.resume();
  EXPECT_EQ(count_errors(futures, ErrorCode::kOverloaded), 0);
}

TEST_F(RpcCallTest, CongestedServerDefersBoundedRequestsInOrder) {
  ASSERT_TRUE(run_call());
  network.block_link(kAddress.host, client_process.get_host());
  std::vector<EchoFuture> futures = start_calls(4, EchoRequest{.response_size = 8 * kMiB}, 1h);
  std::vector<std::size_t> expected_sizes(1 + 4);
  for (std::size_t index = 0; index < 10; ++index) {
    simulator.run_for(100ms);
    futures.push_back(start_call(EchoRequest{make_payload(8 * kMiB + index)}, 1h));
    if (index < 8) expected_sizes.push_back(8 * kMiB + index);
  }
  simulator.run_for(100ms);
  EXPECT_EQ(service->request_sizes.size(), 1 + 4);
  network.heal_partitions();
  EXPECT_EQ(count_errors(futures, ErrorCode::kOverloaded), 2);
  EXPECT_EQ(service->request_sizes, expected_sizes);
}

TEST_F(RpcCallTest, ServerBoundsRepliesOfRunningHandlers) {
  const EchoRequest request{.delay = 1s, .response_size = 8 * kMiB};
  EXPECT_EQ(count_errors(start_calls(20, request, 1h), ErrorCode::kOverloaded), 4);
}

TEST_F(RpcCallTest, CallbackOfFailedCallMayStartAnotherCall) {
  EchoFuture retry;
  start_call(EchoRequest{.delay = 1h}, 2h).set_callback([&](const auto&) { retry = start_call(); });
  simulator.run_for(1s);
  network.reset_connections(kAddress.host);
  simulator.run_for(1s);
  EXPECT_THAT(wait_for_reply(retry), FailsWith(ErrorCode::kUnavailable, ""));
}

// Destroys either end after each possible number of events, which covers every suspension point.
TEST(RpcCancellationTest, EitherEndMayBeDestroyedAtAnyEvent) {
  for (const bool destroys_client : {false, true}) {
    for (std::uint64_t event_count = 0, is_complete = 0; is_complete == 0; ++event_count) {
      SimulatedRpcPair pair;
      const EchoFuture future = pair.start_call(EchoRequest{make_payload(600'000), 1ms});
      pair.simulator.run_until([&] { return pair.simulator.get_event_count() >= event_count; }, 1s);
      is_complete = future.is_ready();
      if (destroys_client) {
        pair.client.emplace(pair.client_process, kTestCredentials, 0);
      } else {
        pair.start_server();
      }
      pair.simulator.run_for(2s);
      EXPECT_EQ(future.is_ready(), is_complete != 0 || !destroys_client);
      EXPECT_TRUE(pair.run_call()) << "event_count=" << event_count;
    }
  }
}

// Returns the trace hash.
std::uint64_t run_calls_with_faults(std::uint64_t seed) {
  constexpr int kCallCount = 200;
  SimulatedRpcPair pair(seed);
  pair.network.get_options() = {.latency = {.long_delay_probability = 0.002},
                                .split_probability = 0.5,
                                .reset_probability = 0.002};
  Random random(seed);
  int completed_count = 0;
  for (int index = 0; index < kCallCount; ++index) {
    const EchoRequest request{
        Buffer(random.draw_bytes(random.draw_below(1 << random.draw_below(18)))),
        random.draw_duration(0s, 5ms)};
    pair.start_call(request, random.draw_duration(0s, 500ms))
        .set_callback([&, request](const Result<EchoResponse>& reply) {
          ++completed_count;
          EXPECT_TRUE(reply ? reply->payload == request.payload
                            : reply.error().code == ErrorCode::kTimeout ||
                                  reply.error().code == ErrorCode::kUnavailable);
        });
    if (random.draw_bool(0.3)) pair.simulator.run_for(random.draw_duration(0s, 50ms));
  }
  pair.network.get_options() = {};
  pair.simulator.run_for(10s);
  EXPECT_EQ(completed_count, kCallCount);
  EXPECT_LE(pair.service->request_sizes.size(), kCallCount);
  EXPECT_TRUE(pair.run_call());
  return pair.simulator.get_trace_hash();
}

TEST(RpcFaultTest, EveryCallCompletesOnceWithItsOwnReplyAndDeterministically) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_EQ(run_calls_with_faults(seed), run_calls_with_faults(seed));
  }
}

}  // namespace
}  // namespace dodeca
