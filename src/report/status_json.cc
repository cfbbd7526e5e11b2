#include "report/status_json.h"

#include "report/admin_reports.h"

namespace dodeca {
namespace {

std::string_view get_placement_state_name(PlacementState state) {
  if (state == PlacementState::kNone) return "none";
  return state == PlacementState::kActive ? "active" : "initializing";
}

Json convert_time(std::optional<WallTime> time) {
  return time ? Json(format_timestamp(*time)) : Json();
}

Json convert_version(const std::string& version) {
  return version.empty() ? Json() : Json(version);
}

Json convert_gateway(const GatewayStatus& gateway) {
  return {{"name", gateway.name}, {"version", gateway.version}};
}

Json convert_health_check(const HealthCheck& check) {
  return {{"code", check.code},
          {"severity", get_health_name(check.severity)},
          {"message", check.message},
          {"remedy", check.remedy},
          {"next_action", check.next_action.empty() ? Json() : Json(check.next_action)},
          {"next_action_time", convert_time(check.next_action_time)}};
}

Json convert_requests(const RequestLoad& load) {
  return {{"requests_per_second", load.get_request_rate()},
          {"errors_per_second", load.get_error_rate()},
          {"bytes_per_second", load.get_byte_rate()},
          {"p50_seconds", convert_to_seconds(load.median_latency)},
          {"p99_seconds", convert_to_seconds(load.p99_latency)}};
}

Json convert_monitor(const MonitorStatus& monitor) {
  return {{"name", monitor.name},        {"id", monitor.id},
          {"rack", monitor.rack},        {"address", format_address(monitor.address)},
          {"leader", monitor.is_leader}, {"in_quorum", monitor.is_in_quorum},
          {"voter", monitor.is_voter},   {"version", convert_version(monitor.version)}};
}

Json convert_node(const NodeStatus& node) {
  return {{"name", node.name},
          {"rack", node.rack},
          {"address", format_address(node.address)},
          {"state", get_node_state_name(node.state)},
          {"up", node.is_up},
          {"in", node.is_in},
          {"leased", node.is_leased},
          {"catching_up", node.is_catching_up},
          {"unreachable", node.is_unreachable},
          {"awaits_admission", node.awaits_admission},
          {"used_bytes", node.used_bytes},
          {"live_bytes", node.used_bytes - node.reclaimable_bytes},
          {"reclaimable_bytes", node.reclaimable_bytes},
          {"capacity_bytes", node.capacity_bytes},
          {"slot_count", node.slot_count},
          {"backlog_pieces", node.backlog_pieces},
          {"garbage_items", node.garbage_items},
          {"version", convert_version(node.version)},
          {"since", convert_time(node.state_time)},
          {"transitions", convert_list_to_json<Transition>(node.transitions, convert_to_json)}};
}

}  // namespace

Json convert_to_json(const ClusterStatus& status) {
  Json group_counts = Json::object();
  for (const auto& [piece_count, group_count] : status.group_count_by_available_pieces) {
    group_counts[std::to_string(piece_count)] = group_count;
  }
  const UsableCapacity usable = get_usable_capacity(status);
  return {{"epoch", status.epoch},
          {"feature_version", status.feature_version},
          {"time", format_timestamp(status.time)},
          {"health", get_health_name(status.health)},
          {"summary", status.summary},
          {"health_checks", convert_list_to_json(status.health_checks, convert_health_check)},
          {"monitors",
           {{"leader", get_leader_name(status)},
            {"in_quorum", count_monitors_in_quorum(status)},
            {"total", status.monitors.size()},
            {"members", convert_list_to_json(status.monitors, convert_monitor)}}},
          {"monitor_reservation", convert_to_json(status.monitor_reservation)},
          {"nodes", convert_list_to_json(status.nodes, convert_node)},
          {"gateways", convert_list_to_json(status.gateways, convert_gateway)},
          {"capacity",
           {{"raw_used_bytes", status.raw_used_bytes},
            {"raw_live_bytes", status.raw_used_bytes - status.raw_reclaimable_bytes},
            {"raw_reclaimable_bytes", status.raw_reclaimable_bytes},
            {"raw_capacity_bytes", status.raw_capacity_bytes},
            {"usable_used_bytes", usable.used_bytes},
            {"usable_capacity_bytes", usable.capacity_bytes},
            {"limiting_node", usable.limiting_node.empty() ? Json() : Json(usable.limiting_node)}}},
          {"lost_object_count", status.lost_object_count},
          {"placement_groups",
           {{"state", get_placement_state_name(status.placement_state)},
            {"total", status.group_count},
            {"by_available_pieces", std::move(group_counts)},
            {"rebuilding_slot_count", status.rebuilding_slot_count}}},
          {"rebalance", convert_to_json(status.rebalance)},
          {"clients",
           {{"reads", convert_requests(status.clients.reads)},
            {"writes", convert_requests(status.clients.writes)},
            {"others", convert_requests(status.clients.others)},
            {"latency_target_seconds", convert_to_seconds(status.client_latency_target)},
            {"rebalance_rate_percent", status.rebalance.rate_percent},
            {"rebuild_rate_percent", status.rebuild_rate_percent}}},
          {"traffic",
           {{"rebuilt_bytes", status.traffic.rebuilt_bytes},
            {"catch_up_bytes", status.traffic.catch_up_bytes},
            {"moved_bytes", status.traffic.moved_bytes},
            {"scrub_repaired_bytes", status.traffic.scrub_repaired_bytes}}}};
}

UsableCapacity get_usable_capacity(const ClusterStatus& status) {
  return status.usable.value_or(UsableCapacity{});
}

std::string get_leader_name(const ClusterStatus& status) {
  const auto leader = std::ranges::find(status.monitors, true, &MonitorStatus::is_leader);
  return leader == status.monitors.end() ? "" : leader->name;
}

std::ptrdiff_t count_monitors_in_quorum(const ClusterStatus& status) {
  return std::ranges::count(status.monitors, true, &MonitorStatus::is_in_quorum);
}

}  // namespace dodeca
