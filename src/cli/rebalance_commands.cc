#include "cli/rebalance_progress.h"
#include "command/admin_client.h"
#include "common/units.h"
#include "report/admin_reports.h"

namespace dodeca {
namespace {

Json convert_rack_plan(const RackPlan& rack) {
  return {{"rack", rack.rack},
          {"node_count", rack.node_count},
          {"slot_count", rack.slot_count},
          {"planned_slot_count", rack.planned_slot_count},
          {"capacity_bytes", rack.capacity_bytes},
          {"used_bytes", rack.used_bytes},
          {"planned_used_bytes", rack.planned_used_bytes}};
}

Result<std::uint64_t> parse_throttle(const std::string& text) {
  if (text == "unlimited") return RebalanceStatus::kUnlimitedRate;
  Result<std::uint64_t> rate = parse_rate(text);
  if (rate != 0U) return rate;
  return make_error(ErrorCode::kInvalidArgument,
                    "rate \"{}\" must be positive; to stop the moves, run: dodeca rebalance pause",
                    text);
}

std::string format_fill(std::uint64_t used_bytes, std::uint64_t capacity_bytes) {
  return fmt::format("{} ({:.0f}%)", format_size(used_bytes),
                     100.0 * used_bytes / std::max<std::uint64_t>(capacity_bytes, 1));
}

std::string format_plan(const RebalancePlan& plan) {
  return fmt::format(
      "Plan at map version {}: {}, about {}, {}", plan.epoch,
      format_count(plan.move_count, "slot move"), format_size(plan.total_bytes),
      plan.estimated_duration
          ? fmt::format("about {} at {}", format_rounded_duration(*plan.estimated_duration),
                        format_rate(plan.throttle_bytes_per_second))
          : "with no throttle and so no estimate of the duration");
}

Result<Report> run_plan(AdminClient& client, const Arguments& arguments) {
  PlanRebalanceRequest request;
  if (arguments.is_specified("throttle")) {
    request.throttle_bytes_per_second = parse_throttle(arguments.get_text("throttle")).value();
  }
  const Result<RebalancePlan> plan = client.call_leader(request);
  DODECA_RETURN_IF_ERROR(plan);
  Report report{.json = {{"epoch", plan->epoch},
                         {"move_count", plan->move_count},
                         {"total_bytes", plan->total_bytes},
                         {"estimated_seconds", convert_to_seconds(plan->estimated_duration)},
                         {"racks", convert_list_to_json(plan->racks, convert_rack_plan)}}};
  if (plan->move_count == 0) {
    report.add_line("Balanced at map version {}: there is nothing to move.", plan->epoch);
  } else {
    report.add_line("{}.", format_plan(*plan));
    report.add_line(
        "Nothing was changed. To begin, run: dodeca rebalance start --wait{}",
        request.throttle_bytes_per_second ? " --throttle " + arguments.get_text("throttle") : "");
  }
  TableRows rows;
  for (const RackPlan& rack : plan->racks) {
    rows.push_back({rack.rack, std::to_string(rack.node_count), format_size(rack.capacity_bytes),
                    std::to_string(rack.slot_count), std::to_string(rack.planned_slot_count),
                    format_fill(rack.used_bytes, rack.capacity_bytes),
                    format_fill(rack.planned_used_bytes, rack.capacity_bytes)});
  }
  report.add_table({"RACK", "NODES", "CAPACITY", "SLOTS", "PLANNED SLOTS", "USED", "PLANNED USED"},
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
    report.add_line("For the progress, run: dodeca rebalance status --wait");
  } else if (rebalance->state == RebalanceState::kPaused) {
    report.add_line("To continue, run: dodeca rebalance resume");
  } else if (action == RebalanceAction::kStart) {
    report.add_line("There is nothing to move.");
  }
  return report;
}

Result<Report> run_throttle(AdminClient& client, const Arguments& arguments) {
  const ThrottleRebalanceRequest request{parse_throttle(arguments.get_text("rate")).value()};
  return client.call_leader(request).map(make_rebalance_report);
}

// Fails if the rebalance ends before the cluster is balanced.
Result<Report> follow_rebalance(LongOperation& operation) {
  const Result<RebalanceStatus> rebalance = wait_for_rebalance(operation);
  DODECA_RETURN_IF_ERROR(rebalance);
  const Result<RebalancePlan> plan = operation.call_leader(PlanRebalanceRequest{});
  DODECA_RETURN_IF_ERROR(plan);
  Report report = make_rebalance_report(*rebalance);
  report.json["balanced"] = plan->move_count == 0;
  if (plan->move_count == 0) {
    // The plan leaves out the slots of lost nodes.
    const Result<ClusterStatus> status = operation.call_leader(GetStatusRequest{});
    DODECA_RETURN_IF_ERROR(status);
    report.json["rebuilding_slot_count"] = status->rebuilding_slot_count;
    if (status->rebuilding_slot_count == 0) {
      report.add_line("The cluster is balanced.");
    } else {
      report.add_line(
          "Nothing is left to move, but the rebuild of {} has not finished. For its progress, run: "
          "dodeca status",
          format_count(status->rebuilding_slot_count, "slot"));
    }
    return report;
  }
  report.exit_status = ExitStatus::kFailure;
  report.add_line("The cluster needs {} more. To begin them, run: dodeca rebalance start --wait",
                  format_count(plan->move_count, "slot move"));
  return report;
}

Result<Report> run_start(AdminClient& client, const Arguments& arguments) {
  if (arguments.is_specified("throttle")) {
    DODECA_RETURN_IF_ERROR(client.call_leader(
        ThrottleRebalanceRequest{parse_throttle(arguments.get_text("throttle")).value()}));
  }
  if (!arguments.is_specified("wait"))
    return run_action(RebalanceAction::kStart, client, arguments);
  const Result<RebalancePlan> plan = client.call_leader(PlanRebalanceRequest{});
  DODECA_RETURN_IF_ERROR(plan);
  DODECA_RETURN_IF_ERROR(client.call_leader(ControlRebalanceRequest{RebalanceAction::kStart}));
  LongOperation operation(client, arguments);
  if (plan->move_count > 0) operation.print_line("{}", format_plan(*plan));
  return follow_rebalance(operation);
}

Result<Report> run_status(AdminClient& client, const Arguments& arguments) {
  const Result<RebalanceStatus> rebalance = client.call_leader(GetRebalanceStatusRequest{});
  if (!rebalance || !arguments.is_specified("wait")) return rebalance.map(make_rebalance_report);
  LongOperation operation(client, arguments);
  return follow_rebalance(operation);
}

Command make_action_command(const std::string& name, std::string summary, RebalanceAction action) {
  return make_admin_command("rebalance " + name, std::move(summary), "", {make_reason_parameter()},
                            std::bind_front(run_action, action));
}

}  // namespace

Commands make_rebalance_commands() {
  const Parameter throttle{.name = "throttle",
                           .description = "A rate such as 200MiB/s, or unlimited",
                           .validate = validate_by_parsing<parse_throttle>};
  Parameter rate = make_positional_parameter("rate", ValueType::kText, throttle.description);
  rate.validate = validate_by_parsing<parse_throttle>;
  const Parameter wait = make_rebalance_wait_parameter();
  return {
      make_admin_command("rebalance plan", "Show the moves, and change nothing",
                         "--throttle 200MiB/s", {throttle}, run_plan),
      make_admin_command("rebalance start", "Plan and start a rebalance", "--wait",
                         {throttle, wait, make_reason_parameter()}, run_start),
      make_action_command("pause", "Suspend the moves", RebalanceAction::kPause),
      make_action_command("resume", "Continue a paused rebalance", RebalanceAction::kResume),
      make_action_command("cancel", "Drop the remaining moves", RebalanceAction::kCancel),
      make_admin_command("rebalance status", "Show the progress", "", {wait}, run_status),
      make_admin_command("rebalance throttle", "Limit the cluster-wide rate of moves", "200MiB/s",
                         {rate, make_reason_parameter()}, run_throttle),
  };
}

}  // namespace dodeca
