#include <deque>

#include "rpc/handshake.h"
#include "simulated_rpc_fixture.h"

namespace dodeca {
namespace {

constexpr WireVersionRange kFutureVersions{100, 101};

ClusterCredentials make_credentials(WireVersionRange wire_versions) {
  return {kTestCredentials.cluster_id, kTestCredentials.secret, wire_versions};
}

// Speaks the wire protocol directly, as a client or as a server.
class WireProtocolTest : public testing::Test, public SimulatedRpcPair {
 protected:
  static constexpr Address kRawServerAddress{make_host(2), 7001};

  template <class T>
  T run_task(Task<T> task) {
    return simulator.run_task(client_process, std::move(task));
  }
  void connect_to_server() {
    stream_.emplace(run_task(client_process.get_network().connect(
                                 kAddress, 0, make_stream_options(kTestCredentials), kNoDeadline))
                        .value());
  }
  void authenticate_as_client() {
    connect_to_server();
    ASSERT_TRUE(run_task(run_client_handshake(client_process, kTestCredentials, *stream_)));
  }
  // Returns a call whose connection is accepted as `stream_`.
  EchoFuture accept_call() {
    const auto listener = client_process.get_network().listen(
        kRawServerAddress, make_stream_options(kTestCredentials));
    const EchoFuture future = client->call(kRawServerAddress, EchoRequest{}, 1min);
    stream_.emplace(run_task(listener.value()->accept()).value());
    return future;
  }
  void send_frame(const OutgoingFrame& frame) {
    ASSERT_TRUE(run_task(stream_->write_frames({&frame, 1}, kNoDeadline)));
  }
  void send_handshake(const HandshakeMessage& message) {
    send_frame(OutgoingFrame::create(FrameType::kHandshake, 0, {Buffer(serialize(message))}));
  }
  Result<IncomingFrame> receive_frame(Duration timeout = 1s) {
    return run_task(stream_->read_frame(kMaxMessageSize, client_process.get_time() + timeout));
  }
  HandshakeMessage receive_handshake() {
    return deserialize<HandshakeMessage>(receive_frame().value().payload).value();
  }
  void expect_closed_by_server(Duration timeout = 1s) {
    EXPECT_THAT(receive_frame(timeout), FailsWith(ErrorCode::kUnavailable, ""));
    EXPECT_TRUE(service->request_sizes.empty());
  }

  static OutgoingFrame make_request(std::string payload) {
    OutgoingFrame frame =
        OutgoingFrame::create(FrameType::kRequest, 7, {Buffer(std::move(payload))});
    frame.header.method = EchoRequest::kMethod;
    return frame;
  }

