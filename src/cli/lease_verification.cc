#include "cli/lease_verification.h"

#include "map/id_ranges.h"
#include "map/machines.h"

namespace dodeca {
namespace {

MaintenanceScope get_machine_scope(const ClusterMap& map, const NodeSelector& selector) {
  MaintenanceScope scope{{selector.racks.begin(), selector.racks.end()}};
  for (const NodeId id : get_node_ids(map)) {
    const NodeInfo& node = map.get_node(id);
    if (contains_node(map, id) &&
        (scope.racks.contains(node.rack) || std::ranges::count(selector.nodes, node.name) > 0)) {
      scope.hosts.insert(node.address.host);
    }
  }
  return scope;
}

// Also refreshes the map. Only the epoch and the refusal of the response are set.
Task<Result<MaintenanceResponse>> verify_monitor_majority(ClusterConnection& connection,
                                                          const NodeSelector& selector,
                                                          TimePoint deadline) {
  DODECA_CO_RETURN_IF_ERROR(co_await connection.refresh_map(deadline));
  const MapPointer map = connection.get_map();
  MaintenanceResponse response{map->epoch};
  if (map->header.feature_version >= kFeatureVersion2 || selector.is_process_only)
    co_return response;
  const Result<ClusterStatus> status =
      co_await connection.call_leader(GetStatusRequest{}, deadline);
  DODECA_CO_RETURN_IF_ERROR(status);
  const bool has_old_leader = !status->usable;
  std::set<MonitorId> down_monitors;
  for (const MonitorStatus& monitor : status->monitors) {
    if (!monitor.is_in_quorum) down_monitors.insert(monitor.id);
  }
  const MonitorDecision decision =
      evaluate_monitor_maintenance(*map, down_monitors, get_machine_scope(*map, selector));
  if (has_old_leader && !decision.is_safe && !decision.colocated_monitors.empty()) {
    response.refusal = {
        "MONITOR_MAJORITY",
        fmt::format("{} of {} monitors would be available, because {} runs on the machine of a "
                    "selected node; if that machine keeps running, pass --process-only.",
                    decision.available_count, decision.voter_count,
                    decision.colocated_monitors.front().name)};
  }
  co_return response;
}

}  // namespace

Task<Result<MaintenanceResponse>> check_verified_leases(ClusterConnection& connection,
                                                        CheckMaintenanceRequest request,
                                                        TimePoint deadline) {
  auto response = co_await verify_monitor_majority(connection, request.selector, deadline);
  if (!response || response->refusal) co_return response;
  co_return co_await connection.call_leader(std::move(request), deadline);
}

Task<Result<MaintenanceResponse>> request_verified_leases(ClusterConnection& connection,
                                                          RequestMaintenanceRequest request,
                                                          TimePoint deadline) {
  auto response = co_await verify_monitor_majority(connection, request.selector, deadline);
  if (!response || response->refusal) co_return response;
  const MapPointer initial_map = connection.get_map();
  response = co_await request_leases(connection, request, deadline);
  if (!response || response->refusal || initial_map->header.feature_version >= kFeatureVersion2 ||
      request.min_piece_count <=
          std::max<std::uint32_t>(kWriteQuorum, response->min_available_pieces)) {
    co_return response;
  }
  NodeSelector new_leases{response->nodes};
  std::erase_if(new_leases.nodes, [&](const std::string& name) {
    const std::optional<NodeId> id = find_node_by_name(*initial_map, name);
    return id && initial_map->get_node(*id).lease;
  });
  DODECA_CO_RETURN_IF_ERROR(co_await connection.fetch_epoch(response->epoch, deadline));
  std::optional<Refusal> refusal =
      verify_piece_count(*connection.get_map(), new_leases.nodes, request.min_piece_count);
  if (!refusal) co_return response;
  const Result<LeaseListResponse> release = co_await connection.call_leader(
      ReleaseMaintenanceRequest{std::move(new_leases), request.origin}, deadline);
  DODECA_CO_RETURN_IF_ERROR(release);
  co_return MaintenanceResponse{release->epoch, std::move(refusal), std::move(response->nodes)};
}

std::optional<Refusal> verify_piece_count(ClusterMap map, const std::vector<std::string>& nodes,
                                          int min_piece_count) {
  NodeSet ids;
  for (const std::string& name : nodes) {
    if (const std::optional<NodeId> id = find_node_by_name(map, name)) ids.insert(*id);
  }
  for (const NodeId id : ids) map.get_node(id).lease.reset();
  const MaintenanceDecision decision = evaluate_maintenance(map, ids, min_piece_count);
  if (decision.outcome != AdmissionOutcome::kUnsafe) return std::nullopt;
  return Refusal{
      "TOO_FEW_PIECES",
      fmt::format("A node failed during the request, which left {} available pieces; the "
                  "minimum is {}. The new leases were released.",
                  decision.min_available_count, min_piece_count)};
}

}  // namespace dodeca
