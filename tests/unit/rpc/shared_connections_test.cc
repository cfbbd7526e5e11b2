#include <future>
#include <thread>

#include "rpc/thread_relay.h"
#include "runtime/linux/linux_runtime.h"
#include "simulated_rpc_fixture.h"
#include "support/simulated_relays.h"

namespace dodeca {
namespace {

constexpr std::uint32_t kLoopbackHost = 0x7f000001;

struct RelayedEchoRequest {
  static constexpr MethodId kMethod = EchoRequest::kMethod;
  static constexpr bool kIsRelayed = true;
  using Response = EchoResponse;

  Buffer payload;
  Duration delay{};
  std::uint32_t response_size = 0;
};

// Counts the calls that it forwards.
struct CountingRelay final : CallRelay {
  explicit CountingRelay(std::unique_ptr<CallRelay> relay) : relay(std::move(relay)) {}
  void start_call(Address address, MethodId method, BufferChain payload, Duration timeout,
                  ReplyCallback callback) override {
    ++call_count;
    relay->start_call(address, method, std::move(payload), timeout, std::move(callback));
  }
  Duration get_unresponsive_duration(Address address) override {
    return relay->get_unresponsive_duration(address);
  }

  std::unique_ptr<CallRelay> relay;
  int call_count = 0;
};

std::unique_ptr<CallRelay> create_relay(LinuxRuntime& runtime, SharedConnections& connections,
                                        RelayThreadIndex thread_index) {
  return std::make_unique<ThreadRelay>(
      runtime, connections,
      ThreadRelayOptions{thread_index, kTestCredentials, 0,
                         std::bind_front(&LinuxRuntime::post_callback, &runtime)});
}

// One calling thread.
struct Caller {
  Caller(SharedConnections& connections, RelayThreadIndex thread_index)
      : relay(create_relay(*runtime, connections, thread_index)) {}

  Result<EchoResponse> run_call(Address address, const RelayedEchoRequest& request,
                                Duration timeout = 60s) {
    return runtime->run_task(await_reply(client.call(address, request, timeout)));
  }

  std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  CountingRelay relay;
  RpcClient client{*runtime, kTestCredentials, 0, &relay};
};

class LinuxSharedConnectionsTest : public testing::Test {
 protected:
  bool is_unresponsive() { return caller_.client.get_unresponsive_duration(address_) > 0ns; }

