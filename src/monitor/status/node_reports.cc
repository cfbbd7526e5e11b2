#include "monitor/status/node_reports.h"

#include "map/id_ranges.h"
#include "monitor/status/node_status.h"

namespace dodeca {

void check_node_reports(const LeaderContext& context, const FailureDetector& detector,
                        HealthChecks& checks) {
  const ClusterMap& map = context.map;
  std::set<std::string> lost_names;
  std::vector<std::string> disk_failures;
  NodeSet failed_disks;
  NodeSet stalled_disks;
  NodeSet slow_nodes;
  NodeSet full_disks;
  NodeSet isolated_nodes;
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
    if (detector.is_slow(id) && !node.lease) slow_nodes.insert(id);
    if (heartbeat->is_disk_full) full_disks.insert(id);
    for (const ObjectKey& key : heartbeat->lost_keys) {
      lost_names.insert(find_bucket_name(map, key.bucket) + "/" + key.name);
    }
  }

  checks.add_list_check(HealthCode::kObjectsLost, {lost_names.begin(), lost_names.end()});
  checks.add_list_check(HealthCode::kDiskFailed, disk_failures,
                        find_next_transition(context, failed_disks));
  add_node_check(context, HealthCode::kDiskStalled, stalled_disks, checks);
  add_node_check(context, HealthCode::kNodeIsolated, isolated_nodes, checks);
  checks.add_list_check(HealthCode::kNodeSlow, get_node_names(map, slow_nodes));
  checks.add_list_check(HealthCode::kDiskFull, get_node_names(map, full_disks));
}

}  // namespace dodeca
