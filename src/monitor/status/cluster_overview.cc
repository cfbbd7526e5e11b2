#include "monitor/status/cluster_overview.h"

#include "map/id_ranges.h"
#include "map/wave_planner.h"
#include "monitor/leader/leader.h"
#include "monitor/state/event_history.h"
#include "monitor/status/node_status.h"

namespace dodeca {
namespace {

constexpr std::uint32_t kEventCount = 10;

RackSafety evaluate_rack(const ClusterMap& map, const std::string& rack, const NodeSet& nodes,
                         const std::set<MonitorId>& down_monitors) {
  const MaintenanceDecision decision = evaluate_maintenance(map, nodes);
  const bool has_enough_pieces = decision.outcome <= AdmissionOutcome::kAwaitsSwitches;
  return {
      .rack = rack,
      .is_leased = nodes.empty(),
      .has_enough_pieces = has_enough_pieces,
      .keeps_monitor_majority =
          evaluate_monitor_maintenance(map, down_monitors, {{rack}, get_hosts(map, nodes)}).is_safe,
      .leaves_spare_piece = evaluate_maintenance(map, nodes, kWriteQuorum + 1).outcome <=
                            AdmissionOutcome::kAwaitsSwitches,
      .safe_nodes = get_node_names(
          map, has_enough_pieces ? nodes : find_largest_safe_subset(map, nodes, kWriteQuorum))};
}

}  // namespace

Task<std::vector<RackSafety>> evaluate_racks(Runtime& runtime, MapPointer map,
                                             std::set<MonitorId> down_monitors) {
  std::map<std::string, NodeSet> unleased_nodes_by_rack;
  for (const NodeId id : get_node_ids(*map)) {
    if (!contains_node(*map, id)) continue;
    NodeSet& nodes = unleased_nodes_by_rack[map->get_node(id).rack];
    if (!map->get_node(id).lease) nodes.insert(id);
  }
  std::vector<RackSafety> racks;
  for (const auto& [rack, nodes] : unleased_nodes_by_rack) {
    racks.push_back(evaluate_rack(*map, rack, nodes, down_monitors));
    co_await runtime.yield_to_event_loop();
  }
  co_return racks;
}

Task<ClusterOverview> make_cluster_overview(const LeaderContext& context, const Leader& leader,
                                            MapPointer map) {
  const auto ids = get_node_ids(*map);
  const std::deque<ClientLoad>& history = leader.get_client_load().get_history();
  ClusterOverview overview{.status = leader.make_status(),
                           .leases = make_lease_statuses(context, {ids.begin(), ids.end()}),
                           .client_history = {history.begin(), history.end()},
                           .events = list_events(context.state, {kEventCount}).events};
  const HealthDefinition& objects_lost = get_health_definition(HealthCode::kObjectsLost);
  for (HealthCheck& check : overview.status.health_checks) {
    if (check.code == objects_lost.name) check.message = objects_lost.cause;
  }
  overview.racks = co_await evaluate_racks(context.runtime, map, context.get_down_monitors());
  co_return overview;
}

}  // namespace dodeca
