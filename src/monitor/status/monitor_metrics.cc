#include "monitor/status/monitor_metrics.h"

#include "cluster/common_metrics.h"
#include "map/id_ranges.h"
#include "monitor/status/early_warnings.h"
#include "monitor/status/node_status.h"

namespace dodeca {
namespace {

// Zeros are written too, so that a query can tell an absent condition from an absent leader.
void write_health(const ClusterStatus& status, MetricsWriter& writer) {
  writer.add_gauge("dodeca_cluster_health", "0 for ok, 1 for warning, 2 for critical.",
                   to_integer(status.health));
  for (const HealthDefinition& definition : get_health_definitions()) {
    writer.add_gauge(
        "dodeca_cluster_health_check", "Whether dodeca status reports the code.",
        std::ranges::count(status.health_checks, definition.name, &HealthCheck::code),
        {{"code", definition.name}, {"severity", get_health_name(definition.severity)}});
  }
  for (const MonitorStatus& monitor : status.monitors) {
    writer.add_gauge("dodeca_cluster_monitor_in_quorum", "Whether the monitor is in the quorum.",
                     monitor.is_in_quorum, {{"monitor", monitor.name}, {"rack", monitor.rack}});
  }
  std::map<std::uint32_t, std::uint32_t> group_counts = status.group_count_by_available_pieces;
  for (std::uint32_t piece_count = 0; piece_count <= kSlotCount; ++piece_count) {
    writer.add_gauge("dodeca_cluster_groups", "Placement groups by their available pieces.",
                     group_counts[piece_count],
                     {{"available_pieces", std::to_string(piece_count)}});
  }
}

void write_racks(const ClusterStatus& status, MetricsWriter& writer) {
  struct RackTotals {
    std::array<std::uint32_t, kNodeStateCount> node_counts{};
    std::uint64_t used_bytes = 0;
    std::uint64_t reclaimable_bytes = 0;
    std::uint64_t capacity_bytes = 0;
  };
  std::map<std::string, RackTotals> racks;
  for (const NodeStatus& node : status.nodes) {
    RackTotals& totals = racks[node.rack];
    ++totals.node_counts.at(to_integer(node.state));
    totals.used_bytes += node.is_in ? node.used_bytes : 0;
    totals.reclaimable_bytes += node.is_in ? node.reclaimable_bytes : 0;
    totals.capacity_bytes += node.is_in ? node.capacity_bytes : 0;
  }
  for (const auto& [rack, totals] : racks) {
    for (std::uint8_t state = 0; state < kNodeStateCount; ++state) {
      writer.add_gauge("dodeca_cluster_nodes", "Nodes by rack and state.",
                       totals.node_counts[state],
                       {{"rack", rack}, {"state", get_node_state_name(NodeState{state})}});
    }
    writer.add_gauge("dodeca_cluster_used_bytes", "Raw bytes used on the nodes that are in.",
                     totals.used_bytes, {{"rack", rack}});
    writer.add_gauge("dodeca_cluster_live_bytes", "The used bytes that compaction cannot return.",
                     totals.used_bytes - totals.reclaimable_bytes, {{"rack", rack}});
    writer.add_gauge("dodeca_cluster_reclaimable_bytes", "The used bytes that are not live.",
                     totals.reclaimable_bytes, {{"rack", rack}});
    writer.add_gauge("dodeca_cluster_capacity_bytes", "Raw capacity of the nodes that are in.",
                     totals.capacity_bytes, {{"rack", rack}});
  }
}

void write_availability(const ClusterStatus& status, MetricsWriter& writer) {
  const UsableCapacity usable = status.usable.value_or(UsableCapacity{});
  writer.add_gauge("dodeca_cluster_usable_used_bytes", "Live bytes without the parity.",
                   usable.used_bytes);
  writer.add_gauge("dodeca_cluster_usable_capacity_bytes",
                   "Object bytes that fit until the first node is full.", usable.capacity_bytes);
  writer.add_gauge("dodeca_cluster_gateways", "Gateways that report to the leader.",
                   status.gateways.size());
  writer.add_gauge("dodeca_cluster_lost_objects", "Objects known to have fewer than 8 pieces.",
                   status.lost_object_count);
}

void write_background_work(const ClusterStatus& status, MetricsWriter& writer) {
  const RebalanceStatus& rebalance = status.rebalance;
  writer.add_gauge("dodeca_cluster_rebalance_running",
                   "Whether a rebalance runs and is not paused.",
                   rebalance.state == RebalanceState::kRunning);
  writer.add_gauge("dodeca_cluster_rebalance_moved_bytes", "Of the present or the last rebalance.",
                   rebalance.moved_bytes);
  writer.add_gauge("dodeca_cluster_rebalance_planned_bytes",
                   "Of the present or the last rebalance.", rebalance.total_bytes);
  writer.add_gauge("dodeca_cluster_rebalance_remaining_moves", "Slot moves that have not finished.",
                   rebalance.remaining_move_count);
  writer.add_gauge("dodeca_cluster_rebuilding_slots", "Slots that are rebuilt or wait for it.",
                   status.rebuilding_slot_count);
  for (const auto& [work, percent] :
       {std::pair("rebalance", rebalance.rate_percent), {"rebuild", status.rebuild_rate_percent}}) {
    writer.add_gauge("dodeca_cluster_background_rate_ratio",
                     "The part of the configured rate that client latency allows.", percent / 100.0,
                     {{"work", work}});
  }
  writer.add_gauge("dodeca_cluster_latency_target_seconds", "The setting client_latency_target.",
                   convert_to_float_seconds(status.client_latency_target));
  write_traffic_counters("dodeca_cluster_background_bytes_total", status.traffic, writer);
}

void write_leases(const LeaderContext& context, MetricsWriter& writer) {
  const auto ids = get_node_ids(context.map);
  for (const LeaseStatus& lease : make_lease_statuses(context, {ids.begin(), ids.end()})) {
    if (lease.state != LeaseState::kGranted) continue;
    writer.add_gauge("dodeca_cluster_lease_remaining_seconds", "Negative after the expiry.",
                     convert_to_float_seconds(lease.expiry_time - context.runtime.get_wall_time()),
                     {{"node", lease.node}, {"rack", lease.rack}});
  }
}

}  // namespace

void write_monitor_metrics(const LeaderContext& context, const Leader& leader,
                           MetricsWriter& writer) {
  const RaftStatus raft = context.raft.get_status();
  const bool is_leader = raft.is_leader && leader.get_verifier().check_history();
  write_map_epoch(context.map.epoch, writer);
  writer.add_gauge("dodeca_monitor_is_leader", "Whether this monitor leads.", is_leader);
  writer.add_gauge("dodeca_monitor_term", "The Raft term, which each election raises.", raft.term);
  if (!is_leader) return;
  const ClusterStatus status = leader.make_status();
  write_health(status, writer);
  write_racks(status, writer);
  write_availability(status, writer);
  write_background_work(status, writer);
  write_leases(context, writer);
  write_early_warning_metrics(context, writer);
}

}  // namespace dodeca
