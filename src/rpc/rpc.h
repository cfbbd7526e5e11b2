#pragma once

// Authenticated request/response calls, multiplexed over one connection per peer.
//
// A request type is a serializable aggregate with two more members:
//   static constexpr MethodId kMethod = ...;
//   using Response = ...;
// It may also declare `static constexpr bool kIsRelayed = true`; see the RpcClient constructor.

#include <functional>
#include <memory>
#include <string>

#include "common/address.h"
#include "common/ids.h"
#include "common/serialization.h"
#include "protocol/method_id.h"
#include "rpc/responder.h"
#include "rpc/wire_version.h"
#include "runtime/synchronization.h"

namespace dodeca {

inline constexpr std::size_t kMaxMessageSize = 64 << 20;

using ReplyCallback = std::function<void(Result<Buffer>)>;
class CallRelay;

// Both ends of a connection prove that they know `secret`, without sending it.
struct ClusterCredentials {
  ClusterId cluster_id{};
  std::string secret;
  WireVersionRange wire_versions = kSupportedWireVersions;
  // The next or the previous secret during a rotation. A server uses only `secret`, and a client
  // tries both.
  std::string alternate_secret;
};

class RpcClient {
 public:
  // Connections originate from `source_host`, or from any address if that is 0.
  //
  // If `relay` is not null, it carries the calls whose type has kIsRelayed, unless the request or
  // the method's recent responses are large. A relayed call never overtakes a large request to its
  // peer; otherwise relayed and direct calls are not ordered. The event loop must not run between
  // the destructions of the client and of the relay.
  RpcClient(Runtime& runtime, ClusterCredentials credentials, std::uint32_t source_host,
            CallRelay* relay = nullptr);
  // Pending calls never complete. A completion callback must not destroy the client.
  ~RpcClient();

  // Starts the call at once; it completes later, never inside this function. Requests to one peer
  // are sent in order, and those of one event-loop iteration share a system call. A call is never
  // repeated, and a failed call may have been executed. Besides the error of the handler, it
  // returns kTimeout, kUnavailable (no connection), kPermissionDenied (wrong credentials) or
  // kOverloaded (too many bytes are queued for the peer).
  template <class Request>
  Future<Result<typename Request::Response>> call(Address address, const Request& request,
                                                  Duration timeout) {
    return prepare_call(address, request, timeout).start_with_future();
  }

  // Like call, for work that no client has asked for. It waits in the client's CongestionWindow, so
  // other calls may overtake it. `timeout` begins after that.
  template <class Request>
  Future<Result<typename Request::Response>> call_in_background(Address address,
                                                                const Request& request,
                                                                Duration timeout) {
    PreparedCall<Request> prepared = prepare_call(address, request, timeout);
    prepared.is_background = true;
    return std::move(prepared).start_with_future();
  }

  // A serialized request, whose call starts in set_callback. It stands in for the Future of a
  // caller that only sets a callback, and needs two allocations fewer.
  template <class Request>
  struct [[nodiscard]] PreparedCall {
    template <class Callback>
    void set_callback(Callback callback) && {
      constexpr bool kIsRelayed = requires { requires Request::kIsRelayed; };
      ReplyCallback handle_reply = [client = client, reports_loss = reports_connection_loss,
                                    callback = std::move(callback)](Result<Buffer> reply) {
        if (!reports_loss && has_error_code(reply, ErrorCode::kConnectionLost)) {
          reply.error().code = ErrorCode::kUnavailable;
        }
        if (kIsRelayed && reply) client->record_response_size(Request::kMethod, reply->size());
        callback(reply ? deserialize<typename Request::Response>(*reply)
                       : Failure(std::move(reply.error())));
      };
      if (is_background) {
        client->queue_background_call(address, Request::kMethod, std::move(payload), timeout,
                                      std::move(handle_reply));
      } else {
        client->start_call(address, Request::kMethod, std::move(payload), timeout,
                           std::move(handle_reply), kIsRelayed);
      }
    }
    Future<Result<typename Request::Response>> start_with_future() && {
      using Reply = Result<typename Request::Response>;
      Future<Reply> future;
      std::move(*this).set_callback([future](Reply reply) { future.set_value(std::move(reply)); });
      return future;
    }

