#include "cli/admin_client.h"
#include "cli/admin_reports.h"
#include "common/units.h"

namespace dodeca {
namespace {

Json convert_rack_plan(const RackPlan& rack) {
  return {{"rack", rack.rack},
          {"slot_count", rack.slot_count},
          {"planned_slot_count", rack.planned_slot_count},
          {"capacity_bytes", rack.capacity_bytes},
          {"used_bytes", rack.used_bytes},
          {"planned_used_bytes", rack.planned_used_bytes}};
}

Result<Report> run_plan(AdminClient& client, const Arguments& /*arguments*/) {
  const Result<RebalancePlan> plan = client.call_leader(PlanRebalanceRequest{});
  DODECA_RETURN_IF_ERROR(plan);
  Report report{.json = {{"epoch", plan->epoch},
                         {"move_count", plan->move_count},
                         {"total_bytes", plan->total_bytes},
                         {"estimated_seconds", convert_to_seconds(plan->estimated_duration)},
                         {"racks", convert_list_to_json(plan->racks, convert_rack_plan)}}};
  if (plan->move_count == 0) {
    report.add_line("Balanced at map version {}: there is nothing to move.", plan->epoch);
  } else {
    report.add_line("Plan at map version {}: {}, about {}, throttle {}.", plan->epoch,
                    format_count(plan->move_count, "slot move"), format_size(plan->total_bytes),
                    format_throttle(plan->throttle_bytes_per_second));
    if (plan->estimated_duration) {
      const auto seconds = std::chrono::ceil<std::chrono::seconds>(*plan->estimated_duration);
      report.add_line("It takes about {} at that rate.", format_duration(seconds));
    }
    report.add_line("Nothing was changed. To begin, run: dodeca rebalance start");
  }
  TableRows rows;
  for (const RackPlan& rack : plan->racks) {
    rows.push_back({rack.rack, std::to_string(rack.slot_count),
                    std::to_string(rack.planned_slot_count), format_size(rack.used_bytes),
                    format_size(rack.planned_used_bytes), format_size(rack.capacity_bytes)});
  }
  report.add_table({"RACK", "SLOTS", "PLANNED SLOTS", "USED", "PLANNED USED", "CAPACITY"},
                   std::move(rows));
  return report;
}

Report make_rebalance_report(const RebalanceStatus& rebalance) {
  Report report{.json = convert_to_json(rebalance)};
  report.add_line("Rebalance {}", format_rebalance(rebalance));
  return report;
}

Result<Report> run_action(RebalanceAction action, AdminClient& client,
                          const Arguments& /*arguments*/) {
  const Result<RebalanceStatus> rebalance = client.call_leader(ControlRebalanceRequest{action});
  DODECA_RETURN_IF_ERROR(rebalance);
  Report report = make_rebalance_report(*rebalance);
  if (rebalance->state == RebalanceState::kRunning) {
    report.add_line("For the progress, run: dodeca rebalance status");
  } else if (rebalance->state == RebalanceState::kPaused) {
    report.add_line("To continue, run: dodeca rebalance resume");
  } else if (action == RebalanceAction::kStart) {
    report.add_line("There is nothing to move.");
  }
  return report;
}

Result<Report> run_throttle(AdminClient& client, const Arguments& arguments) {
  ThrottleRebalanceRequest request;
  if (const std::string text = arguments.get_text("rate"); text != "unlimited") {
    const Result<std::uint64_t> rate = parse_rate(text);
    DODECA_RETURN_IF_ERROR(rate);
    if (*rate == 0) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "RATE \"{}\" must be positive; to stop the moves, run: dodeca rebalance pause", text);
    }
    request.bytes_per_second = *rate;
  }
  return client.call_leader(request).map(make_rebalance_report);
}

Result<Report> run_status(AdminClient& client, const Arguments& /*arguments*/) {
  return client.call_leader(GetRebalanceStatusRequest{}).map(make_rebalance_report);
}

Command make_action_command(const std::string& name, std::string summary, RebalanceAction action) {
  return make_admin_command("rebalance " + name, std::move(summary), "", {make_reason_parameter()},
                            std::bind_front(run_action, action));
}

}  // namespace

Commands make_rebalance_commands() {
  return {
      make_admin_command("rebalance plan", "Show the moves, and change nothing", "", {}, run_plan),
      make_action_command("start", "Plan and start a rebalance", RebalanceAction::kStart),
      make_action_command("pause", "Suspend the moves", RebalanceAction::kPause),
      make_action_command("resume", "Continue a paused rebalance", RebalanceAction::kResume),
      make_action_command("cancel", "Drop the remaining moves", RebalanceAction::kCancel),
      make_admin_command("rebalance status", "Show the progress", "", {}, run_status),
      make_admin_command("rebalance throttle", "Limit the cluster-wide rate of moves", "200MiB/s",
                         {make_positional_parameter("rate", ValueType::kText,
                                                    "A rate such as 200MiB/s, or unlimited"),
                          make_reason_parameter()},
                         run_throttle),
  };
}

}  // namespace dodeca
