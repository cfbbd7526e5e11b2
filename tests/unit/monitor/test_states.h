#pragma once

#include "monitor/state/commands.h"
#include "unit/map/test_maps.h"

namespace dodeca {

// See make_test_map.
inline MonitorState make_test_state(int node_count, int group_count) {
  return {.map = make_test_map(node_count, group_count),
          .node_records = std::vector<NodeRecord>(node_count)};
}

// Returns the request with which a new process of `node` registers the same disk.
inline RegisterNodeRequest make_restart_request(const NodeInfo& node, BootId boot_id) {
  return {node.name,    node.rack, node.address,    node.capacity_bytes,
          node.disk_id, boot_id,   node.start_epoch};
}

inline NodeProcess get_process(const ClusterMap& map, NodeId node) {
  return {node, map.get_node(node).boot_id};
}

inline ShardOwnership get_ownership(const ClusterMap& map, ShardId shard) {
  return {shard, map.get_slot(shard).ownership_epoch};
}

}  // namespace dodeca
