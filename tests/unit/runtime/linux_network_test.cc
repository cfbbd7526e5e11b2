#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "runtime/disk.h"
#include "runtime/linux/file_mapping.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/memory_file.h"
#include "runtime/linux/tls_stream.h"
#include "runtime/synchronization.h"
#include "support/random.h"

namespace dodeca {
namespace {

constexpr Address kLoopback{0x7f000001, 0};
constexpr Duration kTimeout = 60s;

template <class T>
Task<> discard_result(Task<T> task) {
  static_cast<void>(co_await task);
}

Task<> send_and_close(Stream& stream, BufferChain data) {
  EXPECT_TRUE(co_await stream.write(std::move(data), kNoDeadline));
  stream.close_output();
}

Task<Result<std::string>> receive_all(Stream& stream) {
  for (std::string bytes;;) {
    const Result<Buffer> part = co_await stream.read(kNoDeadline);
    DODECA_CO_RETURN_IF_ERROR(part);
    if (part->empty()) co_return bytes;
    bytes += part->get_view();
  }
}

Task<> expect_content(Stream& stream, std::string expected) {
  const Result<std::string> received = co_await receive_all(stream);
  EXPECT_TRUE(received && *received == expected);
}

Task<> read_and_destroy(std::unique_ptr<Stream> stream, Result<Buffer>& result) {
  result = co_await stream->read(kNoDeadline);
}

Task<> count_connections(std::unique_ptr<Listener> listener, int& count) {
  std::vector<std::unique_ptr<Stream>> streams;
  while (auto stream = co_await listener->accept()) {
    streams.push_back(std::move(*stream));
    ++count;
  }
}

// Keeps the written bytes in `output` until the next read.
class BufferingStream final : public Stream {
 public:
  explicit BufferingStream(Stream& transport) : transport_(transport) {}

  Task<Result<Buffer>> read(TimePoint deadline) override {
    DODECA_CO_RETURN_IF_ERROR(co_await transport_.write(std::exchange(output, {}), deadline));
    co_return co_await transport_.read(deadline);
  }
  Task<Status> write(BufferChain data, TimePoint /*deadline*/) override {
    std::ranges::move(data, std::back_inserter(output));
    co_return {};
  }
  void close_output() override {}
  Address get_remote_address() const override { return transport_.get_remote_address(); }

  BufferChain output;

 private:
  Stream& transport_;
};

class LinuxNetworkTest : public testing::Test {
 protected:
  void open_streams(const std::string& client_key, const std::string& server_key) {
    listener_ = runtime_->get_network().listen(kLoopback, {server_key}).value();
    client_ = connect_to(listener_->get_address(), client_key).value();
    server_ = runtime_->run_task(listener_->accept()).value();
  }
  Result<std::unique_ptr<Stream>> connect_to(Address address, const std::string& key = "",
                                             std::uint32_t source_host = 0) {
    return runtime_->run_task(
        runtime_->get_network().connect(address, source_host, {key}, get_deadline()));
  }
  Status write_text(Stream& stream, const std::string& text) {
    return runtime_->run_task(stream.write({Buffer(text)}, get_deadline()));
  }
  // Does not run the event loop, like a process that has just resumed.
  bool wait_for_hang_up(Stream& stream) {
    const auto deadline = std::chrono::steady_clock::now() + kTimeout;
    while (!stream.detect_hang_up() && std::chrono::steady_clock::now() < deadline) {
    }
    return stream.detect_hang_up();
  }
  TimePoint get_deadline(Duration timeout = kTimeout) { return runtime_->get_time() + timeout; }

  std::unique_ptr<LinuxRuntime> runtime_ = LinuxRuntime::create({.encrypts_loopback = true});
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Stream> client_;
  std::unique_ptr<Stream> server_;
  TaskScope scope_;
};

// The parameter is the pre-shared key, which is empty for plain TCP.
class LinuxStreamTest : public LinuxNetworkTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override { open_streams(GetParam(), GetParam()); }

