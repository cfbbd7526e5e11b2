#include "monitor/leader/gateway_registry.h"

namespace dodeca {

void GatewayRegistry::record_report(const GatewayStatus& gateway, TimePoint now) {
  if (std::max(gateway.name.size(), gateway.version.size()) > kMaxFieldSize) return;
  if (!entries_.contains(gateway.name)) {
    std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
    if (entries_.size() == kMaxGatewayCount) return;
  }
  entries_[gateway.name] = {gateway, now + kRetention};
}

std::vector<GatewayStatus> GatewayRegistry::list_gateways(TimePoint now, Duration max_age) const {
  std::vector<GatewayStatus> gateways;
  for (const auto& [name, entry] : entries_) {
    if (now + (kRetention - max_age) < entry.expiry_time) gateways.push_back(entry.gateway);
  }
  return gateways;
}

}  // namespace dodeca
