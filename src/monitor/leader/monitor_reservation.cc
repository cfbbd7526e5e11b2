#include "monitor/leader/monitor_reservation.h"

namespace dodeca {
namespace {

constexpr Duration kExpiryInterval = 1s;
// The duration of a request has no bound, and must not overflow a WallTime.
constexpr Duration kMaxReportedDuration = std::chrono::years(100);

}  // namespace

std::optional<MonitorId> MonitorReservation::get_monitor() const {
  const std::optional<ReservedMonitor> reservation = get_reservation();
  return reservation ? std::optional(reservation->id) : std::nullopt;
}

HostSet MonitorReservation::get_reserved_hosts() const {
  const std::optional<ReservedMonitor> reservation = get_reservation();
  if (!reservation || !reservation->reserves_machine) return {};
  const MonitorInfo* monitor = find_monitor(reservation->id);
  return monitor == nullptr ? HostSet() : HostSet{monitor->address.host};
}

std::optional<MonitorReservationStatus> MonitorReservation::get_status() const {
  const std::optional<ReservedMonitor> reservation = get_reservation();
  const MonitorInfo* monitor = reservation ? find_monitor(reservation->id) : nullptr;
  if (monitor == nullptr) return std::nullopt;
  MonitorReservationStatus status{monitor->name};
  if (const Duration elapsed = get_time_since_renewal(); elapsed >= kRenewalTimeout) {
    status.expiry_time =
        context_.runtime.get_wall_time() +
        std::min(std::max(reservation->duration, elapsed) - elapsed, kMaxReportedDuration);
  }
  return status;
}

const MonitorInfo* MonitorReservation::find_monitor(MonitorId id) const {
  const std::vector<MonitorInfo>& monitors = context_.map.header.monitors;
  const auto monitor = std::ranges::find(monitors, id, &MonitorInfo::id);
  return monitor == monitors.end() ? nullptr : &*monitor;
}

Duration MonitorReservation::get_time_since_renewal() const {
  return context_.get_time() - std::max(renewal_time_, context_.election_time);
}

Task<Status> MonitorReservation::store_reservation(std::optional<ReservedMonitor> reservation) {
  if (reservation != context_.state.reserved_monitor) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await context_.commit_command(command::SetReservedMonitor{reservation}));
  }
  co_return {};
}

Task<Status> MonitorReservation::update_reservation(RenewMaintenanceRequest request) {
  const Semaphore::Permit permit = co_await update_mutex_.acquire();
  const std::optional<ReservedMonitor> present = get_reservation();
  const bool is_holder = present && present->renewal_id == request.renewal_id;
  if (!request.reserved_monitor) {
    if (!is_holder || (request.is_withdrawal && present->duration > 0s)) co_return {};
    co_return co_await store_reservation(std::nullopt);
  }
  if (present && !is_holder) {
    if (get_time_since_renewal() < kRenewalTimeout) {
      co_return make_error(ErrorCode::kUnsafe, "another roll is restarting monitor_id={}",
                           to_integer(present->id));
    }
    if (present->id != *request.reserved_monitor) {
      co_return make_error(ErrorCode::kUnsafe,
                           "the command of an ended roll may still restart monitor_id={}; restart "
                           "that monitor, or roll it first",
                           to_integer(present->id));
    }
  }
  renewal_time_ = context_.get_time();
  ReservedMonitor next{*request.reserved_monitor, request.renewal_id, request.reservation_duration,
                       request.previous_start_time, request.reserves_machine};
  // The command of the previous holder may still restart the monitor.
  if (present && next.duration == 0s) {
    next.duration = present->duration;
    next.previous_start_time = present->previous_start_time;
  }
  next.reserves_machine |= present && present->reserves_machine;
  if (next != present) change_time_ = renewal_time_;
  co_return co_await store_reservation(next);
}

Task<bool> MonitorReservation::is_restart_pending(RpcClient& client,
                                                  ReservedMonitor reservation) const {
  const MonitorInfo* monitor = find_monitor(reservation.id);
  if (monitor == nullptr || get_time_since_renewal() >= reservation.duration) co_return false;
  const Duration age = context_.get_time() - std::max(change_time_, context_.election_time);
  const Result<ProbeResponse> reply =
      co_await client.call(monitor->address, ProbeRequest{}, kExpiryInterval);
  if (!reply || !reply->is_recovered) co_return true;
  co_return reservation.previous_start_time == WallTime()
      ? reply->uptime >= age
      : reply->start_time == reservation.previous_start_time;
}

Task<> MonitorReservation::run_expiry(RpcClient& client) {
  while (true) {
    co_await context_.runtime.sleep_for(kExpiryInterval);
    const std::optional<ReservedMonitor> reservation = get_reservation();
    const auto is_abandoned = [&] {
      return reservation && reservation == get_reservation() && context_.check_leadership() &&
             get_time_since_renewal() >= kRenewalTimeout;
    };
    if (!is_abandoned()) continue;
    if (co_await is_restart_pending(client, *reservation)) continue;
    const Semaphore::Permit permit = co_await update_mutex_.acquire();
    // The next iteration repeats a failed commit.
    if (is_abandoned()) std::ignore = co_await store_reservation(std::nullopt);
  }
}

}  // namespace dodeca
