#include "rpc/handshake.h"
#include "rpc/peer_connection.h"
#include "rpc/rpc.h"

namespace dodeca {

class RpcClient::Implementation {
 public:
  using ReplyCallback = PeerConnection::ReplyCallback;

  Implementation(Runtime& runtime, const ClusterCredentials& credentials, std::uint32_t source_host)
      : context_{runtime, credentials, make_stream_options(credentials), source_host} {}

  void send_request(Address address, MethodId method, BufferChain payload, Duration timeout,
                    ReplyCallback callback) {
    PeerConnection& peer = peers_.try_emplace(address, context_, address).first->second;
    const std::size_t size = get_total_size(payload);
    Status admission = size <= kMaxMessageSize
                           ? peer.check_admission()
                           : make_error(ErrorCode::kInvalidArgument,
                                        "request size={} of method={} exceeds the maximum of {}",
                                        size, method, kMaxMessageSize);
    if (!admission) return reject_call(std::move(callback), std::move(admission.error()));
    OutgoingFrame request = OutgoingFrame::create(FrameType::kRequest, 0, std::move(payload));
    request.header.method = method;
    peer.start_call(std::move(request), timeout, std::move(callback));
  }

  Duration get_unresponsive_duration(Address address) {
    const auto peer = peers_.find(address);
    return peer == peers_.end() ? Duration{} : peer->second.probe_responsiveness();
  }

 private:
  // Completes the call in the next event-loop iteration, so that a retry loop cannot starve I/O.
  void reject_call(ReplyCallback callback, Error error) {
    rejected_calls_.emplace_back(std::move(callback), std::move(error));
    if (rejection_timer_.is_pending()) return;
    context_.runtime.start_timer(rejection_timer_, context_.runtime.get_time() + 1ns, [this] {
      for (auto& [callback, error] : std::exchange(rejected_calls_, {})) {
        callback(Failure(std::move(error)));
      }
    });
  }

  PeerConnection::Context context_;
  std::map<Address, PeerConnection> peers_;
  std::vector<std::pair<ReplyCallback, Error>> rejected_calls_;
  Timer rejection_timer_;
};

RpcClient::RpcClient(Runtime& runtime, ClusterCredentials credentials, std::uint32_t source_host)
    : implementation_(std::make_unique<Implementation>(runtime, credentials, source_host)) {}

RpcClient::~RpcClient() = default;

Duration RpcClient::get_unresponsive_duration(Address address) const {
  return implementation_->get_unresponsive_duration(address);
}

void RpcClient::send_request(Address address, MethodId method, BufferChain payload,
                             Duration timeout, std::function<void(Result<Buffer>)> callback) {
  implementation_->send_request(address, method, std::move(payload), timeout, std::move(callback));
}

}  // namespace dodeca
