#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "rpc/call_relay.h"
#include "rpc/handshake.h"
#include "rpc/peer_connection.h"

namespace dodeca {

class RpcClient::Implementation {
 public:
  Implementation(Runtime& runtime, const ClusterCredentials& credentials, std::uint32_t source_host,
                 CallRelay* relay)
      : context_{runtime, credentials, source_host}, relay_(relay) {}

  void start_call(Address address, MethodId method, BufferChain payload, Duration timeout,
                  ReplyCallback callback, bool may_relay) {
    const std::size_t size = get_total_size(payload);
    if (may_relay && should_relay(address, method, size)) {
      return relay_->start_call(address, method, std::move(payload), timeout, std::move(callback));
    }
    PeerConnection& peer = activate_peer(address);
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
    PeerConnection* peer = find_active_peer(address);
    const Duration silence = peer != nullptr ? peer->probe_responsiveness() : 0ns;
    if (peer != nullptr && peer->is_idle()) active_peers_.erase(address);
    return std::max(silence, relay_ != nullptr ? relay_->get_unresponsive_duration(address) : 0ns);
  }

  void raise_min_wire_version(std::uint32_t version) {
    context_.credentials.wire_versions.raise_min_version(version);
  }

  void record_response_size(MethodId method, std::size_t size) {
    std::size_t& mean_size = mean_response_sizes_[method];
    mean_size = (63 * mean_size + size) / 64;
  }

 private:
  PeerConnection& activate_peer(Address address) {
    PeerConnection*& active_peer = active_peers_[address];
    if (active_peer != nullptr) return *active_peer;
    std::unique_ptr<PeerConnection>& peer = peers_[address];
    if (!peer) peer = std::make_unique<PeerConnection>(context_, address);
    active_peer = peer.get();
    return *peer;
  }

  PeerConnection* find_active_peer(Address address) {
    const auto entry = active_peers_.find(address);
    return entry == active_peers_.end() ? nullptr : entry->second;
  }

  bool should_relay(Address address, MethodId method, std::size_t size) {
    if (relay_ == nullptr ||
        size + mean_response_sizes_[method] >= PeerConnection::kLargeMessageSize) {
      return false;
    }
    const PeerConnection* peer = find_active_peer(address);
    return peer == nullptr || !peer->has_pending_large_request();
  }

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
  CallRelay* relay_;
  boost::container::flat_map<MethodId, std::size_t> mean_response_sizes_;
  boost::unordered_flat_map<Address, std::unique_ptr<PeerConnection>> peers_;
  // Includes each peer that is not idle. A query for an idle one would only cost cache misses.
  boost::unordered_flat_map<Address, PeerConnection*> active_peers_;
  std::vector<std::pair<ReplyCallback, Error>> rejected_calls_;
  Timer rejection_timer_;
};

RpcClient::RpcClient(Runtime& runtime, ClusterCredentials credentials, std::uint32_t source_host,
                     CallRelay* relay)
    : implementation_(std::make_unique<Implementation>(runtime, credentials, source_host, relay)) {}

RpcClient::~RpcClient() = default;

Duration RpcClient::get_unresponsive_duration(Address address) const {
  return implementation_->get_unresponsive_duration(address);
}

void RpcClient::start_call(Address address, MethodId method, BufferChain payload, Duration timeout,
                           ReplyCallback callback, bool may_relay) {
  implementation_->start_call(address, method, std::move(payload), timeout, std::move(callback),
                              may_relay);
}

void RpcClient::raise_min_wire_version(std::uint32_t version) {
  implementation_->raise_min_wire_version(version);
}

void RpcClient::record_response_size(MethodId method, std::size_t size) {
  implementation_->record_response_size(method, size);
}

}  // namespace dodeca
