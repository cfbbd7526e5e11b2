#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

Task<> read_object(ObjectClient& client, ObjectKey key, std::vector<bool>& outcomes) {
  const auto reader = co_await client.open_object(std::move(key), {});
  outcomes.push_back(reader.has_value());
}

TEST(SlowLinkTest, ReadsWhoseRepliesQueueBeyondTheTimeoutSucceed) {
  constexpr std::size_t kReadCount = 48;
  ScriptedCluster cluster({.group_count = 1});
  ASSERT_TRUE(cluster.put_object("object", kRowSize));
  // Each connection needs over 15 s for its 48 blocks.
  cluster.simulator.get_network().get_options() = {.latency = {20ms, 20ms}, .window_size = 4096};
  Machine& gateway = cluster.get_operator();
  std::vector<bool> outcomes;
  for (std::size_t index = 0; index < kReadCount; ++index) {
    gateway.process->spawn(read_object(*gateway.client, cluster.make_key("object"), outcomes));
  }
  ASSERT_TRUE(cluster.wait_until([&] { return outcomes.size() == kReadCount; }, 2min));
  EXPECT_THAT(outcomes, testing::Each(true));
}

}  // namespace
}  // namespace dodeca