  std::optional<FrameStream> stream_;
};

TEST_F(WireProtocolTest, ClientNamesWrongCluster) {
  client.emplace(client_process, ClusterCredentials{ClusterId{0xdef}, kTestCredentials.secret}, 0);
  EXPECT_THAT(run_call(), FailsWith(ErrorCode::kPermissionDenied,
                                    "cluster_id=0000000000000abc, expected 0000000000000def"));
}

TEST_F(WireProtocolTest, ClientRejectsServerWithOtherVersionOrWithoutProof) {
  for (const auto& [versions, text] : {std::pair{kFutureVersions, "no common wire version"},
                                       {{1, 2}, "first finish its upgrade to release 0.3"},
                                       {kSupportedWireVersions, "different secret"}}) {
    const EchoFuture future = accept_call();
    send_handshake({versions, kTestCredentials.cluster_id});
    EXPECT_THAT(wait_for_reply(future), FailsWith(ErrorCode::kPermissionDenied, text));
    simulator.run_for(1s);
  }
}

TEST_F(WireProtocolTest, PeersSelectTheHighestCommonVersion) {
  const struct {
    const char* name;
    WireVersionRange client_versions;
    WireVersionRange server_versions;
    std::uint32_t expected_version;
    const char* expected_error;
  } cases[] = {
      {"equal ranges", {1, 2}, {1, 2}, 2},
      {"newer client", {2, 3}, {1, 2}, 2},
      {"newer server", {1, 2}, {2, 3}, 2},
      {"nested ranges", {1, 9}, {3, 4}, 4},
      {"client too old",
       {1, 2},
       {3, 4},
       0,
       "the peer supports [3, 4] and this process [1, 2]; upgrade this process"},
      {"server too old",
       {3, 4},
       {1, 2},
       0,
       "the peer supports [1, 2] and this process [3, 4]; upgrade the peer"},
      {"empty range", {1, 4}, {3, 2}, 0, "no common wire version"},
  };
  for (const auto& test_case : cases) {
    SCOPED_TRACE(test_case.name);
    client.emplace(client_process, make_credentials(test_case.client_versions), 0);
    const EchoFuture future = accept_call();
    const ClusterCredentials credentials = make_credentials(test_case.server_versions);
    const Status status = run_task(run_server_handshake(client_process, credentials, *stream_));
    EXPECT_EQ(stream_->get_wire_version(), test_case.expected_version);
    if (test_case.expected_error == nullptr) {
      EXPECT_EQ(receive_frame().value().header.type, FrameType::kRequest);
    } else {
      EXPECT_THAT(status, FailsWith(ErrorCode::kPermissionDenied, "no common wire version"));
      EXPECT_THAT(wait_for_reply(future),
                  FailsWith(ErrorCode::kPermissionDenied, test_case.expected_error));
    }
  }
}

TEST_F(WireProtocolTest, ClientOfTheNextReleaseCallsThisServer) {
  const std::uint32_t version = kSupportedWireVersions.max_version;
  const ClusterCredentials credentials = make_credentials({version, version + 1});
  client.emplace(client_process, credentials, 0);
  EXPECT_TRUE(run_call());
  connect_to_server();
  ASSERT_TRUE(run_task(run_client_handshake(client_process, credentials, *stream_)));
  EXPECT_EQ(stream_->get_wire_version(), version);
}

TEST_F(WireProtocolTest, ProofCoversTheVersionRange) {
  const EchoFuture future = accept_call();
  HandshakeMessage hello = receive_handshake();
  std::optional<FrameStream> client_stream = std::move(stream_);
  connect_to_server();
  ++hello.wire_versions.max_version;
  send_handshake(hello);
  const HandshakeMessage challenge = receive_handshake();
  stream_ = std::move(client_stream);
  send_handshake(challenge);
  EXPECT_THAT(wait_for_reply(future), FailsWith(ErrorCode::kPermissionDenied, "different secret"));
}

TEST_F(WireProtocolTest, ClientAbandonsSilentHandshake) {
  EXPECT_THAT(wait_for_reply(accept_call()), FailsWith(ErrorCode::kUnavailable, ""));
}

TEST_F(WireProtocolTest, ClientClosesConnectionOnMalformedReply) {
  for (const OutgoingFrame& reply :
       {make_request(""), OutgoingFrame::create(FrameType::kError, 1, {Buffer("\xff")}),
        OutgoingFrame{{kMaxMessageSize + 1, FrameType::kResponse}}}) {
    const EchoFuture future = accept_call();
    ASSERT_TRUE(run_task(run_server_handshake(client_process, kTestCredentials, *stream_)));
    send_frame(reply);
    EXPECT_THAT(wait_for_reply(future), FailsWith(ErrorCode::kUnavailable, ""));
    simulator.run_for(1s);
  }
}

TEST_F(WireProtocolTest, ServerRejectsReflectedProof) {
  connect_to_server();
  send_handshake({kSupportedWireVersions, kTestCredentials.cluster_id});
  send_handshake(receive_handshake());
  expect_closed_by_server();
}

TEST_F(WireProtocolTest, ServerSendsNoProofToOtherVersion) {
  connect_to_server();
  send_handshake({kFutureVersions, kTestCredentials.cluster_id});
  const HandshakeMessage reply = receive_handshake();
  EXPECT_EQ(reply.wire_versions.max_version, kSupportedWireVersions.max_version);
  EXPECT_THAT(reply.proof, testing::Each(0));
  expect_closed_by_server();
}

TEST_F(WireProtocolTest, ServerRejectsInvalidFramesBeforeAuthentication) {
  for (const OutgoingFrame& frame :
       {make_request(serialize(EchoRequest{})), OutgoingFrame{{kMaxHandshakeSize + 1}},
        OutgoingFrame::create(FrameType::kHandshake, 0, {Buffer("\xff")})}) {
    connect_to_server();
    send_frame(frame);
    expect_closed_by_server();
  }
}

TEST_F(WireProtocolTest, ServerAbandonsSilentHandshake) {
  connect_to_server();
  expect_closed_by_server(kHandshakeTimeout + 1s);
}

TEST_F(WireProtocolTest, ServerReplacesItsOldestPendingHandshake) {
  const TimePoint start_time = client_process.get_time();
  std::deque<FrameStream> silent_streams;
  while (silent_streams.size() < kMaxPendingHandshakeCount) {
    connect_to_server();
    silent_streams.push_back(std::move(*stream_));
  }
  EXPECT_TRUE(run_call());
  for (const ErrorCode expected_code : {ErrorCode::kUnavailable, ErrorCode::kTimeout}) {
    stream_.emplace(std::move(silent_streams.front()));
    silent_streams.pop_front();
    EXPECT_THAT(receive_frame(10ms), FailsWith(expected_code, ""));
  }
  EXPECT_LT(client_process.get_time() - start_time, kHandshakeTimeout);
}

TEST_F(WireProtocolTest, ServerRejectsInvalidFramesAfterAuthentication) {
  for (const FrameHeader& header : {FrameHeader{kMaxMessageSize + 1, FrameType::kRequest},
                                    FrameHeader{0, FrameType::kResponse}}) {
    authenticate_as_client();
    send_frame({header});
    expect_closed_by_server();
  }
}

TEST_F(WireProtocolTest, MalformedRequestFailsOnlyItsCall) {
  authenticate_as_client();
  send_frame(make_request("\xff"));
  const IncomingFrame reply = receive_frame().value();
  EXPECT_EQ(reply.header.type, FrameType::kError);
  EXPECT_EQ(reply.header.call_id, 7);
  EXPECT_EQ(deserialize<Error>(reply.payload).value().code, ErrorCode::kCorruption);
  send_frame(make_request(serialize(EchoRequest{})));
  EXPECT_EQ(receive_frame().value().header.type, FrameType::kResponse);
}

// Returns each written buffer as one read.
struct LoopbackStream final : Stream {
  Task<Result<Buffer>> read(TimePoint /*deadline*/) override { co_return buffers.at(read_count++); }
  Task<Status> write(BufferChain data, TimePoint /*deadline*/) override {
    buffers = std::move(data);
    co_return {};
  }
  void close_output() override {}
  Address get_remote_address() const override { return {}; }