  void complete_handshake() {
    scope_.spawn(discard_result(server_->read(get_deadline())));
    ASSERT_TRUE(write_text(*client_, "hello"));
    runtime_->run_task(scope_.join_all());
  }
};
INSTANTIATE_TEST_SUITE_P(Transports, LinuxStreamTest, testing::Values("", "key"));

TEST_P(LinuxStreamTest, TransfersLargeChainsInBothDirectionsAtOnce) {
  Random random(1);
  for (const auto& [sender, receiver] : {std::pair{&client_, &server_}, {&server_, &client_}}) {
    BufferChain data;
    for (int index = 0; index < 3000; ++index) {
      data.emplace_back(random.draw_bytes(random.draw_below(index % 100 == 0 ? 1 << 20 : 50)));
    }
    scope_.spawn(expect_content(**receiver, std::string(join_buffers(data).get_view())));
    scope_.spawn(send_and_close(**sender, data));
  }
  runtime_->run_task(scope_.join_all());
}

TEST_P(LinuxStreamTest, ReportsBytesThatWaitForThePeersWindow) {
  complete_handshake();
  EXPECT_FALSE(client_->has_unsent_bytes());
  const Buffer bytes(std::string(1 << 20, 'a'));
  while (runtime_->run_task(client_->write({bytes}, get_deadline(10ms)))) {
  }
  EXPECT_TRUE(client_->has_unsent_bytes());
}

TEST_P(LinuxStreamTest, SendsMappedRangesWithZerosForUnreadableBytes) {
  constexpr std::size_t kFileSize = 8 << 20;
  constexpr std::size_t kTruncatedSize = kFileSize - 100'000;
  std::string content = Random(1).draw_bytes(kFileSize);
  const auto file = std::make_shared<FileDescriptor>(memfd_create("segment", MFD_CLOEXEC));
  ASSERT_EQ(write(file->get(), content.data(), kFileSize), kFileSize);
  FileMapping mapping;
  EXPECT_TRUE(mapping.map_cached_range(file, 0, kMinMappedSize - 1).empty());
  EXPECT_TRUE(mapping.map_cached_range(file, kFileSize - 1, kMinMappedSize).empty());
  const BufferChain data = {Buffer("first"), mapping.map_cached_range(file, 7, kMinMappedSize),
                            mapping.map_cached_range(file, 1, kFileSize - 1), Buffer("last")};

  ASSERT_EQ(ftruncate(file->get(), kTruncatedSize), 0);
  std::fill(content.begin() + kTruncatedSize, content.end(), 0);
  scope_.spawn(expect_content(
      *server_, "first" + content.substr(7, kMinMappedSize) + content.substr(1) + "last"));
  scope_.spawn(send_and_close(*client_, data));
  runtime_->run_task(scope_.join_all());
}

TEST_P(LinuxStreamTest, SendsLargeSlicesOfAMemoryFile) {
  const Buffer content(Random(1).draw_bytes(MemoryFile::kSlotSize));
  MemoryFilePool files(8);
  BufferChain data;
  std::string expected;
  for (std::size_t offset = 0; offset < 8; ++offset) {
    const Buffer copy = files.copy_bytes({&content, 1}, content.size());
    if (copy.empty()) GTEST_SKIP() << "anonymous files have huge pages";
    data.insert(data.end(), {copy.get_suffix(offset), copy.get_slice(offset, 10)});
    expected += content.get_view().substr(offset);
    expected += content.get_view().substr(offset, 10);
  }
  scope_.spawn(expect_content(*server_, expected));
  scope_.spawn(send_and_close(*client_, data));
  runtime_->run_task(scope_.join_all());
}

TEST_F(LinuxNetworkTest, ReusedMemoryFileSlotDoesNotChangeUnreadBytes) {
  open_streams("", "");
  const std::shared_ptr<MemoryFile> file = MemoryFile::create(1);
  if (!file) GTEST_SKIP() << "anonymous files have huge pages";
  const BufferChain first = {Buffer("head"), Buffer(std::string(kMinMappedSize, 'a'))};
  const Buffer second(std::string(kMinMappedSize, 'b'));
  Buffer copy = file->copy_bytes(first, kMinMappedSize);
  ASSERT_TRUE(MemoryFile::find_position(copy));
  EXPECT_TRUE(file->copy_bytes({&second, 1}, second.size()).empty());

  runtime_->run_task(send_and_close(*client_, {std::exchange(copy, {})}));
  EXPECT_TRUE(file->copy_bytes({&second, 1}, second.size()) == second);
  runtime_->run_task(expect_content(*server_, "head" + std::string(kMinMappedSize - 4, 'a')));
}

TEST_P(LinuxStreamTest, DeliversDataThatArrivesTogetherWithTheClose) {
  complete_handshake();
  ASSERT_TRUE(write_text(*client_, "last"));
  client_.reset();
  EXPECT_EQ(runtime_->run_task(receive_all(*server_)).value(), "last");
  EXPECT_EQ(runtime_->run_task(receive_all(*server_)).value(), "");
}

TEST_P(LinuxStreamTest, RemainsUsableAfterReadTimeoutAndCancellation) {
  EXPECT_TRUE(
      has_error_code(runtime_->run_task(server_->read(get_deadline(5ms))), ErrorCode::kTimeout));
  TaskScope().spawn(discard_result(server_->read(get_deadline())));
  scope_.spawn(send_and_close(*client_, {Buffer("data")}));
  EXPECT_EQ(runtime_->run_task(receive_all(*server_)).value(), "data");
}

TEST_P(LinuxStreamTest, WriteToStalledPeerTimesOutOrIsCancelled) {
  complete_handshake();
  const BufferChain data(256, Buffer(std::string(1 << 20, 'x')));
  scope_.spawn(discard_result(server_->write(data, kNoDeadline)));
  EXPECT_TRUE(has_error_code(runtime_->run_task(client_->write(data, get_deadline(20ms))),
                             ErrorCode::kTimeout));
  EXPECT_FALSE(scope_.empty());
}

TEST_P(LinuxStreamTest, WriteToClosedPeerFailsWithoutSignal) {
  complete_handshake();
  server_.reset();
  Status status;
  while (status) status = write_text(*client_, "data");
  EXPECT_TRUE(has_error_code(status, ErrorCode::kUnavailable));
  EXPECT_FALSE(write_text(*client_, "data"));
}

TEST_P(LinuxStreamTest, DetectsAFinBehindUnreadBytes) {
  complete_handshake();
  ASSERT_TRUE(write_text(*client_, "unread"));
  EXPECT_FALSE(server_->detect_hang_up());
  client_->close_output();
  EXPECT_TRUE(wait_for_hang_up(*server_));
  EXPECT_EQ(runtime_->run_task(receive_all(*server_)).value(), "unread");
}

// The client is OpenSSL itself, because a TLS stream sends no close_notify.
class TlsAlertTest : public LinuxNetworkTest {
 protected:
  void SetUp() override {
    open_streams("", "key");
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_psk_client_callback(ssl_.get(), get_key);
    scope_.spawn(discard_result(server_->read(get_deadline())));
    while (SSL_connect(ssl_.get()) != 1) {
      ASSERT_TRUE(write_text(*client_, take_ciphertext()));
      const Buffer bytes = runtime_->run_task(client_->read(get_deadline())).value();
      ASSERT_GT(BIO_write(SSL_get_rbio(ssl_.get()), bytes.data(), std::ssize(bytes)), 0);
    }
    ASSERT_TRUE(write_text(*client_, encrypt_text("request")));
    runtime_->run_task(scope_.join_all());
  }
  static unsigned get_key(SSL* /*ssl*/, const char* /*hint*/, char* identity, unsigned capacity,
                          std::uint8_t* key, unsigned /*key_capacity*/) {
    OPENSSL_strlcpy(identity, "dodeca", capacity);
    SHA256(reinterpret_cast<const std::uint8_t*>("key"), 3, key);
    return SHA256_DIGEST_LENGTH;
  }
  std::string take_ciphertext() {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(ssl_.get())), 0);
    BIO_read(SSL_get_wbio(ssl_.get()), bytes.data(), std::ssize(bytes));
    return bytes;
  }
  std::string encrypt_text(const std::string& text) {
    SSL_write(ssl_.get(), text.data(), std::ssize(text));
    return take_ciphertext();
  }
  std::string encrypt_close_notify() {
    SSL_shutdown(ssl_.get());
    return take_ciphertext();
  }

  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_client_method()),
                                                             SSL_CTX_free};
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{SSL_new(context_.get()), SSL_free};
};