  SharedConnections connections_{/*thread_count=*/5, /*sender_count=*/1};
  Caller caller_{connections_, /*thread_index=*/4};
  LinuxRuntime& runtime_ = *caller_.runtime;
  std::optional<EchoService> service_{std::in_place, runtime_, Address{kLoopbackHost, 0}};
  Address address_ = service_->get_address();
};

// Returns the number of calls that got their own payload back.
int run_echo_calls(SharedConnections& connections, std::array<Address, 2> addresses,
                   int thread_index, int call_count) {
  Caller caller(connections, thread_index);
  Random random(thread_index + 1);
  std::vector<std::pair<Buffer, EchoFuture>> calls;
  for (int index = 0; index < call_count; ++index) {
    const Buffer payload(random.draw_bytes(8 + random.draw_below(5000)));
    calls.emplace_back(
        payload, caller.client.call(addresses.at(index % 2), RelayedEchoRequest{payload}, 60s));
    if (index % 16 == 0) caller.runtime->run_task(caller.runtime->yield_to_event_loop());
  }
  const auto echoed_count = std::ranges::count_if(calls, [&](const auto& call) {
    const auto reply = caller.runtime->run_task(await_reply(call.second));
    return reply && reply->payload == call.first;
  });
  return std::min<int>(echoed_count, caller.relay.call_count);
}

TEST_F(LinuxSharedConnectionsTest, ReturnsEachReplyToItsThread) {
  const EchoService other_service(runtime_, {kLoopbackHost, 0});
  std::vector<std::future<int>> results(4);
  for (int thread_index = 0; std::future<int> & result : results) {
    result = std::async(std::launch::async, run_echo_calls, std::ref(connections_),
                        std::array{address_, other_service.get_address()}, thread_index++, 2000);
  }
  for (std::future<int>& result : results) {
    while (result.wait_for(0s) != std::future_status::ready) {
      runtime_.run_task(runtime_.sleep_for(1ms));
    }
    EXPECT_EQ(result.get(), 2000);
  }
}

TEST_F(LinuxSharedConnectionsTest, SmallCallDoesNotOvertakeLargeRequest) {
  std::ignore =
      caller_.client.call(address_, RelayedEchoRequest{make_payload(8 << 20), {}, 1}, 60s);
  ASSERT_TRUE(caller_.run_call(address_, {make_payload(1)}));
  EXPECT_THAT(service_->request_sizes, testing::ElementsAre(8 << 20, 1));
  EXPECT_EQ(caller_.relay.call_count, 0);
  ASSERT_TRUE(caller_.run_call(address_, {make_payload(1)}));
  EXPECT_EQ(caller_.relay.call_count, 1);
}

TEST_F(LinuxSharedConnectionsTest, MethodWithLargeResponsesIsDirectUntilTheyShrink) {
  const auto count_relayed_calls = [&](std::uint32_t response_size) {
    caller_.relay.call_count = 0;
    for (int index = 0; index < 200; ++index) {
      EXPECT_TRUE(caller_.run_call(address_, {.response_size = response_size}));
    }
    return caller_.relay.call_count;
  };
  EXPECT_LT(count_relayed_calls(128 << 10), 30);
  EXPECT_GT(count_relayed_calls(100), 100);
}

TEST_F(LinuxSharedConnectionsTest, ReturnsTimeout) {
  EXPECT_THAT(caller_.run_call(address_, {.delay = 1h}, 10ms),
              FailsWith(ErrorCode::kTimeout, "no reply"));
}

TEST_F(LinuxSharedConnectionsTest, SilenceEndsWithoutFurtherCalls) {
  ASSERT_TRUE(caller_.run_call(address_, {}));
  service_.reset();
  while (!is_unresponsive()) {
    ASSERT_THAT(caller_.run_call(address_, {}), FailsWith(ErrorCode::kUnavailable, ""));
  }
  service_.emplace(runtime_, address_);
  const TimePoint deadline = runtime_.get_time() + 60s;
  while (is_unresponsive() && runtime_.get_time() < deadline)
    runtime_.run_task(runtime_.sleep_for(5ms));
  EXPECT_FALSE(is_unresponsive());
  EXPECT_TRUE(service_->request_sizes.empty());
}

TEST_F(LinuxSharedConnectionsTest, ReplyForFinishedThreadIsDropped) {
  std::jthread([&] {
    Caller caller(connections_, /*thread_index=*/0);
    std::ignore = caller.client.call(address_, RelayedEchoRequest{}, 60s);
    caller.runtime->run_task(caller.runtime->yield_to_event_loop());
  }).join();
  ASSERT_TRUE(caller_.run_call(address_, {}));
  EXPECT_EQ(service_->request_sizes.size(), 2);
}

class SimulatedRelayTest : public testing::TestWithParam<std::size_t>, protected SimulatedRpcPair {
 protected:
  static constexpr std::size_t kThreadCount = 3;
  static constexpr int kMaxMessageRate = 100;

  SimulatedRelayTest() {
    network.get_options().latency = {50us, 100us};
    for (std::size_t index = 0; index < 2; ++index) {
      clients_.emplace_back(client_process, kTestCredentials, 0, &relays_.get_relay(index));
    }
  }

