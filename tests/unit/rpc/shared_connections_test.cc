#include "rpc/shared_connections.h"

#include <future>

#include "periodic_runtime.h"
#include "simulated_rpc_fixture.h"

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

// One calling thread.
struct Caller {
  explicit Caller(SharedConnections& connections) : relay(connections.create_relay(*runtime)) {}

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

  SharedConnections connections_{kTestCredentials, 0, std::array<std::optional<int>, 2>()};
  Caller caller_{connections_};
  LinuxRuntime& runtime_ = *caller_.runtime;
  std::optional<EchoService> service_{std::in_place, runtime_, Address{kLoopbackHost, 0}};
  Address address_ = service_->get_address();
};

// Returns the number of calls that got their own payload back.
int run_echo_calls(SharedConnections& connections, std::array<Address, 2> addresses, int seed,
                   int call_count) {
  Caller caller(connections);
  Random random(seed);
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
  for (int seed = 0; std::future<int> & result : results) {
    result = std::async(std::launch::async, run_echo_calls, std::ref(connections_),
                        std::array{address_, other_service.get_address()}, ++seed, 2000);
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

// A busy machine can make a call later, or let the schedule expire, so only a majority is checked.
TEST_F(LinuxSharedConnectionsTest, HoldsCallsUntilShortlyBeforeThePollOfThePeer) {
  PeriodicRuntime periodic_runtime(runtime_);
  const EchoService service(periodic_runtime, {kLoopbackHost, 0});
  int held_count = 0;
  for (int index = 0; index < 20; ++index) {
    const TimePoint poll_time =
        periodic_runtime.get_poll_schedule().get_next_poll_time(runtime_.get_time());
    std::this_thread::sleep_until(poll_time + 2ms);
    ASSERT_TRUE(caller_.run_call(service.get_address(), {}));
    held_count += runtime_.get_time() >= poll_time + 9ms;
  }
  EXPECT_GT(held_count, 10);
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
    Caller caller(connections_);
    std::ignore = caller.client.call(address_, RelayedEchoRequest{}, 60s);
    caller.runtime->run_task(caller.runtime->yield_to_event_loop());
  }).join();
  ASSERT_TRUE(caller_.run_call(address_, {}));
  EXPECT_EQ(service_->request_sizes.size(), 2);
}

}  // namespace
}  // namespace dodeca
