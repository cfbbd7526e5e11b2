#include "monitor/services/maintenance_service.h"

#include "common/log.h"
#include "map/id_ranges.h"
#include "map/lease_owner.h"
#include "monitor/leader/refusals.h"
#include "monitor/status/node_status.h"

namespace dodeca {
namespace {

// Within this time, a node that does not answer the gateways is down or known to be unreachable.
constexpr Duration kCheckTimeout = 8s;
constexpr Duration kCheckInterval = 100ms;

}  // namespace

Task<Result<MaintenanceResponse>> MaintenanceService::handle_request(
    CheckMaintenanceRequest request) {
  DODECA_CO_RETURN_IF_ERROR(validate_lease_duration(context_.map, request.duration));
  const TimePoint start_time = context_.get_time();
  detector_.get_gateways().request_probe(start_time);
  while (true) {
    Result<LeaseSelection> selection =
        resolve_lease_selection(context_.map, request.selector, request.min_piece_count);
    DODECA_CO_RETURN_IF_ERROR(selection);
    selection->lease_owner = request.lease_owner;
    selection->ignores_lost_objects = request.ignores_lost_objects;
    selection->reserved_monitor = queue_.get_reserved_monitor();
    selection->reserved_hosts = queue_.get_reserved_hosts();
    const LeaseEvaluation evaluation = evaluate_leases(context_, detector_, *selection);
    if (!awaits_gateways(context_, detector_, evaluation, start_time)) {
      const NodeSet nodes =
          find_unconfirmed_nodes(context_, detector_, *selection, evaluation, std::nullopt);
      if (nodes.empty()) co_return check_leases(context_, detector_, *selection);
      if (const Duration duration = context_.get_time() - start_time; duration >= kCheckTimeout) {
        co_return make_lease_refusal(context_, detector_, *selection, evaluation,
                                     make_barrier_timeout(context_, detector_, nodes, duration));
      }
    }
    co_await context_.runtime.sleep_for(kCheckInterval);
    DODECA_CO_RETURN_IF_ERROR(context_.check_leadership());
  }
}

Task<Result<MaintenanceResponse>> MaintenanceService::handle_request(
    RequestMaintenanceRequest request) {
  return queue_.request_leases(std::move(request));
}

Task<Result<EmptyResponse>> MaintenanceService::handle_request(RenewMaintenanceRequest request) {
  queue_.renew_request(request.renewal_id);
  DODECA_CO_RETURN_IF_ERROR(co_await queue_.get_monitor_reservation().update_reservation(request));
  co_return EmptyResponse{};
}

Task<Result<LeaseListResponse>> MaintenanceService::handle_request(
    ExtendMaintenanceRequest request) {
  DODECA_CO_RETURN_IF_ERROR(validate_lease_duration(context_.map, request.duration));
  const Result<LeaseSelection> selection = resolve_lease_selection(context_.map, request.selector);
  DODECA_CO_RETURN_IF_ERROR(selection);
  DODECA_CO_RETURN_IF_ERROR(
      co_await extend_leases(context_, selection->nodes, request.duration, request.origin));
  co_return LeaseListResponse{context_.map.epoch, make_lease_statuses(context_, selection->nodes)};
}

Task<Result<LeaseListResponse>> MaintenanceService::handle_request(
    ReleaseMaintenanceRequest request) {
  const Result<LeaseSelection> selection = resolve_lease_selection(context_.map, request.selector);
  DODECA_CO_RETURN_IF_ERROR(selection);
  NodeSet nodes = selection->nodes;
  if (request.lease_owners) {
    std::erase_if(nodes, [&](NodeId id) {
      const std::optional<Lease>& lease = context_.map.get_node(id).lease;
      return !lease || !request.lease_owners->contains(get_lease_owner(*lease));
    });
  }
  std::vector<LeaseStatus> leases = make_lease_statuses(context_, nodes);
  const Result<Epoch> epoch =
      co_await context_.commit_command(command::ReleaseLeases{nodes}, request.origin);
  DODECA_CO_RETURN_IF_ERROR(epoch);
  log_info("released the leases of nodes {}", format_names(get_node_names(context_.map, nodes)));
  co_return LeaseListResponse{
      *epoch, std::move(leases), {}, queue_.get_monitor_reservation().get_status()};
}

Task<Result<LeaseListResponse>> MaintenanceService::handle_request(
    ListMaintenanceRequest /*request*/) {
  const auto ids = get_node_ids(context_.map);
  co_return LeaseListResponse{
      context_.map.epoch, make_lease_statuses(context_, {ids.begin(), ids.end()}),
      queue_.list_waiting_requests(), queue_.get_monitor_reservation().get_status()};
}

Task<Result<GetNodeProgressRequest::Response>> MaintenanceService::handle_request(
    GetNodeProgressRequest request) {
  const ClusterMap& map = context_.map;
  const std::uint64_t bytes_per_slot = detector_.estimate_bytes_per_slot(has_caught_up);
  GetNodeProgressRequest::Response response;
  for (const NodeId id : request.nodes) {
    if (to_integer(id) >= map.nodes.size()) {
      co_return make_error(ErrorCode::kNotFound, "node_id={} does not exist", to_integer(id));
    }
    NodeProgress& progress = response.progress_by_node[id];
    progress = {.info = map.get_node(id),
                .is_serving = detector_.find_recent_heartbeat(id) != nullptr,
                .is_refilling = context_.state.get_record(id).is_refilling,
                .slot_count = context_.role_index.get_roles(id).slot_count,
                .piece_bytes = detector_.get_usage(id).piece_bytes};
    progress.expected_piece_bytes = bytes_per_slot * progress.slot_count;
    if (const HeartbeatRequest* heartbeat = detector_.find_heartbeat(id)) {
      progress.heartbeat_sequence_number = heartbeat->sequence_number;
      progress.backlog_pieces = heartbeat->backlog_pieces;
    }
  }
  co_return response;
}

}  // namespace dodeca
