#include <boost/container/flat_map.hpp>
#include <list>
#include <map>

#include "common/log.h"
#include "rpc/handshake.h"
#include "rpc/rpc.h"

namespace dodeca {
namespace {

// The limit applies to each method of a connection, so long polls cannot block other methods. The
// overhead stands for the state of a handler, and limits small requests to 16,384.
constexpr std::size_t kMaxInProgressBytes = 64 << 20;
constexpr std::size_t kRequestOverheadBytes = 4096;
// With this many unsent reply bytes, a connection defers its requests. It keeps reading them,
// because only input shows that the client has returned from an outage.
constexpr std::size_t kReplyBackpressureBytes = 32 << 20;
// With this many, the handlers that are still running get their responses replaced by an error.
constexpr std::size_t kMaxReplyBytes = 128 << 20;
// Only errors and pongs reach this many, for a client that keeps sending and never reads.
constexpr std::size_t kMaxUnsentBytes = kMaxReplyBytes + kMaxMessageSize + (16 << 20);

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

// The part of a connection that its handlers share. They can outlive the socket.
class Session {
 public:
  // Charges a request to its method for the lifetime of this object.
  class RequestCharge {
   public:
    RequestCharge(Session& session, const FrameHeader& request)
        : session_(session),
          method_(request.method),
          size_(request.payload_size + kRequestOverheadBytes) {
      session_.in_progress_bytes_[method_] += size_;
    }
    RequestCharge(const RequestCharge&) = delete;
    ~RequestCharge() { session_.in_progress_bytes_[method_] -= size_; }

   private:
    Session& session_;
    MethodId method_;
    std::size_t size_;
  };

  // `accepted_versions` belongs to the server, which outlives the handlers.
  Session(std::uint32_t wire_version, const WireVersionRange& accepted_versions)
      : wire_version_(wire_version), accepted_versions_(accepted_versions) {}

  Status check_wire_version() const {
    if (wire_version_ >= accepted_versions_.min_version) return {};
    return make_error(ErrorCode::kPermissionDenied,
                      "the cluster has feature_version={}, and this process supports only {}; "
                      "upgrade this process",
                      accepted_versions_.min_version, wire_version_);
  }

  Status check_admission(MethodId method) {
    DODECA_RETURN_IF_ERROR(check_wire_version());
    if (in_progress_bytes_[method] < kMaxInProgressBytes) return {};
    return make_error(ErrorCode::kOverloaded,
                      "in_progress_bytes={} of method={} reach the server's limit of {}",
                      in_progress_bytes_[method], method, kMaxInProgressBytes);
  }

  void send_reply(std::uint64_t call_id, Result<BufferChain> reply) {
    if (const Status status = check_wire_version(); !status) {
      reply = Failure(status.error());
    } else if (reply && get_total_size(*reply) > kMaxMessageSize) {
      reply = make_error(ErrorCode::kInternal, "response size={} exceeds the maximum of {}",
                         get_total_size(*reply), kMaxMessageSize);
    } else if (reply && unsent_bytes_ >= kMaxReplyBytes) {
      reply = make_error(ErrorCode::kOverloaded, "unsent reply bytes={} reach the limit of {}",
                         unsent_bytes_, kMaxReplyBytes);
    }
    send_frame(reply ? OutgoingFrame::create(FrameType::kResponse, call_id, std::move(*reply))
                     : OutgoingFrame::create(FrameType::kError, call_id,
                                             {Buffer(serialize(reply.error()))}));
  }

  void send_frame(OutgoingFrame frame) {
    if (is_closed_) return;
    unsent_bytes_ += frame.get_queued_size();
    queue_.push_back(std::move(frame));
    frame_queued_.notify_all();
  }

  Task<> write_replies(FrameStream& stream) {
    while (!is_closed_) {
      while (queue_.empty()) co_await frame_queued_.wait();
      co_await wait_for_ready_tasks();
      const std::size_t batch_bytes = unsent_bytes_;
      if (!co_await stream.write_frames(std::exchange(queue_, {}), kNoDeadline)) close();
      unsent_bytes_ -= batch_bytes;
      batch_written_.notify_all();
    }
  }

  bool is_congested() const { return !is_closed_ && unsent_bytes_ >= kReplyBackpressureBytes; }
  WaitListAwaiter wait_for_write() { return batch_written_.wait(); }
  Status check_unsent_bytes() const {
    if (unsent_bytes_ < kMaxUnsentBytes) return {};
    return make_error(ErrorCode::kOverloaded, "unsent_bytes={} reach the limit of {}",
                      unsent_bytes_, kMaxUnsentBytes);
  }

