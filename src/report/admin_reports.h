#pragma once

// The parts of the output that several operator commands share.

#include "protocol/admin_protocol.h"
#include "report/report.h"

namespace dodeca {

Json convert_to_json(const Transition& transition);
Json convert_to_json(const RebalanceStatus& rebalance);
Json convert_to_json(const std::optional<MonitorReservationStatus>& reservation);
Json convert_to_seconds(std::optional<Duration> duration);

template <class T>
Json convert_list_to_json(const std::vector<T>& values, Json (*convert)(const T&)) {
  Json list = Json::array();
  for (const T& value : values) list.push_back(convert(value));
  return list;
}

std::string format_transition(const Transition& transition, WallTime now);
std::string format_throttle(std::uint64_t bytes_per_second);
// Returns one line, such as "running to r13: 148GiB/400GiB (37%), ...".
std::string format_rebalance(const RebalanceStatus& rebalance);
// Returns one line with the monitor, the effect of its reservation and what ends it.
std::string format_reservation(const MonitorReservationStatus& reservation, WallTime now);

// Returns one line, such as "r07n12 is down (marked out and rebuilt at 14:26:00)".
std::string format_blockers(const Refusal& refusal);
// Returns what the operator can do about `blocker`, and what happens without that.
std::string format_action(const Blocker& blocker);
// Adds the cause and the blocking nodes, and sets the exit status.
void add_refusal(Report& report, const Refusal& refusal, Epoch epoch);
Result<Report> make_change_report(const Result<ChangeResponse>& response);

}  // namespace dodeca
