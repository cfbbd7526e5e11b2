#include "monitor/services/node_selector.h"

#include "map/id_ranges.h"

namespace dodeca {

Result<NodeId> resolve_node_name(const ClusterMap& map, const std::string& name) {
  if (const std::optional<NodeId> id = find_node_by_name(map, name)) return *id;
  return make_error(ErrorCode::kNotFound, "unknown node=\"{}\"; dodeca node list shows the nodes",
                    name);
}

Result<NodeSet> resolve_node_selector(const ClusterMap& map, const NodeSelector& selector) {
  NodeSet nodes;
  for (const std::string& name : selector.nodes) {
    const Result<NodeId> id = resolve_node_name(map, name);
    DODECA_RETURN_IF_ERROR(id);
    nodes.insert(*id);
  }
  const std::set<std::string> racks(selector.racks.begin(), selector.racks.end());
  std::set<std::string> unknown_racks = racks;
  for (const NodeId id : get_node_ids(map)) {
    const std::string& rack = map.get_node(id).rack;
    if (!contains_node(map, id) || !racks.contains(rack)) continue;
    nodes.insert(id);
    unknown_racks.erase(rack);
  }
  if (unknown_racks.empty()) return nodes;
  return make_error(ErrorCode::kNotFound, "rack=\"{}\" has no node", *unknown_racks.begin());
}

}  // namespace dodeca