  // A deferred request is charged like a running one.
  void defer_request(IncomingFrame request) {
    const Status admission = check_admission(request.header.method);
    if (!admission) return send_reply(request.header.call_id, Failure(admission.error()));
    deferred_requests_.emplace_back(*this, std::move(request));
  }
  bool has_deferred_request() const { return !deferred_requests_.empty(); }
  IncomingFrame take_deferred_request() {
    IncomingFrame request = std::move(deferred_requests_.front().frame);
    deferred_requests_.pop_front();
    return request;
  }

  bool is_closed() const { return is_closed_; }
  void close() {
    is_closed_ = true;
    queue_.clear();
    deferred_requests_.clear();
  }

 private:
  struct DeferredRequest {
    DeferredRequest(Session& session, IncomingFrame request)
        : frame(std::move(request)), charge(session, frame.header) {}

    IncomingFrame frame;
    RequestCharge charge;
  };

  const std::uint32_t wire_version_;
  const WireVersionRange& accepted_versions_;
  boost::container::flat_map<MethodId, std::size_t> in_progress_bytes_;
  std::list<DeferredRequest> deferred_requests_;  // In order of arrival.
  std::vector<OutgoingFrame> queue_;
  std::size_t unsent_bytes_ = 0;  // Of `queue_` and of the write in progress.
  bool is_closed_ = false;
  Notifier frame_queued_;
  Notifier batch_written_;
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
  struct Method {
    TaskScope& scope;
    MethodHandler handler;
  };

  void register_method(MethodId method, TaskScope& scope, MethodHandler handler) override {
    const bool is_new_method =
        methods_.try_emplace(method, std::make_shared<Method>(scope, std::move(handler))).second;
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
          std::make_shared<Session>(stream.get_wire_version(), credentials_.wire_versions);
      TaskScope writer;
      writer.spawn(session->write_replies(stream));
      status = co_await read_requests(address, stream, session);
      outdated_clients_.erase(address);
      session->close();
    }
    if (status) co_return;
    log_debug("closed the RPC connection from address={}: {}", format_address(address),
              status.error().message);
  }

  Task<Status> read_requests(Address address, FrameStream& stream,
                             const std::shared_ptr<Session>& session) {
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
      DODECA_CO_RETURN_IF_ERROR(session->check_unsent_bytes());
      if (frame->header.type == FrameType::kRequest) {
        if (stream.get_wire_version() < credentials_.wire_versions.max_version) {
          outdated_clients_[address] = runtime_.get_time();
        }
        // An unknown method has nothing to wait for, and must not get a limit of its own.
        if ((session->is_congested() || session->has_deferred_request()) &&
            methods_.contains(frame->header.method)) {
          session->defer_request(std::move(*frame));
          if (deferred_dispatch.empty())
            deferred_dispatch.spawn(dispatch_deferred_requests(session));
        } else {
          dispatch_request(session, std::move(*frame));
        }
      } else if (frame->header.type == FrameType::kPing) {
        session->send_frame(OutgoingFrame::create(FrameType::kPong));
      } else {
        co_return make_error(ErrorCode::kCorruption, "unexpected frame type={} from a client",
                             to_integer(frame->header.type));
      }
    }
    co_return {};
  }

  Task<> dispatch_deferred_requests(std::shared_ptr<Session> session) {
    while (session->has_deferred_request()) {
      if (session->is_congested()) {
        co_await session->wait_for_write();
      } else {
        dispatch_request(session, session->take_deferred_request());
      }
    }
  }

  void dispatch_request(const std::shared_ptr<Session>& session, IncomingFrame request) {
    const auto method = methods_.find(request.header.method);
    const Status admission =
        method != methods_.end()
            ? session->check_admission(request.header.method)
            : make_error(ErrorCode::kUnavailable, "address={} has no handler for method={}",
                         format_address(get_address()), request.header.method);
    if (!admission) return session->send_reply(request.header.call_id, Failure(admission.error()));
    method->second->scope.spawn(execute_request(session, method->second, std::move(request)));
  }

  static Task<> execute_request(std::shared_ptr<Session> session, std::shared_ptr<Method> method,
                                IncomingFrame request) {
    const Session::RequestCharge charge(*session, request.header);
    session->send_reply(request.header.call_id,
                        co_await method->handler(std::move(request.payload)));
  }

  Runtime& runtime_;
  ClusterCredentials credentials_;
  std::unique_ptr<Listener> listener_;
  // A running request refers to its entry, which a later registration must not move.
  boost::container::flat_map<MethodId, std::shared_ptr<Method>> methods_;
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
