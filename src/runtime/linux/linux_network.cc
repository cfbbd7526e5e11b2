#include "runtime/linux/linux_network.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <system_error>

#include "common/log.h"
#include "runtime/linux/connection_balancer.h"
#include "runtime/linux/file_mapping.h"
#include "runtime/linux/gather_list.h"
#include "runtime/linux/memory_file.h"
#include "runtime/linux/tls_stream.h"

namespace dodeca {
namespace {

using Connection = ConnectionBalancer::Connection;

constexpr int kEstablishedState = 1;  // TCP_ESTABLISHED, which <linux/tcp.h> lacks.
constexpr Duration kMaxHangUpDelay = 500ms;
using Context = LinuxNetwork::Context;

constexpr Duration kAcceptRetryDelay = 50ms;
// Of a gateway's connections. Without it, the kernel takes megabytes of a download that the client
// has paused, and the read-ahead grows as if they had been consumed.
constexpr int kMaxUnsentSize = 256 << 10;
constexpr std::size_t kMaxUninterruptedReadSize = 64 << 10;

Failure make_socket_error(std::string_view operation, Address address, int error_number) {
  return make_error(ErrorCode::kUnavailable, "{} address={}: {}", operation,
                    format_address(address), std::system_category().message(error_number));
}

Failure make_timeout_error(std::string_view operation, Address address) {
  return make_error(ErrorCode::kTimeout, "{} address={}: deadline exceeded", operation,
                    format_address(address));
}

// The argument of the socket calls that take or return an address.
struct SocketAddress {
  explicit SocketAddress(Address address = {})
      : value{.sin_family = AF_INET,
              .sin_port = htons(address.port),
              .sin_addr = {htonl(address.host)}} {}

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&value); }
  Address get_address() const { return {ntohl(value.sin_addr.s_addr), ntohs(value.sin_port)}; }

  sockaddr_in value;
  socklen_t size = sizeof(value);
};

Address get_local_address(int socket) {
  SocketAddress address;
  getsockname(socket, address.get_pointer(), &address.size);
  return address.get_address();
}

bool enable_option(const FileDescriptor& socket, int level, int option) {
  const int value = 1;
  return setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0;
}

bool bind_socket(const FileDescriptor& socket, Address address) {
  SocketAddress argument(address);
  return bind(socket.get(), argument.get_pointer(), argument.size) == 0;
}

