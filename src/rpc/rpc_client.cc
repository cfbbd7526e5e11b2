#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "rpc/background_call_queue.h"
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
    PeerConnection*& entry = peers_by_address_[address];
    if (entry == nullptr) entry = &peers_.emplace_back(context_, address);
    PeerConnection& peer = *entry;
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

  BackgroundCallQueue& get_background_calls() { return background_calls_; }
  CongestionWindow& get_window() { return context_.window; }

  Duration get_unresponsive_duration(Address address) {
    PeerConnection* peer = find_peer(address);
    return std::max(peer != nullptr ? peer->probe_responsiveness() : 0ns,
                    relay_ != nullptr ? relay_->get_unresponsive_duration(address) : 0ns);
  }

  Task<Status> probe_new_connection(Address address, Duration timeout) {
    Runtime& runtime = context_.runtime;
    co_await context_.pacer.wait_for_admission(runtime);
    DODECA_CO_RETURN_IF_ERROR(co_await runtime.get_network().connect(
        address, context_.source_host, make_stream_options(context_.credentials),
        runtime.get_time() + timeout + context_.window.get_delay_allowance()));
    co_return {};
  }

  PollSchedule get_send_schedule(Address address) {
    const PeerConnection* peer = find_peer(address);
    return peer != nullptr ? peer->get_send_schedule() : PollSchedule();
  }

  void raise_min_wire_version(std::uint32_t version) {
    context_.credentials.wire_versions.raise_min_version(version);
  }

  void record_response_size(MethodId method, std::size_t size) {
    std::size_t& mean_size = mean_response_sizes_[method];
    mean_size = (63 * mean_size + size) / 64;
  }

 private:
  PeerConnection* find_peer(Address address) {
    const auto entry = peers_by_address_.find(address);
    return entry == peers_by_address_.end() ? nullptr : entry->second;
  }

  bool should_relay(Address address, MethodId method, std::size_t size) {
    if (relay_ == nullptr ||
        size + mean_response_sizes_[method] >= PeerConnection::kLargeMessageSize) {
      return false;
    }
    const PeerConnection* peer = find_peer(address);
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
  std::deque<PeerConnection> peers_;
  boost::unordered_flat_map<Address, PeerConnection*> peers_by_address_;
  std::vector<std::pair<ReplyCallback, Error>> rejected_calls_;
  Timer rejection_timer_;
  BackgroundCallQueue background_calls_{
      context_.window, [this](Address address, BackgroundCallQueue::Call call) {
        start_call(address, call.method, std::move(call.payload), call.timeout,
                   std::move(call.callback), /*may_relay=*/false);
      }};
};

RpcClient::RpcClient(Runtime& runtime, ClusterCredentials credentials, std::uint32_t source_host,
                     CallRelay* relay)
    : implementation_(std::make_unique<Implementation>(runtime, credentials, source_host, relay)) {}

RpcClient::~RpcClient() = default;

Duration RpcClient::get_unresponsive_duration(Address address) const {
  return implementation_->get_unresponsive_duration(address);
}

Task<Status> RpcClient::probe_new_connection(Address address, Duration timeout) {
  return implementation_->probe_new_connection(address, timeout);
}

void RpcClient::record_round_trip(Duration duration) {
  implementation_->get_window().record_delay(duration);
}

Duration RpcClient::get_delay_allowance() const {
  return implementation_->get_window().get_delay_allowance();
}

PollSchedule RpcClient::get_send_schedule(Address address) const {
  return implementation_->get_send_schedule(address);
}

void RpcClient::start_call(Address address, MethodId method, BufferChain payload, Duration timeout,
                           ReplyCallback callback, bool may_relay) {
  implementation_->start_call(address, method, std::move(payload), timeout, std::move(callback),
                              may_relay);
}

void RpcClient::queue_background_call(Address address, MethodId method, BufferChain payload,
                                      Duration timeout, ReplyCallback callback) {
  implementation_->get_background_calls().add_call(
      address, {method, std::move(payload), timeout, std::move(callback)});
}

void RpcClient::raise_min_wire_version(std::uint32_t version) {
  implementation_->raise_min_wire_version(version);
}

void RpcClient::record_response_size(MethodId method, std::size_t size) {
  implementation_->record_response_size(method, size);
}

}  // namespace dodeca
