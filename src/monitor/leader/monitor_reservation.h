#pragma once

#include "map/machines.h"
#include "monitor/leader/leader_context.h"
#include "protocol/admin_protocol.h"

namespace dodeca {

// The one monitor that a roll is restarting. A monitor without nodes on its machine can have no
// lease, so the roll reserves it instead, and leases count the monitor as down. The reservation
// outlasts a killed roll, whose command may have scheduled a reboot.
class MonitorReservation {
 public:
  // After this silence, the roll counts as ended.
  static constexpr Duration kRenewalTimeout = 5s;

  explicit MonitorReservation(LeaderContext& context) : context_(context) {}

  // Takes or renews it, or ends it if `reserved_monitor` is empty. Returns kUnsafe if another
  // `renewal_id` has it, unless that roll has ended and had reserved the same monitor.
  Task<Status> update_reservation(RenewMaintenanceRequest request);
  // Never completes. Ends the reservation of an ended roll once its monitor has restarted, or after
  // its duration.
  Task<> run_expiry(RpcClient& client);
  std::optional<MonitorId> get_monitor() const;
  // Returns the host of that monitor if `reserves_machine` is set, or else the empty set.
  HostSet get_reserved_hosts() const;
  std::optional<MonitorReservationStatus> get_status() const;

 private:
  std::optional<ReservedMonitor> get_reservation() const { return context_.state.reserved_monitor; }
  const MonitorInfo* find_monitor(MonitorId id) const;
  Duration get_time_since_renewal() const;
  // Requires: a permit of update_mutex_.
  Task<Status> store_reservation(std::optional<ReservedMonitor> reservation);
  Task<bool> is_restart_pending(RpcClient& client, ReservedMonitor reservation) const;

  LeaderContext& context_;
  TimePoint renewal_time_;
  TimePoint change_time_;  // Of the last request that was no mere renewal.
  Semaphore update_mutex_{1};
};

inline std::set<MonitorId> add_reserved_monitor(std::set<MonitorId> down_monitors,
                                                std::optional<MonitorId> reserved_monitor) {
  if (reserved_monitor) down_monitors.insert(*reserved_monitor);
  return down_monitors;
}

}  // namespace dodeca
