#include "map/reachability.h"

#include <algorithm>

#include "map/id_ranges.h"

namespace dodeca {

void Reachability::add_gateway(std::string name, const std::set<NodeId>& unreachable_nodes) {
  if (unreachable_nodes.empty()) return;
  gateway_indexes_by_node_.resize(std::max<std::size_t>(
      gateway_indexes_by_node_.size(), to_integer(*unreachable_nodes.rbegin()) + 1));
  for (const NodeId node : unreachable_nodes) {
    gateway_indexes_by_node_[to_integer(node)].push_back(gateway_names_.size());
  }
  gateway_names_.push_back(std::move(name));
}

const std::vector<std::uint32_t>& Reachability::get_gateway_indexes(NodeId node) const {
  static const std::vector<std::uint32_t> kNoIndexes;
  return to_integer(node) < gateway_indexes_by_node_.size()
             ? gateway_indexes_by_node_[to_integer(node)]
             : kNoIndexes;
}

std::set<NodeId> Reachability::list_unreachable_nodes() const {
  std::set<NodeId> nodes;
  for (const NodeId node : make_id_range<NodeId>(gateway_indexes_by_node_.size())) {
    if (is_unreachable(node)) nodes.insert(node);
  }
  return nodes;
}

std::vector<std::string> Reachability::list_affected_gateways(NodeId node) const {
  std::vector<std::string> names;
  for (const std::uint32_t index : get_gateway_indexes(node))
    names.push_back(gateway_names_[index]);
  std::ranges::sort(names);
  return names;
}

SlotSet Reachability::select_reachable_slots(const PlacementGroup& group, SlotSet slots) const {
  if (!has_unreachable_nodes()) return slots;
  std::vector<SlotSet> slots_by_gateway;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (!slots.contains(slot)) continue;
    for (const std::uint32_t index : get_gateway_indexes(group.slots[slot].owner)) {
      slots_by_gateway.resize(gateway_names_.size(), slots);
      slots_by_gateway[index].erase(slot);
    }
  }
  return slots_by_gateway.empty() ? slots : std::ranges::min(slots_by_gateway, {}, &SlotSet::size);
}

}  // namespace dodeca
