#include "report/admin_reports.h"

#include "common/metrics_writer.h"
#include "common/units.h"

namespace dodeca {
namespace {

std::string_view get_rebalance_state_name(RebalanceState state) {
  if (state == RebalanceState::kIdle) return "idle";
  return state == RebalanceState::kPaused ? "paused" : "running";
}

Json convert_blocker(const Blocker& blocker) {
  return {{"name", blocker.name},
          {"state", blocker.state},
          {"group_count", blocker.group_count},
          {"action", blocker.action},
          {"lease_reason", blocker.lease_reason},
          {"transition", blocker.transition ? convert_to_json(*blocker.transition) : Json()}};
}

}  // namespace

Json convert_to_json(const Transition& transition) {
  return {{"description", transition.description}, {"time", format_timestamp(transition.time)}};
}

Json convert_to_json(const RebalanceStatus& rebalance) {
  const bool is_throttled = rebalance.throttle_bytes_per_second != RebalanceStatus::kUnlimitedRate;
  return {{"state", get_rebalance_state_name(rebalance.state)},
          {"moved_bytes", rebalance.moved_bytes},
          {"total_bytes", rebalance.total_bytes},
          {"total_move_count", rebalance.total_move_count},
          {"remaining_move_count", rebalance.remaining_move_count},
          {"waiting_move_count", rebalance.waiting_move_count},
          {"throttle_bytes_per_second",
           is_throttled ? Json(rebalance.throttle_bytes_per_second) : Json()},
          {"measured_bytes_per_second", rebalance.measured_bytes_per_second},
          {"remaining_seconds", convert_to_seconds(rebalance.remaining_duration)},
          {"destination_racks", rebalance.destination_racks}};
}

Json convert_to_json(const std::optional<MonitorReservationStatus>& reservation) {
  if (!reservation) return nullptr;
  const std::optional<WallTime>& expiry_time = reservation->expiry_time;
  return {{"monitor", reservation->monitor},
          {"expiry_time", expiry_time ? Json(format_timestamp(*expiry_time)) : Json()}};
}

Json convert_to_seconds(std::optional<Duration> duration) {
  return duration ? Json(convert_to_float_seconds(*duration)) : Json();
}

std::string format_transition(const Transition& transition, WallTime now) {
  return fmt::format("{} at {}", transition.description, format_time_of_day(transition.time, now));
}

std::string format_throttle(std::uint64_t bytes_per_second) {
  if (bytes_per_second == RebalanceStatus::kUnlimitedRate) return "unlimited";
  return format_rate(bytes_per_second);
}

std::string format_rebalance(const RebalanceStatus& rebalance) {
  const std::string throttle = "throttle " + format_throttle(rebalance.throttle_bytes_per_second);
  if (rebalance.state == RebalanceState::kIdle) {
    if (rebalance.total_move_count == 0) return "idle, " + throttle;
    return fmt::format("idle, {}; the last one {}moved {}", throttle,
                       rebalance.was_cancelled ? "was cancelled after it " : "",
                       format_size(rebalance.moved_bytes));
  }
  std::string text(get_rebalance_state_name(rebalance.state));
  if (!rebalance.destination_racks.empty()) {
    text += " to " + format_names(rebalance.destination_racks);
  }
  text += fmt::format(": {}/{}", format_size(rebalance.moved_bytes),
                      format_size(rebalance.total_bytes));
  if (rebalance.total_bytes > 0) {
    text += fmt::format(" ({:.0f}%)",
                        std::min(100.0, 100.0 * rebalance.moved_bytes / rebalance.total_bytes));
  }
  text += fmt::format(", {} of {} moves left", rebalance.remaining_move_count,
                      rebalance.total_move_count);
  if (rebalance.waiting_move_count > 0) {
    text += fmt::format(" ({} wait for a node)", rebalance.waiting_move_count);
  }
  text += fmt::format(", {}, {}", format_rate(rebalance.measured_bytes_per_second), throttle);
  if (rebalance.rate_percent < 100) {
    text += fmt::format(" (slowed to {}% for client latency)", rebalance.rate_percent);
  }
  if (rebalance.remaining_duration) {
    const auto seconds = std::chrono::ceil<std::chrono::seconds>(*rebalance.remaining_duration);
    text += fmt::format(", about {} remaining", format_duration(seconds));
  }
  return text;
}

std::string format_action(const Blocker& blocker) {
  std::vector<std::string> notes;
  if (!blocker.lease_reason.empty()) notes.push_back("reason: " + blocker.lease_reason);
  if (blocker.transition) {
    notes.push_back(format_transition(*blocker.transition, std::chrono::system_clock::now()));
  }
  if (notes.empty()) return blocker.action;
  return fmt::format("{} ({})", blocker.action, fmt::join(notes, "; "));
}

std::string format_reservation(const MonitorReservationStatus& reservation, WallTime now) {
  if (!reservation.expiry_time) {
    return fmt::format("{} by a roll, so leases count it as unavailable", reservation.monitor);
  }
  return fmt::format(
      "{} by an ended roll, so leases count it as unavailable until it restarts, the roll is "
      "repeated, or {}",
      reservation.monitor, format_time_of_day(*reservation.expiry_time, now));
}

std::string format_blockers(const Refusal& refusal) {
  std::vector<std::string> descriptions;
  for (const Blocker& blocker : refusal.blockers) {
    descriptions.push_back(fmt::format("{} is {}{}", blocker.name,
                                       blocker.state == "maintenance" ? "in " : "", blocker.state));
    if (!blocker.transition) continue;
    descriptions.back() += fmt::format(
        " ({})", format_transition(*blocker.transition, std::chrono::system_clock::now()));
  }
  return descriptions.empty() ? refusal.message : format_names(descriptions, 2);
}

void add_refusal(Report& report, const Refusal& refusal, Epoch epoch) {
  report.exit_status = ExitStatus::kRefused;
  report.json["refusal"] = {{"code", refusal.code},
                            {"message", refusal.message},
                            {"unsafe_group_count", refusal.unsafe_group_count},
                            {"unsafe_groups", refusal.unsafe_groups},
                            {"blockers", convert_list_to_json(refusal.blockers, convert_blocker)},
                            {"safe_nodes", refusal.safe_nodes},
                            {"unsafe_nodes", refusal.unsafe_nodes}};
  report.add_line("Refused ({}): {}", refusal.code, refusal.message);
  report.add_line("Nothing was changed. Evaluated at map version {}.", epoch);
  if (!refusal.unsafe_groups.empty()) {
    std::vector<std::uint32_t> ids(std::min<std::size_t>(refusal.unsafe_groups.size(), 12));
    std::ranges::transform(std::span(refusal.unsafe_groups).first(ids.size()), ids.begin(),
                           to_integer<GroupId>);
    report.add_line("Blocking placement groups: {}{}", fmt::join(ids, ", "),
                    refusal.unsafe_group_count > ids.size() ? ", ..." : "");
  }
  TableRows rows;
  for (const Blocker& blocker : refusal.blockers) {
    rows.push_back({blocker.name, blocker.state,
                    blocker.group_count == 0 ? "-" : std::to_string(blocker.group_count),
                    format_action(blocker)});
  }
  report.add_table({"BLOCKING NODE", "STATE", "GROUPS", "ACTION"}, std::move(rows));
}

Result<Report> make_change_report(const Result<ChangeResponse>& response) {
  DODECA_RETURN_IF_ERROR(response);
  Report report{
      .json = {{"epoch", response->epoch}, {"message", response->message}, {"refusal", nullptr}}};
  if (response->refusal) {
    add_refusal(report, *response->refusal, response->epoch);
  } else {
    report.add_text_line(response->message);
  }
  return report;
}

}  // namespace dodeca
