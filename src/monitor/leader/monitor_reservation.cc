#include "monitor/leader/monitor_reservation.h"

namespace dodeca {

Status MonitorReservation::update_reservation(std::uint64_t renewal_id,
                                              std::optional<MonitorId> monitor, TimePoint now) {
  if (get_monitor(now) && renewal_id != renewal_id_) {
    if (!monitor) return {};
    return make_error(ErrorCode::kUnsafe, "another roll is restarting monitor_id={}",
                      to_integer(*monitor_));
  }
  renewal_id_ = renewal_id;
  monitor_ = monitor;
  expiry_time_ = now + kRenewalTimeout;
  return {};
}

}  // namespace dodeca