TEST_F(TlsAlertTest, CloseNotifyWithoutAFinIsAHangUp) {
  const std::string record = encrypt_text("pipelined");
  ASSERT_TRUE(write_text(*client_, record.substr(0, 10)));
  EXPECT_FALSE(server_->detect_hang_up());
  ASSERT_TRUE(write_text(*client_, record.substr(10)));
  EXPECT_FALSE(server_->detect_hang_up());
  ASSERT_TRUE(write_text(*client_, encrypt_close_notify()));
  ASSERT_TRUE(wait_for_hang_up(*server_));
  EXPECT_EQ(runtime_->run_task(receive_all(*server_)).value(), "pipelined");
  EXPECT_TRUE(write_text(*server_, "response"));
}

TEST_F(TlsAlertTest, InvalidRecordIsAHangUpAndFailsTheNextRead) {
  std::string record = encrypt_text("pipelined");
  record.back() ^= 1;
  ASSERT_TRUE(write_text(*client_, record));
  ASSERT_TRUE(wait_for_hang_up(*server_));
  EXPECT_TRUE(
      has_error_code(runtime_->run_task(server_->read(get_deadline())), ErrorCode::kUnavailable));
}

TEST_F(TlsAlertTest, SearchForAnAlertBuffersABoundedSizeAndKeepsAllBytes) {
  const std::string content = Random(1).draw_bytes(2 << 20);
  const Buffer records(encrypt_text(content));
  scope_.spawn(
      discard_result(client_->write({records, Buffer(encrypt_close_notify())}, kNoDeadline)));
  for (int index = 0; index < 100; ++index) {
    ASSERT_FALSE(server_->detect_hang_up());
    runtime_->run_task(runtime_->sleep_for(1ms));
  }
  runtime_->run_task(expect_content(*server_, content));
}

