#include <boost/container/flat_map.hpp>
#include <map>

#include "common/log.h"
#include "rpc/handshake.h"
#include "rpc/server_session.h"

namespace dodeca {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
// Every gateway polls a monitor more often. A silent connection may be that of a dead host.
constexpr Duration kClientActivityWindow = 5s;
constexpr Duration kMinOutageDuration = 2s;

// Tells a partition from a saturated link, which can starve one connection of a host while requests
// keep arriving on the others.
struct HostActivity {
  void record_frame(TimePoint now) {
    if (std::exchange(frame_time, now) <= now - kMinOutageDuration) outage_end_time = now;
  }

  TimePoint frame_time;
  TimePoint outage_end_time = TimePoint::min();
};

class ListeningRpcServer final : public RpcServer {
 public:
  ListeningRpcServer(Runtime& runtime, ClusterCredentials credentials,
                     std::unique_ptr<Listener> listener)
      : runtime_(runtime), credentials_(std::move(credentials)), listener_(std::move(listener)) {
    connections_.spawn(accept_connections());
  }

  Address get_address() const override { return listener_->get_address(); }
  const ClusterCredentials& get_credentials() const override { return credentials_; }

  void raise_min_wire_version(std::uint32_t version) override {
    credentials_.wire_versions.raise_min_version(version);
  }

  std::set<std::uint32_t> list_outdated_client_hosts() const override {
    std::set<std::uint32_t> hosts;
    for (const auto& [address, request_time] : outdated_clients_) {
      if (runtime_.get_time() - request_time < kClientActivityWindow) hosts.insert(address.host);
    }
    return hosts;
  }

 private:
  using SessionPointer = std::shared_ptr<ServerSession>;

  void register_method(MethodId method, MethodHandler handler) override {
    const bool is_new_method =
        methods_.try_emplace(method, std::make_unique<MethodHandler>(std::move(handler))).second;
    DODECA_CHECK(is_new_method);
  }

  Task<> accept_connections() {
    co_await wait_for_ready_tasks();  // Lets the creator register its handlers.
    while (true) {
      Result<std::unique_ptr<Stream>> stream = co_await listener_->accept();
      if (stream) {
        if (handshakes_.size() >= kMaxPendingHandshakeCount) {
          // Refusing the newest instead would let idle connections lock every peer out.
          finish_handshake(
              handshakes_.begin()->first,
              make_error(ErrorCode::kOverloaded, "pending_handshake_count={}", handshakes_.size()));
          co_await runtime_.yield_to_event_loop();
        }
        connections_.spawn(serve_connection(std::move(*stream)));
      } else {
        log_warning("cannot accept an RPC connection: {}", stream.error().message);
        co_await runtime_.sleep_for(kAcceptRetryDelay);
      }
    }
  }

  Task<Status> authenticate_client(FrameStream& stream) {
    const Future<Status> outcome = handshakes_[++accepted_count_];
    TaskScope scope;
    scope.spawn(run_handshake(accepted_count_, stream));
    co_return co_await outcome;
  }

  Task<> run_handshake(std::uint64_t number, FrameStream& stream) {
    finish_handshake(number, co_await run_server_handshake(runtime_, credentials_, stream));
  }

  void finish_handshake(std::uint64_t number, Status status) {
    if (const auto entry = handshakes_.extract(number)) entry.mapped().set_value(std::move(status));
  }

  Task<> serve_connection(std::unique_ptr<Stream> transport) {
    const Address address = transport->get_remote_address();
    FrameStream stream(std::move(transport));
    Status status = co_await authenticate_client(stream);
    if (status) {
      const auto session =
          std::make_shared<ServerSession>(stream.get_wire_version(), credentials_.wire_versions);
      TaskScope writer;
      writer.spawn(session->write_replies(runtime_, stream));
      status = co_await read_requests(address, stream, session);
      outdated_clients_.erase(address);
      session->close();
    }
    if (status) co_return;
    log_debug("closed the RPC connection from address={}: {}", format_address(address),
              status.error().message);
  }

