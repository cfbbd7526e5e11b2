#include "daemon/monitoring/monitoring_server.h"

#include <gtest/gtest.h>

#include "support/simulator.h"

namespace dodeca {
namespace {

TEST(MonitoringServerTest, UnreadHealthResponsesBlockNoHealthCheck) {
  constexpr int kMaxConnectionCount = 64;
  Simulator simulator(1);
  SimulatedProcess process(simulator, "daemon", make_host(1));
  SimulatedProcess client(simulator, "client", make_host(2));
  const Address address{make_host(1), 7200};
  const auto server = MonitoringServer::start(process, {address}).value();
  std::vector<std::unique_ptr<Stream>> streams;
  const auto send_requests = [&](int request_count) {
    std::string bytes;
    while (request_count-- > 0) bytes += "GET /health/live HTTP/1.1\r\n\r\n";
    streams.push_back(
        simulator.run_task(client, client.get_network().connect(address, 0, {}, kNoDeadline))
            .value());
    ASSERT_TRUE(simulator.run_task(client, streams.back()->write({Buffer(bytes)}, kNoDeadline)));
  };
  for (int index = 0; index < kMaxConnectionCount; ++index) send_requests(2000);
  simulator.run_for(1s);
  send_requests(1);
  const Result<Buffer> response =
      simulator.run_task(client, streams.back()->read(client.get_time() + 3s));
  EXPECT_TRUE(response && !response->empty());
}

}  // namespace
}  // namespace dodeca