    RpcClient* client = nullptr;
    Address address;
    Duration timeout;
    BufferChain payload;
    // Distinguishes a failed connection, as kConnectionLost, from a kUnavailable of the handler.
    bool reports_connection_loss = false;
    bool is_background = false;
  };
  template <class Request>
  PreparedCall<Request> prepare_call(Address address, const Request& request, Duration timeout) {
    PreparedCall<Request> prepared{this, address, timeout};
    serialize_to_chain(request, prepared.payload);
    return prepared;
  }

  // Like call, for a request that is already serialized. It reports kConnectionLost.
  void start_call(Address address, MethodId method, BufferChain payload, Duration timeout,
                  ReplyCallback callback, bool may_relay = false);

  // Returns how long `address` has sent nothing although a call was pending or had failed, or zero
  // if it is responsive. Callers use it to route around a stalled or unreachable peer. A query
  // for an unresponsive peer also probes it, so the result recovers without further calls.
  Duration get_unresponsive_duration(Address address) const;
  // Opens a TCP connection to `address`, and closes it without a handshake.
  Task<Status> probe_new_connection(Address address, Duration timeout);
  // Reports the duration of a call whose handler does not wait. See CongestionWindow.
  void record_round_trip(Duration duration);
  // Returns how much longer to wait before silence causes further requests. It is zero while round
  // trips are fast. The timeouts of the calls for maps, leaders and records grow by it.
  Duration get_delay_allowance() const;
  // Returns the latest times at which a request can be sent to meet a poll of `address`.
  PollSchedule get_send_schedule(Address address) const;

  // Later connections are refused unless they use at least `version`.
  void raise_min_wire_version(std::uint32_t version);

 private:
  void queue_background_call(Address address, MethodId method, BufferChain payload,
                             Duration timeout, ReplyCallback callback);
  void record_response_size(MethodId method, std::size_t size);

  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

class RpcServer {
 public:
  static Result<std::unique_ptr<RpcServer>> create(Runtime& runtime, ClusterCredentials credentials,
                                                   Address address);
  virtual ~RpcServer() = default;

  // Runs `handler`, a callable of type Task<Result<Response>>(Request), in `scope` for each request
  // in order of arrival. A method without a handler returns kUnavailable, and one with too many
  // requests of one connection in progress returns kOverloaded. The server must outlive
  // `scope`, and the event loop must not run between their destructions. Requires: the method id
  // has no handler yet.
  template <class Request, class Handler>
  void register_handler(TaskScope& scope, Handler handler) {
    register_method(Request::kMethod, [&scope, handler = std::move(handler)](
                                          Buffer payload, UntypedResponder&& responder) {
      scope.spawn(run_handler<Request>(handler, std::move(payload), std::move(responder)));
    });
  }
  // Like register_handler, without a coroutine for each request. `handler` has the type
  // void(Request&&, Responder<Response>), and may reply at any later time. The event loop must not
  // run between the destructions of what it uses and of the server.
  template <class Request, class Handler>
  void register_inline_handler(Handler handler) {
    register_method(Request::kMethod, [handler = std::move(handler)](const Buffer& payload,
                                                                     UntypedResponder&& responder) {
      Result<Request> request = deserialize<Request>(payload);
      if (!request) return responder.send_error(request.error());
      handler(std::move(*request), Responder<typename Request::Response>(std::move(responder)));
    });
  }

  virtual Address get_address() const = 0;
  virtual const ClusterCredentials& get_credentials() const = 0;

  // Clients below `version` get kPermissionDenied: for a new connection, for a request on an open
  // one, and instead of the response to a request that is already running.
  virtual void raise_min_wire_version(std::uint32_t version) = 0;
  // Returns the hosts of the connected clients that lack the highest wire version and have sent a
  // request in the last seconds.
  virtual std::set<std::uint32_t> list_outdated_client_hosts() const = 0;

 protected:
  using MethodHandler = std::function<void(Buffer, UntypedResponder&&)>;

 private:
  // The caller starts the task at once, so `untyped` is valid until its first suspension.
  template <class Request, class Handler>
  static Task<> run_handler(const Handler& handler, Buffer payload, UntypedResponder&& untyped) {
    Responder<typename Request::Response> responder(std::move(untyped));
    Result<Request> request = deserialize<Request>(payload);
    if (!request) co_return responder.send_error(request.error());
    responder.send_reply(co_await handler(std::move(*request)));
  }

  virtual void register_method(MethodId method, MethodHandler handler) = 0;
};

}  // namespace dodeca