  Task<Status> read_requests(Address address, FrameStream& stream, const SessionPointer& session) {
    TimePoint frame_time = runtime_.get_time();
    HostActivity& activity =
        host_activities_.try_emplace(address.host, HostActivity{frame_time}).first->second;
    TaskScope deferred_dispatch;
    while (!session->is_closed()) {
      Result<IncomingFrame> frame = co_await stream.read_frame(kMaxMessageSize, kNoDeadline);
      DODECA_CO_RETURN_IF_ERROR(frame);
      const TimePoint previous_frame_time = std::exchange(frame_time, runtime_.get_time());
      activity.record_frame(frame_time);
      if (activity.outage_end_time > previous_frame_time && stream.is_backing_off()) {
        // Every reply, and a FIN, would wait for the next retransmission. The client cannot tell
        // that from a busy server, because its segments are acknowledged.
        stream.reset_on_close();
        co_return make_error(ErrorCode::kTimeout, "the client has returned during TCP's backoff");
      }
      for (std::optional next = std::move(*frame); next; next = stream.take_buffered_frame()) {
        if (stream.get_wire_version() < credentials_.wire_versions.max_version &&
            next->header.type == FrameType::kRequest) {
          outdated_clients_[address] = frame_time;
        }
        DODECA_CO_RETURN_IF_ERROR(handle_frame(session, std::move(*next), deferred_dispatch));
      }
    }
    co_return {};
  }

  Status handle_frame(const SessionPointer& session, IncomingFrame&& frame,
                      TaskScope& deferred_dispatch) {
    DODECA_RETURN_IF_ERROR(session->check_unsent_bytes());
    if (frame.header.type == FrameType::kPing) {
      session->send_pong();
    } else if (frame.header.type != FrameType::kRequest) {
      return make_error(ErrorCode::kCorruption, "unexpected frame type={} from a client",
                        to_integer(frame.header.type));
    } else if ((session->is_congested() || session->has_deferred_request()) &&
               methods_.contains(frame.header.method)) {
      // An unknown method has nothing to wait for, and must not get a limit of its own.
      session->defer_request(std::move(frame));
      if (deferred_dispatch.empty()) deferred_dispatch.spawn(dispatch_deferred_requests(session));
    } else {
      dispatch_request(session, std::move(frame));
    }
    return {};
  }

  Task<> dispatch_deferred_requests(SessionPointer session) {
    while (session->has_deferred_request()) {
      if (session->is_congested()) {
        co_await session->wait_for_write();
      } else {
        dispatch_request(session, session->take_deferred_request());
      }
    }
  }

  void dispatch_request(const SessionPointer& session, IncomingFrame&& request) {
    const auto method = methods_.find(request.header.method);
    const Status admission =
        method != methods_.end()
            ? session->check_admission(request.header.method)
            : make_error(ErrorCode::kUnavailable, "address={} has no handler for method={}",
                         format_address(get_address()), request.header.method);
    const FrameHeader& header = request.header;
    if (!admission) return session->send_error(header.call_id, admission.error());
    (*method->second)(std::move(request.payload),
                      {session, header.method, header.call_id, header.payload_size});
  }

  Runtime& runtime_;
  ClusterCredentials credentials_;
  std::unique_ptr<Listener> listener_;
  // A running request refers to its entry, which a later registration must not move.
  boost::container::flat_map<MethodId, std::unique_ptr<MethodHandler>> methods_;
  std::map<std::uint64_t, Future<Status>> handshakes_;     // Pending, by order of arrival.
  std::map<Address, TimePoint> outdated_clients_;          // With the time of the last request.
  std::map<std::uint32_t, HostActivity> host_activities_;  // Of authenticated clients.
  std::uint64_t accepted_count_ = 0;
  TaskScope connections_;
};

}  // namespace

Result<std::unique_ptr<RpcServer>> RpcServer::create(Runtime& runtime,
                                                     ClusterCredentials credentials,
                                                     Address address) {
  auto listener = runtime.get_network().listen(address, make_stream_options(credentials));
  DODECA_RETURN_IF_ERROR(listener);
  return std::make_unique<ListeningRpcServer>(runtime, std::move(credentials),
                                              std::move(*listener));
}

}  // namespace dodeca
