#pragma once

// Authenticated request/response calls, multiplexed over one connection per peer.
//
// A request type is a serializable aggregate with two more members:
//   static constexpr MethodId kMethod = ...;
//   using Response = ...;
// Method ids: [1, 20) Raft, [20, 40) monitor, [40, 80) administration, [80, 120) storage node.

#include <functional>
#include <memory>
#include <string>

#include "common/address.h"
#include "common/ids.h"
#include "common/serialization.h"
#include "runtime/synchronization.h"

namespace dodeca {

using MethodId = std::uint16_t;

inline constexpr std::size_t kMaxMessageSize = 64 << 20;

struct EmptyResponse {};

// Both ends of a connection prove that they know `secret`, without sending it.
struct ClusterCredentials {
  ClusterId cluster_id{};
  std::string secret;
};

class RpcClient {
 public:
  // Connections originate from `source_host`, or from any address if that is 0.
  RpcClient(Runtime& runtime, ClusterCredentials credentials, std::uint32_t source_host);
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
    using Response = typename Request::Response;
    Future<Result<Response>> future;
    BufferChain payload;
    serialize_to_chain(request, payload);
    send_request(address, Request::kMethod, std::move(payload), timeout,
                 [future](Result<Buffer> reply) {
                   future.set_value(reply ? deserialize<Response>(*reply)
                                          : Failure(std::move(reply.error())));
                 });
    return future;
  }

  // Returns how long `address` has sent nothing although a call was pending or had failed, or zero
  // if it is responsive. Callers use it to route around a stalled or unreachable peer. A query
  // for an unresponsive peer also probes it, so the result recovers without further calls.
  Duration get_unresponsive_duration(Address address) const;

 private:
  void send_request(Address address, MethodId method, BufferChain payload, Duration timeout,
                    std::function<void(Result<Buffer>)> callback);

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
  // `scope`, and the event loop must not run between their destructions.
  template <class Request, class Handler>
  void register_handler(TaskScope& scope, Handler handler) {
    register_method(Request::kMethod, scope, [handler = std::move(handler)](Buffer payload) {
      return run_handler<Request>(handler, std::move(payload));
    });
  }

  virtual Address get_address() const = 0;

 protected:
  using MethodHandler = std::function<Task<Result<BufferChain>>(Buffer)>;

 private:
  template <class Request, class Handler>
  static Task<Result<BufferChain>> run_handler(const Handler& handler, Buffer payload) {
    Result<Request> request = deserialize<Request>(payload);
    DODECA_CO_RETURN_IF_ERROR(request);
    const Result<typename Request::Response> response = co_await handler(std::move(*request));
    DODECA_CO_RETURN_IF_ERROR(response);
    BufferChain reply;
    serialize_to_chain(*response, reply);
    co_return reply;
  }

  virtual void register_method(MethodId method, TaskScope& scope, MethodHandler handler) = 0;
};

}  // namespace dodeca
