#pragma once

#include "protocol/method_id.h"
#include "rpc/rpc.h"

namespace dodeca {

inline const ClusterCredentials kTestCredentials{ClusterId{0xabc}, "test secret"};

struct EchoResponse {
  Buffer payload;
};

template <std::uint16_t kId>
struct BasicEchoRequest {
  static constexpr MethodId kMethod{kId};
  using Response = EchoResponse;

  Buffer payload;
  Duration delay{};
  std::uint32_t response_size = 0;  // If not 0, the response has this size instead.
  std::optional<Error> error;
};
using EchoRequest = BasicEchoRequest<1>;
using LongPollRequest = BasicEchoRequest<2>;
using UnregisteredRequest = BasicEchoRequest<3>;
using BlockReadRequest = BasicEchoRequest<to_integer(MethodId::kRead)>;
using EchoFuture = Future<Result<EchoResponse>>;

inline Buffer make_payload(std::size_t size) { return Buffer(std::string(size, 'x')); }
inline Task<Result<EchoResponse>> await_reply(EchoFuture future) { co_return co_await future; }

class EchoService {
 public:
  EchoService(Runtime& runtime, Address address)
      : runtime_(runtime), server_(RpcServer::create(runtime, kTestCredentials, address).value()) {
    const auto handler = [this](auto request) { return handle_request(std::move(request)); };
    server_->register_handler<EchoRequest>(scope_, handler);
    server_->register_handler<LongPollRequest>(scope_, handler);
    server_->register_handler<BlockReadRequest>(scope_, handler);
  }

  Address get_address() const { return server_->get_address(); }
  void cancel_handlers() { scope_.cancel_all(); }

  std::vector<std::size_t> request_sizes;  // In the order of execution.

 private:
  template <class Request>
  Task<Result<EchoResponse>> handle_request(Request request) {
    request_sizes.push_back(request.payload.size());
    if (request.delay > 0s) co_await runtime_.sleep_for(request.delay);
    if (request.error) co_return Failure(*request.error);
    co_return EchoResponse{request.response_size > 0 ? make_payload(request.response_size)
                                                     : request.payload};
  }

  Runtime& runtime_;
  std::unique_ptr<RpcServer> server_;
  TaskScope scope_;
};

}  // namespace dodeca
