#include "runtime/linux/linux_runtime.h"
#include "simulated_rpc_fixture.h"

namespace dodeca {
namespace {

// The parameter selects TLS.
class LinuxRpcTest : public testing::TestWithParam<bool> {
 protected:
  Result<EchoResponse> run_call(RpcClient& client) {
    return runtime_->run_task(await_reply(client.call(address_, EchoRequest{}, 60s)));
  }

  std::unique_ptr<LinuxRuntime> runtime_ = LinuxRuntime::create({.encrypts_loopback = GetParam()});
  std::optional<EchoService> service_{std::in_place, *runtime_, Address{0x7f000001, 0}};
  Address address_ = service_->get_address();
  RpcClient client_{*runtime_, kTestCredentials, address_.host};
};
INSTANTIATE_TEST_SUITE_P(Transports, LinuxRpcTest, testing::Bool());

TEST_P(LinuxRpcTest, EchoesConcurrentCallsOfAllSizes) {
  Random random(1);
  std::vector<std::pair<Buffer, EchoFuture>> calls;
  for (int index = 0; index < 2000; ++index) {
    const Buffer payload(random.draw_bytes(random.draw_below(index % 200 == 0 ? 2 << 20 : 9000)));
    calls.emplace_back(payload, client_.call(address_, EchoRequest{payload}, 60s));
  }
  for (const auto& [payload, future] : calls) {
    ASSERT_TRUE(runtime_->run_task(await_reply(future)).value().payload == payload);
  }
}

TEST_P(LinuxRpcTest, RejectsWrongSecret) {
  RpcClient client(*runtime_, {kTestCredentials.cluster_id, "wrong secret"}, 0);
  EXPECT_THAT(run_call(client), FailsWith(ErrorCode::kPermissionDenied, "different secret"));
  EXPECT_TRUE(service_->request_sizes.empty());
  EXPECT_TRUE(run_call(client_));
}

TEST_P(LinuxRpcTest, ServerDestructionFailsPendingCalls) {
  const EchoFuture parked = client_.call(address_, LongPollRequest{.delay = 1h}, 60s);
  ASSERT_TRUE(run_call(client_));
  service_.reset();
  EXPECT_THAT(runtime_->run_task(await_reply(parked)), FailsWith(ErrorCode::kUnavailable, ""));
}

}  // namespace
}  // namespace dodeca