// Accepted sockets inherit these options. Keepalive frees the connections of a lost machine.
FileDescriptor create_socket(Address address) {
  FileDescriptor result(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (result.is_valid()) {
    enable_option(result, IPPROTO_TCP, TCP_NODELAY);
    enable_option(result, SOL_SOCKET, SO_KEEPALIVE);
    // Loopback has no congestion, and the pacing of a default such as BBR only costs timers there.
    if (address.is_loopback()) setsockopt(result.get(), IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  }
  return result;
}

Result<FileDescriptor> open_listening_socket(Address address, bool joins_shared_port) {
  FileDescriptor socket = create_socket(address);
  if (!socket.is_valid() || !enable_option(socket, SOL_SOCKET, SO_REUSEADDR) ||
      (joins_shared_port && !enable_option(socket, SOL_SOCKET, SO_REUSEPORT)) ||
      !bind_socket(socket, address) || listen(socket.get(), SOMAXCONN) != 0) {
    return make_socket_error("listen on", address, errno);
  }
  return socket;
}

class TcpStream final : public Stream {
 public:
  TcpStream(Context& context, Connection connection)
      : context_(context),
        socket_(context.poller, std::move(connection.socket)),
        remote_address_(connection.remote_address),
        charge_(std::move(connection.charge)) {}

  Task<Status> wait_until_connected(TimePoint deadline) {
    if (!co_await wait_until_ready(socket_.output, deadline)) {
      co_return make_timeout_error("connect to", remote_address_);
    }
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number != 0) co_return make_socket_error("connect to", remote_address_, error_number);
    co_return {};
  }

  Task<Result<Buffer>> read(TimePoint deadline) override { return receive_bytes({}, deadline); }
  Task<Result<Buffer>> read_into(const Buffer& destination, TimePoint deadline) override {
    return receive_bytes(destination, deadline);
  }
  Buffer read_available_bytes() override {
    notify_read_observer();
    const std::span<char> space = context_.receive_buffer.get_free_space();
    const ssize_t size = recv(socket_.get(), space.data(), space.size(), 0);
    return size > 0 ? context_.receive_buffer.take_bytes(size) : Buffer();
  }

  Task<Status> write(BufferChain data, TimePoint deadline) override {
    for (std::span<const Buffer> remainder = data; !remainder.empty();) {
      const auto mapped = std::ranges::find_if(remainder, [](const Buffer& buffer) {
        return find_file_position(buffer) || MemoryFile::find_position(buffer);
      });
      const bool has_mapped_buffer = mapped != remainder.end();
      for (GatherList unwritten({remainder.begin(), mapped}); !unwritten.empty();) {
        const std::span<iovec> vectors = unwritten.get_vectors();
        const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
        const ssize_t size =
            sendmsg(socket_.get(), &message, MSG_NOSIGNAL | (has_mapped_buffer ? MSG_MORE : 0));
        if (size >= 0) {
          unwritten.consume_bytes(size);
          continue;
        }
        if (errno != EAGAIN) co_return make_socket_error("write to", remote_address_, errno);
        DODECA_CO_RETURN_IF_ERROR(co_await wait_until_writable(deadline));
      }
      if (!has_mapped_buffer) break;
      DODECA_CO_RETURN_IF_ERROR(co_await send_file_range(*mapped, deadline));
      remainder = {mapped + 1, remainder.end()};
    }
    co_return {};
  }

  void close_output() override { shutdown(socket_.get(), SHUT_WR); }
  void reset_on_close(bool is_enabled) override {
    const linger option{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
    setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
  }
  Address get_remote_address() const override { return remote_address_; }
  int count_retransmission_timeouts() const override { return get_tcp_info().tcpi_retransmits; }
  Duration get_min_round_trip_time() const override { return get_tcp_info().tcpi_min_rtt * 1us; }
  Duration get_input_age() const override { return get_tcp_info().tcpi_last_data_recv * 1ms; }
  bool has_unread_input() const override {
    char byte = 0;
    return recv(socket_.get(), &byte, 1, MSG_PEEK) > 0;
  }
  void set_read_observer(ReadObserver& observer) override {
    read_observer_ = &observer;
    // The handshake has started this timer of the kernel.
    const Duration connection_age = get_tcp_info().tcpi_last_data_sent * 1ms;
    socket_.min_input_time =
        std::max(socket_.min_input_time, context_.runtime.get_time() - connection_age);
  }
  Duration get_hang_up_age() const override {
    // A delayed acknowledgement would add to get_hang_up_delay().
    const int is_enabled = 1;
    setsockopt(socket_.get(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
    const tcp_info info = get_tcp_info();
    return info.tcpi_state == kEstablishedState ? 0ms : (info.tcpi_last_data_recv + 1) * 1ms;
  }
  Duration get_hang_up_delay() const override {
    // tcpi_rtt includes the peer's delayed acknowledgements, of 40 ms or more.
    return std::min<Duration>(2 * get_min_round_trip_time() + 1ms, kMaxHangUpDelay);
  }
  bool has_unsent_bytes() const override { return get_tcp_info().tcpi_notsent_bytes > 0; }
  bool has_unacknowledged_bytes() const override {
    const tcp_info info = get_tcp_info();
    return info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0;
  }

 private:
  tcp_info get_tcp_info() const {
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return info;
  }

  void notify_read_observer() {
    if (read_observer_ != nullptr) read_observer_->observe_read(socket_.min_input_time);
  }

  // Uses the thread's receive buffer if `destination` is empty.
  Task<Result<Buffer>> receive_bytes(Buffer destination, TimePoint deadline) {
    // A fast sender must not starve the other streams and the timers.
    if (socket_.input.is_ready && uninterrupted_read_size_ >= kMaxUninterruptedReadSize) {
      uninterrupted_read_size_ = 0;
      co_await context_.runtime.yield_to_event_loop();
    }
    while (true) {
      // Not wait_until_ready, whose frame would be one more cache miss for every message.
      if (!socket_.input.is_ready) {
        co_await socket_.input.became_ready.wait_until(context_.runtime, deadline);
      }
      if (!socket_.input.is_ready) co_return make_timeout_error("read from", remote_address_);
      notify_read_observer();
      const std::span<char> space =
          destination.empty() ? context_.receive_buffer.get_free_space()
                              : std::span(destination.get_mutable_data(), destination.size());
      const ssize_t size = recv(socket_.get(), space.data(), space.size(), 0);
      if (size < 0 && errno != EAGAIN) {
        co_return make_socket_error("read from", remote_address_, errno);
      }
      // A short read has drained the socket, which saves the read that would return EAGAIN.
      const bool is_full = size == std::ssize(space);
      uninterrupted_read_size_ = is_full ? uninterrupted_read_size_ + size : 0;
      socket_.input.is_ready = is_full || (size >= 0 && socket_.has_hung_up) || size == 0;
      if (size < 0) continue;
      co_return destination.empty() ? context_.receive_buffer.take_bytes(size)
                                    : destination.get_slice(0, size);
    }
  }

  // Unlike sendmsg, sendfile can raise SIGPIPE, which the daemons ignore.
  Task<Status> send_file_range(const Buffer& buffer, TimePoint deadline) {
    const std::optional<FilePosition> disk_position = find_file_position(buffer);
    FilePosition position = disk_position ? *disk_position : *MemoryFile::find_position(buffer);
    for (std::size_t size = buffer.size(); size > 0;) {
      const ssize_t sent_size =
          sendfile(socket_.get(), position.descriptor, &position.offset, size);
      if (sent_size > 0) {
        size -= sent_size;
      } else if (sent_size < 0 && errno == EAGAIN) {
        DODECA_CO_RETURN_IF_ERROR(co_await wait_until_writable(deadline));
      } else if (!disk_position) {
        // The receiver does not verify these bytes, so zeros must not replace them.
        co_return make_socket_error("write to", remote_address_, sent_size < 0 ? errno : EIO);
      } else {
        // An error of the file leaves the stream usable. One of the socket also fails this write.
        co_return co_await write({read_or_zero_fill(position, size)}, deadline);
      }
    }
    co_return {};
  }

  // Call after EAGAIN.
  Task<Status> wait_until_writable(TimePoint deadline) {
    socket_.output.is_ready = false;
    if (co_await wait_until_ready(socket_.output, deadline)) co_return {};
    co_return make_timeout_error("write to", remote_address_);
  }

  // Readiness takes precedence over an expired deadline.
  Task<bool> wait_until_ready(PolledDescriptor::Readiness& readiness, TimePoint deadline) {
    if (!readiness.is_ready) co_await readiness.became_ready.wait_until(context_.runtime, deadline);
    co_return readiness.is_ready;
  }

  Context& context_;
  PolledDescriptor socket_;
  Address remote_address_;
  std::shared_ptr<const void> charge_;
  ReadObserver* read_observer_ = nullptr;
  std::size_t uninterrupted_read_size_ = 0;  // Since the event loop last ran.
};

// Both ends see the same pair of addresses, so they take the same decision.
std::unique_ptr<Stream> apply_options(Context& context, std::unique_ptr<Stream> stream, int socket,
                                      const StreamOptions& options, TlsRole role) {
  if (options.preshared_key.empty()) return stream;
  if (!context.encrypts_loopback && stream->get_remote_address().is_loopback() &&
      get_local_address(socket).is_loopback()) {
    return stream;
  }
  return create_tls_stream(context.runtime, context.receive_buffer, std::move(stream), role,
                           options.preshared_key);
}

class TcpListener final : public Listener {
 public:
  // `balancer` may be null.
  TcpListener(Context& context, FileDescriptor socket, StreamOptions options,
              std::shared_ptr<ConnectionBalancer> balancer)
      : context_(context),
        socket_(context.poller, std::move(socket)),
        options_(std::move(options)) {
    if (balancer) member_.emplace(std::move(balancer), context.poller, socket_.input.became_ready);
  }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    bool has_logged_error = false;
    while (true) {
      if (auto connection = member_ ? member_->take_connection() : std::nullopt) {
        co_return create_stream(std::move(*connection));
      }
      SocketAddress remote;
      const int socket =
          accept4(socket_.get(), remote.get_pointer(), &remote.size, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (socket >= 0) {
        Connection connection{FileDescriptor(socket), remote.get_address()};
        if (!member_) co_return create_stream(std::move(connection));
        member_->assign_connection(std::move(connection));
        continue;
      }
      const int error_number = errno;
      if (error_number == EAGAIN) {
        co_await socket_.input.became_ready.wait();
      } else if (error_number != ECONNABORTED) {
        // Typically EMFILE. The connection stays in the backlog until a descriptor is free.
        if (!std::exchange(has_logged_error, true)) {
          log_warning("{}",
                      make_socket_error("accept on", get_address(), error_number).value().message);
        }
        co_await context_.runtime.sleep_for(kAcceptRetryDelay);
      }
    }
  }

  Address get_address() const override { return get_local_address(socket_.get()); }

 private:
  std::unique_ptr<Stream> create_stream(Connection connection) {
    const int socket = connection.socket.get();
    return apply_options(context_, std::make_unique<TcpStream>(context_, std::move(connection)),
                         socket, options_, TlsRole::kServer);
  }

  Context& context_;
  PolledDescriptor socket_;
  StreamOptions options_;
  std::optional<ConnectionBalancer::Member> member_;
};

}  // namespace

Result<std::unique_ptr<Listener>> LinuxNetwork::listen(Address address, StreamOptions options) {
  Result<FileDescriptor> socket = open_listening_socket(address, /*joins_shared_port=*/false);
  DODECA_RETURN_IF_ERROR(socket);
  return std::make_unique<TcpListener>(context_, std::move(*socket), std::move(options), nullptr);
}

Task<Result<std::unique_ptr<Stream>>> LinuxNetwork::connect(Address address,
                                                            std::uint32_t source_host,
                                                            StreamOptions options,
                                                            TimePoint deadline) {
  FileDescriptor socket = create_socket(address);
  if (!socket.is_valid()) co_return make_socket_error("connect to", address, errno);
  // Without IP_BIND_ADDRESS_NO_PORT, bind would reserve a source port for all destinations.
  if (source_host != 0 && !(enable_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT) &&
                            bind_socket(socket, {source_host}))) {
    co_return make_socket_error("connect from", {source_host}, errno);
  }
  const int descriptor = socket.get();
  SocketAddress remote(address);
  if (::connect(descriptor, remote.get_pointer(), remote.size) != 0 && errno != EINPROGRESS) {
    co_return make_socket_error("connect to", address, errno);
  }
  auto stream = std::make_unique<TcpStream>(context_, Connection{std::move(socket), address});
  DODECA_CO_RETURN_IF_ERROR(co_await stream->wait_until_connected(deadline));
  co_return apply_options(context_, std::move(stream), descriptor, options, TlsRole::kClient);
}

Result<std::vector<SharedSocket>> LinuxNetwork::open_shared_sockets(Address address, int count) {
  std::vector<FileDescriptor> sockets;
  for (int index = 0; index < count; ++index) {
    // The first socket binds exclusively, so it cannot join the sockets of another process.
    Result<FileDescriptor> socket = open_listening_socket(address, /*joins_shared_port=*/index > 0);
    DODECA_RETURN_IF_ERROR(socket);
    enable_option(*socket, SOL_SOCKET, SO_REUSEPORT);
    setsockopt(socket->get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentSize, sizeof(int));
    address = get_local_address(socket->get());
    sockets.push_back(std::move(*socket));
  }
  const auto balancer = std::make_shared<ConnectionBalancer>();
  std::vector<SharedSocket> shared_sockets;
  shared_sockets.reserve(sockets.size());
  for (FileDescriptor& socket : sockets) shared_sockets.push_back({socket.release(), balancer});
  return shared_sockets;
}

std::unique_ptr<Listener> LinuxNetwork::adopt_listener(SharedSocket socket) {
  return std::make_unique<TcpListener>(context_, FileDescriptor(socket.descriptor), StreamOptions(),
                                       std::move(socket.balancer));
}

}  // namespace dodeca
