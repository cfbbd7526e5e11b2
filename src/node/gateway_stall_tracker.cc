#include "node/gateway_stall_tracker.h"

#include "protocol/node_protocol.h"
#include "rpc/server_session.h"

namespace dodeca {
namespace {

constexpr Duration kMaxPingDelay = 500ms;
// For a gateway to reconnect and to renew its blobs after a stall.
constexpr Duration kMaxRenewalDelay = kBlobRetention / 2;

}  // namespace

void GatewayStallTracker::record_ping(const GatewayPingRequest& request,
                                      std::weak_ptr<const ServerSession> session) {
  if (request.process_id == 0) return;
  if (const auto entry = gateways_.find(request.process_id); entry != gateways_.end()) {
    include_stall(entry->second);
  } else {
    measure_stall();  // Removes the processes that have ended.
  }
  gateways_[request.process_id] = {
      request.gateway_name, runtime_.get_time(),
      std::clamp<Duration>(request.ping_interval, 0s, kMaxStallDuration), std::move(session)};
  // A new process replaces a silent one of its name, whose machine has probably lost power.
  std::erase_if(gateways_, [&](const auto& other) {
    return other.second.name == request.gateway_name && is_overdue(other.second);
  });
}

Duration GatewayStallTracker::measure_stall() {
  const TimePoint now = runtime_.get_time();
  std::erase_if(gateways_, [now](const auto& entry) {
    const std::shared_ptr<const ServerSession> session = entry.second.session.lock();
    return !session || session->is_closed() || now - entry.second.ping_time > kMaxStallDuration;
  });
  for (const auto& [process_id, gateway] : gateways_) include_stall(gateway);
  return now < stall_expiry_time_ ? stall_duration_ : Duration();
}

bool GatewayStallTracker::is_overdue(const Gateway& gateway) const {
  return runtime_.get_time() > gateway.ping_time + gateway.ping_interval + kMaxPingDelay;
}

void GatewayStallTracker::include_stall(const Gateway& gateway) {
  const TimePoint now = runtime_.get_time();
  const Duration silence = now - gateway.ping_time;
  if (!is_overdue(gateway) || (now < stall_expiry_time_ && silence < stall_duration_)) return;
  stall_duration_ = std::min(silence, kMaxStallDuration);
  stall_expiry_time_ = now + std::min(silence, kMaxRenewalDelay);
}

}  // namespace dodeca
