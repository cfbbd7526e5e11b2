#include "fake_cluster.h"

namespace dodeca {
namespace {

class LargeMapTest : public testing::Test, public FakeCluster {};

TEST_F(LargeMapTest, FirstMapArrivesOnceOverASlowLink) {
  constexpr std::size_t kMapSize = 2 << 20;
  map.access_keys["key"].description.assign(kMapSize, 'x');
  commit_map();
  simulator.run_for(3s);
  // The transfer takes over 10 s, which exceeds the timeouts of a poll and of a fetch.
  simulator.get_network().get_options() = {.latency = {20ms, 20ms}, .window_size = 4096};
  const std::uint64_t sent_bytes = simulator.get_network().get_counters().sent_bytes;

  connection = &gateway.create_object<ClusterConnection>(gateway, make_connection_options());
  EXPECT_THAT(run_task(connection->refresh_map(get_deadline(60s))), Succeeds());
  simulator.run_for(30s);
  EXPECT_LT(simulator.get_network().get_counters().sent_bytes - sent_bytes, kMapSize * 3 / 2);
}

}  // namespace
}  // namespace dodeca
