#include "http/proxy_protocol.h"

#include <cstring>
#include <deque>

#include "common/log.h"
#include "http/text.h"
#include "runtime/synchronization.h"

namespace dodeca {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kVersion2Signature = "\r\n\r\n\0\r\nQUIT\n"sv;
constexpr std::size_t kVersion2PrefixSize = 16;
constexpr std::size_t kMinVersion1Size = "PROXY UNKNOWN\r\n"sv.size();
constexpr std::size_t kMaxVersion1Size = 107;
constexpr std::size_t kMaxPendingCount = 256;
constexpr Duration kHeaderTimeout = 10s;
// Applies while no further connection can be accepted. It covers one retransmission.
constexpr Duration kOverloadHeaderTimeout = 300ms;
constexpr Duration kMinLogInterval = 10s;

Failure make_header_error() {
  return make_error(ErrorCode::kInvalidArgument, "it does not begin with a valid PROXY header");
}

Result<ProxyHeader> parse_version1(std::string_view bytes) {
  if (!bytes.ends_with("\r\n")) {
    if (bytes.size() >= kMaxVersion1Size) return make_header_error();
    return ProxyHeader{bytes.ends_with('\r') ? 1U : 2U};
  }
  if (bytes.starts_with("PROXY UNKNOWN")) return ProxyHeader();
  if (!consume_prefix(bytes, "PROXY TCP4 ") && !consume_prefix(bytes, "PROXY TCP6 "))
    return make_header_error();
  const std::optional<IpAddress> client = parse_ip_address(take_token(bytes, ' '));
  if (!client) return make_header_error();
  return ProxyHeader{0, client};
}

// Each field has a type, a length of 2 bytes and a value.
bool has_tls_field(std::string_view fields) {
  constexpr std::uint8_t kSslType = 0x20;
  constexpr std::uint8_t kClientSslFlag = 0x01;
  const auto get_byte = [&](std::size_t index) { return static_cast<std::uint8_t>(fields[index]); };
  while (fields.size() > 3) {
    const std::size_t size = 3 + 256 * std::size_t{get_byte(1)} + get_byte(2);
    if (size > fields.size()) break;
    if (get_byte(0) == kSslType) return size > 3 && (get_byte(3) & kClientSslFlag) != 0;
    fields.remove_prefix(size);
  }
  return false;
}

Result<ProxyHeader> parse_version2(std::string_view bytes) {
  constexpr std::uint8_t kLocalCommand = 0x20;
  constexpr std::uint8_t kProxyCommand = 0x21;
  constexpr std::uint8_t kTcp4 = 0x11;
  constexpr std::uint8_t kTcp6 = 0x21;
  if (bytes.size() < kVersion2PrefixSize) return ProxyHeader{kVersion2PrefixSize - bytes.size()};
  const auto get_byte = [&](std::size_t index) { return static_cast<std::uint8_t>(bytes[index]); };
  if (get_byte(12) != kLocalCommand && get_byte(12) != kProxyCommand) return make_header_error();
  const std::size_t size = kVersion2PrefixSize + 256 * std::size_t{get_byte(14)} + get_byte(15);
  if (bytes.size() < size) return ProxyHeader{size - bytes.size()};
  if (get_byte(12) == kLocalCommand || (get_byte(13) != kTcp4 && get_byte(13) != kTcp6))
    return ProxyHeader();
  // The source address is followed by that of the destination, and two ports.
  const std::size_t address_size = get_byte(13) == kTcp4 ? 4 : 16;
  const std::size_t fields_offset = kVersion2PrefixSize + 2 * address_size + 4;
  if (size < fields_offset) return make_header_error();
  IpAddress client = make_ip_address({});
  std::memcpy(&client.bytes[client.bytes.size() - address_size], &bytes[kVersion2PrefixSize],
              address_size);
  return ProxyHeader{0, client, has_tls_field(bytes.substr(fields_offset, size - fields_offset))};
}

// The headers are read concurrently, so that a slow one delays no other connection.
class ProxyListener final : public Listener {
 public:
  ProxyListener(Runtime& runtime, std::unique_ptr<Listener> listener, IpNetworks proxies)
      : runtime_(runtime), listener_(std::move(listener)), proxies_(std::move(proxies)) {
    tasks_.spawn(accept_connections());
  }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    while (ready_.empty()) co_await became_ready_.wait();
    Connection connection = std::move(ready_.front());
    ready_.pop_front();
    co_return std::move(connection.stream);
  }

