#pragma once

#include <map>

#include "protocol/admin_protocol.h"

namespace dodeca {

// The gateways that have recently reported to the leader. They are not in the map. Cloned machines
// can have equal names, so one name can have several versions and secrets.
class GatewayRegistry {
 public:
  static constexpr Duration kRetention = 1min;
  static constexpr std::size_t kMaxGatewayCount = 1024;
  static constexpr std::size_t kMaxFieldSize = 128;

  // Ignores a gateway that exceeds one of the limits.
  void record_report(const GatewayStatus& gateway, TimePoint now);
  // Sorted by name. Requires: max_age is at most kRetention.
  std::vector<GatewayStatus> list_gateways(TimePoint now, Duration max_age = kRetention) const;

 private:
  struct Entry {
    GatewayStatus gateway;
    TimePoint first_report_time;
    TimePoint last_report_time;
  };

  // Returns whether the gateway of `entry` has restarted with another version or secret.
  bool is_superseded(const Entry& entry) const;

  std::multimap<std::string, Entry> entries_;  // By name.
};

}  // namespace dodeca
