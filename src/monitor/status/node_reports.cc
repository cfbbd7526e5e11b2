#include "monitor/status/node_reports.h"

#include "common/name_list.h"
#include "map/id_ranges.h"
#include "map/key_description.h"
#include "monitor/leader/slow_members.h"
#include "monitor/status/node_status.h"

namespace dodeca {
namespace {

// A backlog that is spread over many groups makes none of them overdue.
bool has_backlog_in_available_slots(const HeartbeatRequest& heartbeat, const NodeRoles& roles) {
  return heartbeat.backlog_pieces >= kMinReportedBacklogPieces &&
         heartbeat.incomplete_groups.empty() && roles.switching_slot_count == 0;
}

}  // namespace

void check_node_reports(const LeaderContext& context, const FailureDetector& detector,
                        HealthChecks& checks) {
  const ClusterMap& map = context.map;
  std::vector<std::string> disk_failures;
  NodeSet failed_disks;
  NodeSet stalled_disks;
  const SymptomMap measured_symptoms = find_slow_nodes(context);
  SymptomMap slow_nodes;
  NodeSet full_disks;
  NodeSet isolated_nodes;
  const Reachability reachability = detector.get_reachability();
  for (const NodeId id : get_node_ids(map)) {
    const HeartbeatRequest* heartbeat = detector.find_heartbeat(id);
    if (heartbeat == nullptr) continue;
    const NodeInfo& node = map.get_node(id);
    if (!heartbeat->disk_failure.empty()) {
      failed_disks.insert(id);
      disk_failures.push_back(fmt::format("{} ({})", node.name, heartbeat->disk_failure));
    }
    if (heartbeat->is_disk_stalled) stalled_disks.insert(id);
    if (detector.is_isolated(id)) isolated_nodes.insert(id);
    if (!node.is_up) continue;
    if (heartbeat->is_disk_full) full_disks.insert(id);
    if (node.lease || reachability.is_unreachable(id)) continue;
    std::vector<std::string> symptoms;
    if (measured_symptoms.contains(node.name)) symptoms.push_back(measured_symptoms.at(node.name));
    if (detector.is_slow(id)) symptoms.emplace_back("misses writes");
    if (has_backlog_in_available_slots(*heartbeat, context.role_index.get_roles(id)))
      symptoms.push_back(fmt::format("lacks {} pieces", heartbeat->backlog_pieces));
    if (!symptoms.empty()) slow_nodes[node.name] = format_names(symptoms);
  }

  checks.add_list_check(HealthCode::kDiskFailed, disk_failures,
                        find_next_transition(context, failed_disks));
  add_node_check(context, HealthCode::kDiskStalled, stalled_disks, checks);
  add_node_check(context, HealthCode::kNodeIsolated, isolated_nodes, checks);
  checks.add_list_check(HealthCode::kNodeSlow, format_symptoms(slow_nodes));
  checks.add_list_check(HealthCode::kDiskFull, get_node_names(map, full_disks));
}

std::uint64_t check_lost_objects(const LeaderContext& context, const FailureDetector& detector,
                                 HealthChecks& checks) {
  constexpr std::size_t kMaxNameCount = 8;
  std::set<std::string> names;
  std::map<GroupId, std::uint64_t> count_by_group;
  for (const NodeId id : get_node_ids(context.map)) {
    const HeartbeatRequest* heartbeat = detector.find_heartbeat(id);
    if (heartbeat == nullptr || !context.map.get_node(id).is_up) continue;
    for (const ObjectKey& key : heartbeat->lost_keys) {
      names.insert(describe_key(context.map, resolve_reported_key(context.map, key)));
    }
    for (const auto& [group, count] : heartbeat->lost_count_by_group) {
      count_by_group[group] = std::max(count_by_group[group], count);
    }
  }
  std::uint64_t total_count = 0;
  for (const auto& [group, count] : count_by_group) total_count += count;
  total_count = std::max<std::uint64_t>(total_count, names.size());
  if (total_count == 0) return 0;
  std::vector<std::string> listed_names(names.begin(), names.end());
  listed_names.resize(std::min(listed_names.size(), kMaxNameCount));
  const std::string prefix =
      total_count > listed_names.size() ? fmt::format("at least {}, among them ", total_count) : "";
  checks.add_check(HealthCode::kObjectsLost, prefix + format_names(listed_names, kMaxNameCount));
  return total_count;
}

void check_stalled_repairs(const LeaderContext& context, const FailureDetector& detector,
                           std::size_t sourceless_slot_count, HealthChecks& checks) {
  std::map<StallReason, NodeSet> nodes_by_reason;
  for (const NodeId id : get_node_ids(context.map)) {
    const NodeInfo& node = context.map.get_node(id);
    const HeartbeatRequest* heartbeat = detector.find_heartbeat(id);
    if (heartbeat == nullptr || !node.is_up || node.lease) continue;
    for (const auto& [group, reason] : heartbeat->stalled_groups)
      nodes_by_reason[reason].insert(id);
    if (heartbeat->is_disk_full && !heartbeat->incomplete_groups.empty()) {
      nodes_by_reason[StallReason::kNoSpace].insert(id);
    }
  }
  std::vector<std::string> causes;
  for (const auto& [reason, nodes] : nodes_by_reason) {
    constexpr std::array kReasonNames = {"too few holders answer the repair", "no space",
                                         "a lost object needs a node that is out"};
    if (to_integer(reason) >= kReasonNames.size()) continue;
    causes.push_back(fmt::format("{} on {}", kReasonNames[to_integer(reason)],
                                 format_names(get_node_names(context.map, nodes))));
  }
  if (sourceless_slot_count > 0) {
    causes.push_back(
        fmt::format("too few synced owners to rebuild slot_count={} slots", sourceless_slot_count));
  }
  if (causes.empty()) return;
  checks.add_check(HealthCode::kRepairStalled, fmt::to_string(fmt::join(causes, "; ")));
}

void check_stalled_moves(const LeaderContext& context, const FailureDetector& detector,
                         HealthChecks& checks) {
  const ClusterMap& map = context.map;
  std::set<std::string> causes;
  for (const ShardId shard : context.role_index.moving_shards) {
    const SlotAssignment& slot = map.get_slot(shard);
    if (!is_move_runnable(map, shard)) continue;
    const HeartbeatRequest* heartbeat = detector.find_heartbeat(slot.destination);
    if (heartbeat == nullptr || !heartbeat->stalled_copies.contains(shard.group)) continue;
    causes.insert(map.get_node(slot.destination).name +
                  (heartbeat->stalled_copies.at(shard.group) == StallReason::kNoSpace
                       ? " has no space"
                       : " cannot copy from " + map.get_node(slot.owner).name));
  }
  checks.add_list_check(HealthCode::kMoveStalled, {causes.begin(), causes.end()});
}

}  // namespace dodeca
