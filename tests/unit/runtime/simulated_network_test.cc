#include <gtest/gtest.h>

#include "support/simulator.h"

namespace dodeca {
namespace {

constexpr Address kServerAddress{make_host(1), 7000};
constexpr std::uint32_t kClientHost = make_host(2);

Task<> write_and_close(Stream& stream, std::string bytes) {
  if (co_await stream.write({Buffer(std::move(bytes))}, kNoDeadline)) stream.close_output();
}

Task<Status> read_to_end(Stream& stream, std::string& output) {
  while (true) {
    const Result<Buffer> data = co_await stream.read(kNoDeadline);
    DODECA_CO_RETURN_IF_ERROR(data);
    if (data->empty()) co_return Status{};
    output += data->get_view();
  }
}

// A client and a server with one established connection. Each operation has a timeout of 1 s.
struct ConnectedPair {
  explicit ConnectedPair(std::uint64_t seed = 1) : simulator(seed) {
    Listener& listener = server.adopt_object(*server.get_network().listen(kServerAddress, {}));
    client_stream = *connect_to_server();
    server_stream = *simulator.run_task(server, listener.accept());
  }
  ~ConnectedPair() {
    client.crash(CrashMode::kKill);
    server.crash(CrashMode::kKill);
  }

  Result<std::unique_ptr<Stream>> connect_to_server(StreamOptions options = {}) {
    return simulator.run_task(
        client, client.get_network().connect(kServerAddress, 0, options, client.get_time() + 1s));
  }
  Status write_to_server(std::string bytes) {
    return simulator.run_task(
        client, client_stream->write({Buffer(std::move(bytes))}, client.get_time() + 1s));
  }
  Result<Buffer> read_on_client() {
    return simulator.run_task(client, client_stream->read(client.get_time() + 1s));
  }
  Result<Buffer> read_on_server() {
    return simulator.run_task(server, server_stream->read(server.get_time() + 1s));
  }

  Simulator simulator;
  SimulatedNetwork& network = simulator.get_network();
  SimulatedProcess server{simulator, "server", kServerAddress.host};
  SimulatedProcess client{simulator, "client", kClientHost};
  std::unique_ptr<Stream> server_stream;
  std::unique_ptr<Stream> client_stream;
};

// Returns the trace hash.
std::uint64_t transfer_with_faults(std::uint64_t seed, int& reset_count) {
  ConnectedPair pair(seed);
  pair.network.get_options() = {.latency = {.long_delay_probability = 0.05},
                                .window_size = 1000,
                                .split_probability = 0.5,
                                .reset_probability = 0.01};
  pair.simulator.schedule_event(2ms, [&] { pair.network.isolate_host(kClientHost); });
  pair.simulator.schedule_event(3s, [&] { pair.network.heal_partitions(); });
  const std::string sent = pair.simulator.get_random().draw_bytes(20000);
  pair.client.spawn(write_and_close(*pair.client_stream, sent));
  std::string received;
  if (pair.simulator.run_task(pair.server, read_to_end(*pair.server_stream, received))) {
    EXPECT_EQ(received, sent);
  } else {
    EXPECT_TRUE(sent.starts_with(received));
    ++reset_count;
  }
  return pair.simulator.get_trace_hash();
}

TEST(SimulatedNetworkTest, DeliversPrefixInOrderAndReplaysSeed) {
  std::set<std::uint64_t> trace_hashes;
  int reset_count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const std::uint64_t trace_hash = transfer_with_faults(seed, reset_count);
    EXPECT_EQ(transfer_with_faults(seed, reset_count), trace_hash) << "seed=" << seed;
    trace_hashes.insert(trace_hash);
  }
  EXPECT_EQ(trace_hashes.size(), 100);
  EXPECT_GT(reset_count, 0);
  EXPECT_LT(reset_count, 200);
}

TEST(SimulatedNetworkTest, CloseDeliversCompletedWrites) {
  ConnectedPair pair;
  ASSERT_TRUE(pair.write_to_server("data"));
  pair.client_stream.reset();
  EXPECT_EQ(pair.read_on_server()->get_view(), "data");
  EXPECT_TRUE(pair.read_on_server()->empty());
}

TEST(SimulatedNetworkTest, PausedPeerAcceptsConnectionsAndBlocksWrites) {
  ConnectedPair pair;
  pair.server.pause();
  EXPECT_TRUE(pair.connect_to_server());
  EXPECT_TRUE(pair.write_to_server(std::string(pair.network.get_options().window_size, 'x')));
  EXPECT_TRUE(has_error_code(pair.write_to_server("x"), ErrorCode::kTimeout));
}

TEST(SimulatedNetworkTest, KillResetsAndRefusesConnections) {
  ConnectedPair pair;
  pair.server.crash(CrashMode::kKill);
  EXPECT_TRUE(has_error_code(pair.read_on_client(), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error_code(pair.write_to_server("x"), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error_code(pair.connect_to_server(), ErrorCode::kUnavailable));
}

TEST(SimulatedNetworkTest, PowerLossIsSilentUntilRestart) {
  ConnectedPair pair;
  pair.server.crash(CrashMode::kPowerLoss);
  pair.server_stream.reset();
  EXPECT_TRUE(pair.write_to_server("x"));
  EXPECT_TRUE(has_error_code(pair.read_on_client(), ErrorCode::kTimeout));
  EXPECT_TRUE(has_error_code(pair.connect_to_server(), ErrorCode::kTimeout));
  const SimulatedProcess restarted(pair.simulator, "server", kServerAddress.host);
  EXPECT_TRUE(has_error_code(pair.read_on_client(), ErrorCode::kUnavailable));
}

TEST(SimulatedNetworkTest, BlockedLinkHoldsOneDirection) {
  ConnectedPair pair;
  ASSERT_TRUE(pair.write_to_server("request"));
  pair.network.block_link(kClientHost, kServerAddress.host);
  pair.server.spawn(write_and_close(*pair.server_stream, "reply"));
  EXPECT_EQ(pair.read_on_client()->get_view(), "reply");
  EXPECT_TRUE(has_error_code(pair.read_on_server(), ErrorCode::kTimeout));
  EXPECT_TRUE(has_error_code(pair.connect_to_server(), ErrorCode::kTimeout));
  pair.network.unblock_link(kClientHost, kServerAddress.host);
  EXPECT_EQ(pair.read_on_server()->get_view(), "request");
}

TEST(SimulatedNetworkTest, DifferentPresharedKeyResetsConnection) {
  ConnectedPair pair;
  pair.client_stream = *pair.connect_to_server({.preshared_key = "different"});
  EXPECT_TRUE(has_error_code(pair.read_on_client(), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace dodeca