  Address get_address() const override { return listener_->get_address(); }

 private:
  struct Connection {
    Semaphore::Permit permit;
    Result<std::unique_ptr<Stream>> stream;
  };

  Task<> accept_connections() {
    while (true) {
      Connection connection{co_await permits_.acquire()};
      connection.stream = co_await listener_->accept();
      const bool has_failed = !connection.stream;
      tasks_.spawn(admit_connection(std::move(connection)));
      // The caller of accept pauses after an error.
      while (has_failed && !ready_.empty()) co_await runtime_.sleep_for(100ms);
    }
  }

  Task<> admit_connection(Connection connection) {
    Stream* const stream = connection.stream ? connection.stream->get() : nullptr;
    if (stream != nullptr &&
        contains_address(proxies_, make_ip_address(stream->get_remote_address()))) {
      const Status status = co_await read_header(*stream);
      if (has_error_code(status, ErrorCode::kInvalidArgument) &&
          runtime_.get_time() >= next_log_time_) {
        next_log_time_ = runtime_.get_time() + kMinLogInterval;
        log_warning("closed a connection from address={}, which is in proxy_protocol_from: {}",
                    format_address(stream->get_remote_address()), status.error().message);
      }
      if (!status) co_return;
    }
    ready_.push_back(std::move(connection));
    became_ready_.notify_all();
  }

  Task<Status> read_header(Stream& stream) {
    const TimePoint deadline = runtime_.get_time() + kHeaderTimeout;
    for (std::string bytes;;) {
      const Result<ProxyHeader> header = parse_proxy_header(bytes);
      DODECA_CO_RETURN_IF_ERROR(header);
      if (header->client) stream.proxied_host = format_ip_address(*header->client);
      stream.is_proxied_from_tls = header->is_from_tls;
      if (header->missing_size == 0) co_return {};
      const Buffer destination = Buffer::allocate(header->missing_size);
      const Result<Buffer> input = co_await stream.read_into(
          destination, std::min(deadline, runtime_.get_time() + kOverloadHeaderTimeout));
      if (has_error_code(input, ErrorCode::kTimeout) && runtime_.get_time() < deadline &&
          permits_.try_acquire()) {
        continue;
      }
      DODECA_CO_RETURN_IF_ERROR(input);
      if (input->empty()) co_return make_error(ErrorCode::kUnavailable, "the proxy has closed");
      bytes += input->get_view();
    }
  }

  Runtime& runtime_;
  std::unique_ptr<Listener> listener_;
  IpNetworks proxies_;
  Semaphore permits_{kMaxPendingCount};
  std::deque<Connection> ready_;
  Notifier became_ready_;
  TimePoint next_log_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace

Result<ProxyHeader> parse_proxy_header(std::string_view bytes) {
  if (bytes.size() < kMinVersion1Size) return ProxyHeader{kMinVersion1Size - bytes.size()};
  if (bytes.starts_with(kVersion2Signature)) return parse_version2(bytes);
  if (bytes.starts_with("PROXY ")) return parse_version1(bytes);
  return make_header_error();
}

std::unique_ptr<Listener> create_proxy_listener(Runtime& runtime,
                                                std::unique_ptr<Listener> listener,
                                                IpNetworks proxies) {
  if (proxies.empty()) return listener;
  return std::make_unique<ProxyListener>(runtime, std::move(listener), std::move(proxies));
}

}  // namespace dodeca
