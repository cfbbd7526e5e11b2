#include "monitor/status/cluster_overview.h"

#include "map/id_ranges.h"
#include "monitor/leader/leader.h"
#include "monitor/state/command_handlers.h"
#include "monitor/state/event_history.h"
#include "monitor/status/node_status.h"

namespace dodeca {
namespace {

constexpr std::uint32_t kEventCount = 10;

// Returns nothing if the rack has lost its last node meanwhile.
std::optional<RackSafety> check_rack(const LeaderContext& context, const Leader& leader,
                                     const std::string& rack) {
  Result<LeaseSelection> selection = resolve_lease_selection(context.map, {.racks = {rack}});
  if (!selection) return std::nullopt;
  if (context.awaits_acceptance()) {
    const HealthDefinition& definition = get_health_definition(HealthCode::kMonitorsUnconfirmed);
    return RackSafety{
        .rack = rack,
        .refusal = Refusal{std::string(definition.name), std::string(definition.cause)}};
  }
  selection->reserved_monitor = leader.get_lease_queue().get_reserved_monitor();
  MaintenanceResponse answer = check_leases(context, leader.get_detector(), *selection);
  selection->min_piece_count = kWriteQuorum + 1;
  const bool is_safe = !answer.refusal;
  const NodeSet unleased_nodes = select_unleased_nodes(context.map, selection->nodes);
  return RackSafety{
      .rack = rack,
      .is_leased = answer.was_already_granted,
      .has_enough_pieces = is_safe || answer.refusal->unsafe_group_count == 0,
      .keeps_monitor_majority = is_safe || answer.refusal->code != "MONITOR_MAJORITY",
      .leaves_spare_piece =
          is_safe && evaluate_leases(context, leader.get_detector(), *selection).pieces.outcome <=
                         AdmissionOutcome::kAwaitsSwitches,
      .safe_nodes =
          is_safe ? get_node_names(context.map, unleased_nodes) : answer.refusal->safe_nodes,
      .refusal = std::move(answer.refusal)};
}

}  // namespace

Task<ClusterOverview> make_cluster_overview(const LeaderContext& context, const Leader& leader) {
  const auto ids = get_node_ids(context.map);
  const std::deque<ClientLoad>& history = leader.get_client_load().get_history();
  ClusterOverview overview{.status = leader.make_status(),
                           .leases = make_lease_statuses(context, {ids.begin(), ids.end()}),
                           .client_history = {history.begin(), history.end()},
                           .events = list_events(context.state, {kEventCount}).events,
                           .queue = leader.get_lease_queue().list_waiting_requests()};
  const HealthDefinition& objects_lost = get_health_definition(HealthCode::kObjectsLost);
  for (HealthCheck& check : overview.status.health_checks) {
    if (check.code == objects_lost.name) check.message = objects_lost.cause;
  }
  std::set<std::string> racks;
  for (const NodeStatus& node : overview.status.nodes) racks.insert(node.rack);
  for (const std::string& rack : racks) {
    co_await context.runtime.yield_to_event_loop();
    if (std::optional<RackSafety> safety = check_rack(context, leader, rack)) {
      overview.racks.push_back(std::move(*safety));
    }
  }
  co_return overview;
}

}  // namespace dodeca