TEST_F(LinuxNetworkTest, TlsRejectsWrongKey) {
  open_streams("key", "other key");
  Result<Buffer> received;
  scope_.spawn(read_and_destroy(std::move(server_), received));
  EXPECT_TRUE(has_error_code(write_text(*client_, "data"), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_error_code(received, ErrorCode::kPermissionDenied));
}

TEST_F(LinuxNetworkTest, TlsRejectsPlaintextClient) {
  open_streams("", "key");
  ASSERT_TRUE(write_text(*client_, "this is not a TLS record"));
  EXPECT_TRUE(has_error_code(runtime_->run_task(server_->read(get_deadline())),
                             ErrorCode::kPermissionDenied));
}

TEST_F(LinuxNetworkTest, TlsClientSendsNoDataBeforeTheHandshake) {
  open_streams("key", "");
  scope_.spawn(discard_result(client_->write({Buffer("confidential")}, kNoDeadline)));
  const std::string wire_bytes(runtime_->run_task(server_->read(get_deadline()))->get_view());
  EXPECT_THAT(wire_bytes, testing::StartsWith("\x16\x03"));  // A handshake record.
  EXPECT_THAT(wire_bytes, testing::Not(testing::HasSubstr("confidential")));
}

TEST_F(LinuxNetworkTest, TlsClientOffersAnX25519KeyShare) {
  open_streams("key", "");
  scope_.spawn(discard_result(client_->write({Buffer("data")}, kNoDeadline)));
  const std::string client_hello(runtime_->run_task(server_->read(get_deadline()))->get_view());
  // The key_share extension with one entry: group 0x001d and a key of 32 bytes.
  const std::string key_share("\x00\x33\x00\x26\x00\x24\x00\x1d\x00\x20", 10);
  EXPECT_THAT(client_hello, testing::HasSubstr(key_share));
}

TEST_F(LinuxNetworkTest, TlsUpdatesItsKeyAtTheRecordLimit) {
  open_streams("", "key");
  ReceiveBuffer receive_buffer;
  auto transport = std::make_unique<BufferingStream>(*client_);
  const BufferChain& output = transport->output;
  const auto stream =
      create_tls_stream(*runtime_, receive_buffer, std::move(transport), TlsRole::kClient, "key");
  scope_.spawn(expect_content(*server_, std::string(kTlsRecordsPerKey + 2, 'x')));
  // An application record with one byte, its content type and the tag.
  constexpr std::size_t kDataRecordSize = 5 + 1 + 1 + 16;
  constexpr std::size_t kKeyUpdateRecordSize = 5 + 5 + 1 + 16;
  for (std::uint32_t index = 0; index < kTlsRecordsPerKey; ++index) {
    ASSERT_TRUE(write_text(*stream, "x"));
  }
  const std::size_t size_before_update = get_total_size(output);
  for (int index = 0; index < 2; ++index) ASSERT_TRUE(write_text(*stream, "x"));
  EXPECT_EQ(get_total_size(output) - size_before_update,
            kKeyUpdateRecordSize + 2 * kDataRecordSize);
  scope_.spawn(send_and_close(*client_, output));
  runtime_->run_task(scope_.join_all());
}

TEST_F(LinuxNetworkTest, LoopbackIsPlaintextByDefault) {
  runtime_ = LinuxRuntime::create();
  open_streams("key", "");
  scope_.spawn(send_and_close(*client_, {Buffer("data")}));
  EXPECT_EQ(runtime_->run_task(receive_all(*server_)).value(), "data");
}

TEST_F(LinuxNetworkTest, ConnectsFromTheSourceHost) {
  open_streams("", "");
  const auto stream = connect_to(listener_->get_address(), "", kLoopback.host + 5);
  ASSERT_TRUE(stream);
  EXPECT_EQ(runtime_->run_task(listener_->accept()).value()->get_remote_address().host,
            kLoopback.host + 5);
}

TEST_F(LinuxNetworkTest, ReportsRefusalAndAllowsImmediateRebind) {
  open_streams("", "");  // The accepted stream keeps the port reserved.
  const Address address = listener_->get_address();
  EXPECT_FALSE(runtime_->get_network().listen(address, {}));
  listener_.reset();
  EXPECT_TRUE(has_error_code(connect_to(address), ErrorCode::kUnavailable));
  EXPECT_TRUE(runtime_->get_network().listen(address, {}));
}

TEST_F(LinuxNetworkTest, ToleratesCancelledAcceptAndConnect) {
  open_streams("", "");
  const Address address = listener_->get_address();
  TaskScope().spawn(discard_result(listener_->accept()));
  TaskScope().spawn(discard_result(runtime_->get_network().connect(address, 0, {}, kNoDeadline)));
  EXPECT_TRUE(connect_to(address));
  EXPECT_TRUE(runtime_->run_task(listener_->accept()));
}

TEST_F(LinuxNetworkTest, AcceptSurvivesDescriptorExhaustion) {
  if (__has_feature(undefined_behavior_sanitizer)) {
    GTEST_SKIP() << "the vptr check opens a pipe, and reports a false error without descriptors";
  }
  open_streams("", "");
  const auto stream = connect_to(listener_->get_address());
  int accepted_count = 0;
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  scope_.spawn(count_connections(std::move(listener_), accepted_count));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(accepted_count, 0);
  while (accepted_count == 0 && !scope_.empty()) runtime_->run_task(runtime_->sleep_for(1ms));
  EXPECT_EQ(accepted_count, 1);
}

TEST_F(LinuxNetworkTest, SharedSocketsDivideTheConnectionsEvenlyAndExcludeOthers) {
  std::array<int, 2> counts{};
  const std::vector<SharedSocket> sockets = runtime_->open_shared_sockets(kLoopback, 2).value();
  Address address;
  for (int index = 0; index < 2; ++index) {
    std::unique_ptr<Listener> listener = runtime_->adopt_listener(sockets[index]);
    address = listener->get_address();
    scope_.spawn(count_connections(std::move(listener), counts[index]));
  }
  EXPECT_FALSE(runtime_->open_shared_sockets(address, 2));
  for (int index = 0; index < 64; ++index) {
    ASSERT_TRUE(connect_to(address));
    while (counts[0] + counts[1] <= index) runtime_->run_task(runtime_->sleep_for(1ms));
  }
  EXPECT_THAT(counts, testing::Each(32));
}

}  // namespace
}  // namespace dodeca
