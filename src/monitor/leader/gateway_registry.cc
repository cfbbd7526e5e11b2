#include "monitor/leader/gateway_registry.h"

#include "cluster/client_traffic.h"

namespace dodeca {
namespace {

constexpr Duration kMaxReportGap = 3 * kTrafficReportInterval;

}  // namespace

void GatewayRegistry::record_report(const GatewayStatus& gateway, TimePoint now) {
  if (std::max(gateway.name.size(), gateway.version.size()) > kMaxFieldSize) return;
  const auto [first, last] = entries_.equal_range(gateway.name);
  for (auto& [name, entry] : std::ranges::subrange(first, last)) {
    if (entry.gateway.version == gateway.version &&
        entry.gateway.secret_fingerprint == gateway.secret_fingerprint) {
      entry.last_report_time = now;
      return;
    }
  }
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.last_report_time + kRetention <= now;
  });
  if (entries_.size() < kMaxGatewayCount) entries_.emplace(gateway.name, Entry{gateway, now, now});
}

bool GatewayRegistry::is_superseded(const Entry& entry) const {
  const auto [first, last] = entries_.equal_range(entry.gateway.name);
  return std::any_of(first, last, [&](const auto& other) {
    return entry.last_report_time <
           std::max(other.second.first_report_time, other.second.last_report_time - kMaxReportGap);
  });
}

std::vector<GatewayStatus> GatewayRegistry::list_gateways(TimePoint now, Duration max_age) const {
  std::vector<GatewayStatus> gateways;
  for (const auto& [name, entry] : entries_) {
    if (now < entry.last_report_time + max_age && !is_superseded(entry))
      gateways.push_back(entry.gateway);
  }
  return gateways;
}

}  // namespace dodeca
