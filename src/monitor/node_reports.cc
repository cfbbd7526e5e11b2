#include "monitor/node_reports.h"

#include "common/name_list.h"
#include "map/id_ranges.h"

namespace dodeca {

std::vector<HealthCheck> check_node_reports(const ClusterMap& map,
                                            const FailureDetector& detector) {
  std::set<std::string> lost_names;
  std::vector<std::string> failed_disks;
  std::vector<std::string> stalled_disks;
  std::vector<std::string> full_disks;
  std::vector<std::string> isolated_nodes;
  for (const NodeId id : get_node_ids(map)) {
    const HeartbeatRequest* heartbeat = detector.find_heartbeat(id);
    if (heartbeat == nullptr) continue;
    const NodeInfo& node = map.get_node(id);
    if (!heartbeat->disk_failure.empty()) {
      failed_disks.push_back(fmt::format("{} ({})", node.name, heartbeat->disk_failure));
    }
    if (heartbeat->is_disk_stalled) stalled_disks.push_back(node.name);
    if (detector.is_isolated(id)) isolated_nodes.push_back(node.name);
    if (!node.is_up) continue;
    if (heartbeat->is_disk_full) full_disks.push_back(node.name);
    for (const ObjectKey& key : heartbeat->lost_keys) {
      lost_names.insert(find_bucket_name(map, key.bucket) + "/" + key.name);
    }
  }

  std::vector<HealthCheck> checks;
  const auto add_check = [&](const char* code, Health severity, std::string_view description,
                             const std::vector<std::string>& names, const char* remedy) {
    if (names.empty()) return;
    checks.push_back(
        {code, severity, fmt::format("{}: {}", description, format_names(names)), remedy});
  };
  add_check("OBJECTS_LOST", Health::kCritical, "objects with fewer than 8 intact pieces",
            {lost_names.begin(), lost_names.end()},
            "list them with: dodeca audit; then upload them again or delete them");
  add_check("DISK_FAILED", Health::kWarning, "nodes whose disk is missing or has failed",
            failed_disks, "mount or replace the disk, then start the node");
  add_check("DISK_STALLED", Health::kWarning, "nodes whose disk does not answer", stalled_disks,
            "check the kernel log; replace the disk if this recurs");
  add_check("DISK_FULL", Health::kWarning, "nodes that refuse new pieces for lack of space",
            full_disks,
            "delete objects or foreign files, or add nodes and run: dodeca rebalance start");
  add_check("NODE_ISOLATED", Health::kWarning, "nodes that reach the leader but not their peers",
            isolated_nodes, "check their network links and firewall rules");
  return checks;
}

}  // namespace dodeca
