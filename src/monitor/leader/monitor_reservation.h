#pragma once

#include <optional>
#include <set>

#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"

namespace dodeca {

// The one monitor that a roll is restarting. A monitor without nodes on its machine can have no
// lease, so the roll renews this on the leader instead, and leases count the monitor as down.
class MonitorReservation {
 public:
  static constexpr Duration kRenewalTimeout = 5s;
  // A new leader receives a renewal within this time.
  static constexpr Duration kDiscoveryTimeout = 2s;

  // Takes or renews it, or ends it if `monitor` is empty. Returns kUnsafe if `monitor` is set and
  // another `renewal_id` has it.
  Status update_reservation(std::uint64_t renewal_id, std::optional<MonitorId> monitor,
                            TimePoint now);
  std::optional<MonitorId> get_monitor(TimePoint now) const {
    return now < expiry_time_ ? monitor_ : std::nullopt;
  }

 private:
  std::uint64_t renewal_id_ = 0;
  std::optional<MonitorId> monitor_;
  TimePoint expiry_time_;
};

inline std::set<MonitorId> add_reserved_monitor(std::set<MonitorId> down_monitors,
                                                std::optional<MonitorId> reserved_monitor) {
  if (reserved_monitor) down_monitors.insert(*reserved_monitor);
  return down_monitors;
}

}  // namespace dodeca