  BufferChain buffers;
  std::size_t read_count = 0;
};

TEST_F(WireProtocolTest, HeaderHasTheSpecifiedLayoutAndLargePayloadIsNotCopied) {
  auto transport = std::make_unique<LoopbackStream>();
  const BufferChain& written = transport->buffers;
  stream_.emplace(std::move(transport));
  const OutgoingFrame frame = make_request(std::string(0x10203, 'x'));
  send_frame(frame);
  ASSERT_EQ(written.size(), 2);
  EXPECT_EQ(written[0].get_view(), std::string_view("\3\2\1\0\1\0\1\0\7\0\0\0\0\0\0\0", 16));
  EXPECT_TRUE(receive_frame().value().payload.data() == frame.payload[0].data());
}

TEST_F(WireProtocolTest, CallsOfOneIterationShareOneWrite) {
  const EchoFuture first = accept_call();
  for (int index = 0; index < 9; ++index) {
    static_cast<void>(client->call(kRawServerAddress, EchoRequest{}, 1min));
  }
  ASSERT_TRUE(run_task(run_server_handshake(client_process, kTestCredentials, *stream_)));
  ASSERT_TRUE(receive_frame());
  const std::uint64_t received_bytes = stream_->get_received_bytes();
  for (int index = 0; index < 9; ++index) ASSERT_TRUE(receive_frame());
  EXPECT_EQ(stream_->get_received_bytes(), received_bytes);
}

}  // namespace
}  // namespace dodeca