  // Sends a call with a larger payload every 200 us. Returns the longest latency after a warm-up.
  Duration run_open_loop(int call_count) {
    Duration max_latency{};
    int reply_count = 0;
    for (int index = 0; index < call_count; ++index) {
      clients_[0]
          .call(kAddress, RelayedEchoRequest{make_payload(index + 1)}, 1s)
          .set_callback(
              [&, index, start_time = simulator.get_time()](const Result<EchoResponse>& reply) {
                reply_count += reply.has_value();
                if (index < call_count / 2) return;
                max_latency = std::max(max_latency, simulator.get_time() - start_time);
              });
      simulator.run_task(client_process, client_process.sleep_for(200us));
    }
    simulator.run_for(2s);
    EXPECT_EQ(reply_count, call_count);
    return max_latency;
  }

  SimulatedRelays relays_{client_process, kTestCredentials, kThreadCount, GetParam(),
                          kMaxMessageRate};
  std::deque<RpcClient> clients_;
};

TEST_P(SimulatedRelayTest, ThreadsShareOneConnection) {
  for (RpcClient& thread_client : clients_) {
    EXPECT_TRUE(wait_for_reply(thread_client.call(kAddress, RelayedEchoRequest{}, 1s)));
  }
  EXPECT_EQ(get_connection_count(), 1);
}

TEST_P(SimulatedRelayTest, DelayedCallsKeepTheirOrderAndABoundedLatency) {
  constexpr Duration kPollInterval = 5ms;
  for (int index = 0; index < 200; ++index) {
    simulator.schedule_event(index * kPollInterval, [&] {
      server_process->block_until(simulator.get_time() + kPollInterval - 100us);
    });
  }
  const Duration max_latency = run_open_loop(/*call_count=*/4000);
  EXPECT_TRUE(std::ranges::is_sorted(service->request_sizes));
  EXPECT_GT(max_latency, kPollInterval + RelaySender::kMinSendInterval);
  EXPECT_LT(max_latency,
            kPollInterval + MessagePacer::kMaxDelay + 3 * RelaySender::kMinSendInterval);
}

TEST_P(SimulatedRelayTest, CallsToAFastPeerAreNotDelayed) {
  EXPECT_LT(run_open_loop(/*call_count=*/1000), RelaySender::kMinSendInterval);
}

TEST_P(SimulatedRelayTest, EveryThreadSeesTheSilenceOfAFrozenPeer) {
  ASSERT_TRUE(wait_for_reply(clients_[0].call(kAddress, RelayedEchoRequest{}, 1s)));
  server_process->pause();
  const EchoFuture call = clients_[0].call(kAddress, RelayedEchoRequest{}, 1s);
  simulator.run_task(client_process, client_process.sleep_for(21ms));
  EXPECT_GE(clients_[1].get_unresponsive_duration(kAddress), 20ms);
  server_process->resume();
  EXPECT_TRUE(wait_for_reply(call));
  EXPECT_EQ(clients_[1].get_unresponsive_duration(kAddress), 0ms);
}

INSTANTIATE_TEST_SUITE_P(SenderCounts, SimulatedRelayTest, testing::Values(1, 3));

TEST(MessagePacerTest, DelaysOnlyAboveTheRateAndUpToThePeersLatency) {
  const struct {
    const char* name;
    Duration message_interval;
    Duration peer_latency;
    Duration expected_delay;
  } cases[] = {{"at the rate", 1ms, 1s, 0ms},
               {"above the rate", 500us, 1s, MessagePacer::kMaxDelay},
               {"fast peers", 500us, 300us, 300us}};
  for (const auto& [name, message_interval, peer_latency, expected_delay] : cases) {
    MessagePacer pacer(/*max_message_rate=*/1000);
    TimePoint now;
    for (int index = 0; index < 1000; ++index) {
      pacer.record_message(now += message_interval);
      pacer.record_latency(peer_latency);
    }
    EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(pacer.get_delay(now)), expected_delay)
        << name;
    EXPECT_EQ(pacer.get_delay(now + 2 * MessagePacer::kMaxDelay), 0ms) << name;
  }
}

}  // namespace
}  // namespace dodeca
