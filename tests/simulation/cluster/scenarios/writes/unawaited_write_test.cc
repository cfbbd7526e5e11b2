#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/harness/test_requester.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

Task<Status> write_playlist(ObjectClient& client, ObjectKey key, std::size_t size,
                            TimePoint arrival_time) {
  TestRequester requester(arrival_time);
  const std::unique_ptr<ObjectWriter> writer = client.begin_write(std::move(key), {}, &requester);
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer::copy_from(std::string(size, 'x'))));
  co_return co_await writer->commit({});
}

// The client waits for no response, and the gateway of its first upload is descheduled for 40 ms.
TEST(UnawaitedWriteTest, UploadsOnSeparateConnectionsKeepTheirOrder) {
  ScriptedCluster cluster({.group_count = 1});
  cluster.simulator.run_for(5s);
  const ObjectKey key = cluster.make_key("playlist");
  const TimePoint start_time = cluster.get_gateways()[0]->process->get_time();
  const auto upload = [&](int gateway_index, std::size_t size, TimePoint arrival_time) {
    Machine& gateway = *cluster.get_gateways()[gateway_index];
    return cluster.simulator.run_task(*gateway.process,
                                      write_playlist(*gateway.client, key, size, arrival_time));
  };
  cluster.simulator.run_for(5ms);
  ASSERT_TRUE(upload(1, 200, cluster.get_gateways()[1]->process->get_time()));
  cluster.simulator.run_for(35ms);
  std::ignore = upload(0, 100, start_time);
  EXPECT_KNOWN_BUG("L114", cluster.read_object(key.name).value() == 200);
}

}  // namespace
}  // namespace dodeca
