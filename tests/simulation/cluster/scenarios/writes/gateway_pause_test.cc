#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

enum class RequestKind { kPut, kStreamedPut, kDeletion, kConditionalPut, kRead };

Task<Status> run_request(ObjectClient& client, ObjectKey key, RequestKind kind) {
  if (kind == RequestKind::kDeletion) co_return co_await client.delete_object(key);
  if (kind == RequestKind::kRead) {
    DODECA_CO_RETURN_IF_ERROR(co_await client.open_object(key, {}));
    co_return Status{};
  }
  WriteCondition condition;
  if (kind == RequestKind::kConditionalPut) condition = [](const auto*) { return true; };
  const auto writer = client.begin_write(key, condition);
  const std::size_t size = kind == RequestKind::kStreamedPut ? 5 * kRowSize : 1000;
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(std::string(size, 'a'))));
  co_return co_await writer->commit({});
}

Task<> record_request(ObjectClient& client, ObjectKey key, RequestKind kind,
                      std::optional<Status>& status) {
  status = co_await run_request(client, std::move(key), kind);
}

class GatewayPauseTest : public testing::TestWithParam<RequestKind> {};

TEST_P(GatewayPauseTest, RequestSucceedsOnTenOwnersAfterAPauseAtAnyStep) {
  ScriptedCluster cluster({.group_count = 1});
  Machine& gateway = *cluster.get_gateways()[1];
  ASSERT_TRUE(cluster.put_object("key", 4000));
  const int down_count = GetParam() == RequestKind::kRead ? 4 : 2;
  for (Machine* node : std::span(cluster.get_nodes()).first(down_count)) {
    cluster.crash_machine(*node, CrashMode::kKill);
  }
  for (const Duration pause_duration : {2s, 7s, 30s}) {
    bool has_finished = false;
    for (Duration delay = 0us; !has_finished; delay += 100us + delay / 4) {
      std::optional<Status> status;
      cluster.simulator.run_for(2s);
      gateway.process->spawn(
          record_request(*gateway.client, cluster.make_key("key"), GetParam(), status));
      cluster.simulator.run_for(delay);
      has_finished = status.has_value();
      cluster.set_paused(gateway, true);
      cluster.simulator.run_for(pause_duration);
      cluster.set_paused(gateway, false);
      ASSERT_TRUE(cluster.wait_until([&] { return status.has_value(); }, 30s));
      EXPECT_TRUE(*status) << "pause_s=" << pause_duration / 1s << " delay_us=" << delay / 1us
                           << ": " << status->error().message;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, GatewayPauseTest,
                         testing::Values(RequestKind::kPut, RequestKind::kStreamedPut,
                                         RequestKind::kDeletion, RequestKind::kConditionalPut,
                                         RequestKind::kRead));

}  // namespace
}  // namespace dodeca
