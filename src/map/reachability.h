#pragma once

#include <set>

#include "map/cluster_map.h"

namespace dodeca {

// The nodes that each gateway cannot reach. Only the leader knows them, so they restrict what it
// proposes, and never what the replicated state machine accepts.
class Reachability {
 public:
  void add_gateway(std::string name, const std::set<NodeId>& unreachable_nodes);

  bool has_unreachable_nodes() const { return !gateway_names_.empty(); }
  // The following three concern the nodes that at least one gateway cannot reach.
  bool is_unreachable(NodeId node) const { return !get_gateway_indexes(node).empty(); }
  std::set<NodeId> list_unreachable_nodes() const;
  // In ascending order.
  std::vector<std::string> list_affected_gateways(NodeId node) const;

  // Returns those of `slots` whose owners are reachable, for the gateway that reaches the fewest.
  SlotSet select_reachable_slots(const PlacementGroup& group, SlotSet slots) const;

 private:
  const std::vector<std::uint32_t>& get_gateway_indexes(NodeId node) const;

  std::vector<std::string> gateway_names_;
  std::vector<std::vector<std::uint32_t>> gateway_indexes_by_node_;
};

}  // namespace dodeca
