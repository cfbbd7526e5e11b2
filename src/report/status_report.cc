#include "report/status_report.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "common/units.h"
#include "report/admin_reports.h"
#include "report/process_versions.h"
#include "report/status_json.h"

namespace dodeca {
namespace {

std::string format_health(const ClusterStatus& status) {
  std::vector<std::string> codes(status.health_checks.size());
  std::ranges::transform(status.health_checks, codes.begin(), &HealthCheck::code);
  return fmt::format("{}{}: {}", boost::to_upper_copy(std::string(get_health_name(status.health))),
                     codes.empty() ? "" : " (" + format_names(codes) + ")", status.summary);
}

std::string format_groups(const ClusterStatus& status) {
  if (status.group_count == 0) return "none";
  std::array<std::uint32_t, 3> counts_by_missing_pieces{};
  std::uint32_t unwritable_count = 0;
  for (const auto& [piece_count, group_count] : status.group_count_by_available_pieces) {
    if (piece_count >= kWriteQuorum && piece_count <= kSlotCount) {
      counts_by_missing_pieces.at(kSlotCount - piece_count) = group_count;
    } else {
      unwritable_count += group_count;
    }
  }
  std::string text =
      fmt::format("{} total; by available pieces: {} with 12, {} with 11, {} with 10, {} below 10",
                  status.group_count, counts_by_missing_pieces[0], counts_by_missing_pieces[1],
                  counts_by_missing_pieces[2], unwritable_count);
  if (status.rebuilding_slot_count > 0) {
    text += fmt::format("; {} to rebuild", format_count(status.rebuilding_slot_count, "slot"));
  }
  return text;
}

std::string format_clients(const ClientLoad& clients) {
  std::vector<std::string> parts;
  double errors_per_second = 0;
  for (const auto& [noun, load] : {std::pair("reads", clients.reads),
                                   {"writes", clients.writes},
                                   {"other requests", clients.others}}) {
    errors_per_second += load.get_error_rate();
    if (load.request_count == 0) continue;
    parts.push_back(fmt::format("{:.0f} {}/s (p50 {}, p99 {})", std::ceil(load.get_request_rate()),
                                noun, format_latency(load.median_latency),
                                format_latency(load.p99_latency)));
  }
  if (errors_per_second > 0) parts.push_back(fmt::format("{:.1f} errors/s", errors_per_second));
  return parts.empty() ? "no requests" : fmt::to_string(fmt::join(parts, ", "));
}

std::vector<std::string> list_nodes_awaiting_rebalance(const ClusterStatus& status) {
  std::vector<std::string> names;
  if (status.placement_state != PlacementState::kActive) return names;
  if (status.rebalance.state != RebalanceState::kIdle) return names;
  for (const NodeStatus& node : status.nodes) {
    if (node.state == NodeState::kUp && node.slot_count == 0) names.push_back(node.name);
  }
  return names;
}

TableRows list_abnormal_nodes(const ClusterStatus& status) {
  TableRows rows;
  for (const NodeStatus& node : status.nodes) {
    if (node.state == NodeState::kUp) continue;
    std::vector<std::string> transitions;
    transitions.reserve(node.transitions.size());
    for (const Transition& transition : node.transitions) {
      transitions.push_back(format_transition(transition, status.time));
    }
    rows.push_back({node.name, format_node_state(node),
                    node.state_time ? format_time_of_day(*node.state_time, status.time) : "-",
                    transitions.empty() ? "-" : fmt::format("{}", fmt::join(transitions, "; "))});
  }
  return rows;
}

}  // namespace

std::string format_capacity(const ClusterStatus& status) {
  const UsableCapacity usable = get_usable_capacity(status);
  // The reserves of equal nodes take a smaller part than this.
  const bool is_limited =
      !usable.limiting_node.empty() &&
      usable.capacity_bytes < get_usable_bytes(status.raw_capacity_bytes) / 5 * 4;
  std::string text =
      fmt::format("{}/{} usable{}, {}/{} raw", format_size(usable.used_bytes),
                  format_size(usable.capacity_bytes),
                  is_limited ? fmt::format(" (until {} is full)", usable.limiting_node) : "",
                  format_size(status.raw_used_bytes), format_size(status.raw_capacity_bytes));
  if (status.raw_reclaimable_bytes > 0) {
    text += fmt::format(" ({} live, {} reclaimable)",
                        format_size(status.raw_used_bytes - status.raw_reclaimable_bytes),
                        format_size(status.raw_reclaimable_bytes));
  }
  return text;
}

std::string format_empty_nodes(const ClusterStatus& status) {
  const std::vector<std::string> names = list_nodes_awaiting_rebalance(status);
  if (names.empty()) return "";
  return format_names(names, 3) + "; to assign slots, run: dodeca rebalance start --wait";
}

std::string format_node_state(const NodeStatus& node) {
  std::string state(get_node_state_name(node.state));
  if (node.state == NodeState::kMaintenance && !node.is_up) state += ", down";
  if (node.state == NodeState::kMaintenance && node.is_catching_up) state += ", catching-up";
  if (node.is_unreachable) state += ", unreachable";
  if (node.awaits_admission) state += ", waiting for other nodes";
  return state;
}

void add_confirmation(Report& report, bool is_confirmed) {
  report.json["confirmed"] = is_confirmed;
  if (is_confirmed) return;
  report.add_line("{}: this list may be outdated. For the remedy, run: dodeca status",
                  kUnconfirmedHealthCode);
}

std::string format_next_action(const HealthCheck& check, WallTime now) {
  if (check.next_action.empty()) return "nothing until an operator acts";
  if (!check.next_action_time) return check.next_action;
  return format_transition({check.next_action, *check.next_action_time}, now);
}

std::string format_latency(std::optional<Duration> latency) {
  if (!latency) return "-";
  // fmt 9 prints a long double of 9.96 as "10.".
  return fmt::format("{:.{}f}ms", static_cast<double>(*latency / 1.0ms), *latency < 10ms ? 1 : 0);
}

std::string format_slowdown(const ClusterStatus& status) {
  if (status.rebalance.rate_percent == 100 && status.rebuild_rate_percent == 100) return "";
  return fmt::format(
      "rebalance is limited to {}% and rebuild to {}% after latency above client_latency_target={}",
      status.rebalance.rate_percent, status.rebuild_rate_percent,
      format_duration(status.client_latency_target));
}

std::string get_actor_name(const ClusterEvent& event) {
  return event.origin.actor.empty() ? "monitors" : event.origin.actor;
}

std::string format_event_subjects(const ClusterEvent& event) {
  if (event.slot_count > 0) return format_count(event.slot_count, "slot");
  const bool has_both = !event.subjects.empty() && !event.detail.empty();
  return format_names(event.subjects, 3) + (has_both ? ": " : "") + event.detail;
}

Report make_status_report(const ClusterStatus& status) {
  Report report{.json = convert_to_json(status)};
  const auto count_nodes = [&](bool NodeStatus::* field) {
    return std::ranges::count(status.nodes, true, field);
  };
  report.add_line("Health     {}", format_health(status));
  report.add_line("Monitors   {}/{} in quorum, leader {}, map version {} at {} UTC",
                  count_monitors_in_quorum(status), status.monitors.size(), get_leader_name(status),
                  status.epoch, format_time_of_day(status.time, status.time));
  if (status.monitor_reservation) {
    report.add_line("Reserved   {}", format_reservation(*status.monitor_reservation, status.time));
  }
  report.add_line("Nodes      {0}/{3} up, {1}/{3} in, {2} in maintenance",
                  count_nodes(&NodeStatus::is_up), count_nodes(&NodeStatus::is_in),
                  count_nodes(&NodeStatus::is_leased), status.nodes.size());
  report.add_line("Capacity   {}", format_capacity(status));
  report.add_line("Groups     {}", format_groups(status));
  report.add_line("Rebalance  {}", format_rebalance(status.rebalance));
  if (const std::string text = format_empty_nodes(status); !text.empty()) {
    report.add_line("Empty      {}", text);
  }
  report.add_line(
      "Traffic    in total {} rebuilt, {} caught up, {} moved, {} repaired",
      format_size(status.traffic.rebuilt_bytes), format_size(status.traffic.catch_up_bytes),
      format_size(status.traffic.moved_bytes), format_size(status.traffic.scrub_repaired_bytes));
  report.add_line("Clients    {}", format_clients(status.clients));
  report.add_line("Versions   {}", format_versions(status));
  report.add_line("Features   {}", format_feature_version(status.feature_version));
  if (const std::string text = format_slowdown(status); !text.empty()) {
    report.add_line("Slowdown   {}", text);
  }
  if (!status.health_checks.empty()) report.add_line("");
  for (const HealthCheck& check : status.health_checks) {
    report.add_line("{}: {}", check.code, check.message);
    if (!check.remedy.empty()) report.add_line("  Remedy: {}", check.remedy);
    report.add_line("  Next:   {}", format_next_action(check, status.time));
  }
  report.add_table({"NODE", "STATE", "SINCE", "NEXT TRANSITION"}, list_abnormal_nodes(status));
  return report;
}

}  // namespace dodeca
